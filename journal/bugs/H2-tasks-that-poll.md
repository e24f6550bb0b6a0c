# H2: tasks that poll hang for ever

## How it showed

A task that looped on `wait(timeout=0.01)` or `wait(timeout=0)` never let the task that it waited for start.

## Cause

Waiting was judged one read at a time. Each read restarted the clocks for lending and hurrying, and with no timeout the
CPU was taken back before anything could use it.

## Fix

Polling is a state of the task (`runner/lending.rs`), under the rule in H1's file. Once its reads have been timing out for
0.1 s, a task lends its CPU between them too, and hurries what it polls for. It stops when a read succeeds, or when it has
not polled for twice its last gap. `Future.done()` is a poll as well.

It may be computing between its polls, so at first it keeps its CPU from tasks at its own depth, which it cannot be waiting for.
After 4 s it lends to them too, or after 16 s if such tasks use the CPUs twice over, and so on. (Keeping it from all shallower
tasks deadlocked a random program.)
 An independent review found that without this, 16 tasks that
looked at a stop flag now and then all computed at once on 2 CPUs (`look_at_a_flag` in `tests/test_waiting.py`).

Named resources cannot be lent between reads, since the task runs then. So a poll is not answered while an awaited task
lacks only what polling tasks hold. The simulator's random programs found three ways for that task still to starve:

- Many holders were never all blocked at once, if a poll was held only for a limited time.
- Polling tasks took turns ahead of a blocked one that needed more. Held answers now keep their order.
- Another task's reservation kept it from starting in the one moment when it could.

## Tests

`polls_for_its_child`, `in_short_steps` and `wait_with_a_short_timeout` in `tests/bugs`. In `tests/test_waiting.py`:
`every_way_to_wait` and `tasks_that_poll_at_different_times`. The simulator's `cases/nesting.rs`. None was replaced.

## Cost

Reasoned: the node cannot tell a task that sleeps between polls from one that computes, so tasks that do compute can
oversubscribe the CPUs: twice over after 4 s, and six times over after an hour. Polling tasks that share a licence must take turns to sleep with it.
In the simulator, a recursion 70 deep of such tasks takes up to two minutes.

## Second review

The fix held in the random programs that [H1](H1-nested-tasks-beside-a-long-one.md#second-review) describes.
