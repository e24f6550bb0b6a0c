# K86: a dead driver's loan was made again for a load with no head

It came with the rule for silent drivers in [K13](K13-load-that-gives-up.md).

## How it showed

A review's script, in the simulator. A driver that also runs tasks borrows a task's output by name, and loses power. The head goes 2 s after its verdict.
A third driver loads the name behind a cut. It read the right value, but the task ran again. Before that rule the value waited on disk.

## Cause

`Holders::tick` forgot the name of a result whose last hold was a silent driver's, so that it would take no room. It did so with no head too.
The result was then only that driver's loan, which keeps the recipe and not the value.

## Fix

The name is forgotten only while the owner has a head (`on_only_a_loan`, in `owner/results/names.rs`).

## Test

`a_dead_drivers_loan_is_not_made_again_for_a_load_with_no_head`, in the simulator's `covers`, was the expected failure. Its script is unchanged.

## Cost

With no head, a dead driver's named loans go to disk, as they did before that rule.

## Review

Read by somebody who did not write it, and nothing was found. The moved case has the same script and assertions, and passes.
