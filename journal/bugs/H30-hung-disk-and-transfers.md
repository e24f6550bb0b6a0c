# H30: a hung disk stalled all of a node's transfers

## How it showed

Reads of a node's spill file hung. A value in that node's memory could then not be fetched either.

## Cause

Transfers read and write the spill file on the few threads that serve all transfers and all incoming calls. One large download blocked them all.

## Fix

Before a transfer touches the disk, its thread hands its other tasks to another (`may_hang`, in `link/bulk/mod.rs`).

At first that brought H10 back: with no thread to be had, Tokio panicked and the transfer failed. It only queues the request if it already has a thread for
blocking work, so the node now keeps one. A disk that hangs while no thread can be started still stalls every transfer.

## Tests

`hung_disk_holds_up_no_transfer`, in `tests/test_disk_faults.py`. It covers reads. `serves_values_from_its_disk` covers the want of threads. Writes have the same guard, and no test.

## Cost

One idle thread in each node. A hand-over between threads for each 128 KiB that is transferred to or from the disk, not measured. What shares a connection with the hung copy still waits behind it.

## Review

Read by somebody else, who found no mistake. Nothing new was run against it.
