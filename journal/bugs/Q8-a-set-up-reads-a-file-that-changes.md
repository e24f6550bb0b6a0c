# Q8: a result cannot be rebuilt once its set-up's file has been overwritten

**Found by** one of the programs that were written apart from the code.

**How it showed.** A node died, and the job waited for 300 s, since every new worker refused the rebuild.

**Cause.** A new worker repeats the set-up, which then reads other data.

**Fix.** A worker's results are kept once a set-up there has read a file, connected to a server or started a command.

**Test.** `test_a_program_is_right_or_raises_state_error[rebuilt_after_quotes_were_overwritten]`.

**Cost.** Every result of such a job gets a second copy, unless it has `keep=False`. A file that only native code reads is not seen, but most such libraries have their results kept anyway.
