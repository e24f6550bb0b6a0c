# A review of orphans, default backups and their tests

A model that wrote none of this code read the changes since 0496515b to the oracle, the model, the planted bugs, the simulator's existing cases, and the
fault tests below. The verdicts are model-labelled. It did not read the new suites for actors and streams, or the changed tests of state and values that have no faults.

## The last guess

[Orphans](orphans.md) left one guess: a confined loser's children were freed if its submitter died before telling anybody.
That took only two faults, and no narrow window. A loser that is still running is given 10 s to finish, and in that time neither its runner nor the driver recorded that it had lost.
So a pause of 3 s, and then the silent death of the submitter's node, ran a child that writes after the driver had read the result.
`a_confined_losers_child_never_writes_though_the_node_that_saw_it_lose_has_died` broke `OneAttemptAtATime` before the change.

Only the last option was built. The others were rejected by reasoning.

| Option | Outcome |
|---|---|
| Keep the children confined unless somebody says that the attempt won. | Word of a win can be lost in the same way. A winner's child that nobody reads would then never write its file, with no error. |
| Tell the driver at once, and do not wait. | It narrows the window. But the value can travel by one link while the other is cut. |
| Pass the word up through the ancestors' submitters, ahead of their outcomes. | A borrower that reads the value directly is not on that path. |
| **Revoke the loser at once, and hold the winner's value until the driver confirms.** | Chosen. Whoever can read the value knows that the driver has heard. It needs no new message. |

A nested task that beats a confined attempt now waits one round trip to its driver. While that driver is silent, it waits until nothing is left of the loser.
If an orphan below the loser has the driver's lease and is out of reach, it waits up to 25 s. A driver's own tasks never wait, and nor does a backup's race, since a backup has no children.
The driver keeps one more name for each confined loser. If no value was ever accepted, the orphan's children are still freed, which looks like a crash and a restart.

## What was looser than the design

| Rule or test | It allowed | It now needs |
|---|---|---|
| `LostRace` | Any kill of a task on default options whose attempts had overlapped, with no backup at all. That undid the tightening of `AttemptGivenUp` for nearly every task. | The worker ran a backup, or a backup's outcome was heard at least 25 s before. |
| `RunsOnce` | Any repeat of a default task of over a second that had run on its owner's node. That also turned the rule off for the rest of the seed. | One of the runs there really was a backup. |
| `TaskAwaitsDisk` | A wait for an input that had differed and that no node had, since "all its disks are failing" is true of none. | Some node has it. |
| Actors: a caller on a node that was declared dead | Every process of that node for ever, including those that began after it had rejoined. | The process was there at the verdict. |
| Actors: an answer with a handle whose owner has crashed | A wait without end. The manual allows it until the verdict. | The verdict came within the last 10 s, or the caller could not reach the head. |
| `by_default_a_slow_cpu_or_link_…` | 12 s for both shapes, raised from 8.5 s. Chains take 6.1 to 6.2 s, and the stencil 8.3 to 8.8 s. | 6.5 s for chains, as with `backup=True`, and 9.5 s for the stencil. The 8.5 s is the limit with `backup=True`, which hedges without the default's threshold of 3.5 s. The 9.5 s was set from these figures. |

## What stands

| Change | Why it is as strict |
|---|---|
| The two `[polls]` cases of R112, at 70 s | They were expected failures that could pass or fail. The stated rule takes 24 s, so no correct system could meet 15 or 20 s. They show that the task ends, and not when. |
| The model's "no gap" | It allows one cause, in a confined worker, and only once the driver has nothing left to read. |
| `TaskAwaitsLease` | The wait for a dead driver ends at its verdict, and the guarantees list it. The rest became tighter. |
| Input snapshots in the oracle | A copy counts as referred to only by a pending task of the same owner with that input. |
| Inherited tables in the oracle | It takes the node's word that a table is kept, and then holds the node to every promise for that table. |
| `test_a_backup_cannot_leave_short_…` | It waits until a backup has begun and ended, and requires the whole file where it required an empty one. |
| `so_does_one_that_has_asked_for_backups` | It follows the new rule, and bounds the time on both sides. |
| `with_backups_off_nothing_runs_twice_…` | The default now repeats on purpose. `by_default_long_tasks_among_short_ones_run_once` forbids that with no slow node. |
| `test_a_repeat_that_polls_under_a_lock_…` | The attempts still overlap, the limit is the same, and it must now pass. |
| `a_short_history_and_a_large_value_are_rebuilt_instead` | A replica before the crash would fail both runs. Replicas after it are not bounded here. |
| The three tests of ff84d6c7 | Each has more assertions than before, and waits for the case that it names. |
| `test_a_costly_result_has_its_second_copy_in_another_site` | It took a download under way for a finished copy, and a replica is never promised. It now runs a reader on each holder first. The replica must still begin unasked in another site, but that reader would also finish one that had been abandoned. |
