# Attempts are fenced at the actor

## The problem

A task that is safe to repeat begins by resetting its actor. That works only if no call of an earlier attempt runs after the reset.
Each attempt used to report the calls that it left to its task's owner, and the next attempt asked after them. That took eight kinds of message, and it missed every caller that could not report: a running child, a restarted actor (annals-1), and a child whose parents had died (docket-10). With no head it waited for two leases (encore-7).

## The rule

A worker's call names its attempt and that attempt's ancestors. An attempt that is not its task's first carries a fence. The actor's node starts a fenced call only after all that came before the fence, and from then on refuses the calls of the attempts that were given up.
The calls that an attempt leaves count as its children until they have started. So the rules for children already cancel a lost attempt's unsent calls, and make a retry wait for a try that raised.

The change added 351 lines to the product, with a unit test, and deleted 432. It was not timed. Each call from a worker is larger by about 25 bytes for each ancestor. A driver's calls carry nothing.

## Choices

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Which calls does a fenced call wait for? | All that came before the fence | Only those of earlier attempts. That needs a search of the inbox, and fails for callers whose ancestors are not all named. The cost is one wait for other callers' inputs. |
| How many ancestors does a call name? | The 13 that an attempt already knows | All of them. Every nested task would carry them, which is quadratic for a long chain of tasks. |
| Are late calls of a try that raised refused? | No | Its descendants are promised to run at least once, and one may give back a lock. |
| How long does a retry wait for such a try's calls? | 20 s, as for other descendants. After that only its calls to the same actors wait. | Until they have started. That landed first, and a second reader found two programs that it hung: the actor was waiting for the retry, or had no room. Waiting only for their arrival would not do, since a call may have nowhere to go. |
| An actor outlives the attempt that created it | When it is refused, it sends the call again without ancestors | A message from its owner. That can arrive after the fence. A live actor that is refused has provably outlived them, since no retry starts while a private actor runs. |
| What does an inbox remember? | The last 65,536 tasks that were sent out again | Every attempt. A busy actor would forget a fence in seconds. |

## What the simulator found

It now checks that no call starts after one of a later attempt. Its tasks may raise, and may end with calls unfinished. In 1,200 seeds that check did not fail. A refusal at a fence is rare there, about one seed in a hundred, since most stale calls are cancelled at their callers.

## What is weak

- **A retry starts up to 20 s later than it did,** if the try that raised has left a call that cannot start.
- If the task needs a named resource, the retry does not start while such a call lacks an argument. So it never ends if only the retry makes that argument. That is calls-4.
- A descendant that is still running 20 s after a try raised makes its calls beside the retry's. That is calls-2, which is leads-8 for actors.
- A call is not refused if it comes late from more than 12 levels below the lost attempt, unless that is the driver's own task. Nor is one from a task that a crashed actor had submitted. Both are still ordered if they reached the actor first, and are cancelled if their caller's node can be told.
- A retry no longer lends a named resource to such a call's argument. It holds none while it waits, but its parent or its child might.

## Tests that changed

In two tests of `tests/ray_core`, the retry used to open the gate that the first try's argument waited at. The driver now opens it after a pause, and the assertions are the same or stricter.

- `follow_those_of_the_try_that_raised` no longer insists that the retry has the same worker, and has gained a case with a child. After its pause of 30 s the retry has started, and its call is held.
- The test of a retry's licence in `test_loans_around_waiting_calls.py` now requires the order too.
