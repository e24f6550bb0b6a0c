# RA7: a rebuild on a doubted worker leaves its dropped inputs on the driver (open)

An error in a sound program. Found by a tester, in the review of fb957a63. The cause was read in the code, and no fix has been tried.

## How it showed

A job made plain results from plain inputs, and dropped the inputs. The driver stored nothing. A node was killed, and the rebuilds ran on a worker in which some other task had
called `get_runtime_context`. The driver then kept every rebuilt input, and its `put` raised `ObjectStoreFullError`. Unlike in R105, no first run was doubted, and no copy was promoted.

## Cause

A rebuild's outputs are doubted like a first run's (`owner/ending.rs:181`), but `commit` marks only a first run's task (`ending.rs:280`), and `replaces_inputs` skips rebuilds (`ending.rs:182`).
So each rebuilt input seems to have a plain reader, and `keep_for_recipes` keeps it for good, in place of a recipe that has just been shown to work.

## Proposed fix

Do not doubt a rebuild whose first run was not doubted and whose digest matches it. Otherwise mark its task as for a first run.

## Tests

`test_a_rebuild_of_plain_results_leaves_their_dropped_inputs_off_the_driver`, in `tests/bugs/test_core_under_faults.py`.
