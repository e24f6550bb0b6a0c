# lastlook-8: A finalizer does not finish its own process's file (open)

A tester of the last fixes to values, generators and exit handlers found it. It came with 4fe7ab1e. 0b8efb89 is right, and 0.2.0 is not. Its kind is "lost data" (model-labelled).

**How it showed.** A worker's JSON file was `[0,1,2`, with no closing bracket. Rows that tasks had left in the object's temporary folder were never copied.

**The cause.** `exit_handlers._Handler.state` reads only the attributes that `__del__` uses, and neither a path nor a file that is appended to shows a change. A count beside them used to make it due.

**The fix.** In `handler_state._StatePickler.persistent_id`, use the position of a file whose name has the process's id. That mends the last line. The copy needs the whole object to count, which brings [shocks-5](shocks-5-finalizer-for-each-worker.md) back.

**The test.** See `test_a_finalizer_finishes_the_file_of_its_own_process`.
