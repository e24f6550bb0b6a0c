# W91: a new worker emptied the caller's report

## How it showed

The script sets `config.RATE`, and a module `report` imports `config` and opens its file for writing. No call uses `report`, yet the file's first rows became zero bytes.

## Cause

Since W5b, a worker began by importing every changed module and all that use one.

## Fix

A worker makes a module's changes when it imports it (`_replay.py`). While an import runs, the changes that the caller made after it are taken back.

Some modules are still imported at once, and would still open their file again, as under `spawn`:
- One whose import changes another module, with all that it imports, and earlier users of that other module.
- Users of a base class, if the program looks for subclasses.
- One that a file which mentions `Thread` imports inside a block. Other threads would see the earlier values meanwhile.

## Tests

"a module that no call needs" and "calls import in another order" in `tests/test_changed_modules.py`. Random projects of six modules, with changes
between their imports, were also compared with the caller's own values.

## Cost

A worker keeps the replaced values, and a copy of each array that was changed in place. It imports less.

## Review

An independent attack tried other orders, cycles in a package, frames and models, also with a node killed. Those held, but see
[W101](W101-modules-named-by-chance.md) and [W104](W104-large-values-before-an-import.md).
