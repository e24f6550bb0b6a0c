# nightshift-11: `tenure kill --run` kills the job of another run

A tester of the operator's tools found it at 0b8efb89. Its kind is "other" (model-labelled).

**How it showed.** `tenure kill nightly --run monday` killed Tuesday's job, and a kill in a backup killed the original. Both exited with 0.

**The cause.** The run was used only if no running job matched.

**The fix.** Nodes list and kill only the jobs of the run that was given, and no other driver counts. If a job and its copy both run in one cluster, their drivers still share the start of an id, so, from reading, a kill ends both.

**The test.** Run `pytest tests -k kill_in_one_run`.
