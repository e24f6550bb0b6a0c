# H16: with most nodes silent, a job tried the dead ones one at a time

## How it showed

With 29 nodes of 30 silent, an empty task took 16 to 30 s. The head was in a minority or silent too, so there were no verdicts.

## Cause

A submitter learned that a node was dead only by sending it a task, and waiting until it was suspected. The task then went to the next node in line.

## Fix

`policy/roll_call.rs`. When an attempt has waited 0.6 s on a silent node and no head is giving verdicts, the submitter pings the nodes in its scopes, and 8 more
for each node that is silent. Only nodes that could run the stranded tasks are pinged. Each gets no task until it answers. It is not made a suspect, so
nothing is rebuilt for it. The search stops at 64 nodes outside the scopes, and 64 more for each suspect, so a driver that is cut off does not dial the whole fleet.

A driver with no head that finds none of those 64 alive goes on pinging one member at a time, ever more slowly, as before.

`TaskTriesDeadNodes` is gone from the oracle and the guarantees.

## Tests

`finds_the_live_node_soon` in `tests/bugs/test_deadlines.py`. In the simulator, `tasks_find_the_few_live_nodes_soon`: up to 60 nodes and 60 tasks, with a head and with none.

## Cost

Reasoned. While a silent node has attempts and no verdict is to be had, their submitter dials 8 more nodes for each silent one, and pings those that it has not heard every 3 s.
Nothing is pinged while the fleet is overloaded. The head still allocates nodes that it does not hear.

## Review

With 11 real nodes of 12 silent, 50 tasks took 4.2 s with a head and 3.3 s with a paused one.
