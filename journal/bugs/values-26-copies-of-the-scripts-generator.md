# values-26: Workers repeated the draws of the script's generator

Found by the developer of the checks of values.

**How it showed.** Two tasks on two workers returned the same random number.

**Cause.** Each worker had a copy, and only modules' generators were watched.

**Fix.** A draw from a second copy raises. See [repeated draws](../repeated-draws.md).

**What is left.** The driver's own later draws repeat a task's. No fix exists that keeps sound programs right: a driver that checks a task's numbers by drawing them again makes the same calls, as `test_programs_that_have_the_numbers_of_one_process_are_not_refused` does. Nothing was tried for a caller that makes over 131,072 draws between two calls.

**Test.** `test_copied_generators.py`, and the case `the driver's own` of `tasks_do_not_repeat_each_others_draws`.
