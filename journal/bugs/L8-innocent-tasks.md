# L8: an innocent task got `NodeCrashedError` (open)

It is fixed, but for a task under which many nodes die by chance, which cannot be.

## How it showed

A task that only one node could run failed after four outages of that node, if other nodes stood idle. So did a task whose four nodes in a row
were cut off, or were stopped with Ctrl-C.

## Cause

The running time of every node counted as time in which outages had spared others, even of nodes that could never have run the task. And every
verdict was a strike, whatever had led to it.

## Fix

- Only nodes that fit the task are evidence, both their calm and their outages.
- If one node alone fits it, the machine may as well be at fault. Unless each strike comes within a second, it then takes the twelve of [H9](H9-endless-poison.md).
- A node that leaves tells its submitters, as one that drains does.
- A node that hears its own verdict, and has not stalled within a minute, tells its submitters that it was only cut off. That strike is dropped.
  A task can cause a cut, so only twelve are dropped.

- A task that ran for over a second before each strike gets eight nodes, as long as more are left than it has cost. Four kills in a row, aimed at the busy node,
  failed one in the check's `singles`.
- With other outages about, the chance at which a task fails is divided by their fourth power, and not their cube. A later outage of an ancestor's node is one of those.
  With a fault every 4 s on four nodes, 2 seeds in 1,500 had blamed an innocent child, one for each of those two reasons. Counting the outages under other isolated attempts was tried, and changed nothing.
- If only one node fits the task, four sudden strikes are decisive only if the node died in the same way each time. In seed 1858 it lost power twice and its
  process was killed twice, and only one of those was the task's doing. `…its_only_node_that_are_not_alike` pins that. A poison task that harms its only node in
  different ways now costs it twelve restarts.

**What is left cannot be fixed.** The owner sees only that nodes die under the task, and the contract says that a task which does that to node after node fails. So
for any limit, an innocent task that is killed that often at the same moments looks the same. The limit is four if each node dies within a second of the task's start, or
the cluster has five nodes or fewer, and otherwise up to eight. The user gets `NodeCrashedError`, and can submit the task again. About 1 simulator seed in 40,000 does that by chance.
`a_task_outlasts_four_crashes_that_each_come_just_as_it_starts` shows it, and is expected to panic.
`check.py --theme singles` showed it with the seeds 27015 and 27041, when a later kill was the fifth under the task, on six nodes.

One more case is open, and may have a fix. A task that stays blocked loses its isolation after 10 s, but its owner is not told, and counts a later crash as an isolated one (seed 29606).
`a_blocked_task_is_not_blamed_for_crashes_after_its_isolation_has_ended` is expected to panic.

A fix was built and undone. The runner told the owner when the task had lost its isolation by blocking, and again when it went on, and up to twelve crashes in between did not fail it.
The sound task then failed at about the 24th crash of its only node. But its reviewer found that poison tasks cost more nodes, in the simulator, with three timings each:

| The task waits 15 s for another, and then | Nodes | Crashes before | With the fix |
|---|---|---|---|
| its child brings down the node that they share | 2 | 12 | 23 |
| brings its node down at once, so that the second message is lost | 4 | 5 to 7 | 6 to 15 |
| the same | 16 | 8 | 9 to 13 |

That breaks the limit of twelve ([H9](H9-endless-poison.md)) for an ordinary task that gathers its inputs and then exhausts its machine. The old bug needs a dozen crashes under one blocked task while no other node fails,
and gives an error. It is neither worse nor likelier. `one_that_is_blocked_for_long_costs_no_more_than_twelve_nodes` has both tasks on two nodes.

## Tests

`outlasts_four_outages` and `is_not_blamed` in `tests/bugs/test_lost_work.py`. In the simulator's `cases/poison.rs`, `the_calm_of_nodes…` and
`nor_does_their_churn…`. In `policy/strikes.rs`, `cuts_are_no_strikes…`. `outlasts_four_nodes_that_are_killed` in `tests/bugs/test_checked.py`, and `nor_does_a_parent_on_four_nodes…`, which is no longer ignored.

`nor_does_one_that_a_task_submits` had been switched to `backup=True`, since on default options it blamed an innocent task in 2 seeds of 600. That no longer holds: 600 seeds on each of its
three clusters blamed none. It now runs with both.

Two cases required a slow poison task to fail at four nodes, which no rule can do while an innocent one outlasts four. `so_does_one_that_takes_its_time` became
`one_that_takes_its_time_fails_after_eight` and `or_after_half_of_a_small_cluster`. `one_that_a_task_submits_fails…` allows eight for its slow child.

## Cost

Measured: a poison task that takes over a second costs 8 nodes of 16, where it cost 4, and is held back for up to a minute before each of the extra ones.
It costs the only node that fits it twelve restarts, where it cost four to six. One that cuts its machine off costs
twelve more (reasoned). The protocol has one more message, `WasOnlyCutOff`.

## Independent review

The diff was read, and 12,000 seeds were run. Nothing was found. The last two rules came later, and nobody else has read them.

## Review

The rule for unlike deaths was read by somebody else. It only puts off a failure, and twelve strikes still end it. [S12](S12-hold-with-no-node-up.md) is another cause of seed 1858.
