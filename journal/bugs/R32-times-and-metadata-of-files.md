# R32: copies of files have new times, and an editable install has no metadata (open)

Found by a tester, in the review of e9aff426.

## How it showed

Copies of data files have new times, so "the newest" is another one. An editable install has no metadata.

## Cause

Files and lines are those of e9aff426.

- [modules 5](../finds/modules.md#5-the-newest-data-file-is-another-file-in-a-task): _code/parcels.py:67 keeps no times, and _code/unpacked.py writes files in name order. No page says so.
- [modules 11](../finds/modules.md#11-an-editable-installs-metadata-does-not-travel) has the cases and their causes.

## Fix

None has been tried yet, for lack of time. The tester's notes propose one.

## Tests

The 4 cases of R32 in `tests/bugs/open.txt`, from `test_modules.py`. `pytest --runxfail tests/bugs -k "newest_data_file or editable_install_has_its_metadata"` runs those and their controls.
