# hedge-15: a result's method uses the old definition of its own class

## How it showed

A tester of the fixes to caches showed it. A task gave 1 where a plain loop gives 2. The fixer had admitted it, and 1acf5991 has it too.

## Cause

`Pack.names_a_class` leaves out the class itself, so it is still packed with its own name.

## Fix

None yet.

## Tests

`test_15_` in `test_what_fills_leave_wrong.py`.
