# quants-5: A per-worker writer emptied its own file

Found by a tester of the clients.

**How it showed.** A writer with its process id in its file's name counted its rows. Only the last row was left.

**Cause.** A changed object was built again in the same process.

**Fix.** A fresh worker takes the next task, and an actor keeps the object. [traders-1](traders-1-second-build-empties-a-file.md) widened that to every changed object.

**Test.** `a_per_worker_writer_that_counts_its_rows`.
