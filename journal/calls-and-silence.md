# A call ends only with its answer or its actor's process

[The design](../docs/design/actors.md) says how it works now. This entry says why, and what it costs.

## The problem

A call to a silent actor failed after 8 s. That made a pause look like a failure, and the caller could turn it into a fallback. Guards then tried to tell whether the caller had made up for the call: they hashed every call's arguments, matched repeats, followed which `asyncio` task woke which, and took digests of the actor. They were guesses in both directions. turns-1 and keeping-6 were wrong answers that got past them. annals-6, encore-4, encore-5 and annals-8 were sound programs that they refused. annals-9 and annals-10 were losses.

## The two rules

1. Silence ends no call. A sent call ends when its host says so, when a node has its verdict, or when the actor's lease has ended.
2. Code with state, which is an actor or an attempt that has used one, is never shown an error that may pass. Its read waits, and the readers of its own results get the error.

The change added 616 lines to the product and deleted 1,051. It was not timed. It removes a hash of each call's arguments in workers, and a lock and a context variable from each call in an actor.

## Choices

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Which unsent calls does a driver withdraw after 8 s? | Those without retries whose handles are held | All of them, as before. A loop of `counter.add.remote()` that keeps no handles would lose its calls with only a warning, and a later total would be short. |
| How does a driver's own cut count? | The clock runs, and the driver acts on it only while it hears somebody | Stopping the clock was tried first. It was dropped because it would make a driver wait 6 s to settle after a cut and then 7 s more. |
| Which of an actor's calls are told of its waiting read? | All that it has had for a second | Only the call that began the read. That needs a message for each read, and misses calls that share the read or queue behind it. The cost is a provisional error on a long call that was not waiting. |
| How does a report end? | It is repeated each second, and shown for 2 s | A message that withdraws it. If that is lost, the error stays for ever, which is the likely kind of known-1. |
| May a report be passed on? | Only while this node has not heard from the silent one | Always. A task and an actor that wait for each other's results would then keep each other's reports alive. |
| A task is shown a provisional error, and then uses an actor | Its worker is killed, and the attempt is shelved | Failing the call. A loop that catches the error and tries again would never end. |
| Another job's driver has had its verdict | An actor gets an ordinary error. A task or a constructor waits for up to an hour. | An error for tasks too. A task holds up only its own job, so it has no reason to risk a fallback. |
| A rebuild keeps failing | The read waits 5 minutes, as a task's input does | Waiting for ever. Such a failure never becomes final by itself. |

## What the simulator found

The actors' simulator has three new checks for these rules: no worker is shown a provisional error, a worker's call fails only after its actor's process has ended or a verdict, and no provisional error is shown 3 s after the last fault.

- **A real bug.** After `kill(no_restart=False)`, the owner said "restarting" before the process had ended. A caller whose link to the host was silent then failed its sent calls (seeds 1 and 137). There is now a status `Stopping`, which ends no call.
- **An old delay.** A call that waited for an argument never heard that its actor had died, if the actor's owner was silent too (seed 202). The caller now asks the host.
- **Seed 1083.** An actor kept a handle through its node's verdict, and its call failed as freed. It now fails as unavailable. That change alone makes the seed pass at the commit where it failed.
- **The old check of 10 s had to change**, since the first rule replaces it. A driver must still hear within 10 s, unless nobody has answered it for 2 s. A worker's call that has run must end within 10 s, unless the head was out of reach or gave no verdicts. My first two ways of telling whether a driver hears anybody modelled the network, and were wrong, since a node that has had its verdict answers nobody. The check now counts the answers that the driver gets.

## Limits, with their proofs

### After a real death, a fallback counts

This is fallback-1, and the rest of turns-1. Take two programs. In each, a method calls a worker, catches `ActorUnavailableError` after that worker's process has ended, changes its own state, and returns.
The first is a supervisor, which marks the worker as down. It must get its answer, or no program could survive a lost machine. The second stores a default price, or skips one of several equal trades.
They make the same requests and get the same replies, and both change their state. They differ only in what the stored value means to their users, which the runtime cannot see. Refusing one refuses the other.
The runtime cannot give the call its answer either: the process is gone, and the program has asked that the call run at most once. A node that is paused past its verdict is the same case, since nothing tells it from a dead one at that time, and its processes are then killed.

The way round is `max_task_retries` with `max_restarts`, or letting the error propagate. This limit is wider than before. An answer that was made from such an error used to be refused unless the call had been repeated, and that refusal was annals-6, encore-4 and encore-5.

### An actor may handle the loss of a driver that was only paused

This is the rest of keeping-6. An actor that several jobs share reads a handle of one job's driver, and that driver has been silent for 19 s. In one history its machine has died. In the other it is paused, and returns later. Until then the two are the same to every node.
In the first, the read must end, or one dead client stops the actor for all the others. And the method must be able to handle the error, since a service that skips a dead client is an ordinary program. So it can do the same in the second history.

A second reader objected that this shows some line to be needed, and not that it is at 19 s. The promises fix it to within 11 s. Promise 4 gives a reader its error within 10 s, and the contract lets an actor wait longer only until the error is final, which is when a head has decided.
Promise 3 frees what a dead driver held within 30 s, which takes that decision. So the read must raise within 30 s of a death, and so in any longer pause. The 11 s that are left go to reclaiming: 4 s for late holders to be listed, 3 s to move kept values to disk, and 4 s of slack.

The way round is `max_task_retries`, with which the program asks for a wait of 2 minutes, or letting the error propagate. This limit is wider than on b2aa64cc, which refused the answer of the method that caught the error, and so failed that ordinary service.

`tests/ray_core/test_limits_of_calls.py` has each limit and its way round.

## What is weak

- A read with a `timeout` raises `GetTimeoutError` in a pause, and a program may make a fallback of that. It could before, except in an actor.
- An `Executor`'s future keeps its first outcome, so it keeps a provisional error (known-73). A task that waits for a silent actor now causes one.
- With no head, an actor closes a generator whose caller has been silent for 26 s while other calls wait. If only that link was cut, a live worker gets a final error for a silence.
- A task that is stopped at its first use of an actor runs again every 10 s for as long as the earlier error lasts.
- A read that an earlier task's thread left open is not protected when a later task uses an actor. That attempt is discarded, as before.

## Tests that changed

None lost its program. All are in `tests/ray_core`.

| Test | What it must give now, and why |
|---|---|
| `test_fallbacks_before_other_calls.py`, all | The right totals, where they asked for a refusal or for a counted repeat. They wait for the reader's provisional error, since the task no longer sees one. With an `Executor`, a provisional error is accepted too, which is looser than the old control. |
| `test_calls_that_are_made_up_for.py`: the child, the supervisor and the outbox | The answer, read through provisional errors. No call fails. |
| `test_programs_under_guards_of_calls.py`, the four of keeping-6 | The true values after the lender's return, where they asked for a refusal. The lender returns before its verdict. A longer pause is the limit above. |
| `test_disturbed_calls.py` | The true values, read through provisional errors. The case with no retries and a pause of 28 s has become the limit's test. |
| `test_fallbacks_around_calls.py`: `a_pause_of_an_actors_node` | Exactly 5, where it asked for anything but the fallback. Its case with a head paused the node past its verdict, which is the first limit, so it now has no head. |
| The same file: `an_async_actor_serves_on` | It waits for the caller's error, since the method's read goes on waiting. |
| `test_actors_among_tasks.py`, four tests of an unavailable actor | The true value, where they asked for anything but the fallback. One pause is 15 s and not 60 s, since a longer one ends the actor. |
| The same file: the test of fallback-1 | It has moved to `test_limits_of_calls.py`. |
