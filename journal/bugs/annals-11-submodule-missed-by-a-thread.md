# annals-11: Submodule missed by a thread

A tester of the core under faults found it. Its kind is "error in a sound program" (model-labelled).

**How it showed.** Threads of a driver or a task import one submodule together, with no fault. Some then get `AttributeError` for it, or `RecursionError` at their first use of `numpy.random`.

**The cause, from reading.** `_load` in `_state/imports.py` works on after importlib has cleared the spec's `_initializing`, and before it binds the submodule in its package. Another thread then skips the module's lock. With 8 threads, about 80 of 200 submodules were missed in a driver, 40 in a task, and none in plain Python. 0.2.0 does the same.

**A proposed fix.** Keep `_initializing` set until the submodule is bound, or bind it first.

**The test.** `pytest --runxfail tests -k threads_that_import_one_submodule`.
