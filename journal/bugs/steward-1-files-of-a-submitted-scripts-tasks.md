# steward-1: Files that a submitted script's tasks write in its folder are lost on other machines

A tester of the operator's tools found it at 1acf5991. Its kind is "lost data" (model-labelled).

**What it takes.** Plain use on two machines. A script is given to `tenure submit`, and its tasks make a folder and write files there, by a relative path or by one that starts from `__file__`.

**How it showed.** Each task on another machine writes on that machine's own disk, where the script does not see the files and nothing saves them. The script adds up 0 in place of 10, and `tenure wait` exits with 0. With CPUs on the script's node too, it added up 21 in place of 36, and 19 with `tenure.output`. Started from a shell in the same shared folder, the script is right.

**How often.** 12 of 12 runs.

**The promise.** O16: what a script writes in its folder is saved, or the job fails. `docs/sending-code.md` does say that a task starts in the node's directory if its machine lacks the driver's. But it is `tenure submit` that has replaced the user's shared folder with one that only one machine has, and no page or warning says what follows.

**The cause**, from reading the code. `Launch._run_script` in `_submit/launch.py` unpacks the folder on one node's own disk. Workers elsewhere fall back to their node's directory, or make the absolute path afresh. The guard in `_code/unsent/` checks only reads and listings, and `WrittenFiles` looks only at the script's machine.

**A way round it.** Give tasks an absolute path on a shared file system, or return the data to the script.

**The fix.** The job's setup names the launch's folder. A worker whose machine lacks it notes each file that Python writes by a relative path or within that folder, and each folder that it makes (`_code/unsent/submitted.py`). The task fails if such a file is still there as it ends, and the driver has no equal. Logs, hidden files and scratch files that are removed again are exempt. [The decision](../the-copy-of-a-submitted-folder.md) says why the files are not carried back.

**What is left.** Native code and commands raise no audit event, so their files are found only in a folder that the task has made from Python. The row and `test_each_way_to_write_on_another_machine_fails_the_job[native]` are for that.

**The test.** Run `pytest tests/operations/test_what_a_submitted_script_misses.py -k "write_in_the_scripts_folder_are_not_lost"`.

**The cost.** A task that leaves a file by a relative path now fails, even if nobody wants that file. Such a worker has one more audit hook.
