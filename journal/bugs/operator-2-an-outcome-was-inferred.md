# operator-2, resume-17, operator-9, system-5, resume-13 and resume-16: a submitted job's outcome was inferred

## How it showed

Testers of the operator's commands and of saved runs found this. A killed script that exited with 0 was a success, and lost its checkpoints. A job that was said to be killed ran on. `--help` closed a run that the script never had, and `os._exit(0)` left open one that it had.

## Cause

A kill lived in one process's memory. Status 0 closed whichever run the supervisor guessed, before any outcome was recorded.

## Fix

A kill and a launch both try to create the submission's end claim, and the first wins. Each process of the script notes its claim of a run in a file at once (`_api/job_notes.py`). A success lists those runs in its claim, and closes them afterwards. If its node dies in between, a standby closes them. `tenure wait` answers only after that.

The costs: a kill fails while the storage does, though it stops the script. If the script's machine is silent, `wait` takes a lease longer.

## Tests

See `test_a_killed_job_is_no_success_and_keeps_its_checkpoints`, `test_a_job_that_is_said_to_be_killed_does_not_go_on_to_succeed`, `test_a_job_that_is_killed_while_its_folder_is_fetched_does_not_run`, `test_a_submission_that_never_gets_the_run_leaves_its_checkpoints` and `test_status_0_closes_the_run_so_that_the_next_night_starts_afresh`.
