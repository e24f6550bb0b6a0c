# shocks-10: A fresh import has the first task's scenario (open)

A tester of the fixes to values, generators and exit handlers found it at 9b41c703. It came with c8e1f3d1. Its kind is "wrong answer" (model-labelled).

**How it showed.** Scenarios a, b and c gave a, a and a. One process, 0.2.0 and e592424b are right.

**The cause,** from reading. `first_imports._may_import_anew` reads the names in top-level functions and on the stack. It misses methods and strings, so the import is given the first task's environment.

**A proposed fix.** Read methods and strings too, or raise instead of giving another task's environment.

**The test.** Run `pytest --runxfail tests -k imported_afresh_has_its_own_scenario`.
