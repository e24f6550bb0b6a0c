# morrow-4: a relaunch waits in `checkpoint` for an input that waits for the script

**Found by** a tester of the fixes to saved runs.

**How it showed.** A name has written a file, and its plain input waits for something that the script does after `checkpoint` returns. A relaunch blocks in `checkpoint`, so that input runs into its own timeout and the launch fails. It is a regression since 1acf5991.

**Cause.** `PlainInputs.become_ready` gives the first slow input at least 60 s, and not 5 s, before it leaves the check to the handle.

**The fix.** The first wait is bounded by 5 s, like the others. The name's handle then looks at the files once the input is ready.

**Test.** `a_plain_input_may_wait_for_the_scripts_next_line` in `tests/resuming/test_sound_scripts_across_relaunches.py`.

**Cost.** If an input takes over 5 s and then clears the name's files, that launch raises `ResumeError`, and the next one computes the name. An input that waits for the script still waits for 5 s.
