# shocks-5: Each worker repeats a finalizer's last line (open)

A tester of the fixes to values, generators and exit handlers found it at 9b41c703. It came with b4d021b4, and is [desk-31](desk-31-trailer-for-each-worker.md) by another route. Its kind is "wrong answer" (model-labelled).

**How it showed.** A report had `0 END 1 END 2 END END`, where one process, 0.2.0 and e592424b write `0 1 2 END`.

**The cause,** from reading. `exit_handlers._note_finalizers` makes `__del__` a handler, which is due after any change to its object.

**A proposed fix.** Run a finalizer only if a container or a buffer of its object has changed.

**The test.** Run `pytest --runxfail tests -k a_finalizer_writes_its_last_line_once`.
