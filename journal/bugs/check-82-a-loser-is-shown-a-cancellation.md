# check-82: an attempt that has lost is shown `TaskCancelledError`

**Found by** the independent check of 0.3.0.

**How it showed.** A nested task ran twice, and the loser's `get` raised though nobody had cancelled anything.

**Cause.** A task that was given up failed with the same cause as one that was cancelled.

**Fix.** It fails with `GivenUp`. A worker that reads that is killed if its own attempt cannot count. A reader that outlives the attempt gets an error that says what happened.

**Test.** The simulator's `a_confined_loser_is_not_shown_that_its_child_was_given_up`, and the test of witness-1.

**Cost.** A task that outlives the attempt waits for about a second at each level of nesting before it gets the error.
