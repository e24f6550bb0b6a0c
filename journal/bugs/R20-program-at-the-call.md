# R20: a rebuild sees what the driver did after the call (open)

Found by a tester, in the review of e9aff426.

## How it showed

A rebuild sees what the driver did after the call: 11 for 1.

## Cause

Files and lines are those of e9aff426.

- [lineage 1](../finds/lineage.md#1-a-rebuild-sees-what-the-driver-did-after-the-call-and-an-unread-result-silently-changes-value): a recipe pins its function's pickle, but not these. (a), (b): the old task shares a worker with newer ones, whose subclasses and registrations cannot be taken back and are no part of the worker group (`_sending.py:259`, `_registrations.py:52`). Rebuilt before any newer task has run there, they are right. (c), (d): workers ask the driver for the job's present `names` and `command_lines` (`_code/importer.py:184`, `_command_line.py:244`).

## Fix

None has been tried yet, for lack of time. The tester's notes propose one.

## Tests

The 8 cases of R20 in `tests/bugs/open.txt`, from `test_lineage.py`. `pytest --runxfail tests/bugs -k "program_as_it_was_at_the_call"` runs those and their controls.
