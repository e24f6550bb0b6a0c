# The clients and connectors, at e24b8baa

A tester of the clients and connectors compared batches, per-worker objects, the Executor, joblib and Dask with plain tasks and with one process.
That gave twenty finds, `callers-1` to `callers-20`, each with a page in `journal/bugs`. Their kinds are model-labelled. Their causes come from reading the code, and none was confirmed with a patch. All runs were on Python 3.11.

## What held

- **A load under faults gave no wrong value and no unexpected error.** Two runs of 200 s, each on three nodes of one CPU, met 27 kills, 17 pauses of 1 to 8 s and 22 drains in all.
  Each of their 25 rounds had a batch with a per-worker object, failing items and a reduction, an Executor's map, joblib with a large array, awaited frames of Polars and Arrow, and eight Dask graphs. Every value was compared with one process's. No network was cut, and the head had no fault.
- **Fixed arguments that items change** gave the same values in parts of one and of three, in about fifty cases. Those included frames, sparse matrices, iterators and random generators.
- **Parts that were shared out** kept the caller's globals, class attributes, environment, directory, decimal context and markers.
- **Stored values** of pandas and Polars answered their methods without arguments as plain pickles of them do, apart from results that have no fixed order. Slices of Arrow's nested, union, dictionary and view types arrived equal.
- **QuantLib's date and pandas' options** reached tasks, batches, builders and all three pools. Added fixings and a changed `SimpleQuote` raised `StateError` in each.

## Runs that misled

- Methods in a Dask bag seemed to miss an initializer's globals. `dask.bag.from_sequence` itself rebinds the methods of the script's class in the driver, with no tenure in the process, so those cases were dropped.
- Dask's `groupby` on a bag puts 1 and 1.0 in different groups. Its own scheduler does the same.
- Arrow's maps with `keys_sorted=True` compared unequal after a `put`, even unsliced. They were not compared with a plain pickle, so that is only a lead.

## Leads

- `f.map(numpy.nditer(array))` gave one item of three. That looks like clients-8, since the iterator's `len` is 1.
- `f.map(generator, array)` reads the array only after the generator has ended, so it misses what the array held at each step. A generator that moves QuantLib's date likewise gives every item the last date, where `Executor.map` gives each its own.
- With `max_calls=1`, all the items of a part share a worker.
- An exception object that several items raise collects the notes of all of them, so its text names other items too.
- `values(return_exceptions=True)` raises at a part whose worker has crashed, and gives none of the later values.
- A part that is shared out pickles its children's values once more. With callers-12, a following batch that sums a set might then differ in a rebuild. That was not run.
- Pools inside tasks under faults, and shipped code under network cuts, were not tried.
