# shocks-5: Each worker repeats a finalizer's last line

A tester of the fixes to values, generators and exit handlers found it at 9b41c703. It came with b4d021b4, and is [desk-31](desk-31-trailer-for-each-worker.md) by another route. Its kind is "wrong answer" (model-labelled).

**How it showed.** A report had `0 END 1 END 2 END END`, where one process, 0.2.0 and e592424b write `0 1 2 END`.

**The cause.** `exit_handlers._note_finalizers` makes `__del__` a handler, which is due after any change to its object.

**The fix.** A finalizer is due only if tasks have changed an attribute that it uses, itself or through the object's methods. If it uses a property, or passes its object on, the whole object counts, so that no row is lost. One that uses what tasks have changed and also writes a last line is desk-31.

**The tests.** `test_a_finalizer_writes_its_last_line_once`, and `test_a_finalizer_saves_its_rows_by_any_route` for the other side.
