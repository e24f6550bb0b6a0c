# L8: an innocent task got `NodeCrashedError`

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

Four different nodes that are killed or frozen under one task, while no other is, still fail it. A guilty task shows exactly the same. So do four
cuts of which none has healed yet.

Still open: on four nodes with a fault every 4 s, an innocent parent was blamed in 2 of 600 seeds. The other outages had hit isolated attempts of other
tasks, and so did not count as background. Counting them would let two slow poison tasks excuse each other for ever. The ignored case
`nor_does_a_parent_on_four_nodes…` shows it.

## Tests

`outlasts_four_outages` and `is_not_blamed` in `tests/bugs/test_lost_work.py`. In the simulator's `cases/poison.rs`, `the_calm_of_nodes…` and
`nor_does_their_churn…`. In `policy/strikes.rs`, `cuts_are_no_strikes…`. None was replaced.

## Cost

A poison task that takes over a second costs the only node that fits it twelve restarts, where it cost four to six. One that cuts its machine off costs
twelve more (reasoned). The protocol has one more message, `WasOnlyCutOff`.

## Independent review

The diff was read, and 12,000 seeds were run. Nothing was found.
