# steward-2: A submitted job takes data that was left out of its folder for no data

A tester of the operator's tools found it at 1acf5991. Its kind is "wrong answer" (model-labelled).

**What it takes.** Plain use. A submitted script's task lists data files that git ignores, as with `*.csv` in `.gitignore`, or that are beside the script's folder, as in `../trades`.

**How it showed.** The listing is empty, the total is 0 in place of 9, and the job succeeds. Nothing is printed about the files that were left out.

**How often.** 9 of 9 runs.

**The promise.** S14: a task that lists data which was not sent raises, since it might take that for an empty input. `docs/overnight.md` does say that ignored files are left out of the folder, but not that this guard is then off.

**The cause**, from reading the code. `folders.pack` in `_submit/folders.py` keeps no list of what it has left out, and the launch makes an empty `parent` above the copy. The guard compares a task's view with the driver's, and the driver has only that copy.

**A way round it.** Keep data on a shared file system, and use its absolute path.

**The fix.** `tenure submit` stores the names that it leaves out, in the folder and up to three folders above it (`_code/left_out.py`). A listing by the script's or a task's own code raises if it would have found one of them, unless the job has since made that file.

**What is left.** A look for one file, as by `os.path.exists`, is not checked. Nor is a listing by a library or a command, or one before `import tenure`. The row and `test_the_script_does_not_go_on_without_data_that_was_left_out[lookup]` are for that.

**The test.** Run `pytest tests/operations/test_what_a_submitted_script_misses.py -k "leaves_out_is_not_taken_for_none"`.

**The cost.** A submission has a new header, whose sample is `submission-6`. A job that lists a folder with ignored files now raises, even if it would have passed over those files.
