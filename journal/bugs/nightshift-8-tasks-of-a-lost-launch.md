# nightshift-8: The tasks of a launch whose machine was lost ran on beside the next launch

A tester of the operator's tools found it. Its kind is "wrong answer" (model-labelled). It is no regression.

**How it showed.** A file that the second launch had emptied had 21 rows of the first beside its own 10.

**The cause.** A lease ran out after 10 s, but a silent driver's workers live until its verdict at 19 s, or for 24 s with no head.

**The fix.** If the last lease was not released, and its process is not seen to be gone, the next launch waits until it has watched that lease for 26 s.
A supervisor still makes its claim after 10 s, and holds back only the script. A kill through the head would be sooner, but would not reach a node that is cut off from it.

**The cost.** A launch after a silent machine starts after 26 s, where it took 10 to 15 s. A submitted script's `init` may then wait 10 s more for its run, as it did before.
A direct launch also waits 26 s if the last driver was killed on another machine, since the lease does not show that. A lease that is over an hour old costs 10 s.

**Its limits.** These come from reading. A supervisor looks only at the launch just before its own, so the wait is cut short if a node is stopped while it holds a script back.
A driver that is paused with its own local cluster has no nodes to end its tasks.

**The test.** Both tests of `tests/resuming/test_tasks_of_silent_launches.py` failed without the fix. That of a submitted script checks the time of its start. The tester's run with network namespaces was not repeated.
