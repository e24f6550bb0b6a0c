# cron-10: `tenure wait` fails at once for a job with no run whose node is paused

A tester of the operator's tools found it at 0da81b0d. Its kind is "other promise" (model-labelled). 0.2.0 has it too.

**What it takes.** `tenure wait` starts while the node of a job with no run is paused for some seconds.

**How it showed.** It exits with 1, and the job then succeeds. It says that no node knows of the job or, if another node has an agent, that it "was
lost with its machine". A caller that submits it again has it run twice at once.

**The promise.** `docs/overnight.md`: `wait` "exits with the job's status".

**The cause**, from reading the code. `Commands._find_now` and `Commands._next_node` in `_submit/command.py` take a node that is silent for one that
has gone.

**A way round it.** Give the job a run, or the head a history.

**The test.** Run `pytest tests/resuming/test_deliveries_of_scripts.py -k pause_of_the_node_of_a_job_with_no_run`.

**The fix.** A job is called lost only if its node is known to have gone. A search waits 60 s for silent nodes, and then names one.
