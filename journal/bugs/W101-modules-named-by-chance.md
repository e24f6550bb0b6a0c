# W101: a task's worker emptied the driver's report (open in two narrow cases)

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

See the first open case below.

## Review

An independent attack ran 36 programs, with relative imports, objects as arguments, registries and nested tasks. Twelve had been right and no
longer were, ten of them with no error. The change was lost if the import was made by a library, by `exec` or by a pickle, if it was relative in
a script run with `-m`, or if it followed a comment that ends in "import".

So a named module's changes travel again, whether or not it can be imported. The rule now decides only which *unchanged* modules a worker
imports. Relative imports and comments are read properly. The test is `agrees_with_one_process` in `tests/test_sent_state.py`.

As before this fix, a module is imported needlessly if the code mentions both its name and that of a variable in it that the driver has changed.

Two cases are open, and `W101-string` and `W101-pickle` are expected to fail.

- Only a library imports a module, from a string. That module ran `from config import RATE` before the driver changed the rate, and in a task it
  has the new one. This fix caused that. It was kept, since an emptied file is worse, and a key with a module's name is more common.
- The task loads a pickle of its own, and its code names neither the module nor the class. Changes to them never travelled. No fix was built.
