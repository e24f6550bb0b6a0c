# resume-34: a job that differed from its run was launched again and again

A tester of saved runs found this. The task that compares the values behind handles raised a `ResumeError` with no `differences`, which stands for a failure of the storage.

It now raises the whole error. A script that logs it and exits with 0 does not close the run. For that, the driver keeps each comparison's small result until it leaves.

See `test_a_job_that_differs_from_its_run_is_not_launched_again` and `test_a_script_that_logs_the_refusal_of_a_checkpoint_does_not_close_the_run`.
