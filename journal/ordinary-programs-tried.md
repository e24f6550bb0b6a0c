# Ordinary programs, tried by a new tester

Somebody who wrote none of the task model spent an hour on it, while its authors were changing it. The verdicts below are model-labelled.

## Method

There were 273 small programs, with caches, singletons, configuration, logging, registries, random numbers, notebooks, actors and pools. They use pandas, NumPy, SciPy, QuantLib, Polars,
scikit-learn, SQLAlchemy, pydantic and others. Each ran first on a stand-in for Ray in which every call is a real fork, and then on tenure. One ran out of time on the stand-in, which leaves 272.
A program counted as costly if 16 tasks took more than 8 workers. The first 54 were not checked for that in their first run.

**The programs were chosen to break things, so these shares say little about real jobs.** Many of those that raise are meant to, such as a driver that changes a module's settings in place.

| Verdict | First run | Last run |
|---|---|---|
| Right | 155 | 179 |
| Right, but costly | 28 | 17 |
| Raises | 65 | 58 |
| Out of time, at 25 to 45 s | 5 | 9 |
| Differs from the fork, with no error | 19 | 9 |

The last runs were on several commits, since only the programs that had failed, been slow or used a cache were run again.

Programs that were right also ran in other ways, two for each. All 210 runs were right: 25 as batches, 34 as nested tasks, 26 in an `Executor`, 35 under joblib,
27 with all workers killed, 28 with one of three nodes killed, and 35 with `TENURE_WATCH_PAGES=0`. The kill came after the third result, when short tasks may all have ended.

## What differed with no error

| Program | Ray | Outcome |
|---|---|---|
| A task counts files as `part-PID-N`. The count was undone, so 20 tasks left 4 files. | Right | Mended |
| A variable records what has been done to a cached quote or connection, and was undone without it. | Right | Mended |
| An `Executor`'s calls count in a global. One commit undid that. | Not run | Mended |
| A `local` memo's fill sets QuantLib's date. One commit undid the date and kept the memo, and the nightly job's prices were wrong. | Right | Mended |
| A task bumps a rate, clears an `lru_cache`, fills it and puts the rate back. | Wrong | Mended |
| A `cached_property` of the script's object is found after a change. | Not run | Mended |
| A `singledispatch` function was declared `send`, and lost the script's registration. | Not run | It raises |
| A cached function names a variable only in a query's text. | Not run | desk-51, since mended |
| A task adds a handler to a logger. | Not run | desk-52 |
| The driver sets a log's level or file, the first day of the week, or a converter of SQLite. | Not run | known-26 |
| An argument is compared by identity with a constant, or a task's result follows the order of a set. | Not run | The manual states both |

Rule 1a gave no wrong answer in 11 programs. It refused seven, of which four would be right with each worker's own value: see desk-54. The other open causes are desk-53 and desk-55 to desk-60.

## `tenure adopt`

It had two faults. On the nightly job it had not ended after 240 s, since every task cost a worker until the next run. It now puts such a variable on trial at once, and took 64 s.

Its lines also made 9 programs silently wrong. It now reads the sources, and writes no `local` for a variable that the script changes, or that tasks both add to and read.
An unseeded generator in an object gets `local`, where `send` gave every task the same numbers. None of the nine is now wrong, and four of them raise. What is left is desk-57.

## Against Ray

These are the 30 cases of the issue and its nightly job, in seconds, on four cores. **Each is one run on a machine whose load was over 100, and Ray ran half an hour earlier.**
Five cases were run again in pairs, beside other work, and the table has those runs. Ray's time for one fell from 1.5 to 0.54 s, so trust no ratio under 3.

| Case | Ray | Unchanged | After `adopt --write` | Ratio |
|---|---|---|---|---|
| `nightly` | 7.06 | Raises | 10.54 | 1.5 |
| `app_logging_flag` | 0.12 | 0.22 |  | 1.8 |
| `app_lazy_singleton` | 1.6 | 0.18 |  | 0.1 |
| `app_curve_cache_filled_by_tasks` | 0.54 | 1.16 |  | 2.1 |
| `app_quantlib_date_set_in_task` | 0.44 | 0.43 |  | 1.0 |
| `app_run_id_and_start_time` | 0.07 | 0.07 |  | 1.0 |
| `app_timing_decorator` | 1.4 | 3.73 |  | 2.7 |
| `app_trade_id_counter` | 0.41 | 0.22 |  | 0.5 |
| `app_loguru` | 0.17 | 0.25 |  | 1.5 |
| `app_decimal_precision_in_task` | 1.48 | 1.05 |  | 0.7 |
| `app_warnings_and_seterr_in_task` | 0.83 | 0.71 |  | 0.9 |
| `app_lazy_property_on_module_object` | 0.48 | 0.13 |  | 0.3 |
| `app_cachetools_style_memo` | 0.17 | 0.13 |  | 0.8 |
| `app_env_var_set_in_task` | 5.16 | 2.47 |  | 0.5 |
| `mod_holidays_calendar` | 0.11 | Raises | 0.55 | 5.0 |
| `mod_quantlib_conventions` | 0.69 | 0.3 |  | 0.4 |
| `mod_unseeded_generator` | 0.07 | 0.31 |  | 4.4 |
| `mod_jinja_report` | 0.15 | 1.92 | 0.24 | 1.6 |
| `mod_prometheus_counters` | 0.14 | 0.13 |  | 0.9 |
| `mod_fitted_model` | 4.92 | 7.97 | 5.06 | 1.0 |
| `mod_sqlite_connection` | 0.12 | Raises | 0.08 | 0.7 |
| `mod_polars_and_arrow_tables` | 3.07 | 1.52 |  | 0.5 |
| `mod_package_data_path` | 0.1 | 0.05 |  | 0.5 |
| `mod_list_from_a_set` | 0.06 | 0.05 |  | 0.8 |
| `checkout_sympy` | 0.51 | Out of time |  |  |
| `checkout_networkx` | 0.89 | Raises | Raises |  |
| `checkout_pint` | 0.8 | Raises | 1.95 | 2.4 |
| `checkout_holidays` | 0.36 | Raises | 4.9 | 13.6 |
| `checkout_financepy` | 3.22 | 15.18 |  | 4.7 |
| `lib_dask_loop_with_own_module` | 3.41 | 5.76 |  | 1.7 |
| `lib_optuna_journal` | 2.33 | 2.43 |  | 1.0 |

24 cases run unchanged, where the issue asks for 23. Two still fail after `adopt`, and several are over twice as slow, so its other two goals are missed.
SymPy and networkx were last tried on e64260da.

The nightly job's times have Numba's cache filled. Ray took 35.8 s with an empty one. It raised unchanged because a worker skipped a memo's calls if only that memo's package was loaded.
With a trial fix of that, it ran unchanged and right in 12.3 s. The fix that was kept, 890e3bd6, came later, and was not measured here.

## At the end of the round

Each figure is one run on bb969560, on a busy machine. Ray was not run again, so the goal for times is unmeasured.

| Check | Result |
|---|---|
| The issue's 30 cases, unchanged | 24 run. |
| The same after one `tenure adopt --write` | 28 run. SymPy and networkx need [a person to add the line](adopt.md#what-the-driver-has-filled), and then run. |
| The nightly job | It is right unchanged in 25 to 40 s, and after `adopt` in 11.4 s. A plain loop took 17.3 s. |
| The 37 programs about state | 28 are right, and 9 raise and are right with their remedy. |
| The 31 programs about memos | 11 are right, and 20 raise. |
| The fork oracle, with 20,004 calls for each seed | No call differed silently with seed 8401 (on 17f5ee15), 8402, or 8403 (on 8ad64ba7). 630, 642 and 694 raised. |

Every test had used one version of QuantLib. With 1.34 to 1.42 each call failed, since those cannot list a calendar's added holidays. Older ones cannot read two flags, so tenure took them for another library, and their evaluation date did not travel.
Both are mended, but for state-82. One program had its options with NumPy 1.26, pandas 1.5 and 2.2, and scikit-learn 1.2 and 1.5.
