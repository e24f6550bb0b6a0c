# turns-3: Resumed tasks exceed a cap

A tester of the fixes to actors and caps found it. Its kind is "other" (model-labelled).

**How it showed.** An account's part of its cap is a whole node. Its blocked tasks go on beside its long ones there, so four ran under a cap of two.

**The cause, from reading.** Since ddad305e, `may_resume_within_cap` ignores a quota of the whole node, and `can_return_cpu` lets tasks go on beside long ones.

**A proposed fix.** Ignore the quota only while the cap itself has room.

**The test.** `pytest --runxfail tests -k go_on_within_their_cap`.
