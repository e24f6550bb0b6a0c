# hedge-15: a result's method uses the old definition of its own class

## How it showed

A tester of the fixes to caches showed it. A task gave 1 where a plain loop gives 2. The fixer had admitted it, and 1acf5991 has it too.

## Cause

`Pack.names_a_class` leaves out the class itself, so it is still packed with its own name.

## Fix

None. [One try](../patches/a-class-that-names-itself.patch) left such a class unpacked, like one that names another, so that the call raised. It was undone, since it gave a worse wrong answer. A class that counts its instances, used by a parent task and its children, then gave 2 for 3 where it had raised `StateError`. `a_chain_that_starts_from_an_instance_keeps_its_count_in_a_class` showed that in the full CI. The try also doubled the time of a small task that returns such an instance.

A class that names another is unpacked in the same way, and has that bug today, as [counts-1](counts-1-a-class-that-names-another.md).

## Tests

`test_15_` in `test_what_fills_leave_wrong.py`, which is expected to fail.
