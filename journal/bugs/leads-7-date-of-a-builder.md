# leads-7: a per-worker builder ran at the date that an earlier task had left

## How it showed

A tester who followed old leads found it. Each task of one function set its own evaluation date.

## Cause

The settings were compared before and after the build, and never with the call's.

## Fix

The caller's settings are put in place for the build, and the task's earlier ones after it. A fresh worker would also be right, but would lose the other objects at each build.

## Tests

`builder_has_the_callers`.

## Cost

None was measured, and none is expected.
