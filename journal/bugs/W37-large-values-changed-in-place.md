# W37: a later call missed a change inside a large value

## How it showed

The driver changed an array of 100,000 numbers in place between two calls of one remote function, and the second task had the old
ones. The same went for a library's object other than an array or a frame, such as a model that was fitted again, and for a large
variable of a module.

## Cause

The watch of [W30](W30-variables-of-the-first-call.md) looked at about 1,000 parts.

## Fix

Each call now also reads what that watch leaves out (`_contents.py`). Containers and the job's own instances are compared part by
part, by identity. Arrays and the objects of libraries get a checksum of what their pickle would contain. Code, constants and
read-only memory were skipped, until [R3](R3-what-a-pickle-would-contain.md).

Inside a module's variable, a call sees what a function's first call does. [W5g](W5g-changes-that-are-not-seen.md) lists what that
leaves out. A parent task's large variables of modules are [W42](W42-left-to-the-worker.md).

## Tests

"each call has a large value as it is then" and "a function whose large values are only read is sent once" in
`tests/test_one_process.py`.

## Cost

The caller's CPU for one call, on a busy machine. Each took 3 to 13 µs before.

| The function mentions | µs |
|---|---|
| Small plain data, dates, loggers, or a view of the store | As before |
| A SciPy distribution, a NumPy generator, or a small fitted model | 25 to 55 |
| An array or a frame of 800 KB | 70 |
| A module's array of 800 KB | 160 |
| 10,000 instances | 1,700 |
| An array of 80 MB | 3,700 |
| A dict of 100,000 entries | 5,800 |
| A list of a million tuples | 44,000, and the first call takes 4.9 s in place of 2.5 |

A process warns once when these checks have taken 10 s. The caller keeps a reference to each part of a large container. A loop that
changes a large value now sends the function again for each call. A module's cache that both the loop and its tasks fill
([W88](W88-a-worker-for-each-call.md)) now costs a worker for each call also after it has grown past 1,000 parts.

## Review

An independent review tried memory maps, frames, views of the store, Arrow tables, fitted models, splines, loggers, objects with their own
pickling, and threads. Sending a function of 40 MB 100 times leaked nothing.

It found one bug. If another thread was adding to a large dict, each call pickled it again, and that could fail. The call then raised, or its
task had a module's dict without the driver's entries. Such a pickle is now tried up to three more times, with Python's thread switch interval
raised to 0.5 s meanwhile (`test_a_dict_that_grows_while_it_is_pickled_is_sent_all_the_same`). One that takes longer than that can still fail.

It also measured these costs:

| The program | Before | Now |
|---|---|---|
| 300 calls of any function, once one task has reached a module's dict of 500,000 entries and its array of 64 MB | 0.04 s | 10 s |
| 2,000 calls whose function mentions 2,000 trades, while the loop keeps each handle in its trade | 0.3 s | 18 s |
| 100 calls whose function mentions an array of 40 MB, while the loop writes each result to it | 0.4 s | 6 s |

The last two grow with the square of the data's size. A function is also sent again after each use of a model that counts its queries, such as
scikit-learn's nearest neighbours, and at every call if a `__getstate__` gives something new each time.
