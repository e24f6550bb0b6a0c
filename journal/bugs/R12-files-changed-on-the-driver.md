# R12: a rebuild is refused because files have changed on the driver's machine

Found by a tester, in the review of e9aff426.

## How it showed

A rebuild raises `UnsentDataError` because files have changed on the driver's machine only.

## Cause

Files and lines are those of e9aff426.

- [modules 7](../finds/modules.md#7-a-rebuild-is-refused-because-files-have-changed-on-the-drivers-machine-only): _code/unsent.py:374,446,565 judge rebuilds by the driver's files as they are now (_code/questions.py keeps no answers).
- [lineage 8](../finds/lineage.md#8-smaller-ones-each-lost-data-each-with-a-test-and-a-control-3-of-3-runs) has the cases and their causes.

## Fix

A result is [doubted](../trusted-results.md), and so has a second copy, if its worker has listed the driver's folder, has looked for a file there, or has compared a file of its own checkout with the driver's.
So no result relies on a rebuild that the driver's files could refuse. The checks themselves stay: a rebuild after the loss of both copies is still judged by the driver's files as they are then.

## Tests

`only_the_driver_sees` and `has_written_its_report` in `tests/bugs`.

## Cost

All later results of a worker that has read a file of its node's own checkout are kept.
