# remains-4: a scratch file beside a draft replaces the user's file

**Found by** a tester of the fixes of attempts, before they were released.

**How it showed.** `draft.with_suffix(".csv")` replaced an existing file of that name. A folder beside the draft failed the second write.

**Cause.** Everything beside a draft was published with it.

**Fix.** What is named after the draft is dropped with a warning, as it stayed hidden before. So a format with several files still needs an output for each.

**Test.** `test_a_scratch_file_beside_a_draft_replaces_no_other_file` and `test_a_report_with_a_folder_beside_it_can_be_written`.
