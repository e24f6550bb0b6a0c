# encore-6: A task never went on to cancel the children that filled its cap

A tester of the fixes to actors, licences and caps found it. Its kind is "hang" (model-labelled).

**How it showed.** With a cap of 2 on a node of 2 CPUs, a task started two children, blocked in `get`, and never went on to cancel them. With no head, a cap of 100 did the same.

**The cause.** Since 327fea80, `may_resume_within_cap` no longer ignored a quota of the whole node.

**The fix.** 4a973240 undid that, so turns-3 is open again.

**The test.** See `test_a_task_goes_on_to_cancel_the_children_that_fill_its_cap`.
