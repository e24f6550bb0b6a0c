# What the check of the caller's state costs

**Problem.** Each call read all of the job's modules and the function's globals again. That took 13 µs of the caller's thread with no state at all, and 3 to 6 ms beside 100,000 objects
or an array of 80 MB. The first call beside those objects took 5 to 8 s. The check must stay exact: see [state-digests](state-digests.md).

All figures are from four cores of a shared virtual machine under load, on Python 3.11, and from a build without LTO. Runs differ by up to a half.

## The limit

With no state, a call must ask for the directory and for events on package data, which are two system calls of 0.2 µs. Reading an object costs at least two cache misses, and an array goes at 10 to 20 GB/s.
So only the kernel can make the check independent of size. Its list of written pages costs about 1 ns a page, and its count of page faults about 2 µs in a driver with 21 threads.

## What each change gains

| Change | Measure | Before | After |
|---|---|---|---|
| `Signs`: each reader lists what it depends on, and a call asks that list natively | The check, with NumPy and pandas imported | 13 µs (an earlier profile) | 1.7 to 2.3 µs |
| The kernel's list of written pages | The check beside 100,000 objects | 1,640 µs | 4.7 to 5.2 µs |
| The same, with the footprints of arrays and frames | Beside 80 MB, or with a frame of 100,000 rows | 3 to 6 ms for the array (an earlier profile) | 4.2 and 4.3 µs |
| Three words for each instance, read in the order of memory | The check beside 100,000 objects, without the kernel | 1,640 µs | 990 µs |
| Containers and plain instances are read in Rust | The first call there: the driver, and a worker with its import | 2.4 and 3.4 s | 0.35 and 0.32 s |
| Only changed modules are searched again, and outlines are kept | A new snapshot beside 100 modules | 86 ms | 27 ms |
| Open files and real paths in Rust | Importing 100 modules in the driver | 0.28 s | 0.16 to 0.21 s |
| Baselines | The digests in each function's pickle, beside 100 modules | 46 KB | The modules' names |
| `Signs` in the worker, and a table of functions that is made on first use | Its Python steps for each task | 12 µs after the second alone | 5 µs, or 7.6 with a global |
| A plain function is pickled once, and the state once for many | Submitting a new lambda, or a function with 50,000 objects | 956 µs, 0.79 s | 339 µs, 0.28 s |

`acceptance/reference_data.py` with 3 CPUs took 1.27 times its limit, 1.29 with `constant`, and 1.24 with a single object. So the state no longer shows there, and the rest is the busy machine and the runtime.
Without the kernel's list a call took 1,720 µs and the job 2.6 times its limit. With the sorted scan a call takes 540 µs, which would still keep only four CPUs busy.
On a quiet machine, 8 nodes of 4 CPUs took 1.24 to 1.26 times the limit with no declaration.

## Why the pages are exact

| Doubt | Answer |
|---|---|
| Reference counts and neighbours dirty the pages of Python's heap | A written page proves nothing. Its watched words are compared at each call, and it is protected again once that has cost as much as its next fault would. |
| Two watches share a page, and one protects it again | There is one tracker, with a log of the pages that it has protected again. A watch that is too far behind reads everything. |
| A list moves its items | Its header is on a written page, and is read first. |
| The kernel counts a fault only after it has lifted the protection, so a thread that is descheduled between the two hides another thread's write | The count is trusted only if the program has one Python thread. Parts of pages that `malloc` shares are then always read, or the kernel is always asked. What is left is a native thread that writes to the same page of the same array during the call. |
| Shared memory and mapped files | They are always read. |
| A device writes with no fault | Pinning a page for it is a write fault, and no page is protected, or protected again, in a process that has mapped a device or MPI. This was reasoned, and not run with a device. Another process's `process_vm_writev` or `ptrace` is seen only after this one's next fault. |
| A fork, closed descriptors, or a filter on system calls | The plain scan takes over. |

## Options that were not taken

| Option | Why not |
|---|---|
| Synchronous `userfaultfd`, whose handler sets a flag | The check would be one load. But without privileges, a system call that writes to a watched page fails. Reasoned. |
| The calling thread's own count of faults | It is several times cheaper, but misses a page that another thread has unprotected. Reasoned. |
| Share the record of a package by forking | A worker's own import is what is being proven, so it must be read there. |
| Give the digests a handle in the store | A worker does not keep a function that has handles. The driver offers them as it does its code. |

## What is left

- Beside large state the check takes 4 to 5 µs, and not 1 to 2. About half is `getrusage`, which goes over every thread. Classes lie in `malloc`'s pages, and are read at each call: beside 300 the check takes 4.8 µs.
- The first call beside a large package is still slower than Ray's: 0.55 s against 0.33 for 100,000 objects, 0.51 against 0.40 for 80 MB, and 0.79 against 0.21 for 100 modules.
  Ray imports the package twice. Tenure also reads it twice, at about 3 µs an object, much of it faults on new memory, and 70 µs a function, which is still read in Python.
- QuantLib's settings, a `ContextVar`, a `threading.local` and any library's object without a footprint are read in Python at each call, for 10 to 30 µs each. Random generators took 100 to 260 µs before they had one. An `Executor` makes the full checks, though with the kernel's list.
- The Python package did not shrink. The encoder and the graph's tables moved to Rust, and the lists of signs took their place.

## Tests

`test_quick_checks` makes each kind of change after the check has become quick, with the kernel's list and without. The fuzzer runs both ways too, on every Python.

| Test | Change |
|---|---|
| `a_table_is_read_once_however_many_variables_lead_to_it` | It counted calls of a Python method that plain data no longer reaches. It now counts the rewriting of a path in each row, and expects the same numbers. |
| `the_scan_covers_plain_objects` | The scan now covers sets, and Python 3.13 and 3.14. |
| `a_slow_check_warns_once` | It turns the kernel's list off, since the check is otherwise not slow. |
