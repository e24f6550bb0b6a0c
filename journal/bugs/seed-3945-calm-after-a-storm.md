# seed-3945: a sound task is blamed because of the calm after a burst of crashes

**Found by** the simulator, in plain seed 3945.

**How it showed.** Seven nodes crashed in 6.5 s. Four of them were running one task, which had begun there at most 0.2 s before. One crashed while the task was held back,
and another at the same moment as the fourth. The task was held back again, no node failed any more, and it got `NodeCrashedError`. The promise allows that only if hardly any other nodes die.

**Cause.** The chance of bad luck assumes a steady rate of outages, so each second of calm lowers it. A task is held back for up to a minute if that will make the chance small enough.
But a calm that follows a burst shows only that the burst is over. [Slow tasks were already spared that wait](../poison-tasks.md#what-we-got-wrong), and those that were struck within a second were not.

**Fix.** If another node that fits the task has failed since its last strike but one, and then none for the length of a hold, the task is not held any longer. It gets another
isolated attempt (`Strikes::has_storm_ended`). While nodes go on failing, the rule is as it was.

**Test.** `a_task_outlasts_four_such_crashes_if_another_came_while_it_was_held_back` in `crates/sim/tests/cases/poison.rs`.

**Cost.** A poison task can cost one more node each time that other nodes fail around its hold and then stop. `a_poison_task_costs_one_more_node_at_most_for_such_a_crash` bounds that for one such crash.
Four crashes under one task with no other among the last of them are still blamed on it, which is [L8](L8-innocent-tasks.md).

Over plain seeds 0 to 3,999, poison tasks brought down 1,713 nodes, where they had brought down 1,702.
