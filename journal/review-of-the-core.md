# A second reading of the core's limits and stalled waits

By somebody who did not write them. It covers [the limits](limits-of-the-core.md), [stalled waits](stalled-waits.md) and the tests that changed with them.

## The proofs

| Limit | Attempt to refute it | Outcome |
|---|---|---|
| known-7 | A trial run could expose many such tasks, but not one that differs only later. | It stands. |
| known-8 | A second record could say that the verdict was announced. The head can stop between the announcement and that record. | It stands. |
| known-18 | None was found. Every limit has a link that recovers just after it. | It stands, though 20 s is a choice. |
| known-3 | More copies only move the number. | It stands. |
| known-4 | A second file would survive damage to a few blocks, which is the usual kind. | It stands only for a disk that loses everything. For less, one file is a choice that saves room. |

## The tests that changed

These are looser, for reasons that the design gives:

- The laggards' limits rose by 20 s, since hedges are gone. A job behind a very slow link takes 22.5 s where it took 6.5 s.
- The cases of a load that gives up no longer require values or forbid errors, and `a_named_result_is_not_made_again` no longer reads its value.
- `reader_ends_once` lets its `wait` raise.

These are looser, and this reader found no reason recorded:

- The case for CPU in `a_task_that_writes_is_ended_by_its_confinement` no longer forbids errors.
- `a_value_that_comes_out_differently_is_made_again_only_once` slows its link five times as much.
- The test of a suspended machine's load accepts the error in its control too.
- The oracle's `awaits_relisting` covers any job whose driver was ever outlawed. `has_outlasted_rivals` takes the product's own message as proof.

## Programs on real processes

They are in `tests/ray_core/test_waits_beside_stalls.py`.

| Program | First run |
|---|---|
| A wait for one of two tasks, of which one is stalled and one takes 18 s | Right |
| A method catches the error of its wait for a stalled task | Right |
| A driver unpickles a running task's handle while its owner is paused, and waits for it after the pause | **The wait returned it,** though the task was running and its owner was back. Such a wait now raises. |

A loop of `wait(timeout=1)` never hears of a stall, where it used to be given the task as failed. That follows from the rule, and was not run.
