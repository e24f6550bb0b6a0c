# remains-6: `os.setpgid` raises `InterruptedError` in a task

**Found by** a tester of the fixes to lost attempts. Its model-labelled kind is "crash or hang".

**How it showed.** A task has a handler of `SIGCHLD`, and puts each of its children in a group of its own.
A third of 300 calls raised. The page of system-1 names this cost, but it is not rare, and Python does not repeat that call. It is a regression: the release is right.

**Cause.** The filter in `worker/group_watch.rs` makes the call wait for the fork server, and a signal interrupts it until the server has received it.

**Fix.** The worker's `os.setpgid`, `os.setpgrp` and `os.setsid` try again. Other programs still meet it if a handler lacks `SA_RESTART`. Plain Python wrappers were tried first, but a module with `from os import setsid` then differed from its caller's, so the replacements are built-in functions.

**Test.** `tests/attempts/test_side_effects_of_clearing_up.py` has `test_a_task_can_give_its_children_groups_while_others_exit`.

**What is left.** The kernel lets a signal interrupt any call that waits for a seccomp listener, until the listener has received it. No flag changes that. Only the caller can repeat the call, and without the filter a frozen node's subprocesses would spoil files ([system-1](system-1-subprocess-leaves-its-group.md)).
