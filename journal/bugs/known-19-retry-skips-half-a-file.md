# known-19: a retry takes half a file for the whole (open)

**Found by** a review of leases.

**How it showed.** A task writes a file unless it exists, and is killed half-way. Its retry skips the file.

**Cause.** A killed process runs no cleanup.

**Why no fix exists.** Take a second task, which keeps a list of the payments that it has made. If the list does not exist, it opens it with `"w"`, and adds a line after each payment.
If it does exist, the task reads it and returns it, so that nobody is paid twice. That program is right today.

Up to the kill, and in the retry, the two tasks make the same system calls on their files. So a runtime must treat them alike.

| What it could do | Why that fails |
|---|---|
| Remove or hide the files that a lost attempt had open | The second task loses its record, and pays twice. |
| Fail a retry that leaves such a file as it is | The second task fails for one fault, though it has retries. So does any task that keeps a log for each process. |

Neither could work after a power cut, when nothing is left to say which files were open. Only the program knows when a file is whole, and `tenure.output` is how it says so.

**Test.** `test_a_retry_that_skips_an_existing_file_gives_all_of_it_or_fails`, which is expected to fail.

**A second reading** agreed that the right answer cannot be had. An error could be, where the node outlives the worker: the node would record which new files were open, and the task would fail if its retry looked at one and left it as it was. That also fails the second task, and was not built.
