# W5c: globals that a call looked up by name were missing

## How it showed

`globals().get("SHOCK", 0)` and `getattr(sys.modules[__name__], "SHOCK", 0)` gave 0 in an Executor, and `Product.__subclasses__()` was empty.

## Cause

Only the globals that code mentions were sent.

## Fix

A function that uses `globals`, `eval`, `exec`, `__subclasses__` or the script's module brings every global of the script that can be pickled. The worker's `__main__` falls back on them.

## Tests

"a call looks up globals that it does not mention" in `tests/test_pools.py`.

## Cost

Reasoned: each call of such a function pickles all the script's globals.

## Review

An independent attack. `vars(module)`, `dir`, `import_module(__name__)`, `__globals__`, a frame's globals and pandas' `@name` still found nothing, and `setattr` on the module was lost.
So were the subclasses and `singledispatch` implementations that the script or a plugin had added to a module. Now the script's namespace is that of the worker's `__main__`, those ways bring
all globals too, and if the program's source uses `__subclasses__`, workers get them all. See "a call reaches the script's globals in other ways" in `tests/test_pools.py`, and
"plugins and the script add subclasses" in `tests/test_changed_modules.py`. A module's function that looks in `__main__` still finds only what the call mentions (W5g).
