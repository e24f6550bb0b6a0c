# R1: frames with a module's date index were refused their rebuild

Found by the outside tester.

## How it showed

Tasks returned frames with a module's `pd.bdate_range` for their index, and another task read `DAYS[-1]`. After one node was killed, reads raised
`NondeterministicTaskError`. We reproduced it on the code of e9aff426 first: 12 of 12 frames were lost, whether the date was read before or after. No promise leaves it out.

## Cause

pandas pickles a `DatetimeArray` with its private state, which reading changes. The digest trusted every pickle of pandas.

## Fix

pandas' arrays are digested from their public attributes, so these frames are rebuilt. [R8](R8-caches-in-results.md) is the same mistake in other types, and [the worker's rule](../trusted-results.md) closes the class.

## Tests

`modules_date_index` in `tests/bugs/test_outside.py`. `test_a_form_leaves_out_nothing_that_a_reader_can_see` in `tests/test_trust.py` has near misses for each new form.

## Cost

The digest of a small series with a date index takes 0.6 ms instead of 0.24.

## Review

See [the review of the worker's rule](../trusted-results.md#review), which mended three regressions.
