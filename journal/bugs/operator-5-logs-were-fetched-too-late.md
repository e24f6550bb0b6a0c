# operator-5, operator-6, operator-13, operator-14 and operator-29: lines and counts went with their node

## How it showed

A tester of the operator's commands found this. A drain lost 37 of 100 lines, and a flood lost half of 20 MiB, with no word. A running job's saved lines and counts were not shown once their node had left. One bad file hid a whole log.

## Cause

The head fetched lines as seldom as once a minute, and no node knew what had been saved. Answers for a running job used only live nodes.

## Fix

The head now confirms each save. A node asks for one after each MiB and before it leaves, and keeps up to 32 MiB of a job's unsaved lines. A gap beyond that gets a line in the log. Answers always merge saved with live, and skip damaged lines.

The cost is that a drain waits up to 60 s while the head or the storage is away, and then fails.

## Tests

See `test_a_drain_loses_no_line_of_a_job_that_has_a_history`, `test_the_history_keeps_20_mib_of_output`, `test_a_running_jobs_saved_lines_are_shown_after_their_node_has_left`, `test_a_running_jobs_counts_do_not_fall` and `test_a_damaged_file_of_a_saved_log_hides_no_other`.
