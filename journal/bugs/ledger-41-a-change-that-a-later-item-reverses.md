# ledger-41: items saw a change that a later item reversed

## How it showed

It was a known issue at 1acf5991. One item changed something inside a variable that is slow to check, and a later one changed it back before the next check. The items between saw the change.

## Cause

The slices of [plugs-1](plugs-1-finished-calls-run-again.md).

## Fix

The same.

## Tests

`inside_a_slow_variable_that_a_later_item_reverses`. Its class's reducer left out the changed field, so no check saw that change even if nothing reversed it. The reducer now includes the field. With that, the test's program is still wrong at 1acf5991.

## Cost

See [Each call once](../each-call-once.md).
