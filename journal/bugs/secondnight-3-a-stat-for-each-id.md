# secondnight-3: A relaunch looks for a file under each id (open)

A tester of the fixes to saved runs found it at 4f6e0a71. Its kind is "wait" (model-labelled). It is a regression, and came with 83bd4074.

**How it showed.** A function writes its progress to a file, and looks a trade up in a dict with 20,000 keys such as `EUR/USD/1`. A relaunch took 14.9 s for 295 new names, and 0.8 s before that commit.

**The cause.** `Reads._note_written_files` and `_writer_of_a_file` call `isfile` on all of `channels.paths_of`.

**A proposed fix.** Do not search among over 1,000 texts. In a scratch copy the test then passed.

**The test.** Run `pytest tests -k look_for_a_file_under_each_id`. One case is expected to fail, and its control passes.
