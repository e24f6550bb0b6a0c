# Giving up on an owner without a head

**The problem.** With no head, a driver's read of a dead owner's handle failed after 8 s, and a worker's waited until a
head was back. Promise 4 makes no such exception. It also left workers' reads at the mercy of every slow takeover.

**Why it was so.** Without a head, nothing tells a dead owner from one that is cut off. A driver that is wrongly told may
read again. A task turns the error into its outcome, by raising it or by returning something else, and an outcome is for
good. So a cut would have cost a right answer.

That argument is about the outcome, and it stands: **no outcome may rest on a silence that only one side has judged.**
It says nothing against ending the read.

| Option | |
|---|---|
| Let the outcome count (planted, and caught) | The task fails for good, though the owner lives. |
| Make the guess true, by having the owner killed when it is next reached (reasoned) | A node that was itself cut off would kill healthy owners. |
| Take a refused connection as proof (reasoned) | It covers only a dead process on a live machine, and a firewall can forge it. |
| Have a majority of nodes agree (reasoned) | That is a head, and consensus written by hand. |
| End the read, and kill the worker if the owner answers (reasoned) | It loses what that worker owns for others. |
| **End the read, and let nothing that the worker makes count until the verdict** | Chosen. |

The doubt is the worker's and not the attempt's, since the error can outlive a task in a thread, a future or a global. So
the worker gets no more tasks, and is retired once it owns nothing. Its attempt is void and uses no retry. It waits on its
node until the owner answers or a head is back, or it would meet the same error twenty times a second. A verdict that comes
while the task still runs lifts the doubt: the task was only told early.

**Only while its driver answers.** The commonest way to have no head is to be unplugged, and such a node would have shown
its tasks the loss of every owner, with whatever side effects follow. So a worker gives up only if its job's driver has
answered for the last 6 s. That also keeps it from taking its own driver for lost.

**What is not gained.** Whoever reads the *task's* handle still waits for a head, as does a task with the dead owner's
handle as an argument. Those are outcomes.

On real processes, with the head killed and the owner's node paused or killed, six reads failed after 8.05 to 8.16 s.

## What it found

The simulator's deadline for workers used to start when a head was back. With that excuse narrowed, seed 40009706 failed:
the reader's node had forgotten the owner's, and nobody counted the silence of a stranger. A driver would have waited too.
A stranger that owns something is now watched like anybody else. The price is that a live owner whose address a headless
node was never told looks lost to it.

Review found that each task which gave up left a worker behind, and that the next was given a new one: a shelved attempt no
longer counted as blocked. In the simulator, 600 such tasks had 70 workers at once on two CPUs, against a bound of 48, and 600
if each left a thread running. It now counts as blocked again. So a node that is full of workers which cannot be retired starts
no more tasks of that depth until the owner answers or a head is back, as it did before they could give up.
