# H10: a shortage of threads broke a node

## How it showed

With no thread to be had, a node panicked when memory was low. If its head restarted meanwhile, it neither rejoined nor exited.

## Cause

Tokio panics if it cannot start a thread for blocking work, which both measuring the workers and looking up a name are.
Nothing watched the task that calls the head, so that panic ended only the task.

## Fix

Both start a thread of their own, and handle a failure: the dial is made again, and the measuring is done on the node's thread.
So is a drain, on SIGTERM. A node whose task for calling the head has ended stops with an error.

## Tests

`could_start_no_thread` and `its_memory_and_its_threads`.

## Cost

One short thread for each look-up of a head's name. An address that is a number needs none.

## Review

An independent search read the change, ran nothing against it, and found no mistake.

A second review ran a node that could start no thread, read spilled values from it, and drained it. That found a panic in the new fix for
[H30](H30-hung-disk-and-transfers.md), which is mended, and nothing in this one.
