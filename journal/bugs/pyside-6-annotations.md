# pyside-6: a task read its own import's annotation

## How it showed

A reviewer who looked for known causes in other places found it. A module's class differed only in `Literal["prod"]`.

## Cause

Annotations counted as the interpreter's bookkeeping.

## Fix

Those of classes and functions are compared. The members of a union are sorted, since `typing` caches by equality. On Python 3.14, the lazy annotations of a module's own definitions are not evaluated, since they follow from variables that are compared.
Two processes read 136,833 variables of the test suite and 15 libraries, imported in opposite orders, and no annotation differed.

## Tests

`the_limit_in_an_annotation` and `another_argument_is_a_difference`.

## Cost

That reading took 10.8 and 11.5 s with all of this round's changes to digests, against 10.0 and 10.2 s, on a busy machine.
