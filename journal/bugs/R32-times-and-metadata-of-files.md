# R32: copies of files have new times, and an editable install has no metadata

Found by a tester, in the review of e9aff426.

## How it showed

Copies of data files have new times, so "the newest" is another one. An editable install has no metadata.

## Cause

Files and lines are those of e9aff426.

- [modules 5](../finds/modules.md#5-the-newest-data-file-is-another-file-in-a-task): _code/parcels.py:67 keeps no times, and _code/unpacked.py writes files in name order. No page says so.
- [modules 11](../finds/modules.md#11-an-editable-installs-metadata-does-not-travel) has the cases and their causes.

## Fix

A parcel has the time at which each file and folder was modified, and the links that lead to other data in it (`_code/parcels.py`). A link to code, or out of the parcel, is still sent as a copy.
The metadata of the driver's editable installs is one more parcel, packed at `init`, so that a task finds an entry point before anything has imported its package.

## Tests

`newest_data_file` and `editable_install_has_its_metadata` in `tests/bugs/test_modules.py`, and `links_and_the_times` and `nothing_has_imported` in `tests/test_job_files.py`.

## Cost

A node fetches a package again if only its times have changed. Each worker of a driver with editable installs verifies one more small parcel.

## Leads

Only the time of modification travels, and not that of a zip file's members. Nor does the metadata of an install that is added to `sys.path` after `init`.
