# hedge-15: a result's method uses the old definition of its own class

## How it showed

A tester of the fixes to caches showed it. A task gave 1 where a plain loop gives 2. The fixer had admitted it, and 1acf5991 has it too.

## Cause

`Pack.names_a_class` leaves out the class itself, so it is still packed with its own name.

## Fix

A class that names itself is unpacked like one that names another. The call then raises, and says to pass the value itself, as it does for any stored value whose global has been replaced.

## Tests

`test_15_` in `test_what_fills_leave_wrong.py`.

## Cost

A task that returns an instance of such a class of the script takes about twice as long, if it does nothing else: 950 to 1,170 µs for 490 to 590.
