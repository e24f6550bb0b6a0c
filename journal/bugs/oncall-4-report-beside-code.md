# oncall-4: A report never arrived through a link to a folder with code

A tester of the operator's tools found it at e592424b. Its kind is "wrong answer" (model-labelled).

**How it showed.** One `.py` file below a linked folder made it a copy. The job wrote its report there, and succeeded.

**The cause.** Such links were not recorded, so the check of writes to copies missed them.

**The fix.** All outer links are recorded. The job fails, and says why and where its files are.

**The test.** Run `pytest tests -k though_that_folder_has_code`.
