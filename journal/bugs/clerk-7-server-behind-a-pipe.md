# clerk-7: a job that leaves a server behind a pipe waits 5 minutes and fails

## How it showed

A tester of the operator's tools found it. A submitted script leaves `server | tee log`, a server with `stdin=PIPE` that ignores its input, or a shell loop that writes a log. The job waits for 5 minutes and then fails with status 1, even if the script has called `terminate` on the shell.

From reading, 1acf5991 did not have it. It came with the fix of steward-3 (45a185cf).

## Cause

`UnfinishedCommands._is_fed` takes any reader of a pipe for a command that the script has fed, though the writer may be an idle server. A loop's new processes keep its group from ever being idle. The page of steward-3 names the last two as a cost, but no row has them.

## Fix

It is narrowed. Once the group is idle, the launch does not wait for a process that listens on a socket, or for one that reads a pipe of such a process. `test_a_server_that_listens_is_not_waited_for_and_a_command_beside_it_is` shows that.

**What is left.** A command that never ends and listens on no socket, as the `sleep` of the test below, cannot be told from a slow query behind `| tee report`. To kill it with success would bring back the loss of clerk-2. A loop that keeps its group busy is also still waited for.

## Tests

Run `pytest --runxfail tests/operations/test_ordinary_submitted_scripts.py -k leaves_a_server`.
