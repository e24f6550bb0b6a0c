# cron-14: A date in a module that the function imports is not compared

A tester of the operator's tools found it at 0da81b0d. Its kind is "wrong answer" (model-labelled). 0.2.0 has it too.

**What it takes.** A checkpoint's function imports a module of the job that has `TODAY = date.today()`, and the job is launched again after midnight.
The test takes the day from the environment.

**How it showed.** Saved names have Monday and new ones Tuesday, with no warning. With the import at the top of the script, the launch is refused.

**The promise.** `docs/overnight.md`: the variables of your modules that a function mentions are compared, "So a restart after midnight does not mix
two valuation dates".

**The cause**, from reading the code. `Comparer._is_skipped` in `_resume/comparison.py` leaves those variables out until the module is imported, and
nothing compares them once a new name has imported it.

**The fix.** The launch keeps the saved digests that it could not compare. Once the module is imported, a constant that differs refuses the launch, before the new name is saved.
A call that imported a module with anything mutable in its reach is made again. Only a launch that imports nothing compares nothing, and then all its values are of one day.

**The test.** Run `pytest tests/resuming/test_hidden_sources.py -k module_that_the_function_imports_is_compared`.
