# Bounded answers

**Problem.** To answer a question, the asker collected every node's whole report, and then merged them. For the dashboard the
asker is the head. With 12 nodes whose records were full, one timeline raised the head's peak memory by 177 MiB, or about
15 MiB a node. At 2,000 nodes that would be 29 GiB. Logs had the same shape, and so did the rows of `jobs`, `memory` and
`explain`.

**Options for timelines and logs.** Only the last was built.

| Option | Fault |
|---|---|
| Give each node an equal share of the limit | A job that ran on one node of 2,000 would get 65 runs, and "the last 1,000 lines" would be wrong. |
| Page through each record | A node would read its log files again for each page. |
| Merge as answers arrive, and ask each node only for what is newer than the last item dropped | A node whose clock is ahead can crowd out the others. |

The last alone is not enough, since the first 128 nodes are asked at once, before anything has been dropped. So a node is first
asked for 128 KiB. If it has more that could be kept, it waits for one of two turns to send up to 24 MiB.

**Result.** The same timeline raises the head's peak by 81 MiB, and has the newest 131,072 runs. At 2,000 nodes only the merging
was tried, with stand-ins that have 32,768 items each. That test requires the right items, under 64 MiB on their way at once,
and under a thirtieth of the records sent.

**The other answers** are sums by job and line, so each report is added to one table as it arrives. When the table is full, new
lines count as unknown, which keeps each job's totals right. `memory` and `explain` still walk every result of the owners that
they ask, a bounded page at a time. An answer also counts against the dashboard's limit until it has been sent, or slow readers
could pile up any number.
