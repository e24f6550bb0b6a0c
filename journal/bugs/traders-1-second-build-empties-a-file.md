# traders-1: A second build in one process emptied the first one's file

A tester of the clients found it. It is a regression since 0.2.0, and its kind is "lost data" (model-labelled).

**How it showed.** A per-worker object's builder began a file with its process's id in the name, through Arrow or SQLite, and tasks counted their rows in the object. Only 2 of 8 rows were left. Rows also went when a second function needed its own build, and a builder that was seeded with the process's id repeated its draws.

**The cause.** The builder ran again in the same process. The fix of [quants-5](quants-5-writer-built-again.md) covered only changed objects whose builders used Python's `open`.

**The fix.** Only a fresh worker builds a changed object again. Any other second build also needs one if the first began a file, left one open for writing, added a log's handler, or seeded a global generator (`_per_worker/effects.py`). An actor keeps such an object.

**The cost.** Each task that changes a per-worker object now costs a worker as well as a build. So does each switch between functions that need their own builds of an object with such effects.

**What is left.** Nothing that is known. A changed object is [undone, and a second build is guarded](../undoing-a-tasks-changes.md).

**The test.** Run `pytest tests -k a_second_build`.
