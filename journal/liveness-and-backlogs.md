# Liveness does not wait behind data

**The problem.** Two nodes had one ordered stream. A lease's request and answer waited behind calls, printed lines or small values, so a link that was 25 s behind killed sound workers and actors
([squeeze-2](bugs/squeeze-2-actors-die-behind-their-calls.md), [squeeze-3](bugs/squeeze-3-workers-die-behind-their-prints.md), [strain-1](bugs/strain-1-small-values-starve-a-lease.md)).

| Option | Verdict |
|---|---|
| Only bound each kind of message in bytes | The bounds add up over actors and nodes, and one message can have 2 GiB. It is done for calls, to bound memory. |
| A second connection for pings and leases | Small packets would cross a path that drops large ones, and so hide data that is stuck. Not built. |
| Let `Lease` overtake, unless a `Stop` or `GiveUp` is waiting | One cancel during a backlog would then kill every actor. Not built. |
| A submitter renews unasked | It could not tell when to stop, since a dead runner also sends no request. Not built. |
| **Urgent messages on the same connection, and an extension beside the ordered lease** | Chosen. |

A link numbers a segment only when it first sends it, so an urgent batch goes between two segments of any other. `TCP_NOTSENT_LOWAT` keeps the kernel's own queue at 128 KiB.

The ordered `Lease` is unchanged, and is still the only thing that starts an attempt. An `Extension` only puts off the end of attempts that the submitter had sent and has not given up.
It lists those that have been given up until their runner has answered, so it may overtake a `GiveUp` and not undo it. A healthy link carries no extensions, since a runner asks only once an answer is 2 s late.

**A cut in one direction.** If only the answers are stopped, each request would put off the task's next attempt. So the submitter renews only if the runner says that it has heard something since its last request.
The first version had no other condition, and failed the case of two stalls: the runner had heard nothing from a paused driver. A submitter that has just been paused, or is behind, now renews too.

**What live pings hid.** A backlog used to make its sender seem silent, which bounded a read of a dead owner's handle by accident. Urgent pings took that away, which was a regression ([strain-11](bugs/strain-11-owners-death-behind-a-backlog.md)).
Actors that now survived a backlog then showed that a `Hold` can miss the slack ([strain-12](bugs/strain-12-hold-behind-a-backlog.md)). Each got an urgent message of its own.

**The simulator** lets urgent messages overtake in every run. `Fault::Narrow` gives a node's links a time for each message, and `cases/backlogs.rs` adds it to 100 seeds. The random plans do not draw it.

**What is left.** A new task still starts only after an ordered answer, and its result waits behind the backlog. So do cancels, releases and all other ordered messages, which can make memory take over 30 s to be reclaimed.
