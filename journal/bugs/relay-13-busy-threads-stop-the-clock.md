# relay-13: a task's wait for busy threads does not end

## How it showed

A tester of hand-over found it. A task left 16 endless threads that hash data on one CPU, with no other job on the node. After 150 s it had not raised `StateError`. On 1acf5991 it raised after 61 s.

## Cause

Since 1e13d3e3, `OwnTime` subtracts the longest wait for a CPU of any thread at each poll, and the task's own threads make each other wait. From reading, the kernel adds a wait in one piece when the thread next runs, so each poll can subtract more than the time that has passed. The clock then runs backwards.

## Fix

The clock is never behind the CPU time that the process has used since the wait began, unless that is more than the time on the wall.

## Tests

`endless_threads_that_compete_with_each_other`.

## Cost

A pre-empted task with many busy threads is charged for the CPU time of all of them. Threads that share a CPU with other processes are reported after 60 s of CPU time, which is later than 60 s on the wall.
