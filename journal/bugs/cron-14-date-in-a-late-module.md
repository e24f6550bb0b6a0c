# cron-14: A date in a module that the function imports is not compared (open)

A tester of the operator's tools found it at 0da81b0d. Its kind is "wrong answer" (model-labelled). 0.2.0 has it too.

**What it takes.** A checkpoint's function imports a module of the job that has `TODAY = date.today()`, and the job is launched again after midnight.
The test takes the day from the environment.

**How it showed.** Saved names have Monday and new ones Tuesday, with no warning. With the import at the top of the script, the launch is refused.

**The promise.** `docs/overnight.md`: the variables of your modules that a function mentions are compared, "So a restart after midnight does not mix
two valuation dates".

**The cause**, from reading the code. `Comparer._is_skipped` in `_resume/comparison.py` leaves those variables out until the module is imported, and
nothing compares them once a new name has imported it.

**A way round it.** Import the module at the top of the script.

**A proposed fix.** Once the module is imported, compare its variables with those of the names that were loaded, and refuse the launch.

**The test.** Run `pytest --runxfail tests/resuming/test_hidden_sources.py -k module_that_the_function_imports_is_compared`.
