# W15: a task that asks for regular files passes over those that git ignores (open)

## How it showed

In the search for neighbours of [W12](W12-vanishing-package-data.md). A task that filters a package's files with `isfile` finds
none of those that git ignores, and gets no error.

## Cause

Such a file is not sent, since it may be a secret. Its placeholder is a socket, which is no regular file.

## Fix

The placeholder is now a link to `/proc/self/clear_refs`, which is a regular file that not even root can read or map
(`_code/unsent.py`). An audit hook refuses to open it from Python, since NumPy would trust its size of 0. Native code that
trusts that size and never reads still sees an empty file. An empty file of our own was rejected because every native
reader would, and sending the file because it may be a secret.

## Tests

`asks_for_regular_files` and `no_reader_takes_a_file_that_git_ignores_for_an_empty_one`.
`test_a_package_takes_its_code_along_but_not_its_ignored_or_bulky_files` took "no regular file" for "not sent", and now asks
whether the file is a placeholder.

## Cost

The audit hook, as for [W20](W20-data-outside-packages.md).

## Review

An independent review found that writing such a file failed: see [W84](W84-writes-to-ignored-files.md). It also checked the
changed test, which is as strict as before: a placeholder has no content, and a file that was sent is no link.

## Native code that trusts the size

Arrow's `memory_map` took the placeholder for an empty file, and so did a task that skipped files of size 0. It now links to a write-only file
of sysfs, whose size is 4,096 and which not even root can open for reading. The test is `native_code_that_trusts_its_size`, and there is no cost.
A node without `/sys/bus` keeps the old placeholder.

## Its size in Python

`os.stat`, and so `getsize` and `Path.stat`, now give the size of the driver's file. That costs a round trip to the driver, once for each such file in a worker.
The test is `task_does_not_get_a_wrong_size` in `tests/test_sent_state.py`, which was expected to fail.

The entries of `os.scandir` now give it too, in the job's packages. For that it is wrapped in a worker that has a placeholder, and such a file's entry only passes for a `DirEntry`.
The test is `listing_does_not_give_a_wrong_size`. A `working_dir` has no placeholders, so there the file is simply absent.

Native code asks the kernel itself, and gets the placeholder's size. A sparse file would have the right one, but root could
read its zeros, which is worse. `native_code_does_not_get_a_wrong_size` is expected to fail. So is `may_pack_its_package`: without the file's data, an archive can only be wrong.

## Review of the size

`copytree`, `copy`, a rotating log, `importlib.resources`, `unlink`, `touch` and `getmtime` in a forked child gave the same answers before and after. Nothing was changed.

## Review of `scandir`

`copytree`, `rmtree`, `os.walk`, `os.fwalk`, `Path.glob`, paths in bytes and `os.supports_fd` gave what they gave before. A placeholder's entry failed `isinstance(entry, os.DirEntry)`,
which is mended. The test is `may_walk_and_list`.

Another reviewer used such an entry in `match`, `Path`, `getsize`, `copytree` and fsspec's listing. All agreed with one process.
