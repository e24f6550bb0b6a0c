# known-6: A repeated import's native code emptied the driver's file

Found by an earlier review.

**How it showed.** A module opened its report for writing in Arrow, or a plugin did through `ctypes`. A worker's import removed the driver's rows.

**Cause.** Native calls were guarded only for plugins, and `ctypes` passes by that guard.

**Fix.** The guard on native calls now covers every repeated import of the job's modules, unless the task has other threads. A plugin whose import has looked up a function for files through `ctypes` is refused. SQLite's journals are exempt, since any reader may remove them. A needed module's own use of `ctypes` is still unguarded, since to refuse it would refuse every module that so much as opens a file that way.

**Test.** `call_that_no_library_links_to` and `a_task_uses_does_not_empty`.
