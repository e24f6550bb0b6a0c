# desk-31: Each worker writes the job's last line

Found by a tester of the clients and connectors. Its kind is wrong answer (model-labelled). The release was right.

**How it showed.** A module's `atexit` handler closes its log or its connection, and appends "END". With two workers the file had three of those, even if no task had used the connection. A handler that saves a list also repeated the opening row that the import had put there.

**Promise.** One process writes it once. `docs/guide.md` says that a worker runs an import's handler only if tasks may have changed its data, since the driver runs its own.

**Cause.** Since the fix of user-3, `_Handler.is_due` in `_worker/exit_handlers.py` runs the whole handler if a file's offset has moved, or if anything that it names cannot be pickled.

**Fix.** A file that is open to append to has no state in the digest, and an SQLite connection has only whether a transaction is open. An object that cannot be pickled makes a handler due only if the handler is a library's own method. A handler that does have rows of tasks still runs whole.

**Test.** `test_a_jobs_last_line_is_written_once`.

**The second fix.** A CSV writer is read as its file, and a buffer such as a memory map as its bytes, so those no longer make a handler run. See `test_what_holds_no_rows_does_not_repeat_a_handler`.

**Why the rest has no fix.** A handler is one call, and the rows are in several processes. One handler prints its rows and then `0` as a last line. Another prints its count of rows. With no rows both write `0`, and in a worker both can write `10`. The first must lose its `0`, and the second must keep it. Nothing that they do tells them apart. These rules were considered, and none was built:

| Rule | What it gets wrong |
|---|---|
| Workers run no import's handler, as in 0.2.0. | The tasks' rows are lost ([user-3](user-3-buffers-die-with-workers.md)). |
| Workers run every handler. | Every last line and every closing mail is repeated, though no task has touched the module. |
| Workers send their rows to the driver. | Two processes' objects cannot be merged in general, and some cannot be sent. |
| A worker rehearses the handler in a fork before and after its tasks, and compares the writes. | A line with the time always differs. A handler that uses a socket, a thread or native code cannot be rehearsed. |
| The job fails if tasks have changed what a handler refers to. | It refuses every handler that only saves rows or closes a connection, and still needs the digest. |
