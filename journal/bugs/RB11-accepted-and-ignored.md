# RB11: A generator with `num_returns=0` never runs, and options given to `Parallel` are dropped (open)

Found by a tester, in the review of fb957a63.

## How it showed

A function that yields is accepted with `num_returns=0`, and its body never runs. `joblib.Parallel(backend="tenure", num_cpus=2)` ignores the option, and `resources` too.

Nothing is raised or printed. The same options work in `parallel_config`.

## Cause

Files and lines are those of fb957a63. The cause was read in the code, and not confirmed by a patch.

`_remote.py:88` refuses a generator only for `num_returns=1`, and with 0 the worker never iterates it. `TenureBackend.configure` (`_joblib.py:108`) keeps only the initializer's options.

## Fix

Proposed, and not tried. Refuse a generator for `num_returns <= 1`. In `configure`, take the options of `remote` too.

## Tests

The cases of RB11 in `tests/bugs/open.txt`, from `test_client_programs.py`. `pytest --runxfail tests/bugs -k "with_no_results_runs or joblibs_options_apply"` runs those and their controls.
