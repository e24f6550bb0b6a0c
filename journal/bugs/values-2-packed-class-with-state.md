# values-2: an argument's method kept the first call's rate

## How it showed

A tester of values and state found it. The method was under `lru_cache`, or read a table through `RATES.get`.

## Cause

Its class's pickle was reused as mere code. The detector did not enter a cached function, and took a bound method for code.

## Fix

A class is packed only if the detector has every function that the pickler writes, and a bound method counts as data. See [the manifest](../the-manifest.md).

## Tests

`an_arguments_cached_method_has` and `the_table_behind_a_bound_method` and `a_call_has_the_number_of_its_time`.

## Cost

None was measured, and none is expected.
