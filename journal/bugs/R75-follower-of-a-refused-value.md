# R75: a dependent ran on a value that its owner refused

Found by a tester of the core, at e9aff426.

## How it showed

A dependent published a value that no reader could ever get. With no fault, its input's task was cancelled, caught the interrupt, and returned a partial value.
After a killed node, its input's rebuild differed from the value that had been read. Readers got their errors, but only after the dependent had run.

## Cause

A dependent may be sent ahead as a follower, and then starts on its leader's outputs with no word from the owner. The owner only voided its outcome.
There was a guard for one reason why outputs may be refused: a rebuild on another platform.

## Fix

That guard is replaced by the general rule: nothing follows a rebuild (`follow` in `owner/starting.rs`). And a runner lets nothing follow an attempt that is cancelled or orphaned (`conclude` in `runner/slots.rs`).

A follower can still start on the outputs of a first run that are then lost with their node, or that lose a race with `backup=True`. Those are values that the task did return, and nobody had seen another.

## Tests

`test_dependent_of_a_cancelled_task_does_not_run_on_what_that_returns` and `test_no_task_is_given_a_rebuild_that_differs_from_the_value_that_was_read`, in `tests/bugs/test_owners_under_faults.py`.

## Cost

Each step of a chain that is being rebuilt takes a round trip to its owner.

## Review

The code was read, and random programs cancelled nested tasks among their chains, under faults. No value was wrong and nothing hung. No case aimed at the followers of a cancelled task.
