# W258: tasks skip a set-up that they reach through a late import (open)

## How it showed

A function sets up a library once, and notes that in a dict. The driver has called it. Tasks call it only from a module that they import inside a function, or with `import_module("models." + name)`.
They skip the set-up, with no error: `mimetypes.guess_type` gave `None`. The program was right before the fixes of [W242](W242-modules-that-only-tasks-import.md) and [W243](W243-variables-that-no-code-names.md).

## Cause

Those fixes let the search see such a module's code. The dict now travels, and the library's state does not. That is [W86](W86-effects-that-ran-once.md), which the program always met with an import at the top of the script.

## Fix

We sent the numbers that a set-up assigns in a library, and undid that: see [W86](W86-effects-that-ran-once.md#a-fourth-attempt). It mended a precision that is read behind a late import, and broke three right programs.
Nothing is left to try beyond what is left for W86.

Undoing the two fixes would mend it, but then those modules would miss every setting of the driver's, also with no error.
That is likelier: it takes only `config.RATE = 0.05`, and this takes a set-up of one form, which the driver has run too.

Use a global flag or `functools.cache`, or do the set-up at import.

## Tests

The two `W258` cases in `tests/test_risk_programs.py` are expected to fail.

## Cost

None.

## Outcome

None. [The two libraries of W86](W86-effects-that-ran-once.md#outcome) were also run behind a late import, and need opposite answers there too.
