# pricer-8: an argument has a copy of a global that its task bumps

## How it showed

A tester of pricing code found it. A bond was built as `Bond(CURVE)`, and the task bumped `CURVE`. Every DV01 was 0.

## Cause

A value was joined only with the variables that its own code mentions.

## Fix

An instance of the job's classes in an argument is now also joined with the variables that the task's function mentions. An argument that is itself a part of the variable stays a copy, as the manual has promised and as on Ray.

**It is still open for a `put` value and a result.** No function is known when those are stored. To search all of the script's globals at each `put` would take time in proportion to them, and would send any that later changed with every call. That was not built.

## Tests

`test_8_` in `test_pricing_code.py`, and `each_item_of_a_batch_holds_the_curve_that_it_bumps`. The open case is `a_put_value_holds_the_curve_that_its_reader_bumps`.

## Cost

An argument that holds such a part is pickled twice.
