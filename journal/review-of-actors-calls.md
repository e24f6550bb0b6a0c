# A second reading of the actors' calls, fences and names

By somebody who did not write them. It covers [calls and silence](calls-and-silence.md), [the fences](fences-at-the-actor.md) and [the shared names](shared-names.md).

## The proofs

| Limit | Attempt to refute it | Outcome |
|---|---|---|
| fallback-1, turns-1 | A task with retries left could be discarded and run again once the actor has restarted. But that repeats its earlier calls, which is right for a pricer and wrong for a counter. | It stands. |
| keeping-6 | The proof shows that some line is needed, and not that it is at 19 s. Its own way round waits for 2 minutes. | It stands for a long pause. Between 19 s and 2 minutes it is a choice, which favours the actor's other clients. |
| annals-4 | If every known driver answers, the name could be granted with no head, as it was. But a driver may have joined behind the cut. | It stands. |

The first two limits are wider than the bugs were on b2aa64cc. An answer that was made from such a fallback was refused there, and now counts.

## The tests that changed

Most now require the true value, where they took a refusal. These are looser, or have lost a case:

- Two cases that passed on b2aa64cc have become tests of the limits: `a_pause_of_an_actors_node` with a head, and the pause of 28 s with no retries.
- Four tests had a retry open the gate for its first try's call. They now open it from the driver, since a retry waits for that call. So their old programs would hang.
- An `Executor`'s future may hold a provisional error, where the old control required the values.
- In the actors' simulator, any earlier verdict on a node excuses a failed call there, and a second process under a name. No check requires that a fence ever refuses a call.
- Its check of 10 s follows the new rule, and so is not as strict. A worker's call is excused while the head is out of reach or says that it withholds verdicts. That takes the head's word, and nothing checks that the call ends with the actor's lease.

## Programs on real processes

| Program | First run |
|---|---|
| An actor waits for a task, which reports to that actor and raises once | **It hung.** The retry waited for calls that were queued behind the method that waited for it. |
| A task calls an actor that has no room to start, and raises once | **It hung** in the same way. |
| The first of those, with a crash instead | Right |
| A lost attempt's late call, when the retry resets the actor directly or through another actor | Right |

Both hangs have since been [mended](fences-at-the-actor.md), and the programs are in `tests/ray_core/test_calls_beside_retries.py`.

The shared names were only read, and nothing was found beyond what their entry lists as weak.
