# R103: a rebuild whose empty Arrow column had other categories was accepted

Found by the reviewer of [the rule for trusted results](../trusted-results.md). e9aff426 has it too.

## How it showed

A task that was not deterministic returned a table with no rows and a dictionary column. After its node was killed, a reader got a second value with other categories, and no error.

## Cause

The digest left out empty chunks, and with them their dictionaries.

## Fix

A dictionary column with no rows is digested from its categories (`_arrow_column` in `_canonical.py`). Nobody else has attacked that.

## Test

`test_reader_never_sees_a_second_value[categories_of_an_empty_column]` in `tests/bugs/test_trusted_values.py`.

## Cost

None is known.
