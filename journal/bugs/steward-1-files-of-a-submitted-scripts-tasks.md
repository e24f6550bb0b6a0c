# steward-1: Files that a submitted script's tasks write in its folder are lost on other machines

A tester of the operator's tools found it at 1acf5991. Its kind is "lost data" (model-labelled).

**What it takes.** Plain use on two machines. A script is given to `tenure submit`, and its tasks make a folder and write files there, by a relative path or by one that starts from `__file__`.

**How it showed.** Each task on another machine writes on that machine's own disk, where the script does not see the files and nothing saves them. The script adds up 0 in place of 10, and `tenure wait` exits with 0. With CPUs on the script's node too, it added up 21 in place of 36, and 19 with `tenure.output`. Started from a shell in the same shared folder, the script is right.

**How often.** 12 of 12 runs.

**The promise.** O16: what a script writes in its folder is saved, or the job fails. `docs/sending-code.md` does say that a task starts in the node's directory if its machine lacks the driver's. But it is `tenure submit` that has replaced the user's shared folder with one that only one machine has, and no page or warning says what follows.

**The cause**, from reading the code. `Launch._run_script` in `_submit/launch.py` unpacks the folder on one node's own disk. Workers elsewhere fall back to their node's directory, or make the absolute path afresh. The guard in `_code/unsent/` checks only reads and listings, and `WrittenFiles` looks only at the script's machine.

**A way round it.** Give tasks an absolute path on a shared file system, or return the data to the script.

**The fix.** There is none yet.

**The test.** Run `pytest --runxfail tests/operations/test_what_a_submitted_script_misses.py -k "write_in_the_scripts_folder_are_not_lost"`.
