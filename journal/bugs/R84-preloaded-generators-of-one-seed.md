# R84: `--preload` parts two generators of one seed

Found by a tester of the operator's tools, at e9aff426.

## How it showed

With `--preload`, two generators that a module made from one fresh `SeedSequence` draw different numbers.

## Cause

Files and lines are those of e9aff426.

- [procedures 5](../finds/procedures.md#5---preload-parts-two-generators-that-were-made-from-one-fresh-seedsequence): python/tenure/_preload.py:90 (`reseed`) seeds each object by itself.

## Fix

No generator is seeded afresh any more. A module whose import takes random numbers from the system is not preloaded, so each worker imports it. See [R60](R60-preload-changes-answers.md), also for the cost.

## Tests

`test_a_preloaded_modules_generators_of_one_seed_draw_the_same_numbers` in `tests/bugs/test_procedures.py`.
