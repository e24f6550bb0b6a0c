# builders-1: An argument's method misses a builder's change (open)

Found by the developer of per-worker objects. Its kind is wrong answer (model-labelled). The release has it too.

**How it showed.** A builder appended a flow to a global list, and the method of another argument summed that list. The task gave 0 for 5, in any worker. It is right if the task's function mentions any global that is data.

**Cause.** `Script.of` in `_script_globals/arguments.py` gives no shared globals to a function that mentions only code. So the arguments and the builders each have their own.

**Unfinished attempt.** [A patch](../patches/builders-1-shared-globals-for-every-function.patch) gives shared globals to every function of the script, and the test then passes. It changes the path of nearly every task, and neither the whole suite nor a benchmark was run with it. It does nothing for a task whose function is in a module.

**Test.** `test_an_arguments_method_finds_what_a_builder_has_added`.
