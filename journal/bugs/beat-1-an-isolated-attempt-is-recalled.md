# beat-1: an isolated attempt is recalled from every node

## Who found it

The work on speed. A first trial of the beat failed seeds 63 and 249 of `tenure-sim run --stretches`.

## How it showed

A task that was suspected of bringing nodes down was sent to one node after another, and handed back each time. Under the trial that never ended.
With no beat, and loops that take 20 ms over a turn, it was handed back between 14 and 1,154 times in twelve timings of one plan. It was not tried on real nodes.

## Cause

A node that isolates an attempt tells every submitter that others want all its CPUs, so that they recall their work. The attempt's own submitter then sees it as surplus, and sends `Recall` 2 ms after `Begin`.
If the runner reads both in one turn, the attempt is in the queue and has no worker yet, so it is handed back. The trial put both in one batch every time.

## Fix

A runner never hands back the attempt that it is isolating to a recall (`Runner::on_recall`).

## Test

`an_isolated_task_is_not_handed_back_to_a_recall` in `crates/sim/tests/cases/poison.rs`.

## Cost

None was measured. The isolation has time limits of its own.
