# attempts-24: an archive's member is named after the draft

**Found by** a tester of attempts and workers.

**How it showed.** A zip file that pandas wrote through `tenure.output` had a member called `.tenure-draft-…-prices.csv`.

**Cause.** The draft had another name than its file.

**Fix.** It has the same name. See [attempts-4](attempts-4-draft-is-counted.md).

**Test.** `test_an_archive_that_output_has_written_names_its_member_after_the_file`.
