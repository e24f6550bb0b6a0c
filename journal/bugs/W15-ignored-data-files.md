# W15: a task that asks for regular files passes over those that git ignores (open)

## How it showed

In the search for neighbours of [W12](W12-vanishing-package-data.md). A task that filters a package's files with `isfile` finds
none of those that git ignores, and gets no error.

## Cause

Such a file is not sent, since it may be a secret. Its placeholder is a socket, which is no regular file.

## Fix

None yet. These were weighed:

| Placeholder | Against it |
|---|---|
| **A socket**, as now | `isfile` is false. It is listed, it exists, and every attempt to open it fails. |
| A broken link | `exists` is false too. |
| A regular file with no permissions | Root reads it, as empty. |
| An empty file, and an audit hook that refuses to open it | Native code and subprocesses read it, as empty. |
| The file itself | It closes the gap, but sends `.env` files and keys that the guide says stay behind. |

## Tests

`asks_for_regular_files`, which is expected to fail.

## Cost

None.
