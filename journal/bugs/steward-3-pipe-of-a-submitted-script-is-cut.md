# steward-3: A submitted script's report is cut short if it goes through a pipe

A tester of the operator's tools found it at 1acf5991. Its kind is "lost data" (model-labelled).

**What it takes.** Plain use. A submitted script writes to a command, as with `os.popen("sort -n > report", "w")` or a `Popen`'s input, and ends without waiting for that command.

**How it showed.** The command is killed as the script exits with 0, the cut file is saved, and the job succeeds. Two reports had 0 and 42,812 of their 200,000 lines. From a shell, the command goes on and both reports are whole.

**How often.** 6 of 6 runs.

**The promise.** O16: the files that a script writes in its folder are saved, or the job fails with status 1. The manual does not say that a script's subprocesses are killed after a success.

**The cause**, from reading the code. `Driver.status` in `_submit/driver.py` calls `_kill_group` as soon as the script has ended, whatever its status. It neither waits for the rest of the group nor tells the launch that it has killed something. The cause of dawn-7 is alike, but that is in a worker.

**A way round it.** Close the pipe and wait for the command before the script ends.

**The fix.** After status 0, the launch waits for the commands of the script's group that were fed through a pipe, and for busy ones that have a file to save open (`_submit/unfinished_commands.py`). If one is still at work after 5 minutes, or is killed with its node, the launch does not succeed.

**The test.** Run `pytest tests/operations/test_what_a_submitted_script_misses.py -k "through_a_pipe_is_saved_whole"`.

**The cost.** A job that leaves an idle server with a log in its folder ends 2 s later. One whose server ignores the end of a pipe, or stays busy with such a log, fails after 5 minutes. [clerk-2](clerk-2-waiting-command-is-cut.md) and [clerk-7](clerk-7-server-behind-a-pipe.md) have since changed which commands count as servers.
