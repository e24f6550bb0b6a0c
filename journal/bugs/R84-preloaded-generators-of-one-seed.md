# R84: `--preload` parts two generators of one seed (open)

Found by a tester of the operator's tools, at e9aff426.

## How it showed

With `--preload`, two generators that a module made from one fresh `SeedSequence` draw different numbers.

## Cause

Files and lines are those of e9aff426.

- [procedures 5](../finds/procedures.md#5---preload-parts-two-generators-that-were-made-from-one-fresh-seedsequence): python/tenure/_preload.py:90 (`reseed`) seeds each object by itself.

## Fix

None has been tried yet, for lack of time. The tester's notes propose one.

## Tests

The case of R84 in `tests/bugs/open.txt`, from `test_procedures.py`. `pytest --runxfail tests/bugs -k "generators_of_one_seed"` runs those and their controls.
