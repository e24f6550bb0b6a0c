# relay-5: A module's exit handler is skipped though tasks have given it rows

A tester of the core's changes found it. Its kind is "lost data" (model-labelled). It is no regression: 0.2.0 fails the control too.

**How it showed.** Tasks keep rows in a `functools.cache` singleton, a `SimpleQueue`, a `threading.local` or an in-memory SQLite database. The module's `atexit` handler that saves them is not run, with no warning. It takes no fault. Rows in a plain list are saved.

**The promise.** docs/guide.md: a worker runs such a handler "if tasks may have changed the data that it refers to".

**The cause.** `state_of` in `_worker/handler_state.py` pickles a cached function by its name, a connection as `in_transaction`, and what cannot be pickled as an empty list. Hidden state counts only for a method of a library's object.

**The fix.** What cannot be read makes the handler run, apart from objects that hold no rows, such as locks and sockets. The digest also reads a cached function's mutable entries, a function's attributes, a queue's size, each thread's local values, and the changes to an in-memory database. So those make it run only once tasks have changed them.

**The cost.** A handler that refers to an unreadable object now runs in every worker that imports it, and repeats any last line that it writes, as in [desk-31](desk-31-trailer-for-each-worker.md). Nothing was timed.

**The test.** See `test_a_modules_handler_saves_rows_wherever_they_are_kept` in `tests/attempts/test_exit_work_that_is_skipped.py`. `test_what_holds_no_rows_does_not_repeat_a_handler` checks the other side.

**The second fix.** The digest also follows inherited methods, a logger's handlers whose classes are the job's, and the lists and queues that a library's functions name. `test_a_modules_handler_saves_rows_by_any_route` has those.

**What is left.** A library's dictionaries and objects are mostly caches, which any task changes. To count them would repeat the last line of every handler that calls a library. [desk-31](desk-31-trailer-for-each-worker.md) shows that no rule is right for both. That is an argument: a digest of libraries' dictionaries was never built.
