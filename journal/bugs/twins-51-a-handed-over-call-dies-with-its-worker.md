# twins-51: a handed-over call of an actor dies with its worker

## How it showed

It was known from the design of hand-over. A task handed over an actor's call that had not finished, and its worker was then lost. Reads of the call raised `OwnerLostError`.

## Cause

A call has no recipe, and its answer is addressed to the worker that made it.

## Fix

This is a partial fix. If only the worker dies, its node keeps the table until no twin waits for a call (`twins/lent_calls.rs`). The call, the worker's earlier calls, the tasks that wait for the call and all that these were given live on.

The first form of this fix gave up every other task, and let every other result read as lost. That caused [a wrong answer](relay-11-a-handed-over-total-misses-earlier-calls.md) and [a hang](relay-12-a-handed-over-call-waits-for-ever.md), since nobody knows what an actor's answer depends on. Now the whole table goes if the worker has any other unfinished task, if it was running a generator, or as soon as another of its results is asked for. Keeping the whole table would save more calls, but promise 4 says that a dead owner's results raise.

**It is still open** in those cases, for the sudden loss of the machine, and for the end of a generator. [The design for the machine](../handing-over.md#why-twins-51-is-still-open) has the actor's host keep the answer, and has not been tried.

## Tests

`outlives_the_worker_that_handed_it_over`, `comes_after_that_workers_earlier_calls` and `call_is_lost_with_its_workers_other_results`. `outlives_the_machine_that_handed_it_over` is expected to fail.

## Cost

Another process that holds one of the spared results gets its value, where promise 4 gave it an error. The node goes through the dead worker's unfinished tasks in one step.
