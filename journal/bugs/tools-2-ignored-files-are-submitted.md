# tools-2: A submission includes every folder whose files git all ignores (fixed)

A tester of the operator's tools found it at e24b8baa. Its kind is "security" (model-labelled).

**What it takes.** Plain use: `.gitignore` has a pattern such as `*.key` or `data/*`, and a folder has only such files.

**How it showed.** Those files are sent to a node and stored in the run. By the code, they also escape the limit of 100 MiB.

**The promise.** `docs/overnight.md`: the folder goes "without the data files that git ignores".

**The cause**, from reading the code. `list_files` lists such a folder as an empty one, and `pack` in `_submit/folders.py` gives that to `TarFile.add`, which is recursive.

**A way round it.** Ignore the folder itself, as `secrets/`.

**A proposed fix.** Pass `recursive=False`.

**The test.** Run `pytest --runxfail tests/resuming/test_folders_of_submissions.py -k "ignored_file_is_not_sent"`.

**Since then.** Its test passes since 9fc8d58d, which was written for other bugs.
