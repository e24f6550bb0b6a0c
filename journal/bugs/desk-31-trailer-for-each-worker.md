# desk-31: Each worker writes the job's last line (open)

Found by a tester of the clients and connectors. Its kind is wrong answer (model-labelled). The release was right.

**How it showed.** A module's `atexit` handler closes its log or its connection, and appends "END". With two workers the file had three of those, even if no task had used the connection. A handler that saves a list also repeated the opening row that the import had put there.

**Promise.** One process writes it once. `docs/guide.md` says that a worker runs an import's handler only if tasks may have changed its data, since the driver runs its own.

**Cause.** Since the fix of user-3, `_Handler.is_due` in `_worker/exit_handlers.py` runs the whole handler if a file's offset has moved, or if anything that it names cannot be pickled.

**Proposed fix.** Do not count a plain file, which is flushed anyway. Warn when a worker's run of an import's handler appends to an existing file.

**Test.** `test_a_jobs_last_line_is_written_once`.
