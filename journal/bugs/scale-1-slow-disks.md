# scale-1: a paused driver loses kept results if disks are slow

Found by a tester of large jobs.

## How it showed

A driver was paused for 30 s, and lost about 545 of 1,000 kept results. No node failed.

## Cause

Both nodes removed every orphan that had not reached the disk 7 s after the verdict.

## Fix

An irreplaceable copy stays in memory until the disk has taken it. [The design](../copies-on-two-machines.md) has the cost.

## Test

`though_disks_are_slow` in `tests/rebuilds/test_kept_results_on_machines.py`.

## Why that test once timed out

It slowed the disk with `strace -f --seccomp-bpf`. That stops a thread at every system call until the thread has made a traced one, and most never do.
So each node's tracer was woken 100,000 to 140,000 times before the fault, and the first read waits behind all 1,000 tasks.
On the day of the timeouts, the host took up to 60% of the machine's time, which slows each such wake-up. That state of the host could not be made again, so this cause is inferred.

| The nodes run | The 1,000 results are ready after |
|---|---|
| By themselves | 5.2 s |
| Under that tracer, in four runs | 6.9 to 9.6 s |
| With 0.5 ms added to each system call | 17.7 s |
| With 2 ms added | The run had not ended after 100 s. |

The runtime never stalled in 17 runs of that phase. 8abc220e was a wrong guess: its rules apply only once a node has been lost.
A preloaded library now delays the same call by the same 20 ms, and nothing else. The test takes 47 s, of which 35 are its pause.
With the fix taken out, it fails with 684 of 1,000 results lost, and its control with fast disks passes.
