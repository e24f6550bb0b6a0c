# stems-1: an unrelated name is computed again after a read (open)

**Found by** a reviewer of changed tests, who saw that two lines of a test's script had been swapped.

**How it showed.** A launch computed one name again, and the script then read another handle. A later name that stems from neither was computed again too. Its value was right.

**Cause.** The fix of cron-33 takes any wait for a read of every name that has been computed again, since it cannot see what the script does with a value or a file.

**Test.** `test_an_input_that_cannot_be_read_is_named_at_once_and_costs_only_what_stems_from_it[handle_first]` has the original order, and is expected to fail.
