# What a fill does

## The problem

Caches last from task to task, and the runtime took a fill to have no effect but its entry. Ordinary pricing code showed otherwise (pricer-1 to pricer-9).
A fill emptied a report, moved the task's random stream, or was keyed by a count that the worker then undid. A clearing went unseen, and an undo left a QuantLib handle linked to the last scenario's curve.

## The decision

Five rules, none of which has a list of functions' names.

1. **A fill for a key that the caller has is a repeat.** It may change no file and no rows of SQLite, and its result is compared as it ends (`surroundings/fills.py`).
2. **A clearing is seen at the type** (`clearings.rs`). A task's clearing goes to its children as a number that follows from its lineage.
3. **A fill has random streams of its own**, which follow from the job, the cache, its clearings and the key. This one [was undone](#streams-for-fills-were-undone).
4. **An entry lasts only if its key's equality covers the whole key** (`surroundings/cache_keys.py`).
5. **No variable is undone alone after a command to an object that cannot be read** (`digests/commands.py`).

## What lost in the study

| Rule | Why it lost |
|---|---|
| Only a task that has changed nothing may leave an entry. | Seven of twelve sound programs became 35 to 180 times slower, and pricer-4 was still wrong. |
| One guard for imports, set-ups and fills. | The manual tells imports and set-ups to append to logs. |
| A fill that draws raises. | It refuses a cached `SVC().fit`. |
| A variable that differs is sent, or ignored, with no declaration. | Of five set-ups that leave a trace, one to five became silently wrong. |
| No variable is undone beside any opaque object. | Any setting beside a curve or a connection cost a worker for each task. |

## Where this departs from the prototype

- **The prototype gave equal objects the same numbers.** A property's streams followed from its name alone, so two models in a list would have had one table of shocks. An object is now known by its place in its variable, and so is a factory's cache. An object with no such place gets no streams, and an entry for which it has drawn does not last.
- **A cleared cache draws other numbers**, as in a plain loop. So the count of clearings is part of the seed.
- **A module's generator with no seed gets a fill's stream too.** The prototype raised for it.
- **A key is read only if a checksum of its numbers and strings matches one of the caller's.** A method's key has `self`, which may lead to a whole market, and the prototype read that at every miss.
- **A repeat may open a file with `"r+"`.** Refusing that failed three tests in which a memo maps a shared file.
- **Only the 256 oldest constant results of a script's cache are watched**, though all are sent. If all were watched, a driver that keeps filling the cache would send the function again at each call, with ever more digests.
- **A dropped `cached_property` is found in the code.** The study left that open, since to drop an absent value leaves no trace. A property that code in use may drop now ends with its task. A wrong guess costs only time.
- **The hook around a miss is native**, so a cached function recurses as deeply as before.

For old-3, the first fix unpacked every argument's class that names another of the script's classes. Such a call then took 1,420 to 1,755 µs of CPU, against 445 to 655.
A class is now unpacked only if the script may bind that name again, which is always so in a notebook. One run of a script then gave 620 µs.

## What it costs

The figures are from three alternating runs on four cores of a busy machine, with Python 3.11. The newer build also has the other changes of that day.

| | 1acf5991 | Now |
|---|---|---|
| A miss in a module's `functools.cache`, in µs of CPU | 8.9 to 12.7 | 29.3 to 30.7 |
| A call with a dataclass, beside a mutable global, in µs of CPU | 370 to 670 | 520 to 825 |
| An empty call, in µs of CPU | 19 to 23 | 24 to 30 |

So a task that does little but miss in a cache is up to three times slower. Most of that is Python's work of saving and starting two generators, which `Twister` could do natively.

## Streams for fills were undone

A tester of these fixes found five bugs in rule 3 within minutes, and four were silent in plain use. All five programs were right at 1acf5991.

| Bug | What the streams did |
|---|---|
| hedge-1 | A second fill of a key had the first one's numbers. Twenty tasks that summed 252 shocks under a default `lru_cache` all simulated one path. |
| hedge-2 | Every worker drew the same name for its own file, and emptied the others' rows. |
| hedge-8, hedge-9 | A state that the task put back, or a seed in the cached function, no longer reached the next draw. |
| hedge-6 | A long key made each miss 15 times slower. |

The rule assumes that a cached function is meant to have one value for a key, but programs also use a cache to hold one task's or one process's numbers. Giving every task the same path is worse than pricer-3, so the rule went.
`patches/streams-for-fills.patch` puts it back. The costs above were measured with it.

## Random numbers after the streams

Two narrower rules replaced them, and the second [was undone too](#four-guesses-that-did-harm).

- **A worker whose fill has drawn doubts its results**, so they are kept. A rebuild may miss where its task hit, and no rule short of streams for fills makes those alike.
- **An entry that only the runtime drops keeps its numbers.** The first fill draws from its task's stream, as it always did, so a seed or a restored state works. A later fill of the same key starts where that one did, and its task's stream is put back. The key must have the same digest, or scenarios that an undone count makes equal would share a path.

These were considered and not built. The reasons come from the existing tests' programs, and nothing was measured.

| Rule | Why not |
|---|---|
| An entry ends with its task if its fill has drawn. | That is hedge-4 for every cache. |
| Workers agree on each entry through the driver. | A cached table of shocks and a cached name for a worker's own file can be the same code. One needs equal numbers and the other different ones (hedge-2). |
| Two workers with different results for a key raise. | It refuses that file name, and any cached model that is fitted with no seed. |
| A property that may be dropped keeps its numbers too. | A program that resamples would get one path in every round, since its drop leaves no trace. |

## Four guesses that did harm

A tester of the next fixes found seven regressions (memo-1 to memo-7). Three fixes were undone, and two guards were narrowed. The table has the three, and the guard of commands.

| Fix | How it failed | Why it was not corrected |
|---|---|---|
| hedge-4: a dropped entry's fill replays its numbers, by the digest of its key. | Objects that are compared by identity have equal digests, so a thousand paths had one shock (memo-1). | To compare keys, a worker must keep them past their task. The rule also guessed at evictions, inner caches and threads, and with two workers there are two tables anyway (pricer-3). |
| hedge-13: an entry ends with its task if its fill has used a file that the task wrote. | A log or a lock file ended every entry, so twenty tasks had twenty tables of shocks (memo-5). | To leave out appends is one more exception. Any entry that ends by a guess can change a drawn value, as long as hedge-4 is open. |
| hedge-14: all of a script cache's results are sent. | Each bump read every key again, and took up to ten times as long (memo-6). | Digests that were kept would still travel with each bump. The bug needs a script whose own cache is stale, and the wait needs only a large cache. |
| hedge-11: a repeated command may name no newer file. | It refused `mkdir -p out`, and `cat` of a newer file. | It was narrowed to commands that say that they remove a file. Most commands that name a file only read it, so the wider rule would mostly stop sound programs. |

The code of the first three is in `patches/`, under those ids. Apply hedge-4's before hedge-13's.

The guard of older SQLite connections (hedge-12) no longer makes any read-only, since that acts on all of a connection's users (memo-2, memo-3).
A task's clearing still reaches the driver (pricer-6), though that slows tasks which clear what they have not used (memo-4). A stale price is worse than that wait.

## What is left

- A repeat's request to a server, its command that destroys files without `rm` or `>` (hedge-11), and its write through an older connection that is shared (hedge-12).
- A task's clearing does not reach calls that were submitted before it (pricer-6).
- Each worker has other numbers in a `functools` cache (pricer-3), and each task in an entry that ends with it (hedge-4).
- A count that names a file (hedge-13), and a key of a cache that is declared `local`.
- A script cache's constant results past the 256th are not compared (hedge-14).
- A command that is a free function, and a library's static state (known-25).

## The long run of the fork oracle

20,000 calls with caches, half with the variables in the script, gave 528 wrong answers. All came from one bug outside the caches ([oracle-1](bugs/oracle-1-a-collected-global-comes-back.md)), in the script's half, which gave none after its fix.
Another 7,000 calls of tasks, batches, actors and per-worker objects gave no wrong answer, and 177 raised `StateError`.

## A mistake on the way

The first version read the job's id as a task would. That marks a worker's results as doubtful, so every result after a miss got a second copy, and none was rebuilt.
`rebuilt_after_the_cache_was_cleared` showed it.
