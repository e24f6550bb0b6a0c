# W80: a thread sent a module's old value

## How it showed

The driver set `config.RATE`, and then eight threads submitted. 80 of 480 tasks had the rate from before.

## Cause

The first thread renewed the watch before it had pickled the changes, so the others took the old changes for current.

## Fix

The watch is renewed last.

## Tests

`test_a_thread_does_not_send_old_values_while_another_works_out_the_new`.

## Cost

None.

## Review

An independent attack submitted from six threads through four rates, while another thread changed a dict of that module. No task had an old
rate.
