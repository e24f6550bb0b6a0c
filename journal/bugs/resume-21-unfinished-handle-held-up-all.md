# resume-21: an unfinished handle held up all saving

Found by a tester of saved runs.

## How it showed

None of 20 unrelated names was saved.

## Cause

The only saving thread waited for the handle's digest.

## Fix

A round waits 2 s, and then saves the name with that input marked as unread. The digest follows in a later segment.

[Version 2 of saved runs](../saved-runs-2.md) has the design and its costs.

## Tests

`mentions_an_unfinished_handle` and `ready_only_after_its_name`, in `tests/resuming/`.
