# builders-1: An argument's method misses a builder's change

Found by the developer of per-worker objects. Its kind is wrong answer (model-labelled). The release has it too.

**How it showed.** A builder appended a flow to a global list, and the method of another argument summed that list. The task gave 0 for 5, in any worker. It is right if the task's function mentions any global that is data.

**Cause.** `Script.of` in `_script_globals/arguments.py` gives no shared globals to a function that mentions only code. So the arguments and the builders each have their own.

**Test.** `test_an_arguments_method_finds_what_a_builder_has_added`.

**Fix.** Every task now has one set of the script's globals for its arguments, `put` values and builders, also if its function is in a module. The builders' separate set is gone.

**Its test.** `the_arguments_of_a_modules_function_share`.
