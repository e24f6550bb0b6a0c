# squeeze-3: workers are killed while their printed lines wait for a link

## How it showed

A tester of scarce memory, slow links and priorities found it. Tasks printed faster than the driver's link of 20 Mbit/s carried their lines. After about 35 s all the job's workers were killed, and the tasks started again without end.

## Cause

A node may have 64 MiB of lines on their way to a driver, and its request for a lease waited behind them.

## Fix

[Urgent messages](../liveness-and-backlogs.md) extend the lease past any backlog. The window of 64 MiB stays, since a smaller one would drop lines that arrive today. So results and new tasks still wait behind the lines.

## Tests

`test_tasks_finish_though_they_print_faster_than_their_drivers_link`, and the simulator's `a_worker_outlives_a_backlog_in_either_direction`.

## Cost

Nothing beyond that of [squeeze-2](squeeze-2-actors-die-behind-their-calls.md).
