# The standard pool

## The problem

`Pool` imitated `multiprocessing.Pool` on top of `Executor.map`. It differed in its order, its errors, its callbacks, its exit, and the moment at which it read its arguments. Testers found eleven such bugs.

## The decision

`Pool` is a subclass of the standard one. The standard `apply_async` and `_map_async` cut the chunks, and the standard result classes gather the values and choose the callbacks. An `Executor` takes the place of the processes and pipes.
One thread feeds the jobs in their order, and one delivers all results. Every chunk runs through `pool_worker.call_each`, so a call's changes end with it. The file `multiprocessing/pool.py` differs in only two lines between Python 3.11 and 3.14.

| Kept from the earlier pool | Why |
|---|---|
| Arguments are copied before the method returns. | The standard pool reads them on a thread, so what a call gets there depends on timing. |
| With several workers, an iterator has its own feeder. | An endless or waiting `imap` did not hold up later calls, and programs may rely on that. |
| A terminated pool's results raise, and a callback's error is logged. | The standard pool hangs in both cases. |

`imap` has its own few lines, since the standard method hides the iterable inside a generator, and a list must be copied at once.

## The variables of an iterator's items

Nothing says which globals the code of later items will use. `EarlierVariables` therefore pickles every small variable that the script's inner code mentions, and sends one only if a call needs it. A large one is often the source of the items, so it is only watched. That closes ray-83 and narrows ray-81.

## Tests

27 of CPython's tests of the pool pass, and `test_pools_against_the_standard_ones.py` gives the reason for each of the four that cannot apply. Twelve generated programs have the same values, effects and callbacks as with the standard pool and executor, and in the same order if there is one worker.
They found one difference while this was built: the thread that delivers results ended whenever the pool was idle, so callbacks ran on several threads in turn.

## What it costs

These are microseconds for each call of a function that does nothing, in a pool of two on three cores of a busy machine. Each cell has three runs, taken alternately. The later commit also has other changes.

| | 1acf5991 | Now |
|---|---|---|
| `apply` | 1,468, 1,139, 1,096 | 1,556, 1,643, 1,601 |
| `apply_async` | 498, 430, 471 | 629, 981, 793 |
| `map` | 2.7, 2.3, 2.3 | 2.7, 3.1, 3.3 |
| `imap` | 331, 371, 332 | 437, 576, 504 |
| `imap` in chunks of 100 | 3.7, 4.0, 3.5 | 5.6, 6.4, 6.0 |
| `imap` over an iterator of objects | 638, 505, 520 | 709, 755, 730 |
| A whole `imap` of 20 items from a global list of two million | 7,771, 8,284, 7,771 | 11,522, 13,353, 11,609 |

## The regressions that followed

A tester found eleven regressions, ripple-1 to ripple-11, and each has a page in `bugs/`. These are milliseconds before and after their fixes, in a pool of two on three cores. The runs were alternate, and the first pair ran beside tests.

| | Before | After |
|---|---|---|
| `map` of 3,000 items with a `chunksize` of 1 | 7,998, 2,646, 2,219 | 343, 44, 47 |
| `map` of 200,000 items | 3,019, 508, 626 | 2,897, 626, 470 |
| `imap` over an array of 500 | 1,988, 547, 495 | 744, 441, 452 |
| `imap` over a generator, beside a global list that has grown to 500,000 rows | 2,027, 403, 422 | 739, 581, 600 |

The last case is what is left of ripple-8. The fix of ripple-7 has made it about 40% slower, since the list is also searched for objects with the job's own reducers.
