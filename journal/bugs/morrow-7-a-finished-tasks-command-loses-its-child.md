# morrow-7: the end of a task kills a child of a finished task's command

**Found by** a tester of the fixes to saved runs.

**How it showed.** A finished task has left a shell command, for which an exit handler waits, and `shutdown` cuts short another task of that worker which has started any process. The command's current step is killed, its file has rows 1 and 3 of three, and the job succeeds. It is a regression since 1acf5991.

**Cause.** `kill_those_of_the_task` kills every process of the group that is younger than the task's first, without asking whose descendant it is.

**The fix.** It spares each process that descends from an older one, and a finished task's command that began within the same tick of the kernel's clock.

**Test.** `spares_the_children_of_a_finished_tasks_command` in `tests/resuming/test_sound_scripts_across_relaunches.py`.

**Cost.** A process whose parent has already exited shows no descent, and is still killed if it is younger than the task's first.
