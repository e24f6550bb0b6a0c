# R12: a rebuild is refused because files have changed on the driver's machine (open)

Found by a tester, in the review of e9aff426.

## How it showed

A rebuild raises `UnsentDataError` because files have changed on the driver's machine only.

## Cause

Files and lines are those of e9aff426.

- [modules 7](../finds/modules.md#7-a-rebuild-is-refused-because-files-have-changed-on-the-drivers-machine-only): _code/unsent.py:374,446,565 judge rebuilds by the driver's files as they are now (_code/questions.py keeps no answers).
- [lineage 8](../finds/lineage.md#8-smaller-ones-each-lost-data-each-with-a-test-and-a-control-3-of-3-runs) has the cases and their causes.

## Fix

A result whose worker has listed the driver's folder is now [doubted](../trusted-results.md), and kept. A rebuild is still judged by the driver's files as they are now, and no fix for that has been tried.

## Tests

The case of R12 in `tests/bugs/open.txt`, from `test_modules.py`. `pytest --runxfail tests/bugs -k "only_the_driver_sees or has_written_its_report"` runs those and their controls.
