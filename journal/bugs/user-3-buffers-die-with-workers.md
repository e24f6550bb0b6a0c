# user-3: lines that finished tasks wrote are not in the file

**Found by** a tester who wrote a nightly job.

**How it showed.** A module kept an audit file open, or logged through a `MemoryHandler`. The job succeeded, and the file had none of 20 lines.

**Cause.** Workers are killed, or end with `os._exit`, so nothing flushed those buffers.

**Fix.** A worker flushes them before it sends the outcome of each task or call, so no later kill can lose them. A failed flush fails the task. A flush at exit alone was rejected, since a node can die first.
The buffers of C's `FILE`s are flushed then too. `fflush(NULL)` was rejected, since it waits for a thread that is blocked in a read.

Archives, the files of C++ and Fortran, and `atexit` handlers wait for the worker's end, and a driver that is leaving waits for them. [The design](../../docs/design/attempts.md#the-end-of-a-job) has the messages.
A plain exit of the interpreter would harm sound programs, since each worker repeats the driver's imports. Closing every archive was tried, and [undone](remains-2-worker-closes-an-archive.md). So:

- An archive is closed only if a task has opened it or added to it, and no other process has written to its file since, unless it appends.
- One that appends is closed in a single write. Without that, workers that ended together mixed their streams. They still can if one has written part of its stream earlier.
- An import's handler runs only if a digest of the data that it refers to has changed or cannot be taken. It runs under the import's guard of files.

**Cost.** It was not timed. Each task makes one more Python call and two system calls. One that has opened a file for writing also lists its descriptors, and one that leaves a new file open searches the heap once.
A job's end waits up to 5 s for such a worker whose task is in native code, and up to 90 s for a handler that hangs.

The `__del__` of an object that an import has put in a variable of the job's module counts as such a handler.

**What is left.** A crash loses an open archive, whose bytes are only in that process. Workers run no handler of an installed package's import, and no `__del__` of an object that was made after the import. That may be a copy of the driver's object, whose rows would be written twice. For those two cases no fix was built, and none is shown to be impossible.

**Test.** `tests/state/test_logs_of_tasks.py` and `tests/attempts/test_exit_work.py`.
