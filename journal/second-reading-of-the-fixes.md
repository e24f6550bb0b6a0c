# A second reading of the changed checks

A model that wrote none of these changes read them from 1acf5991 up to 8c4be69f, without running them, and the verdicts are model-labelled.

The table has each change to an existing check that could let a run pass which failed before. It leaves out the tests of resuming, batches and connectors, which were read separately.

| The change | Verdict | Why |
|---|---|---|
| `AttemptGivenUp` excuses the kill of any run for which `may_have_lost` holds. | It is an excuse in place of a fix. | That holds once any other run's outcome has been heard, even an earlier one, so the worker of every rebuild and of every retry after an exception can be killed with no cause. |
| `may_be_misled` takes a run for misled if its task has a `wait` and its worker has ever held a handle of a lost or silent owner. | It is an excuse in place of a fix. | It answers seed 2606 in the oracle, needs no `wait` to have ended and has no time limit for a stopped node, while the guarantees speak only of an error that was shown. |
| The oracle allows `WorkerDied` once four workers that ran a task have died (core-82), and excuses its dependants from running. | It is an excuse in place of a fix. | It copies the core's limit and ignores both `max_retries` and whether anything was handed over, while the manual says that this error means that the retries are used up. |
| The new exemption `NodeAwaitsMemory` excuses a node that idles after a kill for memory. | It is an excuse, as wide as it is. | The manual and the core hold back one function of one job, but the exemption covers every task of every job for a minute. |
| Seed 81000975 is no longer expected to fail. | It is an excuse in place of a fix. | It passes by chance, as its comment admits, so that wait of core-81 has no failing case. |
| `AncestorGivenUp` covers the descendants of a run that was shown a passing failure or was beaten. | It is looser but justified. | The guarantees say that such a run does not count, and the oracle has its own record of both events. |
| More tasks count as having state, so their reads may wait and their readers may get provisional errors. | It is looser but justified. | The exception to promise 4 was widened with it, and `StateSeesNoGuess` now binds those tasks too. |
| The new rule `LosersChangeNothing` was narrowed to let a beaten ordinary attempt publish, and its case was reversed. | It is looser but justified. | Killing that attempt lost a file (throttle-1), the guarantees were changed to match, and a confined loser has a case of its own. |
| The memory alarm may be 500 ms late after a leaking idle worker is first asked to exit. | It is looser but justified. | The manual's new rule gives idle workers that half second, and asking again excuses nothing. |
| `TaskHasReturned` excuses a task whose outputs are being secured. | It is looser but justified. | The task has run, so an idle CPU could not help, and a wait that never ends still breaks `Progress`. |
| A stream's unmade item no longer counts as held. | It is looser but justified. | Promise 3 is about memory, and the item takes none. |
| The tasks of a killed actor need not have run. | It is looser but justified. | Promise 5 already excepts a task whose submitter has died. |
| Handles inside outputs that are being secured, and the twins of a held exception, count as referenced. | It is looser but justified. | A value that is still owed to a reader contains them. |
| Trouble on a twin's node may delay the reclaiming of its original. | It is looser but justified. | That node has held the original, which is the case of `ReclaimAwaitsNode`. |
| A twin's platforms are compared together with its originals'. | It is looser but justified. | A twin is the same task, and must match its original's value. |
| Urgent messages overtake in the simulator, and the link's property test checks order only within each class. | It is looser but justified. | The design now promises only that order, and each message must still arrive exactly once. |
| The chain in `the_dropped_steps_of_a_chain_are_not_all_copied` is kept for its type, and not by `keep=True`. | It is looser but justified. | A step with `keep=True` must now be copied before it is read, or it could have two values (witness-7), and the limit is the same. |
| The server in `a_server_that_a_task_has_left_does_not_hold_up_its_workers_handlers` is now a daemon. | It is looser but justified. | That alone removed the trigger, but the old program is back as a second test, which requires the handler to run and `shutdown` to raise after the manual's 60 s. |
| `TaskAwaitsCopies` also looks at the node that a task has just left. | It is looser but justified. | The task had waited there for the listed cause, and the excuse still ends 5 s after that cause. |
| The new test of hedge-5 is skipped from Python 3.12. | It is looser but justified. | Those versions count only Python's frames, so they lack its trigger, and it still runs on 3.11. |
| A run goes on after it has broken a time limit. | It is as strict. | The first late check still fails the run if nothing worse does. |
| `HolderAwaitsRelisting`, `ReaderHasState`, `ActorEnded`, `ItsActorEnded` and `OriginalStandsIn` are new names. | It is as strict. | Each counts a condition that the oracle already excused. |
| `HeldByWaitingTask` and `TwinAwaitsOriginal` replace two blanket excuses. | It is as strict. | Each covers less than the excuse that it replaces. |
| `ChildLeftRunning` can excuse the descendants of a twin and of its original. | It is as strict. | Those were not checked before, and the twin itself still has no excuse. |
| The fake actor writes any answer of 1 KiB or more itself (core-92). | It is as strict. | The real actor does so, in `actors/answers.rs`. |
| The case of core-83 has seed 82000412 in place of 82001834. | It is as strict. | The new seed broke the same rule when it was chosen, and passed only after a fix, though the old one could be kept too. |
| Four tests of witness-5 and witness-6 assert that the result was kept, and not that it was rebuilt. | It is as strict. | They still require the same value after the same fault, and two new controls require a rebuild. |
| The desk program of Q8 no longer waits for a rebuild. | It is as strict. | Its result is now kept, and the program may no longer raise or stall. |
| `bumps_a_table_for_a_while` expects one worker, and not two. | It is as strict. | The count is still exact, and the values are checked as before. |
| The starved job in `a_job_that_gets_no_cpu_is_reported` has a lower priority. | It is as strict. | The manual already let a small job start at equal priority, and the assertions are the same. |
| The history's "later format" is 1000, the node's test rig ignores `MemoryTight`, and some unit tests and planted bugs follow new signatures. | It is as strict. | None of them changes what is asserted. |
| The test of a queue's cancelled read goes on until 20 cancels have been accepted. | It is as strict. | It still needs 20 real cancels, and checks the items in every round. |

## What followed

The reader did not accept five changes. These answers to them have had no second reader, but each only narrows a check or records a gap.

| Change | Answer |
|---|---|
| `AttemptGivenUp` accepted any run after another's outcome had been heard. | It now needs another run's value to have come first. |
| It also accepted any task whose program has a `wait`. | It now needs a `wait` that really returned a handle whose owner seemed lost. |
| `NodeAwaitsMemory` excused every job. | It now excuses only the job that is held back, but still any of its functions. |
| `has_lost_its_lenders` copies a limit of the core that the manual lacks. | It stands, and the limit is listed as the bug lenders-1. |
| Seed 81000975 passes by chance. | That part of core-81 has no test. |
