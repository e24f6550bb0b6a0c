# W135: a library's import raises though what it read made no difference (partly open)

## How it showed

A module has `assert config.RATE > 0`, and the driver changes the rate after importing it. In a task, a library imports the module from a string, beside a thread.
That raises `RuntimeError`. So it does without a thread, for `len(data.PRICES)` of a large array that the driver changed both before and after the import.

## Cause

The fix of [W101](W101-modules-named-by-chance.md) cannot put the earlier value back there. It knows that the import read the variable, but not what it made of it.

## Fix

An `assert` at the top of the module, or an `if` that only raises, no longer counts as a read (`_import_reads.py`). Once it has passed, the module is the same whatever it read. It may call only built-ins such as `len`.

**Still open:** an import that computes with the variable, and happens to get the same result. Equal variables afterwards would not show that, since an import also sets defaults, closures and
the state of libraries. The error was kept, since without it `from config import RATE` silently gives another rate than in the driver.

## Tests

"a variable that it only checks, beside a thread" and `may_not_keep_what_it_has_checked` in `tests/test_sent_state.py`. `what_travels_is_gone[W135]` is expected to fail.

## Cost

None that shows. A worker parses such a module once more.

## Review

A reviewer tried a check beside a real read, which still raises. A module with a sum of 400 terms had been right and raised `RecursionError`. That is mended (`may_have_a_long_expression`).

A second reviewer tried checks that do leave something behind, with `:=` and with an `else`. Both still raise, and neither gives the later value.
