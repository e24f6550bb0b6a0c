# W12: a package's data files vanished

## How it showed

Once a package's data passed 16 MiB, a task that listed its scenarios found none, and reported a loss of 0.

## Cause

The driver then sent the code alone, and said nothing. Past 64 MiB it warned and sent nothing, and tasks imported
whatever the node had under that name. Files that git ignores vanished in the same way.

## Fix

The limit of 16 MiB is deleted: a package is sent whole, or not at all. If it cannot be sent, a node that sees the driver's
very folder imports it from there, checking each source file against the driver's checksum. Anywhere else the import
fails, and names the module and its largest file.

A file that git ignores may be a secret, so only its name is sent. The node puts a socket in its place, which is listed and
exists, and which nothing can open.

## Tests

`small_files_of_a_package`, and the first four of `tests/bugs/test_shipped_code.py`.
`test_a_package_takes_its_code_along_but_not_its_ignored_or_bulky_files` pinned the bug, by requiring that a package
arrive without its data. It now requires that none of a package over the limit arrive.

## Cost

Up to 64 MiB of data is now packed and sent, where it was 16. A larger package, whose tasks never read its data, used to
work on other machines, and now needs a `.gitignore` or `py_modules`. A parcel may have a list of withheld files.

## Review

An independent search tried data behind a link (W25) and outside any package (W20). It judged the replaced test as
strict: it still compares the exact set of files, and the sizes that it no longer covers are in
`test_package_with_much_data_is_sent_whole`.
