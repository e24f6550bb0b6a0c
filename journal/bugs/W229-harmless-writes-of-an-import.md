# W229: an import that only writes the same again fails in a worker (open)

## How it showed

In the review of [W155](W155-file-that-an-argument-names.md). A module called `numpy.savez(sys.argv[1], ...)` as it was imported, and its tasks raised `ImportError`.
Another removed a folder and renamed a new one in its place, which raised `OSError`. Both ran before, as long as no other process was reading the files just then.

## Cause

A worker refuses an import that it cannot keep from emptying a named file, and leaves in place a folder that the driver has filled.
By reading, a module that calls a subprocess or a writer is also blamed if another program changes a named file during the driver's import.

## Why it is open

The worker cannot know that it would write the same bytes, or that nobody will add rows while it does. W155's fix is kept: this is an error, and that destroyed results with none.

## Tests

`may_write_the_same_again` in `tests/test_files_of_imports.py` is expected to fail.

## Outcome

Tried. With a scratch file for `numpy.savez` and other users of `"wb+"`, `may_write_the_same_again[named]` passed. But that [lost rows, and was undone](W91-imports-that-no-call-needs.md#review-of-that-attempt).

Deleting the refusals made the other three cases pass, and lost the driver's rows in a database with no error: see [W134](W134-scratch-files-of-an-import.md#outcome). It was undone.
