# hedge-7: a local logger loses the lines of a filtered log

## How it showed

A tester of the fixes to caches found it. With `tenure.local("lib.logger")`, three tasks wrote nothing to an audit log that takes only the lines of `lib`. Without that line, the log had all three. It was right at 1acf5991.

## Cause

`commands._noting` wraps each public method of the class in a Python function, which adds a frame.

## Fix

The stand-in for a library's method is now native, and adds no frame to Python's stack.

## Tests

`test_7_` in `test_sound_uses_of_caches.py`.
