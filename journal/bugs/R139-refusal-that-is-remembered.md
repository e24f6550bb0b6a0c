# R139: after one write error has passed, an owner takes no second copies for a minute (open)

A loss. Found by a tester, in the review of 2abdb65e. The cause was read in the code, and no fix has been tried.

## How it showed

A driver's disk failed writes for 1 s, and was then sound and nearly empty. Its store's memory was full of `put`s. Seconds later the job made
doubted results, and plain ones from them, and dropped the former. One of two nodes was killed, and 10 of 20 plain results raised
`NondeterministicTaskError`. With one node, a doubted result that is held is lost too. The driver is warned that it has no room, which is not so.
Without the error, or after a hang of 12 s, nothing is lost.

## Cause

`has_room_to_spare` (`store/mod.rs:679` to `:683`) takes any refusal in the last 60 s for a full disk, even an I/O error after which writes have succeeded.
So `fetch` (`owner/precautions.rs:66`) does not try. A held result has one copy until the minute is over, unless another node takes one.
One that is dropped meanwhile is only archived on other nodes (`owner/results/doubted.rs:72`), which drop it when they need memory.
The owner never fetches it afterwards (`owner/precautions.rs:209`), so the plain results that need it stay exposed for good.

## Proposed fix

Remember only `DiskError::Full`, and forget a refusal once a write has succeeded. Go on reviewing a dropped doubted value that recipes need
until the owner has its copy, and leave its other copies as they are until then.

## Tests

`test_a_result_that_is_made_after_a_write_error_has_passed_outlives_its_node`, in `tests/bugs/test_passing_faults.py`.
