# counts-1: a class that names another loses its count of instances

## How it showed

The lead found it while undoing [hedge-15's fix](hedge-15-a-class-that-names-itself.md), which had given the same result for any class that counts. A parent task makes an instance, and passes it down a chain of two children that each make another. The last has the number 2, where a plain loop gives 3, and nothing raises. 1ee611c8 has it too.

## Cause

It is traced only so far. If the class is packed, the second child raises `StateError` from `_refuse_change_by_producer` in `_script_globals/arrivals.py`. A class whose code names another of the script's classes is not packed, and then that refusal does not come.

## Fix

None yet. Mending it should also make hedge-15's patch safe.

## Test

`a_class_that_names_another_does_not_lose_its_count` is expected to fail, and its control passes.
