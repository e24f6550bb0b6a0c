# RA4: after one failed rebuild, a result on a hung disk is never rebuilt (open)

A hang. Found by a tester, in the review of fb957a63. The cause was read in the code, and no fix has been tried.

## How it showed

A result's only copy was on a disk that hung. Its rebuild used up its nine tries within 0.1 s, because a database was down. The database came back, and `get` still
waited 50 s later, with no error and no further try, beside two idle nodes. `explain` called the result ready.

## Cause

`fail_rebuild` (`owner/failing.rs:277`) sets `is_irreplaceable` for any failure while a copy is listed, even a provisional one, and nothing clears it. `demand_in_turn`
(`owner/starting.rs:69`) then starts no rebuild. For a suspect, a verdict ends that. A stuck copy has no verdict.

## Proposed fix

Set the flag for good only if the value differed. For any other failure, clear it after `REBUILD_FAILURE_LASTS` and wake the waiters.

## Tests

`test_a_result_on_a_hung_disk_is_rebuilt_once_a_passing_error_has_gone`, in `tests/bugs/test_core_under_faults.py`.
