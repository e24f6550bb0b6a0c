# reports-3: a task's serializer reaches later tasks

## How it showed

A tester of pools, queues and serializers found it. A later task's 99.875 arrived as 100.0, or as 0.

## Cause

Nothing put the table of serializers back.

## Fix

The worker puts it back when the task ends (`_state/serializers.py`). If the task has filled a cache, or anything is declared `local`, the code that registered may not run again, so the worker is replaced. A registration by an import, a set-up, a builder or an installed library stays.

## Tests

`a_tasks_serializers_do_not_reach_later_tasks`.

## Cost

In those two cases, each task that registers costs a worker.
