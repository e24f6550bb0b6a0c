# R40: tasks missed every change to a module's book of over 65,536 objects

Found by a tester, in the review of e9aff426. After `BOOK["notional"] *= 2`, a task gave 70,000 for 140,000.

## Cause

A summary ended after 64 MiB, with 1 KiB for each object, or at any error. What it had by then counted as the whole.

## Fix

A summary has no limit, and one that could not be finished equals no other (`_summaries.py`). A value that is too deep for the pickler is read level by level.
Where hundreds of globals lead to one table ([W90](W90-copies-of-the-import-hook.md)), that table is read once for all of them, where it was cut short.
Between calls, modules' variables have the watch of [R3](R3-what-a-pickle-would-contain.md).

The objects of most libraries are still known by their identity there ([W5g](W5g-changes-that-are-not-seen.md)). Comparing their pickles too was tried. It mended 19 of
92 wrong runs, but a pool then refused a module whose own pool of threads had been used. It would also run libraries' reducers at each import, and
each change of a library's cache would cost a worker. So it was taken out.

## Tests

`every_row_of_a_modules_book` in `tests/bugs/test_modules.py`, and the modules' cases in `tests/test_watch.py`.

## Cost

The driver's CPU, before and now, on a busy machine. Workers pay for the import too.

| A module that tasks reach has | Its import | Each call | Memory |
|---|---|---|---|
| A small dict, with a logger and a lock | The same | 12 µs, 41 µs | The same |
| An array of 80 MB | 0.09 s, 0.03 s | 19 ms, 12 ms | The same |
| An array of 800 MB | 0.6 s, 0.3 s | 18 ms, 136 ms | The same |
| A frame with 70,000 dates | 0.4 s, 0.1 s | 400 ms, 35 ms | The same |
| A million instances | 1.5 s, 6.5 s | 150 ms, 300 ms | 390 MB, 660 MB |

## Review

A tester found three stalls that e9aff426 did not have. The tests are in `tests/bugs/test_watched_variables.py`.

- Mended: an import never ended if the module had over 384 MiB, and then a long `deque` or `defaultdict` of trades that refer to their book. Its reducer made
  a new list at each visit, and each was read as a new table. The first one is now kept (`trades_that_know_their_book`).
- Mended: a task that had loaded 160 MB into an attribute of a module's object read them at each call of a child, in 23 ms for 0.02 ms. Such an attribute
  does not travel, so it is no longer watched (`its_parent_has_loaded`).
- Mended: only a container of over 1,000 items was read once for all globals. With 200 globals that lead to 200 dicts of 200 objects, a program that imported in 3.7 s
  had not ended after a minute (`a_table_of_small_tables`, and `tests/test_summaries.py`). Once a module is read in parts, each object is now read once in a look,
  into a node with its checksum and its links. Each global still follows the links outside long containers, since a checksum for each object would not show
  that a shared list has been replaced by an equal copy. That takes 17 ms for that table, where reading it took 400 ms. The first reading in parts takes 1.8 times
  as long as it did, and a fifth more memory. Only values after a module's first 384 MiB, and those too deep for the pickler, are read so.
