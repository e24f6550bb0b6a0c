# turns-3: Resumed tasks exceed a cap

A tester of the fixes to actors and caps found it. Its kind is "other" (model-labelled).

**How it showed.** An account's part of its cap is a whole node. Its blocked tasks go on beside its long ones there, so four ran under a cap of two.

**The cause.** Since ddad305e, `may_resume_within_cap` ignores a quota of the whole node, and `can_return_cpu` lets tasks go on beside long ones.

**The fix.** The quota is no longer ignored. A node asks the head for more than its own CPUs when only the quota keeps a blocked task from going on, and gets that if the cap has room.

**The cost.** Such a task waits for the head's answer, and so for a head if there is none.

**The tests.** `test_tasks_that_waited_for_one_value_go_on_within_their_cap`. `tests/scheduling/test_caps_and_actors.py` shows that [docket-5](docket-5-capped-task-on-a-full-node.md) stays fixed.
