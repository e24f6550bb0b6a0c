# system-11: a killed script's command runs on

**Found by** a tester of processes and commands.

**How it showed.** `tenure kill` left a command that the script had started under `timeout`.

**Cause.** The agent killed one process group.

**Fix.** Unless a script has succeeded, every process with its tag is killed when it ends. See [system-2](system-2-replaced-launch-writes.md).

**Test.** `test_killing_a_submitted_job_ends_its_scripts_command`.
