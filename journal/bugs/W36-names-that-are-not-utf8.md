# W36: a file name that is not UTF-8 failed `init`

## How it showed

`UnicodeEncodeError`, if `working_dir` had such a file.

## Cause

A zip file's names are UTF-8.

## Fix

Such a name is stored in hexadecimal.

## Tests

`test_file_whose_name_is_not_utf8_is_sent`.

## Cost

None.

## Review

Run with such a folder, such a name of 200 bytes, a backslash, a newline, and both Unicode forms of one name, in a package,
`working_dir` and `py_modules`. A task, its child and an Executor saw the driver's names and contents.
