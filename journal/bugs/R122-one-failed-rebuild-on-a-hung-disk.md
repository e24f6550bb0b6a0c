# R122: after one failed rebuild, a result on a hung disk is never rebuilt

A hang. Found by a tester, in the review of fb957a63.

## How it showed

A result's only copy was on a disk that hung. Its rebuild used up its nine tries within 0.1 s, because a database was down. The database came back, and `get` still
waited 50 s later, with no error and no further try, beside two idle nodes. `explain` called the result ready.

## Cause

`fail_rebuild` (`owner/failing.rs:277`) sets `is_irreplaceable` for any failure while a copy is listed, even a provisional one, and nothing clears it. `demand_in_turn`
(`owner/starting.rs:69`) then starts no rebuild. For a suspect, a verdict ends that. A stuck copy has no verdict.

## Fix

The mark lasts only if the value differed. After any other failure it is cleared in 10 s, and the waiters are woken. So a rebuild that always fails is tried again
every 10 s, for as long as the disk hangs and somebody waits.

## Tests

`test_a_result_on_a_hung_disk_is_rebuilt_once_a_passing_error_has_gone`, in `tests/bugs/test_core_under_faults.py`.

## Review

The change was read, and ran in the programs and seeds of [R120's review](R120-last-copy-in-reach.md#review). It had no directed case. Nothing was found.
