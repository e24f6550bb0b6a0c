# attempts-6: another group can read a file that `tenure.output` has replaced

**Found by** a tester of attempts and workers.

**How it showed.** A file of mode 640 became readable to the worker's group.

**Cause.** Modes were compared, and groups were not.

**Fix.** The new file gets the old one's group and access control list. If that is refused, it gives only the access that everybody had.

**Test.** `test_output_gives_no_other_group_access_to_a_file_that_it_replaces`.
