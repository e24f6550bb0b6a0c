# turns-3: Resumed tasks exceed a cap

A tester of the fixes to actors and caps found it. Its kind is "other" (model-labelled).

**How it showed.** An account's part of its cap is a whole node. Its blocked tasks go on beside its long ones there, so four ran under a cap of two.

**The cause.** Since ddad305e, `may_resume_within_cap` ignores a quota of the whole node, and `can_return_cpu` lets tasks go on beside long ones.

**A fix was tried, and undone.** In 327fea80 the quota was never ignored, and a node asked for more. A tester of that fix found a hang, encore-6: a task whose two children run until it cancels them never went on under a cap of two. A hang is worse than an exceeded cap.

**The test.** Run `pytest --runxfail tests -k go_on_within_their_cap`.
