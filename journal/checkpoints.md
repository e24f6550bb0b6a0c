# Named checkpoints

A driver that was killed at 90% lost everything. The design was fixed beforehand: the script is launched again, and skips the results that it named.
These are the decisions that it left open. Figures are from four cores of a busy 32-core machine, with `acceptance/overnight.py`.

## What a saved value is

| Option | For | Against |
|---|---|---|
| The store's own bytes | No second pickling | They name tenure's private modules, which all moved on the day that this was written. |
| cloudpickle | Takes lambdas and local classes | A script's class comes back as a second class, so `isinstance` and a dataclass's `==` are silently false after a resume. |
| **A standard pickle, with the script's classes by name** | Any release can load it, and classes are the new launch's own | It loses what the runtime's pickler keeps, such as an array's attributes. |

To close that last hole, the saving task loads its pickle back and compares digests, unless the value has only built-in data and plain arrays. A value
that differs is not saved. The task also returns the script's classes that it met, and the driver checks that each is the one that its name leads to.

## How results reach the storage

One task for each name would have cost a file and a sync each. Passing a list of handles would have lost locality. Passing them as arguments needs their
sizes, or a batch of 200 MB values overflows a store, and it needs to know which have failed, or one error fails the batch. So the core got one
read-only request, `Whereabouts`. Saves need no CPU, which puts them in a queue of their own: no change to the scheduler was needed.

Rounds do not overlap, which makes the order of names trivial to keep. They start 0.2 s apart and stretch to 4 s, since each leaves a segment that a later launch must read.

## Damage

Computing only the damaged name again is wrong: if it was random, the later names stem from its old value. So a launch inherits a prefix of the index. That
throws away much work for one bad bit, and bad bits are rare. Checking every value in `init` would avoid the one failed launch, but would read the whole
run on each resume. It is done only after a load has reported damage. Missing files cost one listing, and are found in `init`.

## What is compared at a name

The design lists arguments, set-ups, settings and sent values. But the commonest home of a valuation date is a global of the script, or a closure. So the variables
that the function's code leads to are compared too. The runtime's own digests could not be used, since they may change with each release.

- Reading each variable at each call would refuse every script that appends to a list in its function, since skipped calls leave the list shorter. It
  would also hash a large table a million times. A variable is therefore read again only when it is assigned another object.
- A seeded generator that the function draws from gave a silent wrong answer on paper: after skipped calls, the first real call repeats the first saved call's numbers.
  Refusing would lose the night, and would also refuse the recommended way to checkpoint a random input. The index records the generator's state instead.
- A value that cannot be saved does not stop later names from being saved. If it is random and they stem from it, a resume mixes two versions, as with any value that
  has no name. The first launch warns. Stopping all saving for one such value seemed the greater harm.

## A batch that was saved in part

The function has to be called, and must not run the saved items again.

| Option | Verdict |
|---|---|
| Tell `map` which items to leave out | The function may make several maps, and to pick the wrong one would decide a value by a guess. |
| Cancel the saved parts afterwards | Some would have started, and in `loss.map(price.map(trades))` the costly first map would still run whole. |
| **Hold back all the function's maps, and submit a part when its handle is first needed** | Chosen. A map that does not lead to the result is submitted as the function returns. |

## A million names

| Loading | 200,000 names | A million |
|---|---|---|
| One task for each name, with a cache of blocks in the worker | 8.5 s | Not run. It would be about 42 s. |
| **One task for up to 128 neighbours, with `num_returns`** | | 24.7 s, and 25.7 s with all values read |

Half of what remains is the check of the caller's state that every `remote` call makes too.

A second run, after batches were added and with a load average of 60, took 32.2 s, which misses the goal of 30. It was not repeated on a quiet machine.
Turning the garbage collector off while the index is read may help, and has not been measured.

## The main job

| Run | Result |
|---|---|
| 200 s of work, with the driver killed at 28, 59 and 112 s | The right answer. 82,020 executions of 80,521 steps. 50 finished chains ran again, and the oldest had ended 2.8 s before its kill. |
| The same, with the whole cluster killed at 50, 101 and 145 s | The right answer. 82,126 executions, 53 chains, 3.2 s. |
| 60 s of work, without a run | 65.8, 70.6 and 70.1 s |
| The same, with one | 70.9, 67.3 and 62.9 s |

The tests of this subject shared the cores with the first two. In the last two, the noise is larger than the goal of 3%, so they show no cost and do not prove that goal.

## What failed

- s3fs knows only Amazon's wording for a failed `If-None-Match`, and gave `EINVAL` for MinIO's. `create` now looks whether the file exists.
- A driver's last writes to a bucket all failed, because Python shuts thread pools down before `atexit`, and aiobotocore uses the event loop's pool. The bucket has its own loop, whose executor runs calls inline.
- s3fs also closes its connections from `atexit`, which under load broke a lease that was being written. The bucket now leaves them open.
- A file that was cut short in a bucket gave an error for its range, which looked like an outage, and the load waited for five minutes. It now reads as short, and so as damaged.

No test was removed or replaced.
