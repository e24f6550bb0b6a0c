# Blocked tasks: rank them, rather than kill them

**The problem.** A task blocked in `get` lends its CPU out but keeps its process. With no bound, 5,000 blocked
tasks are 5,000 processes. With a plain bound, the task that they all wait for cannot get one, and the job hangs.

**The options.**

1. *Let one more in whenever nothing has moved for 250 ms.* This was the Baseline. It cannot hang, but it is
   not a bound: a node grows by four processes a second for as long as the wait lasts.
2. *Kill the youngest blocked task and replay it later*, as the starting design has it. Working it through
   showed that killing is not enough. The replayed task returns to the head of the line, so the one that is
   needed must be ranked above it anyway. And once that ranking exists there is nothing left for killing to
   do, except repeat side effects. It was not built.
3. *Rank only.* Every task has a depth, one more than its parent's. A task that has been blocked for 100 ms
   asks the owners of what it awaits to raise those tasks, and their inputs' tasks, to one above its own. On a
   crowded node a new process goes only to a task that outranks every blocked one.

**The choice** is 3. Whatever the highest blocked task waits for outranks all that are blocked, so it gets a
process, and there is no deadlock. A node stops at 32 processes and 8 for each CPU, beyond which it grows only
with the depth of the waiting. `acceptance/bounds.py blocked` measures it.

**The limit.** The runtime can rank only the waits that it sees. If more tasks than the bound block in `get`
on a task that in turn waits, outside the runtime, for one queued behind them, the job hangs where Ray would
start thousands of processes.
