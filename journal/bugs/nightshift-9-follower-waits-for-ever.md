# nightshift-9: `tenure logs -f` waits for ever once all of a job's nodes are lost

A tester of the operator's tools found it at 0b8efb89. Its kind is "hang" (model-labelled).

**How it showed.** After a restart of the whole cluster, the manual's script for cron never got as far as `tenure wait`.

**The cause.** Only `wait` asked a node to stand by, and each empty answer counted as word of the job.

**The fix.** A node that does not watch the job no longer answers while its lease stands still. So the follower gives up after its 5 minutes, and names `tenure wait`. A first try had it take the job up, and passed the tester's case. That was dropped, because reading an abandoned job's output would have run it again. So that case is replaced by one that demands the error.

**The test.** Run `pytest tests -k following_a_job_gives_up`.
