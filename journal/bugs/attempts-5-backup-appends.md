# attempts-5: a backup that nobody asked for appends a row twice

**Found by** a tester of attempts and workers. It is known-18.

**How it showed.** Three long tasks among short ones made a sound node seem slow.

**Cause.** A guess about a node's speed started a second attempt, which was allowed to append.

**Fix.** Such a backup is ended at its first append, print or `tenure.output`. A better guess was not tried, since any guess is sometimes wrong. A task that logs or prints is now rescued from a slow node only with `backup=True`.

**Test.** `test_three_long_tasks_among_short_ones_run_once_on_sound_nodes`.
