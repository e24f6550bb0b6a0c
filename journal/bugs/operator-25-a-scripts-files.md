# operator-25, resume-29, resume-30, resume-32, user-9 and leads-10 (known-11): a submitted job did not end, or lost its files

## How it showed

Testers of the operator's commands, of saved runs and of a nightly job found this. A file that was too large, a name that was not UTF-8, or a run that only the script could open kept the job from ending. Files went with their machine, or into a private copy of a linked folder. A script in its run's folder was not sent.

## Cause

Files were read whole, only at the end, and tried for ever. Packing followed every link, and left out all that was under the run.

## Fix

Files are streamed, and the smallest 100 MiB are saved while the script runs. One that fails for 10 s while the lease can be written is left on the node, and named in the outcome. A run that the script has closed is left alone. A link to outside data is restored where the node has the same inode at that path, and otherwise a write through it fails the job.

The cost is a walk of the folder every second. The last second's writes still go with a machine that dies.

## Tests

See `test_a_job_whose_scratch_file_does_not_fit_its_run_ends_when_it_is_killed`, `test_a_submitted_job_keeps_what_its_first_launch_wrote_in_its_folder`, `test_a_submitted_scripts_report_reaches_the_shared_folder_that_it_links_to`, and their neighbours.

**A failed try.** We made a job fail if the storage would not take one of its files. The test of resume-30 then failed: a script that leaves a scratch file larger than the storage is promised its status of 0, and nothing tells that file from a report. The change was taken out.
