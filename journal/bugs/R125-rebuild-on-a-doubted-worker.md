# R125: a rebuild on a doubted worker leaves its dropped inputs on the driver

An error in a sound program. Found by a tester, in the review of fb957a63.

## How it showed

A job made plain results from plain inputs, and dropped the inputs. The driver stored nothing. A node was killed, and the rebuilds ran on a worker in which some other task had
called `get_runtime_context`. The driver then kept every rebuilt input, and its `put` raised `ObjectStoreFullError`. Unlike in R105, no first run was doubted, and no copy was promoted.

## Cause

A rebuild's outputs are doubted like a first run's (`owner/ending.rs:181`), but `commit` marks only a first run's task (`ending.rs:280`), and `replaces_inputs` skips rebuilds (`ending.rs:182`).
So each rebuilt input seems to have a plain reader, and `keep_for_recipes` keeps it for good, in place of a recipe that has just been shown to work.

## Fix

What a worker says of its outputs is ignored if they are a rebuild's, have the digests of the run before, and the first run was not doubted. A rebuild that
differs before anybody has seen the value is doubted as before.

## Tests

`test_a_rebuild_of_plain_results_leaves_their_dropped_inputs_off_the_driver`, in `tests/bugs/test_core_under_faults.py`.

## Review

The change was read, and ran in the programs and seeds of [R120's review](R120-last-copy-in-reach.md#review). It had no directed case. Nothing was found.
