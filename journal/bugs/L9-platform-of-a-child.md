# L9: a rebuild was refused because its child ran on another platform

## How it showed

A task's child needed a node that was restarting. In the task's rebuild, the child ran at once on another kind of platform, so the deterministic
parent was called nondeterministic, and its dependents failed for good.

## Cause

A rebuild waits for its own kind once another has given a different value. Nothing compares a child's value, so a child never began to wait.

## Fix

A descendant of a rebuild waits for its parent's kind from the start: for a suspect, and for 15 s after the last such node has left. If it has had to use
another kind all the same, and the parent then differs, that failure is provisional ([L4](L4-passing-failures.md)).

## Tests

`platform_that_its_child_ran_on` in `tests/bugs/test_lost_work.py`.

## Cost

Such a child can wait 15 s for a node that never returns, though another kind would have given the same value (reasoned).

## Review

Run with a grandchild, a child of a thread pool's thread and an Executor's call, with their platform's only node away for 4 s. Each
parent was rebuilt with its first value, and no read failed.
