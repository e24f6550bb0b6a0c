# An hour of killed and resumed nights

A tester who had written none of tenure ran nightly jobs against saved runs, at 68729a50 and the commits that followed it. The labels are model-labelled.
**The goal was to find no silent difference from an unbroken run, and that was missed.** Faults of machines caused none. Every difference came from what a script does outside the values that are saved.

## Method

Each program ran once with no saved run. It was then stopped at a checkpoint, by a clean exit or by `SIGKILL`, and launched again. Its printed values and its files were compared with those of the first run.
A program with unseeded draws printed whether its values agreed with each other. The tester had read `_resume`, and aimed at its weak points, so these counts are no estimate of how often a real script fails.

| Programs | How many | Same | Silently different | Refused, or raised | Same, but computed again |
|---|---|---|---|---|---|
| A value that differs by launch reaches a task, in 46 ways, or a later name through a file, in 35 | 81 | 66 | 15 | 0 | Not counted |
| Written by hand: reports, databases, actors, threads, streams, pools, nested names and draws | 114 | 62 | 29 | 9 | 14 |
| A function changes one object, in eight scripts with 84 kinds of object | 8 | 2 | 5 | 1 | Not counted |
| Generated from about 25 kinds of statement, each with two plans of one to three stops | 40 | 40 | 0 | 0 | Not counted |
| Under `tenure submit`, with the driver killed once | 13 | 6 | 4 | 3 | Not counted |
| Saved by b2aa64cc and resumed by this version | 56 | 37 | 3 | 7 | 9 |

One submitted job also ran 16 times on three nodes, under 62 random faults: killed drivers, workers, nodes, heads and whole clusters, drains, and pauses of 3 to 35 s.
It had seeded draws, nested names, batches, a stream, an actor, subprocesses and threads, and wrote Parquet, SQLite, zip and CSV. Its 38 files were right every time.
The first eight runs compared only the files, because the harness failed to read the job's output. The last eight compared that too.

Of the seven refusals after an upgrade, b2aa64cc refused four when it resumed its own run. The other three were generated programs that were not shrunk. One of those resumed in a second try.
Its three differences are in b2aa64cc too.

## What was mended

| Problem | The rule now | What was rejected |
|---|---|---|
| A skipped function had printed or logged to a report, which was empty after a relaunch. | Output is no change only if it goes to the console or to a file that is open for appending. | Comparing such a file's contents. A log with times in it would then cost all later names. |
| `resume_despite` and `local` hid a function's changes, so following a warning's advice emptied a zip, a CSV or a table. | They lift only the comparison. | Calling every function that mentions a declared connection. That would repeat its inserts into a remote database. |
| A repeated function rewrote an input through an object that was already open, or under another name. | The streams behind an object are watched, and one file in place of another is a rewrite. | Counting every new path. A cache that is filled on a new machine would cost the night. |
| A function set `sys.argv`, and its task was taken for the same. | A changed command line is part of a task's digest. | |

Watching a call's output takes 3 µs. A function that also uses a socket is still skipped, whatever it has logged, so that a download is not repeated.

## What is open

The rows are nights-51 to nights-60 in [the known issues](../docs/known-issues.md), with tests in `tests/resuming/test_ordinary_nights.py`.
The likeliest to be met is nights-51: a script that starts by clearing its output folder loses the files of all its saved names. Most of that row and of nights-52 have one cause, which is that nothing records which files a task has used.

## The other conditions

| Condition | Result |
|---|---|
| The generated test of inputs, changes and restarts | All its cases passed on Python 3.11, and its `by_version` cases on 3.14. |
| The stored samples | They pass, apart from the three cases of resume-43. |
| The example in the manual | It prints what the page says. |
| 50,000 names resume in about 12 s | Not confirmed, since the machine's load was over 110 on 32 cores. The acceptance script took 26.4 s. Side by side, a resume took 24.6 and 30.7 s, and b2aa64cc's took 28.6 and 35.2 s. The first launch took 41 and 45 s, against 23 and 27 s. |

## Versions 4 and 5

The same programs were run on version 4, and again on version 5, with one stop each. The harness's own trace file had to be hidden first, since version 4 took it for an output and so computed most names again, which hid differences.

| Version | Programs | Same | Silently different | Refused | Same, but computed again |
|---|---|---|---|---|---|
| 4, without the generated nights and those that change one object or carry one value | 155 | 118 | 12 | 5 | 20 |
| 5, at 781a00f1, all of them | 249 | 210 | 11 | 5 | 23 |

Five of the eleven are scripts of resume-42, four repeat a function's side effect (nights-54), and one drops a table (nights-51). The last, a recording that is also in a database in memory, was mended afterwards.
So were the two refusals that follow the order of completion. The writer of version 5 made these runs, so they are no independent test of it.

Four of the 13 submitted programs differed at version 5. Two lost their tasks' files, because a node may keep scripts under `~/.cache`, and hidden folders were not checked. That folder now counts.
One appends to a log in its own folder (resume-52), and one changes a file's mode (resume-42).
After the mend, only those last two differed.

**The goal of about 12 s for 50,000 names is missed.** On a quiet machine with 32 cores, three resumes took 15.2 to 17.2 s. On four cores here, two took 13.3 and 18.7 s, and one at b8741519 took 13.9 s. Those few runs do not show whether it has become slower.
