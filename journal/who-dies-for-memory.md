# Who makes room when memory runs low

**The problem.** Two rules chose a victim. One evicted a lower priority three times, and the other killed the largest worker. So an actor within its declared memory died for greedy tasks,
and a task died for idle workers' caches ([squeeze-7](bugs/squeeze-7-actor-dies-for-greedy-tasks.md), [squeeze-8](bugs/squeeze-8-actor-dies-for-anothers-calls.md), [squeeze-9](bugs/squeeze-9-task-dies-for-idle-workers.md)).

`runner/shortage.rs` replaces both, and [the manual](../docs/sharing.md#when-memory-runs-low) states the rule. These choices were made by reasoning:

| Choice | Why |
|---|---|
| Blame goes by the bytes beyond what was declared. | Otherwise declaring `memory` protects nobody. |
| A step is skipped if it would free under an eighth of the blamed worker's excess. Small tasks count together. | Ending small workers one by one leaves the kernel time to choose its own victim. |
| A task with `max_retries=0` or `backup=False` does not go before an actor of its own priority. | Its failure is a loss too, and a leaking actor would die anyway. |
| An idle worker that owns results is not asked to exit. It is killed only if it is to blame, and its node keeps its table. | Only an order that it cannot refuse would end it, and that would cut its threads short. |
| A killed task waits by a limit on how many of its function run, and not by itself. | The next queued task of that function would take its place, and be killed in turn. |
| The limit lasts for a minute. | The first version ended it with the surviving tasks. The next round of tasks would then all start, and most be killed again. |
| Tasks go first whatever they have declared, if together they hold as much as the blamed worker's excess. | The first version never counted declared bytes, and so killed a small `Queue` beside large tasks ([throttle-2](bugs/throttle-2-small-actor-dies-for-declared-tasks.md)). |
| A function whose task had to be killed in the last step is not spared again. | Each of its tries cost a sound neighbour a retry ([throttle-3](bugs/throttle-3-sound-task-fails-for-anothers-leak.md)). Sparing a task on its last try would need a new field on the wire. |
| A task with no large neighbour sets no limit. | It is too large by itself, and gets its error at once. |

**What is left.** A task can outrun the readings, and the kernel then chooses by size alone (platform-81). Tasks that each run for many minutes, and do not fit together, use a retry each minute.
A store's first copies are not spilled for the machine's sake.
The calls that wait in an actor's node are bounded at 8 MiB for each caller, but are not charged to that actor.
