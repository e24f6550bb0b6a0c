# Observing: ask the owners when somebody wants to know

**The problem.** An engineer must be able to ask, with no flag set beforehand, which line made a result, who holds it
and why, and what has happened to it, for at most 2% of the main job's speed. A driver submits 300,000 tasks a second
and may own millions of results, so any record a task must be tiny, and any question must not stop the node's loop.

**The options.**

1. *Stream task events to the head.* It would survive a job's end. But every task would then cost the head something,
   and the head would have to be sized for the busiest job. It was not built.
2. *Keep totals by line, updated as copies come and go.* `tenure memory` would be instant, but every path that moves a
   copy would have to keep them right, and totals cannot name the largest result, which is the next thing one asks for.
3. *Ask on demand.* The owners' tables already say who holds what. Add only what they lack, and walk them a page of
   8,192 entries at a turn of the loop.

**The choice** is 3. What is recorded for each task is a 16-bit number for its line, about four entries in a ring of
history, one in its runner's ring of spans, and a few counters. A line is looked up by code object and instruction, and
described to the node once. The records print as constants in `Debug`, so the model check has no more states.

The dashboard shares the head's port, told from TLS by the first byte, so there is no second port to choose or open,
and a browser never gets past the porch that already bounds strangers. Browsers cannot use the links' raw keys, so it
is plain HTTP behind a derived key that only lets one look; `--serve` is for networks where that is not enough.

**What it costs.** The commits before and after, in turn. Medians, with ranges.

| | Before | After |
|---|---|---|
| `bench.py nightly --scale 0.3 --fault none`, seconds (32 quiet cores, 6 runs each) | 5.68 (5.30 to 7.50) | 5.69 (5.51 to 5.95) |
| its `share_of_limit` | 0.89 (0.73 to 0.91) | 0.85 (0.80 to 0.88) |
| `bench.py tasks --scale 2`, thousands a second (the same runs) | 303 (281 to 314) | 297 (228 to 309) |
| CPU of all processes for an empty task, us (a busy machine, no LTO, 5 runs each) | 20.1 (17.6 to 21.0) | 22.0 (19.5 to 25.0) |
| of which the thread that submits | 2.1 (1.9 to 2.4) | 2.7 (2.1 to 2.8) |

Those runs of the main job vary by more than 2%, so they cannot show the bound by themselves, and their two figures
disagree: the time is the same, while the share, whose limit is timed afresh in each run (4.5 to 5.4 s), is lower. The
better evidence is the CPU: about 2 us more for a task, where one of the main job's takes about 3,000.

With 2,000,000 small results, a driver used 247 bytes for each. `tenure memory` took 0.8 s and `explain` 0.7 s, and
meanwhile a task's round trip went from 0.3 ms to about 3 ms, and 9 ms at the worst.

**Wrong guesses.**

- "A task that has been sent to a node no longer waits for an input." A chain is sent ahead, so `explain` blamed a
  task that was merely in line behind the real culprit. A test caught it.
- One count of repeats after five seconds was not enough: a line that went on repeating was shown afresh each time.

**The limits.** An owner's counts and history end with its node, and logs with the node that has them. A question to all
nodes is one TLS handshake with each, 128 at a time; it has been run against 8 nodes, and the map of 1,000 was drawn from
made-up status. The timeline follows the Trace Event format, but has not been opened in Perfetto itself.
