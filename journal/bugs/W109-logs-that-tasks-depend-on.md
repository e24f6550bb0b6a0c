# W109: a task depended on a collection that it seemed only to add to (partly open)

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

The four cases about keys and logs in `test_a_task_agrees_with_one_process_about`, and three from the review. `W109-index` there is expected to fail.

## Cost

A driver that adds a key before each call, to a dict that its tasks add to, needs a new worker for each call. It is warned at the 100th.

## Review

An independent attack broke five programs that were right before. Three are of keys: the values and keys that travelled had objects of the job's classes, so a worker imported
a module that no task needed and emptied its file (twice), or could not load them. Now only numbers, dates, arrays, strings and empty collections travel, under such keys. Any other
new key, such as a member of the job's enumeration, still raises `KeyError`. In the other two, a part that had become a copy was still made one object with the variable. Now a change in what is
shared needs a new worker, and only a variable that still has its import's object is put back. Those changes have tests, but were not reviewed.

Two costs remain. A driver that notes a timing under a new key before each call, in a dict whose count its tasks add to, has a worker for each call. And a reader that only a pickle
leads to ([W101](W101-modules-named-by-chance.md)) finds an empty list under a new key, where it had a `KeyError`.

A second review found that an array or a frame under a new key could still hold the job's objects, and a worker again emptied a module's file. Frames, series and arrays of objects no longer
travel, so such a key raises `KeyError` as it did at first (`array_in_a_modules_log`). Shared parts were right. The worker for each call is [W178](W178-a-worker-for-each-key.md).

## Review of a later attempt, which was undone

It sent the lists that tasks index as far as their indices reach, members of enumerations as keys, and a stand-in for a frame. The test's program was then right, but programs that had been right were not:

- With `TOTALS[at] += 1` and a driver that appends, eight calls took eight workers and not one. So they did with such a list inside a dict.
- Five calls beside a list of two million numbers took 2 s before, and had not ended after 90 s.

The stand-in still raised for `SUMS["all"].loc[0, "pv"] += 1`. The old bug is an error at the first call, with an easy way round, so it stays. The same commit had the attempt on [W178](W178-a-worker-for-each-key.md).

## Outcome

Tried. See [the later attempt](#review-of-a-later-attempt-which-was-undone), after which no other was made. What is left is an error, not a wrong answer.
