# R117: A generator with `num_returns=0` never runs, and options given to `Parallel` are dropped

Found by a tester, in the review of fb957a63.

## How it showed

A function that yields is accepted with `num_returns=0`, and its body never runs. `joblib.Parallel(backend="tenure", num_cpus=2)` ignores the option, and `resources` too.

Nothing is raised or printed. The same options work in `parallel_config`.

## Cause

Files and lines are those of fb957a63.

`_remote.py:88` refuses a generator only for `num_returns=1`, and with 0 the worker never iterates it. `TenureBackend.configure` (`_joblib.py:108`) keeps only the initializer's options.

## Fix

A generator is refused with `num_returns=0` too. `Parallel` passes on the options of `remote`, but for `timeout`, which is its own.

## Tests

In `test_client_programs.py`. `pytest tests/bugs -k "with_no_results_runs or joblibs_options_apply"` runs the cases, which failed before, and their controls.
