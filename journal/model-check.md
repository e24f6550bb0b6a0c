# Checking the holding protocol in every interleaving

The simulator samples schedules, with realistic delays. A cover that ends one message too early needs an
unrealistic one. So `crates/model` has stateright visit all of them, for small programs on three or four
whole, real `Node`s. `cargo test` runs the small cases (8 s on a busy machine), and `make model-check` the rest.

## What is checked

In every state:

1. No assertion in the core fails, and `Node::validate` passes.
2. While the slack has sufficed, every handle in a live process is on a result that its live owner still holds.
   The slack *suffices* if it runs out only after all messages, verdicts and handles in flight have arrived.
3. Even if it has not, the driver's handles are never freed.
4. Even if it has not, no gap is seen: a read fails only with a lost owner, and then the owner is dead.
5. When nothing more can happen, every program has ended and every node's tables are empty.

A run also fails if it never reaches the paths that its scenario is there for, such as a freed handle in a
worker, a void attempt, or a task on a node that has rejoined.

A fault happens at most once in a run, to any node and at any moment: `worker` (it dies), `crash` (a node
does), `silence` (a live node is declared dead, and rejoins), `suspicion`, and `haste` (the slack runs out
too soon).

## States explored

25.0 million states and 128 million transitions, in about five minutes on 24 cores shared with other work.
No property is broken. An empty cell is not part of `make model-check`. The core has since gained fields, which tell more states
apart: on 5ffe0d1 all 25 runs passed, with 352 million states, the largest with 118 million.

| Scenario | No fault | `worker,haste` | `crash,haste` | `silence` | Two faults |
|---|---|---|---|---|---|
| arguments | 2,562 | 347,240 | 1,740,286 |  |  |
| value | 2,492 | 1,125,858 | 2,253,845 |  |  |
| input | 2,562 | 410,483 | 1,740,720 |  |  |
| third-party | 8,219 | 156,371 | 178,765 | 5,095,683 |  |
| results | 2,422 | 139,392 | 220,455 | 906,316 |  |
| nested | 5,953 | 352,941 | 487,701 | 2,812,165 |  |
| round-trip | 2,508 | 209,119 | 859,436 |  |  |
| name | 1,924 |  | 55,813 |  | `crash,crash` 312,717; `worker,crash` 584,883; `worker,worker` 155,872 |
| suspect | 54 |  |  | 184,568 | `suspicion,crash` 288,521 |
| four-roles | 52,907 | 1,323,930 | 2,922,050 |  |  |
| four-nodes | 89,790 |  |  |  |  |

`four-nodes` with a worker's death was stopped unfinished after ten minutes, at 18 GB. An earlier try had passed
13 million states without a failure. `four-roles` was written to have four nodes with faults at a size that ends.

## Two bugs that it found

Both were in a core that passed the fault scenarios.

- **A live owner was taken for dead.** Node c is declared dead and rejoins. One of its new workers makes a
  handle, which reaches a through b. If a has yet to hear that c is back, it takes the verdict on the old c for
  the owner's death: it raises `OwnerLostError`, and ends the cover. An `OwnerId` names no incarnation, and adding
  one would widen every handle. So a node that knows of a rejoin now says so ahead of its next batch to each peer.
  The simulator reproduces it once the head is cut off from a at that moment, and keeps it as a script.
- **An attempt that died with its node got no slack.** b hands a handle to c before b is listed, and crashes.
  The owner had no listing to let linger, so the only cover was the task's, which ended as soon as the retry did.
  c's worker would have been killed rather than see the gap, but with no time to register. Now a task that was
  given handles stays covered for the slack after losing an attempt to a verdict.

## It can fail

`crates/core/planted/plant.py model` plants these one at a time. The last two are the bugs above.

| Planted bug | Scenario | Faults | Property broken |
|---|---|---|---|
| A runner sends its outcome without waiting to be listed | arguments | none | nothing is freed while it is held, if the slack suffices |
| A reader lets go of a value before it is listed for the handles inside | value | none | nothing is freed while it is held, if the slack suffices |
| A result is ready before its owner's node is listed for the handles inside | results | none | nothing is freed while it is held, if the slack suffices |
| A dead owner's covers end at once | value | worker | nothing is freed while it is held, if the slack suffices |
| A dead node's holds get no slack | arguments | crash | nothing is freed while it is held, if the slack suffices |
| A worker that is refused a handle is not killed | arguments | crash, haste | no gap is seen |
| A dead submitter's outputs are never settled | results | crash | every program ends, and everything is freed |
| An attempt that died with its node gets no slack | round-trip | crash | nothing is freed while it is held, if the slack suffices |
| Word of a rejoin is not passed on | results | silence | no gap is seen |

The second was missed at first. The reader's task carried the value, so the task's cover hid the missing one. The
scenario now reads in a thread that outlives its task.

## Telling states apart

A node's fingerprint is a hash of its `Debug` text, with the items between braces in any order. So a new field
counts without anybody remembering it, and the core needed two small changes: `Node::tick` is public, and a
`Blob` shows a hash. Seven items are left out, each with its reason in `fingerprint.rs`. The text is about 9 KB,
too slow to make for each transition. But a million cluster states have only some thousands of node states, so
the core runs once for each pair of node state and input.

Clocks are not abstracted. They stand still, and move only in a leap of the whole slack. At first a leap was
allowed whenever it changed anything, and the search did not end: a blocked worker repeats `Hurry` after each.
Now it must end a hold or kill a worker, and an early leap counts as a fault.

## What it does not cover

- Every value is inline. Copies, spilling, rebuilds and chains are the simulator's.
- The head is a list of news. A driver is never declared dead while it lives.
- A node polls after each event, `Load` messages are dropped, and a worker starts at once. A driver does all that
  it can between two reads in one step. A message from a node known to be dead arrives at once.
- Two slacks that are running on one node end together.
- States that differ only in a hash map's order are explored in one of those orders. The counts have been the
  same on every repeat.
- Property 5 is about states with no way on. A run that circled for ever would not be noticed.

## At db4d1e7c

18 of the 25 runs passed, with 314 million states, on four to six cores of a busy machine. No message has changed since. The states are now about 15 to 110 times as many as in the table above.

The other seven did not finish, and had broken no property by then. `crash,haste arguments` was stopped at 62 GB. Both `four-roles`, `silence third-party` and `silence nested` reached a limit of 22 GB or 7 minutes.
`crash,haste input` was stopped for lack of time, and `crash,haste value` was not begun. The planted bugs were not run.
