# R86: a stopping node said goodbye before it killed its workers

Found by a tester of the operator's tools, at e9aff426.

## How it showed

A drain ran out of time while some peer was paused. The task succeeded on another node. Its first attempt then emptied the file in native code, and was killed, so the file was left short.

## Cause

The node said goodbye, waited up to 0.5 s for its links to close, and only then killed its workers.

## Fix

However the node's loop ends, it first kills its workers and waits for its fork servers to see them dead (`Workers::stop`). Only then does it say goodbye.

## Tests

`test_a_node_that_stops_leaves_the_file_of_a_task_whole` in `tests/bugs/test_procedures.py`.

## Cost

The goodbye comes later by the time that the workers take to die. That wait ends after 2 s for each fork server, as it did before, so a worker that is stuck in the kernel may still finish that one system call.

## Review

Read, and tried with shutdowns of busy nodes. Nothing was found.
