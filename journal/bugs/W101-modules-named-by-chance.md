# W101: a task's worker emptied the driver's report (open)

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

See the last sections.

## Review

An independent attack ran 36 programs, with relative imports, objects as arguments, registries and nested tasks. Twelve had been right and no
longer were, ten of them with no error. The change was lost if the import was made by a library, by `exec` or by a pickle, if it was relative in
a script run with `-m`, or if it followed a comment that ends in "import".

So a named module's changes travel again, whether or not it can be imported. The rule now decides only which *unchanged* modules a worker
imports. Relative imports and comments are read properly. The test is `agrees_with_one_process` in `tests/test_sent_state.py`.

As before this fix, a module is imported needlessly if the code mentions both its name and that of a variable in it that the driver has changed.

## Imports that the task's code does not show

Two cases were left. A module that only a library imports, from a string, had run `from config import RATE` before the driver changed the rate,
and in a task it had the new one. The fix above caused that. And if only a pickle that the task loads led to a class, the changes that it reads never travelled.

- While a worker imports such a module, it puts the changed variables back as the driver's import found them (`_task_imports.py`). It cannot if it has
  other threads, or if the earlier value was too large to copy. The import then raises `RuntimeError`, if it has read such a variable.
- If the tasks' code loads pickles, a class of the job's counts as named when the code mentions one of its attributes, as in `pickle.load(file).price()`.
  A module whose import does more than define things is left out, since the worker might import it for nothing.

The tests are the cases of `agrees_with_one_process` from "the class of such an object" on, "in its own pickle", and `a_librarys_import_beside_a_thread`.

A worker keeps the values that the changes replaced, and a copy of each array that was changed in place, if the driver has a module that it may yet import.
More variables travel with a task that loads pickles, so a driver that keeps changing one of them needs more workers.

## Still open

The class's module is left out as above, or the task uses its pickle's object without naming an attribute, as in `model(x)`, or only a library uses it. Counting every class as named would send
the state of every class that only the driver uses. The case `W101` is expected to fail.

A library's import also still sees a later change if the driver imported that module before tenure. So it does if the driver imported it between two changes,
and no string in the code has its name.

## Review of the later fix

An independent attack ran 22 programs. These had been right, and are again:
- A library's import got the first state of a large array or frame that it read through a property or a table of functions. The driver had not compared
  that value, and took it for unchanged. Such a value is no longer put back. The test is "through a property".
- A task that loaded a pickled dict and called `get` made its worker import a module whose class has a `get`. That import cleared the driver's folder of results.
  Now the module, and those that it uses, must call nothing as they are imported but a few plain constructors. Attributes of the built-in types do not count.
  The test is `only_shares_a_name_with_it`. A pickled class of any other module misses the driver's changes, as before.

Two costs stay. Beside a thread, the import raises even if what it read made no difference. And a driver that keeps changing a class's state needs new
workers each time, if a task that loads pickles mentions the name of one of its attributes. Set-ups that workers repeat held beside these imports.

A second attack found no wrong number, but a module that sets an environment variable was imported for a pickle. It no longer is (`no_module_that_sets_a_variable`).
The two costs are now [W135](W135-harmless-reads-of-an-import.md) and [W136](W136-classes-that-share-an-attribute.md). The fix stays, since an error or a wait is better than a stale rate.

## With patches

[Patches](R41-routes-to-a-modules-setting.md#fix) have narrowed it. Tasks now have the changes that only a loaded object reads. What stays open is the module that was imported before tenure.

## Outcome

Tried. The case that is left needs a change before the import of tenure too: the script sets `config.RATE`, imports a module that copies it, imports tenure, and sets it again. A library's import of that module in a task has the source's rate.
`has_what_the_module_took` in `tests/test_import_guards.py` shows that, and passes without the first change.

Every number and string that such a module had computed was sent as the driver's. The rate was then right. But values that must be each worker's own were sent too: the module had the driver's process id, with no error, also in a program that changes nothing. It was undone.
