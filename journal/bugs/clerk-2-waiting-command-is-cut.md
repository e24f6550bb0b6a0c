# clerk-2: a command that waits for 2 s is taken for a server, and its report is cut short

## How it showed

A tester of the operator's tools found it. A submitted script ends while a command that it has started writes a report, and that command uses no CPU for 2 s, as while it waits for a server. It is killed with no notice, half of the report is saved, and the job succeeds.

From reading, 1acf5991 had it too. It is a rest of steward-3, and only the design page has the rule.

## Cause

`UnfinishedCommands.names` drops a command with a file to save once its group has been idle for 2 s. Nothing says that it was killed.

## Fix

Idleness alone no longer makes a command a server. The launch waits for a command that has a file to save, for up to 5 minutes, and then fails. It stops waiting for an idle group only if each such file ends with `.log`, or is also open in a process that listens on a socket.

**What is left.** An idle command's `.log` file is still cut after 2 s, since nothing tells it from a server's. `test_the_log_of_a_command_that_waits_is_saved_whole` is expected to fail for that.

**The cost.** A job now fails after 5 minutes if it leaves a command that never ends, listens on no socket and has another file open in the script's folder, such as `vmstat 1 > usage.txt`.

## Tests

Run `pytest tests/operations/test_ordinary_submitted_scripts.py -k command_that_waits_is_saved_whole`.
