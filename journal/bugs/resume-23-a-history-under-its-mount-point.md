# resume-23, resume-24 and outside-13: the history's folder was not the real one, or was read-only

## How it showed

Testers of saved runs and of outside tools found this. A job was saved under the empty mount point, an empty listing was kept for 10 minutes, and the systemd unit let nothing be saved.

## Cause

The head took whatever the path led to for the history. The unit had `ProtectSystem=strict`.

## Fix

The head follows the folder's device and inode. If the folder has gone, jobs wait. If it is another, the head lists it again, and saves again all the records that it has in memory. The unit has `ProtectSystem=full`, which was not tried under systemd itself.

## Tests

See `test_a_job_that_ends_while_the_shared_folder_is_away_is_saved_once_it_is_back`, `test_a_head_that_starts_before_its_shared_folder_lists_the_history` and `test_a_head_under_its_systemd_unit_can_write_a_history_folder`.
