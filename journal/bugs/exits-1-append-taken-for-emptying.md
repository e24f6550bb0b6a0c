# exits-1: An exit handler may not append to a file that another worker has just made

A full test run found it at e592424b, where `test_a_handler_saves_the_tasks_rows_however_it_reaches_them[deque]` failed once. Its kind is "lost data" (model-labelled).

**How it showed.** Two workers' handlers appended to one new file, and it had only one worker's row. With 16 copies of the job on three cores, that happened in 1 of 400 runs. The worker printed a `StateError`, which said that it "would empty" the file.

**The cause.** `watch_all` in `_code/writes.py` reported an append to an absent file as it reports an open with `"w"`. The guard in `file_guard.py` then looked at the file again. If another process had made it in between, the guard refused. An import or a set-up that appends to a new log had the same race, and so did the other tests whose handlers append.

**The fix.** The guard is told of an append by its flags alone, whether or not the file exists.

**The test.** `test_a_handler_appends_to_a_file_that_another_worker_has_just_made` makes the file between two looks.
