# quants-5: A per-worker writer emptied its own file

Found by a tester of the clients.

**How it showed.** A writer with its process id in its file's name counted its rows. Only the last row was left.

**Cause.** A changed object was built again in the same process.

**Fix.** If Python code in its builder has begun a file, a fresh worker takes the next task. So each change to such an object costs a worker. An actor keeps the object.

**Test.** `a_per_worker_writer_that_counts_its_rows`.
