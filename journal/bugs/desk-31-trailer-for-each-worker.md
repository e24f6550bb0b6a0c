# desk-31: Each worker writes the job's last line

Found by a tester of the clients and connectors. Its kind is wrong answer (model-labelled). The release was right.

**How it showed.** A module's `atexit` handler closes its log or its connection, and appends "END". With two workers the file had three of those, even if no task had used the connection. A handler that saves a list also repeated the opening row that the import had put there.

**Promise.** One process writes it once. `docs/guide.md` says that a worker runs an import's handler only if tasks may have changed its data, since the driver runs its own.

**Cause.** Since the fix of user-3, `_Handler.is_due` in `_worker/exit_handlers.py` runs the whole handler if a file's offset has moved, or if anything that it names cannot be pickled.

**Fix.** A file that is open to append to has no state in the digest, and an SQLite connection has only whether a transaction is open. An object that cannot be pickled makes a handler due only if the handler is a library's own method. A handler that does have rows of tasks still runs whole.

**Test.** `test_a_jobs_last_line_is_written_once`.
