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
