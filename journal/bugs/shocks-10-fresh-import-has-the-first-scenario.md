# shocks-10: A fresh import has the first task's scenario (open in part)

A tester of the fixes to values, generators and exit handlers found it at 9b41c703. It came with c8e1f3d1. Its kind is "wrong answer" (model-labelled).

**How it showed.** Scenarios a, b and c gave a, a and a. One process, 0.2.0 and e592424b are right.

**The cause.** `first_imports._may_import_anew` read the names in top-level functions and on the stack. It missed methods and strings, so the import was given the first task's environment.

**The fix.** It also reads the methods of the job's classes, decorated functions, the code in the task's arguments, and the string `"sys.modules"`.

**What is left.** It reads no installed library's code, and no arguments of a decorator. Raising in place of every such import would refuse the programs that import once, which are right today. Nothing else has been tried.

**The test.** See `test_a_module_that_is_imported_afresh_has_its_own_scenario`.
