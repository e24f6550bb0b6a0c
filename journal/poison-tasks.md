# Poison tasks

## The problem

A lost node uses up no retries. So a task that kills its machine went on to the next, and took all 16 nodes of a cluster in
half a second. It had to fail after four nodes, and no other task ever: neither its neighbours, nor a long task on machines that
keep dying for their own reasons.

A limit on lost nodes cannot do that. Its owner knows only that an attempt was *sent* to a node that then died. So were hundreds of others in
a deep window or a chain, and their retries tend to go to the same next node. A retry that is sent to a node which is already dead
looks the same too. These alternatives were reasoned about, and not built:

| Alternative | Why not |
|---|---|
| The runner reports each start | Every task pays, and the report races with the crash. |
| The owner keeps its own suspects apart | Another job's poison, or a fresh one of the same job, still lands beside the suspect. |
| Every task with two lost nodes runs alone | Under churn most long tasks have two, and the cluster would run one task a node. |
| After a few, fail the function's other calls unrun | It bounds the damage of hundreds, but fails innocent calls. |

## The design

Four nodes allow three experiments after the first loss, and each answers one doubt (`policy/strikes.rs`).

1. **Had it begun?** A retry waits for its owner's leave, which costs one round trip, and only after a node has failed.
2. **Was it a neighbour?** The runner isolates the next attempt (`runner/isolation.rs`). That is done on the runner, so it
   holds across jobs. It lasts a little longer than the task's earlier nodes survived, so a long innocent task soon has company again.
3. **Do nodes fail without it?** The task is held back, and then isolated once more.

Suspicion counts as a loss until the node speaks again, so a task that freezes machines is not started on a new one every
1.2 s. It fails only when every loss is confirmed. Four frozen nodes of five leave the head in a minority, where it gives no verdicts, so
8 s of silence with no head to vouch confirms one too.

Whether bad luck is a fair explanation is one formula. If the task had a share *s* of all nodes' running time since its first
loss, *k* later outages hit it and *m* missed it, then the chance is at most C(*k* + *m*, *k*) *s*^*k*. No rate is configured, and a long task
has a large *s*. It fails below 2 in 10,000, which lets a slow task fail at its fourth node on a small cluster. That limit is divided
by the cube of one plus the other recent outages, since each gives more tasks the chance to be unlucky. Outages under isolated attempts are left out of
*m*, or a hundred poison tasks would be each other's excuse.

## Tasks that tasks submit

A child runs on its parent's node if it can, so a guilty child took down its owner, and the count with it. The parent's next attempt
submitted a new child with a clean record. Three levels deep, that cost up to 8 nodes, and the error named the top parent.

Now an attempt carries its task's lost nodes and its ancestors' nodes (`Ancestry`). A child of a struck task starts with that strike, and
keeps away from those nodes, so its owner survives to count the other three. The price is that such children wait for leave, and are not
sent as chains. We considered, and did not build, keeping the whole family on one node and reporting which member ran last. That gives the right
name, but fails a parent that could have caught the error.

- An inherited strike is dropped if other nodes are failing too. Thousands of children may share it, so it would make bad luck look rarer than it is.
- Keeping away lasts 10 s. It was first absolute, and tasks waited beside an idle CPU. It was then only a preference for another free CPU, which a busy
  cluster does not have.
- A node that has just joined counts the deaths that it finds in the roster as recent. It first took the cluster for calm, and failed an innocent
  child in a sweep under churn.
- After three strikes of its own, a task passes none on. Without that, two of 3,000 simulator seeds never ended: with too few nodes, the child's
  outages were the parent's excuse, and the child's count died with every parent.

## Nodes that come back

A strike was first withdrawn as soon as its node spoke again. That was wrong twice.

- A task that stalled its node for 4 s and then died ran 17 times. Each attempt had been replaced by then, so its death did not count either.
- In 2 of 600 timings of one case, a neighbour's result arrived just after the dead node's connection was reset. The strike was missing
  when the next attempt was sent, so that was not isolated, and a fifth node was lost.

A strike now stands while its attempt is outstanding, and for good if that fails. After a mere reset it stands for only 250 ms, or two resets
would isolate an innocent task. That case then lost four nodes in each of 3,000 timings.

## What we got wrong

- **We first held the task back after its last loss, not before.** In one of 4,000 simulator seeds, a cluster's only node crashed four
  times in 4.3 s and then never again, and an innocent task failed. A burst now has to pause for the hold, and resume after it.
- **Waiting for calm is weak evidence after a storm.** In one of 25,000 seeds, four crashes in 16 s all hit one task, and 30 s of
  calm then made that look decisive. If other nodes have failed too, a slow task now gets another attempt instead.
  So does any task, if they failed since its last strike but one and have stopped ([seed 3945](bugs/seed-3945-calm-after-a-storm.md)).
- **A node that could not be cleared was closed again at once**, for the next suspect. The task that it was waiting for needed a
  child to run there, so nothing ever did. The node now stays open for as long as it was closed.

## Measured

In the simulator (`cases/poison.rs`), twelve timings each unless stated.

| Case | Nodes brought down |
|---|---|
| A crash, a loss of power or a freeze, on 4, 8 or 16 nodes | 4 |
| The same after 2 or 15 s of work, on 16 nodes | 4 |
| On 1, 2 or 3 nodes that restart | 4 |
| Among 600 short tasks or 30 long ones, in a chain, beside another job, or as a rebuild | 4 |
| Under 1, 3 or 6 ancestors, on 16 nodes, or under 3 on 8 busy ones | 4 |
| Under 1 or 3 ancestors, on 1 to 4 nodes that restart after 1 or 20 s | 4 to 9 |
| A stall of 4 s, and then a crash or an exception | 4 |
| With another fault every 2 s, on 8 nodes | 4 |
| Three poison tasks among 200 | 12 |
| A hundred among 200, on 8 nodes that restart (one timing) | 365 |

On real processes that were restarted at once, one run each: one poison task on two nodes cost 4 restarts, and twenty among 100 calls on
six nodes cost 96. Every other call finished.

No innocent task failed in 3,000 simulated runs of long tasks under constant crashes, pauses and cuts, on 4, 8 and 16 nodes. The rate
cannot be zero: four crashes in a row under one task, with none elsewhere, are all that a poison task shows either.

## Slow imports

An attempt's length included its worker's start and imports. So a task that killed its node at once passed for a slow one if its job
imported pandas, and got eight nodes, with holds between them. The fault scenarios `poison_task` and `task_stalls_its_machine` had no outcome in 60 s.

A worker that was slow to load already asks its node for a lease before it calls the function. For a supervised attempt, the runner now says
`Prepared` again at that moment, and waits for a new lease, so the owner has heard before the function can do harm. That costs such an attempt one round trip.

Only "did the node fail within a second?" is counted from the call. The chance of bad luck still counts the whole attempt, which is exposed to outages throughout.
And a task loses its extra nodes only if *every* supervised attempt was struck within a second of its call, which is the rule that a warm worker's task always had.
An import that itself kills the node after over a second, or one inside the function, still makes the task a slow one.

Both scenarios now cost four nodes, on the seeds 61, 62 and 63. The test is `tests/test_slow_imports_of_poison_tasks.py`. The simulator's workers do not ask for that lease, so it does not cover this.

**Review.** A sound task with 2 s of imports, on 12 nodes, had five nodes killed under it in a row: during its imports, 1.6 s after its call, or in turn 0.2 s after its call and during its imports.
It succeeded each time. The third way is held back for over a minute, as it was before. A task whose nodes all fail within a second of its call is blamed after four, as one with a warm worker always was.
