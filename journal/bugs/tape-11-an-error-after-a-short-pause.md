# tape-11: a pause of 2.5 s discards the error of a task that has used an actor, and runs it again

A tester of the clients and connectors found it at 1acf5991. Its kind is: lost or doubled items of a `Queue`, with no error.

## How it showed

A task with `max_retries=0` has used a `Queue`, and its node is paused for 2.5 s while another node is free. The task then raises, or it is a batch's part in which one item has raised.

The error is discarded, and the task runs again and repeats its calls. A consumer returned the next item, so that the bad item and its error were both gone, and a batch put its good items twice.

It breaks R1 and X15. It is at the edge of the promises, since B5 lets side effects repeat, but actors.md warns of repeated calls only for a task that is lost or retried.

## Cause

From reading: an error counts only from an attempt that no confined attempt has overlapped (`has_overlapped` in `owner/retries/overlaps.rs`, and `HasItemErrors` for a batch). That holds even if the confined attempt was ended at its first use of the actor, and the first attempt has called one. The same pause repeats nothing if the task returns.

## Fix

None yet.

## Test

`test_a_consumers_error_is_reported_and_costs_no_item` and `test_a_batch_with_a_failed_item_makes_its_calls_once` in `tests/connectors/test_errors_after_a_pause.py`. The control, which passes, has no pause.
