# R14: machines with different cores or packages counted as one platform (open)

Found by a tester, in the review of e9aff426.

## How it showed

A seeded task used scikit-learn with `n_jobs=-1`, or Numba's `prange`. Its rebuild went to a smaller machine and raised `NondeterministicTaskError`, though a machine like the first was up.
A half-done upgrade of a package did the same. See [operating 6](../finds/operating.md#6-machines-with-different-numbers-of-cores-count-as-one-platform-so-finished-results-are-lost).

## Cause

A platform named only 15 packages, and said nothing of cores. One differing run on the same kind is final.

## Fix

It now has a checksum of all packages' versions, the cores that the node may use and that the machine has, a container's quota, and three more variables that set a number of threads.
Other kinds are still tried if none of its own is left.

A node describes itself as it starts, so an upgrade of packages needs a restart of the node. And a task that differs once on its own kind is not tried on that kind's other nodes.

## Tests

`test_a_result_is_rebuilt_on_a_machine_with_as_many_cores_as_made_it`, and `test_another_version_of_any_package_is_another_platform`.

## Cost

A mixed fleet has more kinds. A rebuild has fewer nodes to prefer, and more tasks with children on another kind have their results kept.

## Review

Left, a regression: a rebuild waits for a busy node of its kind, for as long as that node's task lasts, while a node that differs only in its cores is idle
(`differs_only_in_its_cores` in `tests/bugs/test_pinned_programs_and_classes.py`). `NodeOfAnotherPlatform` allows that wait, but it used to take other processors or numeric libraries.
After a few seconds the rebuild could be tried on another kind, since a value that differs there is not final.

## With no machine of its kind left

The rebuild of a parallel sum then differed, and the read raised `NondeterministicTaskError`. `parallel_sum_of_numba` in `tests/bugs/test_lineage.py` showed that.
It had been skipped for want of Numba.

## Outcome

Fixed, for Numba. Once a worker has started Numba's threads, all its results are doubted, and so get a second copy (`watch_numba` in `_trust.py`). Numba imports its threading layer only then.
Nothing is doubted if `NUMBA_NUM_THREADS` is set, which must then be the same on all nodes. Giving workers `NUMBA_NUM_THREADS=1` mended the case too, but made a task's `numba.set_num_threads(2)` raise.

It costs the owner the transfer and the room for each such result, even where all machines are alike. [The review](#review-of-the-outcome) measured that. `as_many_cores_as_made_it` now reads Numba's results from their copies,
so only its scikit-learn cases still test where a rebuild goes.

A library that divides its work by the cores in another way, as scikit-learn does with `n_jobs=-1`, still loses its result when no machine of its kind is left (`divided_by_the_cores`).
By reading, so does Numba's if its owner had no room for the copy. No fix was tried for those, or for the wait beside an idle node.

## Review of the outcome

It found no bug. Importing Numba, plain `@njit`, `prange` without `parallel=True`, `@vectorize`, and a parallel function that is not yet compiled do not start the threads.
`--preload numba` is refused, since its import looks for a file in the current directory, and the workers then behave as without it.

Forty results of 10 MB, on one node with two CPUs, three times each, on loopback and a very busy machine (a load of about 100):

| The worker has run | Until all are ready | In the owner's store |
|---|---|---|
| Plain `@njit` | 0.1 to 0.7 s | Nothing |
| `parallel=True` | 3.7 to 5.4 s | All 400 MB |
| `parallel=True`, with `NUMBA_NUM_THREADS=2` | 0.1 to 0.4 s | Nothing |

So each costs about 0.1 s there, and its whole size. `only_if_it_is_parallel` in `tests/bugs/test_review_of_leftovers.py` checks which results are copied.
