# W175: a changed variable no longer shares objects with a `put` value (partly open)

## How it showed

Desks added themselves to a global list, and each was given to `put` as it was made. In a task, `self in DESKS` was false for all but the last, with no error.
A bond kept the global `MARKET` in an attribute, and the script added an entry to that after the `put`. What a method wrote through the attribute was then missing from the global.
Both programs were right before [W164](W164-variables-of-an-earlier-put.md) was fixed.

## Cause

A variable that has changed since the `put` is sent with the function, so it is another copy than the one in the value.

## Fix

The first program is fixed (`_put_members.py`). If the value's code mentions a list or a dict and compares objects, the `put` notes which of its entries the value has too.
A task that gets the changed variable has a copy of it with the value's own objects in those places. Dicts and sets with such keys, and sentinels, stay as they were at the `put`.

## Still open

The second program asks for three things that exclude each other. The attribute is as it was at the `put`, since a value never changes. The global is as it is at the call. And the two are one object.
The same goes for an entry of the list that has itself changed. Earlier versions gave up the second of the three. That is worse, since each scenario of `for MARKET["rate"] in rates` then has the first rate.

Entries are united as the task starts, so not for a handle that it reads itself. Nor are they if another global has one of them or a part of one. Give the value to `put` after the last change.

## Tests

`still_in_the_scripts_tables` in `tests/test_script_pickles.py`, and "a put value is in a list" in `tests/test_one_process.py`. The `W175` cases there are expected to fail.

## Cost

By reasoning: such a `put` walks up to 10,000 of its objects for each method that compares, and such a task takes two digests of the shared entries.
What it adds to that list or dict is not there for the function's later calls.

## Review

`HOME in DESKS` had been true in a task, and became false, since the list's entry was replaced and the global `HOME` was not. The list is now left alone if anything else refers to its parts.
The test is "an entry that another global has too".

## Outcome

Tried. The entries of a changed list were united with the value's objects even if they had changed, or another global had them. That mended one of the four cases, `W175-changed`.
It broke two programs that are right today, "another is changed" and "an entry that another global has too" in `tests/test_script_pickles.py`. So it was not kept.
