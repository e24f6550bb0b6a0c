# R164: A module that replaces itself in `sys.modules` is sent wrongly, or not at all (open)

Found by a tester, in the review of db4d1e7c.

## How it showed

`curves.py` keeps an old name alive with `sys.modules[__name__] = risk.curves`. In a task `curves` is a second copy of that module, so `isinstance(curve, curves.Curve)` is false. If that module has a relative import, the task raises `ImportError`.

`settings.py` ends with `sys.modules[__name__] = Settings()`. It is not sent, and a node with an old copy installed imports that: 1 for 5, with no warning. Other nodes raise `ModuleNotFoundError`, as they do for a module that forwards to an installed one.

No fault is needed. It breaks D23, M1.

## Cause

Files and lines are those of db4d1e7c, under `python/tenure`. The cause was read in the code.

`_freeze_imported` (`_code/sender.py:179`) passes over an entry of `sys.modules` that has no spec, or another module's. `_serve_module` (`_code/sender.py:294`) then calls `importlib.util.find_spec`, which answers from `sys.modules` too. For a forwarder it gives the target's spec, whose file is packed under the forwarder's name. For an object it raises, and the worker is told that the module is not local.

## Proposed fix

Note each top-level module's spec as it is imported, and send that file if the entry has since been replaced. For a module that was imported before tenure, ask `PathFinder`. An alias that the script itself has assigned must go on working.

## Tests

The cases of R164 in `tests/bugs/open.txt`, from `test_clients_fourth_review.py`. `pytest --runxfail tests/bugs/test_clients_fourth_review.py -k "under_its_old_name or replaces_itself"` runs those and their controls.
