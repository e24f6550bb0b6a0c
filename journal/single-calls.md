# What a single call with inputs costs its owner

## The problem

On [1,000 real cores](the-main-job-on-1000-cores.md) the stress phase took 21 s for 0.4 s of work, and the desks took 5 s. A stress call has no chain, so it is placed and reported by itself.
In the model it cost the owner eight messages, of which only `Run` and `Ended` are needed.

The figures below are from `one_job.rs` on 1,000 nodes, before links had a beat. Counts are exact. The machine was overloaded, so the replays' times can differ by a third.

## Fewer messages

The case is `NODES=1000 DEPTH=2 CALLS=150000`. Each row adds one change to the row before.

| | Messages in and out, for a stress call | Table uses | The replay, in µs | Messages in, for a borrowed state |
|---|---|---|---|---|
| Before | 4.96, 2.94 | 281 | 22.7 | 2.11 |
| Small downloads are not listed at first | 3.23, 2.04 | 267 | 22.2 | 1.21 |
| A short fetch sends no `Load` | 1.38, 2.04 | 264 | 20.8 | 1.21 |
| `advise` weighs each part once, and an input that its node has gets no choice of sources | 1.38, 2.04 | 267 | 19.4 | 1.21 |

With 20 ms steps, the first two changes took a stress call from 5.38 and 3.50 messages to 1.94 and 2.40. The third showed no gain there: 25.9 µs before it, and 27.6 after.
It replaces searches in a B-tree, which are not counted as table uses, with one look-up in a hash table. `advise` was 16% of the profile before it, and was not profiled afterwards.

**Unlisted downloads.** We weighed three designs, and built the last.

| Design | Why |
|---|---|
| The owner marks an input that only one task reads | It cannot know that of a `get`, and a loop of lone calls would download its argument every time. |
| A listed kind of copy that the audit passes over | Every rule about second copies, drains and uploads would need an exception. |
| **The bytes wait outside the table of copies** | A second reader lists them, exactly as if their download had just ended. No other part knows that they exist. |

A reader that is still at work after a second lists them too, so the input of a long task still outlives its source. The cost is that a small value which was read once, and briefly, is rebuilt if its source dies.
That rebuild may differ ([stray-2](bugs/stray-2-a-value-that-was-read-once-is-lost.md)), so a location now says whether the owner knows its value to be unrepeatable, and such a download is listed at once.
A `wait` that fetches, and a read that has timed out, list theirs at once. Otherwise a read that was polled over a slow link would never succeed.
The first version listed the bytes only after the store had said that they were absent. The simulator failed 12 of 300 plain seeds at once, since a caller relies on that answer.

**A desk's states in one message was not built.** Its 32 questions already come in one batch. At full size a `Locate` takes 0.8 µs in the replay, which is 0.16 s for the job, and a list would save only a part of that.
The 20 µs that a borrowed state cost on real machines came with half a read for each state, and those reads were the `Copied` messages.

## The budget for recipes

Over 128 MiB of recipes a driver downloads final states, so that their histories can go. It may now keep a sixteenth of the memory that is still available, up to 2 GiB. That figure falls as any process takes memory,
so many drivers on one machine limit each other. The budget also grows by at most 512 bytes for each finished call, so a few large arguments still go to the disk.

On 32 cores, a job of two million almost empty steps took 32.8, 35.7 and 32.5 s with all the changes of this page, and 35.4, 33.4 and 35.1 s without. The caller bounds that job, so the difference is within the noise.

## The tail

`patches/timeline.patch` has the script that logged every call of the job on 32 cores, in 18 runs.

- **Long chains no longer start last, and the steps that need the 200 MB curve do not go to the back.** The last 1% of the chains' calls ended within 0.3 s with 2 ms steps, and mostly within 0.15 s with 0.2 ms.
  In one run a chain of 16 MiB states began last, and cost 0.35 s. Its length is known beforehand, but the size of its states is not.
- **The start costs 0.6 to 0.8 s**, which is a sixth of the job with 0.2 ms steps. One task makes the curve by 0.3 s, and the rest is its way into eight stores. Nearly every chain needs it within four steps.
  We guessed that the source's six threads were the bound, and gave each node two readers on its machine in place of eight. The job took 4.04, 4.15 and 4.62 s, against 4.29, 4.02 and 4.45, and the start was no shorter.
- **The desks and the stress phase take 0.5 s together**, with a third of the cores idle or more. A lost stress curve adds up to 0.3 s, since nothing asks for it earlier.
- **In half of the runs, submitting the stress calls took 0.55 s in place of 0.1.** Their shock is a number of 64 bits, and one above 2^63 went through the pickler. That is mended in the caller.

On 1,000 cores, the frozen machines' results were rebuilt only when the desks read them, which made a tail of 5 s. A loss already began the rebuilds that pending tasks carry, but these desks were submitted after the loss.

**Having a new task begin them too was tried, and undone** (`patches/rebuild-what-a-new-task-carries.patch`). The owner cannot know which of its handles a task will read, and the rebuilds got the CPUs first.
So a task that was given a catalogue of twelve lost results waited 12 to 14 s, where it had taken 2.3 s to read one and 0.003 s to read none ([stray-1](bugs/stray-1-a-task-waits-for-all-that-it-carries.md)). Calls that nobody needed also ran again, with their side effects.

It probably did shorten the tail. On 1,000 real cores, with 20 ms steps and 6 frozen machines, the time from the last chain of half of the machines to the last desk was 1.2 s with all of that day's changes, against 5.3 s before them.
That run does not separate this change from the others, and has not been repeated without it. With 32 sleeping workers (`late_desks.py` in `timeline.patch`) there was no such tail to lose: the job took 12.58, 12.65 and 12.73 s with all the changes, and 12.51, 12.41 and 12.56 s without, for a limit of about 11.7 s.

## A race in trees

The changes moved the simulator's timings, and `readers_leave_the_first_relay_if_its_own_link_is_slow` then failed. It also failed without them, given 30 timings in place of 12.
A reader gave up on its relay at the very moment at which that relay's trial of the root succeeded, and ended up at the slow relay for 40 s. Readers further down now wait one second longer.

## What stands in the way

A stress call still takes the replay 19 to 28 µs, against 3 for a step of a stretch. No function has over 7% of that: placing is a quarter to a third, taking in the outcome a quarter, and entering the call and freeing its result a tenth each.
Each is a first touch of entries that were last used a minute earlier. At 200,000 calls that is 4 to 6 s, so the phase cannot come near its 0.4 s until such calls are placed and reported in runs, as stretches are.
