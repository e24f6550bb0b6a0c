# W42: a change to a variable that the task's own code loads can be missed (partly open)

## How it showed

A module loads its curve if that is `None`. The driver assigns another of 17 MiB, and the task loads the default. The same goes
for a flag that a function both reads and sets, for a counter that the task's code adds to, and for a parent's change to a variable that its children's code writes, or inside
a value of over 64 KiB.

## Cause

[W17](W17-changes-to-modules.md) and [W31](W31-modules-of-a-parent.md) leave these to the worker. Nearly always they are caches, and
the value does not show whether the module or the program has filled one.

## Fix

The script's source often does (`_sources.py`). A large value or a counter now travels if the script assigns to it or to a part of it,
or calls a function of the module that only assigns to it. A reset to `None`, 0 or an empty collection does not count.
It also travels if the script changes it through a function that returns it, as in `config.curve().append(x)`, or under a global name of its own.

**Still open:**

- A large value that the script changes through a local variable or a helper's argument, or that another module changes. We removed
  the limit of 16 MiB and ran a program whose driver and tasks each load a table of 600 MB. It is right today, and then it failed
  with `ObjectStoreFullError` on a store of 512 MiB, with 1.8 GB in the driver. So the limit stays.
- A flag. After `config.IS_SET_UP = True`, one script wants its tasks to skip the set-up. Another has done the set-up itself, in its own
  process, and needs them to run it. The statement and the module's state are the same in both.
- A parent's changes. We did not try these: a worker does not have the script's source.

Pass such a value as an argument.

## Tests

"the script has set what the task's code would load or count" in `tests/test_one_process.py` has the case that first showed it.
`test_a_known_difference_from_one_process_is_gone[W42]` is expected to fail, with a helper. The three cases of `LARGE_CURVE` in `tests/test_sent_state.py` have a loader's result and the script's own name.

## Cost

Every function carries a large value that the script has set, so it must fit the store. If the script sets a counter and its loop
then advances it, each call needs a new worker.

## Review

An independent review mended a flag beside a counter, and `+=` of anything but 1 ([W81](W81-state-of-one-process.md)). It found two more
ways, both as at d808c23: the driver changes an object that `functools.lru_cache` has returned, or a task asks with `is` whether a changed
variable is one of the module's objects that has parts of its own, such as an exception.

A second review tried the rule about the script's source, with counters, process ids and tables of 600 MB. It mended two faults. A variable of the
script's with the same name made a module's table travel. And after `start(0)` a counter travelled, so a task skipped the set-up
of its first use. A counter that the script starts at any other number still does that ([W86](W86-effects-that-ran-once.md)).
`test_a_script_that_only_seems_to_set_a_variable_leaves_it_to_the_worker` has both.

One cost stays. After `data.TABLE = data.read()`, a table that does not fit the store raises an error, where each worker used to load its
own. Nothing tells that statement from one that sets a stressed table.

A third review tried the rule about a loader's result and the script's own names. A `numpy.memmap` that the script had written to travelled as a copy, so a task's writes missed the file.
That is mended (`mapped_file_that_the_script_has_written_to`). The cost above now also meets a write that never runs: see [W220](W220-large-tables-that-seem-changed.md).

A fourth review found that this mend also left behind a large copy of a map, as from `astype` or `copy`, which has the type `memmap` and no file. Tasks missed the script's change to it, with no error.
That is mended (`large_copy_of_a_mapped_file`). Maps with the modes `r+` and `c` were right.

A fifth review kept that mend: of eleven programs with large maps, three wrong ones are right. But `asarray(map).view(memmap)` has no mode either, so it now travels as a copy, and a task's writes miss the file. That is far rarer than `copy`.
A small map that the script has written to loses a task's writes too, as it did before. Both are expected to fail (`small_or_has_no_mode`). Left to try: look for an `mmap` among the array's bases, at any size.

## Outcome

Fixed for mapped files, as far as the wrong answers go. A task's copy of a module's writable map is now read-only, as a pool's is, so a write raises where it used to miss the file. The two `small_or_has_no_mode` cases require the write to arrive, and are still expected to fail.
That work found that tasks also missed the driver's later writes to such a map. Each call now hashes the maps that were copied, as it does other arrays, unless they have been closed. A map with the mode `r` or `c` is not watched.
The tests are `small_mapped_file`, `later_write_to_a_map` and `closed_the_memory` in `tests/bugs/test_remaining_changes.py`.

The flag has no fix: see [the two libraries of W86](W86-effects-that-ran-once.md#outcome). For the large table, the attempt above stands, and no other was made.

## Review of the outcome

No wrong answer was found. A task's write now raises for a private anonymous `mmap` too, where a copy was right. A copied map of 50 MB adds about 7 ms to each call, and one of 2 GB, which is not copied, adds nothing.
As before the fix, the driver crashes if it pickles another function while a module has a map that is closed, or whose file has been emptied.

Reading a map's numbers at each call crashed a driver that had emptied its file. They are now read only while the file is long enough (`emptied_the_file`).

A later review found that this guard missed a map with an offset and one from `numpy.frombuffer`, so the driver still crashed. It also hid writes to a view of the part that was left.
Mended: the kernel now reads the array's last byte first, which fails with no signal (`cut_the_file_of_a_map_short` and `part_of_a_map_that_is_left` in `tests/bugs/test_review_of_graph_imports.py`).
