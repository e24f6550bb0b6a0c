# user-3: lines that finished tasks wrote are not in the file

**Found by** a tester who wrote a nightly job.

**How it showed.** A module kept an audit file open, or logged through a `MemoryHandler`. The job succeeded, and the file had none of 20 lines.

**Cause.** Workers are killed, or end with `os._exit`, so nothing flushed those buffers.

**Fix.** A worker flushes them before it sends the outcome of each task or call, so no later kill can lose them. A failed flush fails the task. A flush at exit alone was rejected, since a node can die first.
Closing compressed files and archives at a worker's exit was tried, and [undone](remains-2-worker-closes-an-archive.md).

**Cost.** Each task makes one more Python call. One that has opened a file for writing also lists its descriptors, and one that leaves a new file open searches the heap once.

**What is left.** Workers run no `atexit` handlers, since a module's would then run once in each. The buffers of native libraries are not flushed. A compressed file or an archive that no task closes is still lost.

**Test.** `tests/state/test_logs_of_tasks.py`.
