# W259: a module that only tasks import takes a later setting than in one process (open)

## How it showed

A module has `from config import RATE`, and only tasks import it. After one of them has, the driver changes `config.RATE`. Later tasks have the new rate, where one process keeps the old one.
Before the fix of [W242](W242-modules-that-only-tasks-import.md) they always had the default, which agreed in this order of events.

## Cause

The change now travels, so later tasks run in a new worker, which imports the module afresh. The driver does not know which rate a task's import saw first.

## Fix

None has been tried. Undoing the fix of W242 would mend it, but a rate that is set before the first task would be lost again. That is likelier, and here tasks have the rate that the driver asked for.

Import the module in the script too, or read `config.RATE` at each use.

## Tests

The case `W259` in `tests/test_risk_programs.py` is expected to fail.

## Cost

None.
