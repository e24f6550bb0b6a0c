# pyside-3: a call from a future's callback had an old environment

## How it showed

A reviewer who looked for known causes in other places found it. The program had changed a variable since its last `submit`.

## Cause

A callback kept all the last surroundings, for the sake of the decimal context.

## Fix

Its thread is lent only the options that each thread has for itself. The rest are read as usual.

## Tests

`from_an_executors_callback`.

## Cost

None was measured, and none is expected.
