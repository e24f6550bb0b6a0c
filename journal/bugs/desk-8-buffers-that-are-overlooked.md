# desk-8: Some open logs are never flushed

Found by a tester of the clients and connectors. Its kind is lost data (model-labelled). The release has it too.

**How it showed.** Tasks wrote a row each to a module's open log, and succeeded. The file had none of them after the job, if the module had called `gc.freeze()`, had opened it with `fsspec.open`, or logged through its own subclass of `MemoryHandler`. One process writes them all.

**Promise.** `docs/guide.md` says that a Python file which a task leaves open is flushed as the task ends, and so is a `MemoryHandler`.

**Cause.** All three are in `_worker/open_files.py`. `_flush_all` tests the handler's exact type. `_layers` gives up at a layer that it does not know. `_find_files` relies on `gc.get_objects`, which leaves out frozen objects.

**Fix.** Subclasses are flushed too. One with a `flush` of its own may send a mail, so it waits for the worker's end. An unknown layer is followed by its attribute that has a file. A search unfreezes the heap if the program has frozen it, which costs that worker the pages that it shared.

**Test.** `test_a_tasks_rows_are_flushed_however_its_log_was_opened`.
