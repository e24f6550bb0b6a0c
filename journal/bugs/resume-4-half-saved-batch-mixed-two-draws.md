# resume-4: a half-saved batch mixed two draws

Found by a tester of saved runs.

## How it showed

Old parts had one random scenario, and new parts another.

## Cause

Only the batch's length was compared after its function had been called again.

## Fix

Each part is saved with a digest of the functions, items and arguments of its maps. If that differs, the whole batch is computed again under a new generation.

[Version 2 of saved runs](../saved-runs-2.md) has the design and its costs.

## Tests

`random_input_inside_its_function`, `shuffled_trades` and `replaces_all_its_old_parts`, in `tests/resuming/`.
