# known-12: damage and long outages cost more saved work than they had to

It was among the known issues of 0.2.0.

## How it showed

A damaged claim made a run unusable. Any other damaged file discarded each name that was saved after it. After 5 minutes of failing storage, a launch stopped saving for good.

## Cause

Claims and segments had no copy, and the index could only be cut short, since version 1 did not say what a name stems from.

## Fix

- A claim and each segment are written twice. Reading past a lost segment was not chosen, since it may have had the news that a name was computed again, or the checksum of a module.
- A damaged value is computed again under a new generation, so only what stems from it follows. A batch keeps its other parts, and saves them again.
- After 5 minutes, a launch gives up only results of over 64 KiB, which it enters as unsaved. It holds the others, and goes on trying.

## Cost

Each launch makes one more write, and so does each round of saving. The index takes twice the room.

## Tests

`newest_claim_is_damaged`, `damage_costs_only`, `missing_part_of_a_batch` and `failed_for_long_is_back`, in `tests/resuming/`.
