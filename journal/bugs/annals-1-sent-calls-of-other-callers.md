# annals-1: Sent calls of other callers

A tester of the core under faults found it. Its kind is "wrong answer" (model-labelled).

**How it showed.** A worker crashes while calls with large arguments wait at an actor. If its task's child or its own actor made them, they run among those of the next attempt.

**The cause, from reading.** `report_left_calls` in `node/actors.rs` covers only a task's own calls, which was docket-1. A running child reports its calls to the dead parent, under its own task. A finished child reports only those that are unsent. An actor reports none. The inbox lets another caller pass while it fetches an input. 0.2.0 is wrong too.

**A proposed fix.** Have the actor's node drop the waiting calls of a process that has died or been given up. Report all of a finished child's unfinished calls.

**The test.** `pytest --runxfail tests -k none_of_the_calls_that_were_sent_before_its_crash`.
