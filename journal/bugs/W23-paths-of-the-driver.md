# W23: a decorated function read its data from a node's old checkout

## How it showed

A module had `HERE = Path(__file__).parent`, and its `@tenure.remote` function read the node's old file at the driver's
path. Since the fix of [W7](W7-module-globals.md), its helpers did too.

## Cause

The global differs from the worker's, so it counted as the driver's change.

## Fix

A string or path that leads to something that was sent is moved to the worker's copy, if it is a global or a value in a
global dict (`_Move` in `_globals.py`). One in another kind of object, in a default argument or in a script's globals is
still the driver's.

## Tests

`test_path_made_from_a_modules_file_does_not_lead_into_the_nodes_old_checkout`.

## Cost

By reasoning: one pass over each such dict when a function is loaded. A task that writes under such a path now writes to
the node's copy.

## Review

An independent review kept the rule: it moves only a path that leads to something that was sent, and does nothing where the node
shares the driver's folder, which a task that writes there confirmed. It now also applies to the driver's changes (W17).
