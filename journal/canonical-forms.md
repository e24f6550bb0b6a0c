# Canonical forms: compare the data, not how it lies in memory

**The problem.** The digest of [0.1](digesting-values.md) was wrong in both directions. `tests/support/corpus.py` has 201
everyday values. Made in two processes with different hash seeds, heap contents and thread counts, 31 had different
digests, so their rebuilds would have been refused. And in 7 of its 47 groups of slightly different values, two shared a
digest: the order of a dict, a function's globals and a class's body did not count. Now both numbers are 0.

| Cause of a false alarm | Example | Remedy |
|---|---|---|
| Bytes that are no part of the value | Padding in `longdouble` and records, data under a null, Polars' string buffers, FITPACK's scratch space | A canonical form for the type |
| Addresses | The nodes of a k-d tree, a vectorizer's `_stop_words_id` | The same |
| The state of the process | A shipped module's `__file__`, NumPy's global generator inside a SciPy distribution | Left out of the pickle |
| The order of traversal | Objects in sets that refer to each other | Hash the graph |

## What we do

`crates/codec/src/canonical/` runs the pickle's opcodes to build a graph of objects, and hashes that. Cycles are hashed by
colour refinement, which does not depend on where a walk starts. It stops after 32 rounds to stay linear, so it can miss
a difference that lies only in how identical objects are linked.

If the pickler meets a type that has a canonical form (`tenure/_canonical.py`), the worker loads the pickle again and
pickles that copy with each such object replaced by its form. The second pickle is only hashed. So what is stored, and what
a reader gets, never depends on a form, and a form that fails costs only the comparison.

A type that pickles itself, and is not known to save only its value, is compared by its pickle. Its name travels with
the digest, and a refusal then says that this type cannot be compared.

Checksums and digests are now taken from the stored copy, not from the original, which another thread may be changing.
A canonical form reads the original, so the original is checksummed again afterwards.

## What it costs

Milliseconds to pickle, copy into fresh memory and digest, the best of seven on a busy machine. Runs differed by up to a third.

| Value | Before | After |
|---|---|---|
| `(1, 2.0, "x")` | 0.006 | 0.007 |
| 100,000 small dicts | 26 | 28 |
| 32 MB array, C order | 38 | 29 |
| 32 MB array, Fortran order | 38 | 49 |
| pandas, 10 rows | 0.12 | 0.59 |
| pandas, a million rows with strings | 72 | 89 |
| Polars, the same | 80 | 106 |
| pandas, 250 rows of 5,000 columns | 1.4 | 4.6 |

Bytes and arrays in C order do the same work as before. An array in Fortran order is hashed in C order, because the order of
its axes in memory is not part of its value. `put` and `verify=False` take no digest.

## Wrong guesses

- Two fresh processes that make the corpus in one order are not enough. They agreed on every pandas value, but a real rebuild
  refused most of them: pandas' nullable types are shared objects that cache their own properties, and pickle the cache.
  The tests now make the values in different orders.
- Hashing a pandas frame column by column took 48 ms for the wide frame above. Numbers are now hashed a block at a time.

## What is left

- The attributes of a class in the job's own code do not count, although cloudpickle sends them. They hold whatever earlier
  tasks left on that worker, such as counters and caches, and those of an importable class are not sent at all.
- Unwritten elements of an ordinary array cannot be told from data. `scipy.integrate.quad(full_output=1)` returns some.
