# W259: a module that only tasks import takes a later setting than in one process (open)

## How it showed

A module has `from config import RATE`, and only tasks import it. After one of them has, the driver changes `config.RATE`. Later tasks have the new rate, where one process keeps the old one.
Before the fix of [W242](W242-modules-that-only-tasks-import.md) they always had the default, which agreed in this order of events.

## Cause

The change now travels, so later tasks run in a new worker, which imports the module afresh. The driver does not know which rate a task's import saw first.

## Fix

We built one, and undid it. If a remote function began with the import, the driver noted the plain variables at its first call, and workers put those back for that import.
Of eight programs, that mended the one above. It broke two that are right without it:

| The first call | With the fix |
|---|---|
| Never runs, since its input has failed. The driver then sets the rate. | Tasks had the default rate, with no error. |
| Fails in the import, which divides by the default rate. The driver sets the rate and calls again. | The second call failed too. |

Three stayed wrong: an import in a helper, a rate that is set back to its default, and a driver that then imports the module itself.

The driver cannot tell from a call whether the import has run. A fix is left to try, in which each result says which modules its task has imported. That changes the protocol, and misses a call that is made before the result arrives.

Undoing the fix of W242 would mend it, but a rate that is set before the first task would be lost again. That is likelier, and here tasks have the rate that the driver asked for.

Import the module in the script too, or read `config.RATE` at each use.

## Tests

The case `W259` in `tests/test_risk_programs.py` is expected to fail.

## Cost

None.

## Outcome

Tried. The fix above mended the case and broke two right programs, and no other was built.
