# callers-20: a task's import brings back a QuantLib holiday that the driver has removed

A tester of the clients and connectors found it at e24b8baa. Its model-labelled kind is "wrong answer".

## How it showed

A module adds a holiday as it is imported, and the driver removes it again. A task that imports the module in its body found the market closed, where the driver finds it open. A batch, a builder and all three pools did the same. If the task names the module as a global, it raises `StateError`.

A difference in QuantLib's holidays raises `StateError` (P33).

## Cause

`Worker.findings` in `_state/surroundings/quantlib.py` compares the tables once, before the task's own import, when both are empty. This comes from reading the code.

## Proposed fix

Compare the tables again after each repeated import that has changed `version`.

Until then, import the module only at the top of the script.

## Test

The test is `test_a_removed_holiday_stays_removed_or_the_task_raises` in `tests/state/test_quantlib_tables_and_late_imports.py`.
