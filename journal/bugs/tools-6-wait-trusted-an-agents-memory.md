# tools-6, tools-7, tools-13 and tools-14: `wait` and `logs -f` found the wrong job, or none

## How it showed

A tester of the operator's tools found these. `wait` ignored `--run`, did not take up a restored run, and failed while the head restarted. `logs -f` asked for an option that it lacked.

## Cause

The agents' memory came before the address, and the first call to the head was made once.

## Fix

`--run` narrows the search, and `logs -f` takes it too. A supervisor that is done is replaced if the storage shows no outcome. Both commands wait up to 5 minutes for a head, so a wrong address takes that long to fail.

## Tests

See `tests/operations/test_submissions_under_maintenance.py`.
