# R164: A module that replaces itself in `sys.modules` is sent wrongly, or not at all (open)

Found by a tester, in the review of db4d1e7c.

## How it showed

`curves.py` keeps an old name alive with `sys.modules[__name__] = risk.curves`. In a task `curves` is a second copy of that module, so `isinstance(curve, curves.Curve)` is false. If that module has a relative import, the task raises `ImportError`.

`settings.py` ends with `sys.modules[__name__] = Settings()`. It is not sent, and a node with an old copy installed imports that: 1 for 5, with no warning. Other nodes raise `ModuleNotFoundError`, as they do for a module that forwards to an installed one.

No fault is needed. It breaks D23, M1.

## Cause

Files and lines are those of db4d1e7c, under `python/tenure`. The cause was read in the code.

`_freeze_imported` (`_code/sender.py:179`) passes over an entry of `sys.modules` that has no spec, or another module's. `_serve_module` (`_code/sender.py:294`) then calls `importlib.util.find_spec`, which answers from `sys.modules` too. For a forwarder it gives the target's spec, whose file is packed under the forwarder's name. For an object it raises, and the worker is told that the module is not local.

## Outcome

Fixed. If an entry of `sys.modules` is not the module of its name, and a local file of that name assigns to `modules[...]`, that file is sent, and replaces itself in the worker too. Otherwise the program has made the alias, which works as before. A forwarder no longer gets a warning that its tasks run other code.

The file's text decides, since Python keeps no record of who changed the entry. So a module that has a helper in another file replace it is treated as before.

A module that the script has made with `types.ModuleType` also lost to a node's installed one. Its import now raises in a task, if it has data and is among the script's globals when a call first follows. One with only functions is taken for a stub of a library, and tasks get the node's as before.

## Tests

`-k "under_its_old_name or replaces_itself"` in `test_clients_fourth_review.py`, and `old_name`, `own_alias` and `script_makes` in `test_values_of_the_script.py`.

## Cost

The driver looks once on its path for each top-level entry that has no spec of its own.

## Review

Tried: aliases over files with other assignments, forwarders, objects, stubs and later assignments. The cases are in `test_review_of_values.py`.

Mended, a silent regression: the script's own alias lost to a file of that name with any `modules[...] =`, such as a registry of plugins. The file must now assign to its own entry, and mention the module that is there. A file that does both is still taken to have made the alias.

Left open:

- A module that a helper in another file replaces is still copied.
- A module that the script has made still loses to a node's, if it has only functions or no global holds it.
- The script assigns to an object that has replaced its module, and an import inside a task's function misses that. On another machine this import used to raise.
- A regression: a stub of a library that has data makes the tasks' import of that library raise.

A later review of the mend found no regression. A forwarder is still copied, as before the fix, if it names its entry by a variable, uses `sys.modules.update`, or does not mention its target's name.
