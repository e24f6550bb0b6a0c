# tape-3: a node's pause of under 5 s breaks an `Executor(1)` whose result is on its way

A tester of the clients and connectors found it at 1acf5991. Its kind is: lost data (the call's result and the worker's state), with an error.

## How it showed

The node of an `Executor(1)` is paused for 4.8 s, after a call has returned a large result and before the driver has fetched it. The cluster has a second node.

The call raises `BrokenProcessPool`, though the worker and the result are both still there. The pool takes no more calls, so all that the earlier calls left in that worker is gone.

It breaks R1, B1 and E3 (calls wait for that process "however busy or silent its node is").

## Cause

From reading: after 3.5 s of silence the owner rebuilds the result like any other. The rebuild goes to the same worker, which refuses a turn that it has already run (`only_worker.taking`), and that error reaches the future. Such a result should be waited for, or copied before it is ready. The rebuild itself is K50, which says that no value is lost.

## Fix

The result of such a call is now fetched to its owner's node before it is ready, and that download waits for a silent node until its verdict, as an actor's answer does. See [the only worker](../pool-of-one.md#a-result-in-passing-trouble).

## Test

`test_a_pool_of_one_outlasts_its_nodes_pause_under_a_large_result` in `tests/connectors/test_pools_in_a_silence.py`. Its control has a pause of 2 s.

## Cost

That page has the cost of a call.
