# desk-30: An exit handler that saves through another module is not run

Found by a tester of the clients and connectors. Its kind is lost data (model-labelled). The release has it too.

**How it showed.** Tasks add rows to a list in the module `audit`. Another module registers a handler that calls `audit.save()`. The file had none of the rows after the job, with no error. So it was if the handler read a `deque` of that module. Registering `audit.save` itself works.

**Promise.** `docs/guide.md` says that a worker runs an import's handler if tasks may have changed the data that it refers to.

**Cause.** `_StatePickler.reducer_override` in `_worker/exit_handlers.py` takes only lists, dicts, sets and numbers from the modules and classes that a handler names.

**Fix.** The digest covers every attribute that the handler names in one of the job's modules or classes, and follows functions. No cost was measured.

**Test.** `test_a_handler_saves_the_tasks_rows_however_it_reaches_them`.
