# Trusted results: the worker says what is known to repeat

The runtime took every digest for stable and every recipe for repeatable, and learned otherwise only when the last copy had
gone. Now the worker gives each output a reason for doubt unless it knows better, and the owner keeps a doubted output.
This page has the worker's half. [The guide](../docs/guide.md#which-results-are-kept) has the rule for users.

## Values

`tenure/_trust.py` walks a result with a second pickler, unless it has only built-in scalars and containers.

- A library's object is trusted only if its type is listed. No package is trusted whole, and no subclass from another package.
- Any other class is trusted only if neither it nor a base has a function or a descriptor that is given a finished instance.
  Constructors, and the methods that `dataclass` and `namedtuple` write, do not count. No bytecode is read and no heap is searched.
- An error in the walk causes doubt, and never fails the task.
- pandas' arrays are digested from their data and their public attributes. Frames and indexes keep their own pickles, so declared attributes still count.
- Reading a masked array's default fill value changes its pickle. The form gives it the array's type, and text is pickled as if it had not been read.
- The encoded bytes are searched for the name of the node's code folder, also in buffers and as NumPy's wide text.

Of the 366 values of `tests/bugs/test_digest_stability.py`, 124 are doubted, nearly all of SciPy and scikit-learn among them. Reading moves the digest of none of the others.

The list of packages whose pickles were trusted is deleted. Doubted types keep their canonical forms, because a result that has lost both its copies is still rebuilt.

## Uses of the runtime

Python reaches the runtime only through a `Client`, whose `__getattribute__` notes doubt for any name that
`crates/python/src/doubt.rs` does not list. A method that is added later is therefore doubted. The same holds for a new kind of question
about the driver's files. A handle's id causes doubt when code outside the package sees it, even as a hash or an order.

Every such doubt lasts for the worker's life, because nothing shows what a task has cached.

## Cost

Milliseconds, the best of nine on a busy machine. Keeping a doubted result costs more than any of these.

| Value | Pickle and digest | Inspection |
|---|---|---|
| An array of numbers, or 100,000 dicts of numbers | | none |
| A dataclass with an array | 0.06 | 0.03 |
| A frame of 250 days and 8 columns | 0.59 | 0.13 |
| A frame of a million rows, with strings | 46 | 0.11 |
| 100,000 dicts with a date each | 277 | 70 |
| 100,000 dataclasses | 293 | 125 |
| An array of a million Python strings | 229 | 200 |

A series with a date index now has a canonical form, so its digest takes 0.6 ms instead of 0.24. The search for the code folder makes a tuple with a 10 MB array
ready in 3 ms instead of 2. A bare array of numbers is not searched. Each use of the `Client` takes 0.1 µs more.

## Tests that were replaced

These counted reruns of values that are now kept. Each still reads the value after its node has died, pins the exact number of runs, and now compares the two nodes' digests directly.

- `test_the_corpus_is_rebuilt_on_another_node`, for all seven libraries. `corpus.KEPT` lists what runs once.
- `test_a_deterministic_value_is_rebuilt_on_another_node_without_a_false_alarm`, for `dataclass` and `local class`.
- `test_instances_of_the_scripts_own_class_are_rebuilt_without_a_false_alarm` now runs with a method and with a static one.

`test_the_error_names_a_type_that_cannot_be_compared` has that type only in the rebuild, and a new case shows that a first run with it is read.

## Review

By somebody who wrote none of it, with real processes and a killed node. The cases are in `tests/bugs/test_trusted_values.py`.

| Found | Before this change | Outcome |
|---|---|---|
| Masked text of one or two characters that was printed, and then given a fill value, arrived without it. No fault was needed. | Right | Mended: only `N/A` counts as the default. |
| A k-d tree, a spline, a vectorizer or a subclass of `set` was lost with its node if its owner had no room for a copy. Their forms had been deleted. | Rebuilt | Mended: the forms are back, and subclasses inherit them again. pandas' arrays have theirs by exact type. |
| A rebuild was accepted with other metadata in a column of dates, or with another attribute on a pandas array. | Refused | Mended: both are in the form. |
| A rebuild is accepted with other categories in an empty Arrow column. | The same | Open. |

About 50 other groups of near misses and 35 unusual values were tried in one process. Nothing in the example job, in joblib, or in common operations on Dask's arrays and frames was doubted.
Neither was a worker that had imported large libraries, logged, raised, or started threads and programs. One that has looked for a missing file in the job's folder is doubted.

These were seen only in one process, and are left. A default fill value that does not fit its array has the digest of what it is cast to, and for `float16` the cast warns.
Times in an Arrow union are compared only to the microsecond, as they were before.

## What is left

- A function that adds a cache to a module's object from outside its class, or fills a module's dict. That is plain data that differs.
- A path that has been compressed, encoded or hashed.
- A new version of a library may add a cache to a listed type. `test_digest_stability.py` finds that, so run it for each.
