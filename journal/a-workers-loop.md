# A worker goes through a stretch without waking its node

## The problem

On 32 cores the main job reached 0.87 of its limit with 2 ms steps, and 0.49 with 0.2 ms. The goals were 0.94 and 0.65. A study found that a step cost its node and worker 0.29 ms,
and that the node's loop woke once for each step. So the plan was to have the worker run a stretch as one loop.

A profile of three nodes of one CPU, with 2 ms steps, showed what the node's loop spent its 123 µs a step on. Ending a step took 16 µs, and 6 when steps came together and the caches were warm.
Nearly all the rest was a fixed cost of each waking: `epoll_wait`, a poll of every part of the core, and the shell's round of its sources, all on cold caches.
**The node pays for wakings, and hardly for steps.** There were three kinds: a poll of the workers' rings every 3 ms, a write half-way through each line of assignments,
and a request for room for each output of over 64 KiB.

## The options

| Option | What became of it |
|---|---|
| Make a stretch one assignment, which the worker runs with no word to the node | Rejected on the profile. It would save the 6 µs of tables and about 3 of sending, and would need a second copy of the rules for blame, time limits, cancels and leases. |
| Hand a step the object that the last one returned | Rejected. Its input must be what a rebuild would decode from the stored bytes. Decoding takes 2 µs. |
| Keep large inner values in the worker's own memory | Rejected. A crash would then repeat earlier steps. |
| **Leave inner steps' outcomes in the ring, and wake the node only near the end of the line** | Built. Steps remain ordinary assignments, so no rule changed. |
| **Ask for room for several steps at once** | Built, for up to 2 MiB. It was the commonest waking that was left: 742 of 2,656 turns in one node's trace. |
| Send a worker its whole stretch, and not 20 ms of it | [Tried](patches/a-whole-stretch-in-line.patch) with 200 ms, and left out. Wakings for a step fell from 0.48 to 0.46 and 0.45, and the loop's time did not fall. It pins more inputs, lets a stalled node's worker start more steps, and would need a new rule to take steps back for another job. |

The ring has two gates. The old one is for outcomes that somebody awaits, and makes the node poll every 3 ms. The new one is for inner steps. For those the node sets its timer to 50 ms, but it still reads the
ring in any turn that comes 3 ms after the last reading. So the core never decides on an older picture than it did before.

Two things had to be added.

- **A revocation closes the gate.** A worker stays silent because it has more assignments, and a revocation makes those void. It would then have slept with an outcome in the ring.
- **Each inner step says when it ended.** Otherwise the first of a batch would look ten times too slow and the rest instant, in the timeline and in the owner's rule for slow nodes.

## What each change gains

These are wakings of a node's loop for each step, on five cores of a busy machine, in two alternating runs. The CPU times there varied by more than the gain.

| | Before | With the ring | With spare room too |
|---|---|---|---|
| Three nodes of one CPU, 2 ms steps | 0.84, 0.86 | 0.57, 0.59 | Not run |
| One node of three CPUs, 0.2 ms steps | 0.28, 0.27 | 0.24, 0.25 | 0.18, 0.17 |
| The worker's own waits in that job | 0.08, 0.07 | 0.08, 0.07 | 0.03, 0.03 |

These are both changes against their parent, on a quiet machine with 32 cores and eight nodes, in three alternating runs. A step of "2 ms" takes about 3 ms there.
The first run of the parent was disturbed by the host. The shares are from `acceptance/share.py --seed 1`, with a node killed. The other rows are from [a script](patches/step-costs.patch) that runs the job with no fault, and reads each thread's counters.

| | Before | After | Goal |
|---|---|---|---|
| Share of the limit, 2 ms | 0.838, 0.874, 0.876 | 0.887, 0.886, 0.881 | 0.94 |
| Wakings of the node's loop for a step | 0.71, 0.67, 0.67 | 0.44, 0.44, 0.45 | |
| Its µs for a step | 93, 81, 80 | 66, 64, 65 | |
| The worker's µs beyond the task's own | 220, 184, 184 | 184, 181, 179 | |
| Share of the limit, 0.2 ms | 0.484, 0.488, 0.497 | 0.494, 0.479, 0.511 | 0.65 |
| Wakings of the node's loop for a step | 0.28, 0.27, 0.27 | 0.19, 0.19, 0.20 | |
| Its µs for a step | 46, 44, 43 | 36, 37, 38 | |
| The worker's µs beyond the task's own | 166, 154, 154 | 140, 143, 146 | |

**Neither goal is met.** With 2 ms steps the share gains about 0.01. With 0.2 ms the gain is within the noise, although a step costs 18 µs less.

The costs: an inner step's outcome can reach its node 50 ms late, and a worker can hold 2 MiB of the store that it never uses. A lone call takes neither path.
Spare room at first kept real values out of a small store ([ring-1](bugs/ring-1-spare-room-fills-the-store.md)). It now counts against none, and is at most 1/128 of the store. The numbers on this page are from before that bound.

Small programs were timed on two CPUs of the busy machine, in three alternating runs. Fifty chains of 40 steps with values of 100 KB took 103, 164 and 100 ms, against 191, 185 and 317 before.
A lone call, a flood of empty calls, a flood of pairs and a chain of 10,000 empty steps showed no difference beyond the noise, which was twofold.
A lone chain of twenty 1 ms sleeps took 30 to 32 ms against 25 to 27 in those runs. Longer runs put the difference in the gaps between its steps at about 0.15 ms in all, and did not show its cause.

## Wrong guesses

- That a step's own bookkeeping on the node mattered. It is under a tenth of the runtime's cost for a step.
- That the wakings would fall to one for each chain. With the ring alone they fell by only a third. The rest belong to a chain and not to its steps: its arrival, its last two steps, and the upload and download of its final state.
- That the worker ran Python code of the runtime for each step. Samples of its stack show none on the fast path.

## What stands in the way

This is the whole machine's time in the job with no fault, after both changes, in µs for each step.

| | 2 ms | 0.2 ms |
|---|---|---|
| The tasks themselves | 2,934 | 342 |
| The workers, beyond that | 181 | 143 |
| The nodes' loops | 64 | 37 |
| The nodes' transfers | 51 | 36 |
| The driver | 44 | 27 |
| Idle, and the rest of the machine | about 80 | about 110 |
| The tasks' share | 0.875 | 0.49 |

**With 0.2 ms steps, 0.65 allows 184 µs for all the other rows. They come to 353, and would be 173 with workers and nodes' loops that cost nothing.** The machine is about half idle for the first 0.9 s of 3.85,
which is probably the wait for the 200 MB curve, and again around the desks. With 2 ms steps, 0.94 allows 187 µs, and the last three rows of costs take 175 before a node is killed.

The worker's cost has no large part to remove. This is its profile with 2 ms steps on the busy machine, where the same work takes about two thirds of the time.

| Part | µs for a step |
|---|---|
| Copying and hashing outputs of over 64 KiB, and committing their pages | 20 |
| The check of state, of which 3 are `PAGEMAP_SCAN` | 13 |
| The channel, and waiting for room, before spare room | 8 |
| Decoding the inputs, and dropping them | 7 |
| Six system calls that look for open files, output, changed code and subprocesses | 6 |
| Encoding, starting the random streams, and the rest of the loop | 18 |
| Outside the loop's stack, so not told apart: the benchmark's own timing and log, and each worker's first imports and loads | 50 |

The first row is bound by memory, and the checks must stay exact for each step.
