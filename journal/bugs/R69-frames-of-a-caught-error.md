# R69: on Python 3.12, catching a task's error keeps all that the caller's frames hold

Found by a tester, in the review of e9aff426.

## How it showed

On Python 3.12, catching a task's error keeps all that the caller's frames hold, open files too.

## Cause

Files and lines are those of e9aff426.

- [python_versions 1](../finds/python_versions.md#1-on-312-catching-a-tasks-error-keeps-all-the-results-that-the-callers-frames-hold): _task_errors.py:186 and 191-197. On 3.12.1 the dropped generator's frame gets an `f_back`, so the rebuilt traceback leads to `_load_cause`, `get` and all their callers. That is a cycle with their variables. Later 3.12 releases were not tried.

## Fix

The generator is not closed while the traceback lives: the made-up frames keep it in their globals. A suspended generator has no caller in any version.

## Tests

`pytest tests/bugs -k "has_caught_a_tasks_error or has_caught_a_childs_error"`.

## Review

A task's error was formatted with its locals and pickled, with tblib's reducers installed, on Python 3.12 and 3.13. The generator in its frames did no harm.
