# review-1: A repeated import could empty a file that was named like a database's journal

A reviewer of changed code found it at 9cc4dd78. It is a regression, from c8e1f3d1. Its kind is "lost data" (model-labelled).

**How it showed.** A worker's import emptied `trade-journal` in native code, with no error.

**The cause.** The guard let native code destroy any file whose name ends like a journal's.

**The fix.** The database itself must be beside it. The reviewer's script showed the loss, and the new case was run only with the fix.

**The test.** Run `pytest tests -k does_not_empty_a_file_that_nothing_names`.
