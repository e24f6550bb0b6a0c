# H18: a preloaded import that crashed broke the node

## How it showed

The node joined, every task on it failed with `WorkerStartError`, and its log named no module.

## Cause

The import killed the fork server, and each new fork server tried it again.

## Fix

The fork server keeps a marker in the node's folder while it imports a module. One that finds the marker leaves that
module out, and logs its name. Trying each import in a child first would have doubled the time that `--preload` takes.

## Tests

`whose_import_crashes`.

## Cost

One failed start of a worker for each such module. If something else kills the fork server during an import, that module
is not preloaded until the node restarts.

## Review

Four such modules at once were each left out by name, for a segmentation fault, `os._exit(0)` and an abort in a thread. A task with no
retries succeeded within 15 s. A crash at the fork still broke the node: [H70](H70-preload-that-crashes-at-a-fork.md).
