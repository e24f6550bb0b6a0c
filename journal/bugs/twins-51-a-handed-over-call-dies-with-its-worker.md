# twins-51: a handed-over call of an actor dies with its worker

## How it showed

It was known from the design of hand-over. A task handed over an actor's call that had not finished, and its worker was then lost. Reads of the call raised `OwnerLostError`.

## Cause

A call has no recipe, and its answer is addressed to the worker that made it.

## Fix

This is a partial fix. If only the worker dies, its node keeps the table until no twin waits for a call (`twins/lent_calls.rs`). The call, the worker's earlier calls and all that they were given live on. Every other result reads as lost from that moment, and its task is given up. So no task that meets such a loss can pass a fallback to a twin.

**It is still open** for the sudden loss of the machine, and for the end of a generator. [The design for that](../handing-over.md#why-twins-51-is-still-open) has the actor's host keep the answer, and has not been tried.

## Tests

`outlives_the_worker_that_handed_it_over`, `comes_after_that_workers_earlier_calls` and `other_results_are_lost_while_its_call_is_awaited`. `outlives_the_machine_that_handed_it_over` is expected to fail.

## Cost

Another process that holds one of the spared results gets its value, where promise 4 gave it an error. The node goes through the dead worker's unfinished tasks in one step.
