# W109: a task depended on a collection that it seemed only to add to

## How it showed

The driver added a key to a module's dict, and a task's `COUNTS[key] += 1` raised `KeyError`. The driver added to `LOG`, which is also
`BOOK["rows"]`. A task added to `LOG`, and did not find that row in `BOOK`. Both were so at d808c23.

## Cause

[W88](W88-a-worker-for-each-call.md) leaves behind a collection that tasks only add to. An object that holds it still travels, with a copy.

## Fix

The keys of such a dict travel, also those of the dicts inside it, and the worker adds those that it lacks. A new value under an old key needs no new worker.

A collection that is a part of a variable that travels is no log, so it travels too. The caller notes where it is, and the worker puts its own collection back in
that place (`_parts.py`). That looks three levels deep, in containers of up to 1,000 entries, and cannot mend a tuple. A list that tasks only index, as in
`TOTALS[3] += 1`, is still left behind, so an index that the driver has added raises `IndexError`.

## Tests

The four cases about keys and logs in `test_a_task_agrees_with_one_process_about`.

## Cost

A driver that adds a key before each call, to a dict that its tasks add to, needs a new worker for each call. It is warned at the 100th.
