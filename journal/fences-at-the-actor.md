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

## Later changes

| Bug | Cause | Chosen | Not chosen, and why |
|---|---|---|---|
| calls-4 | A retry that needed a named resource waited for the earlier calls' arguments, lest it keep the resource from their tasks. | It starts after the usual 20 s. While it is blocked on a held call, the task's owner passes its loan on to the earlier calls, and so to their inputs. | A limit on that wait. It would bring back the deadlock that the wait avoided. |
| calls-1, deep calls | An attempt named only 13 ancestors. So neither a fence nor the driver could tell that a deeper task descended from a lost attempt. | It names them all. Beyond the first and the nearest twelve, each submitter drops those that it knows to have counted. | A higher cap with an error in doubtful cases. A long chain with one crashed side task would meet that error. A Bloom filter fills up in such a chain. |
| calls-1, an actor's tasks | They had no ancestors at all. | They name the epoch apart from their ancestors. Such a call waits a lease from the next epoch's fence, by when every unfinished task has stopped, and then asks its caller's node. | Refusing it. The child of a finished task must run, and would get an error. Making those tasks the life's children would cancel that child, and a long-lived actor's list of them would grow. |

A sent call whose attempt has been given up is also no longer sent again, when it comes back or its actor restarts.

## A limit, with its proof

**A child that outlasts a try that raised may call an actor beside the retry** (calls-2). A try submits a child and raises. The child is a submitted task, so promise 5 says that it runs, and with it its call.
In program A the retry resets an actor and submits the same child again, and the first child's late `add` is unwanted. In program B the retry does the same, and waits for both calls, since it counts its tries. The late call may also be a listener's report, or the return of a lock.
The two make the same requests until the late call arrives, or the retry reads the actor.

| The runtime could | That fails |
|---|---|
| Run the late call | A |
| Refuse it, or stop the child | B, which loses a call of a task that nothing has cancelled |
| Hold it until the retry has ended | B, which hangs. It also fails an A whose driver reads the total afterwards. |
| Start the retry only when the child has ended | A form of B whose child waits for the retry |

The 20 s for which a retry waits only makes A rarer. A's wrong total is a repeated side effect: a loop that catches the exception and tries again gives the same total with no retry by the runtime.
The way round is to wait for children before raising.

## What is weak

- A retry starts up to 20 s later than it did, if the try that raised has left a call that cannot start.
- A chain of tasks carries an ancestor until it next submits from a node that knows that ancestor to have counted. A node remembers the last 4,096 such attempts, and what a dead node knew is dropped only with a later one.
- The tasks of an actor that has retired run on, even if the attempt that created that actor is then lost.
- If an actor's node dies just after one of its tasks has ended, nobody can tell whether that task had counted. Its children run on, and make their calls after the wait.

## Tests that changed

In two tests of `tests/ray_core`, the retry used to open the gate that the first try's argument waited at. The driver now opens it after a pause, and the assertions are the same or stricter.

- `follow_those_of_the_try_that_raised` no longer insists that the retry has the same worker, and has gained a case with a child. After its pause of 30 s the retry has started, and its call is held.
- The test of a retry's licence in `test_loans_around_waiting_calls.py` now requires the order too.
