# resume-15 and leads-13: one failure of the storage ended saving

## How it showed

Testers of saved runs and of known leads found this. After one timeout of S3, the lease's thread and every supervisor died. One failed write as a driver left lost its last names.

## Cause

The client's error was rebuilt from a message, which its timeouts do not take, so a `TypeError` came out. The last write was tried once.

## Fix

A bucket raises only plain `OSError`s. The lease's thread and supervisors outlast any exception. A leaving driver tries again for as long as it waits, so with the storage away it may take 15 s longer to exit.

## Tests

See `test_saving_goes_on_after_the_bucket_was_out_of_reach`, `test_a_submitted_job_goes_on_after_the_bucket_was_out_of_reach`, `test_every_error_of_the_client_becomes_an_os_error` and `test_a_leaving_driver_saves_its_last_names_after_a_short_outage`.
