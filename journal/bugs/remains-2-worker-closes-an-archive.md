# remains-2: a worker's exit spoils an archive

**Found by** a tester of the fixes of attempts, before they were released.

**How it showed.** A module opened a gzip or tar file at import, and only the driver wrote to it. Each worker added its own last bytes.

**Cause.** The fix of [user-3](user-3-buffers-die-with-workers.md) closed every open archive as a worker exited.

**Fix.** That part was undone, since it lost more than it saved. A header that an import had buffered for a plain file was also repeated by each worker. So what a repeated import has buffered for an existing file is now discarded.

**Test.** The tester's cases with this id.

**The second fix.** Workers close archives again, and one could append its stream inside the driver's unfinished one. It now reads the file first, for up to 2 s. If that ends half-way through a stream, the worker's goes to a file beside it, which a warning names. The reading is the cost. See `test_a_worker_puts_its_stream_into_no_other`.

**What is left.** Two processes that each write part of a stream mix them by their own writes, as they would under `multiprocessing`. Refusing a worker's writes to such a file, or sending them all to a file beside it, was not tried. A file that takes over 2 s to read is appended to unchecked.
