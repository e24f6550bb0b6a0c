# W101: a task's worker emptied the driver's report

## How it showed

The script set `config.RATE`, and its module `report` opened a file for writing as it was imported. A task returned `{"report": ...}`, and
the file's first rows became zero bytes. d808c23 left the file whole. It is [W91](W91-imports-that-no-call-needs.md), for tasks.

## Cause

A module counted as reached if any string or attribute in the tasks' code had its name. A worker begins by importing the reached modules
that use a changed one.

## Fix

It must also be one that the tasks' code can import, directly or through other modules (`_reach.py`). If that code uses `importlib`,
`pkgutil`, `sys.modules` or the like, the name alone still counts.

## Tests

`because_a_key_or_an_attribute_has_its_name` in `tests/test_sent_state.py`. `a_module_that_only_the_task_imports` guards the other
direction, and passed before.

## Cost

If only an installed library imports a module, from a string, the driver's changes to it do not travel, as at d808c23.
