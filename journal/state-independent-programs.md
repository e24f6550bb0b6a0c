# Independent programs under the rule for state

## The problem

The rule's own tests were written by its authors. So 83 programs of the kind that a bank's risk team has were written from the manual
alone, with no reading of the rule's source or of its tests. A model wrote and classified them. Each was compared with the same program in
one process. Where a `StateError` came, the program was given a remedy that the error offered.

The programs aim at the edges of the rule, so the counts below do not estimate how often real programs fail.
`tests/state/test_desk_programs.py` runs them all, on a node that cannot see the driver's files.

## The first 69 programs

These ran on a cluster of two nodes with two CPUs each, at 77c4f736 and at the released c2763174.

| Outcome | Released | First run | After the fixes |
|---|---|---|---|
| Right as written | 46 | 16 | 22 |
| Raises `StateError`, and an offered remedy works | | 30 | 40 |
| Raises `StateError`, and the remedy that fits fails | | 6 | 0 |
| Another error | 2 | 1 | 1 |
| Wrong, with no error | 21 | 16 | 6 |

Six programs that were right in the released version were wrong with no error on the first run. They had three causes.

- **A worker undid a module's `seed(42)`**, so a price differed from run to run. Two programs showed it. The seed now stands.
- **After `from module import TABLE`, the script's functions shared the worker's object.** One task's stress then reached another function's
  tasks, where each function used to have a copy. Three programs showed it. Such a worker now runs no other function.
- **A task looks for a module in `sys.modules`**, and the worker has not imported it. This is still open, as Q4.

The six remedies that failed were `send` for a context variable, a thread-local, an enum's member, a function's defaults and a fitted
scikit-learn pipeline, and `setup` for `singledispatch`'s `register`. All work now.

The rule has a visible price: 26 of the 46 programs that were right in the released version now need a declaration.

| Program | Released | First run | Now |
|---|---|---|---|
| `accessor_of_a_house_module` | another error | another error | open: Q7 |
| `bump_of_a_cached_curve` | **wrong** | raises, remedy works | raises, remedy works |
| `bump_under_the_scripts_name` | right | raises, remedy works | raises, remedy works |
| `cache_cleared_after_new_quotes` | right | raises, remedy works | raises, remedy works |
| `cached_curve_outlives_its_settings` | **wrong** | raises, remedy works | raises, remedy works |
| `cached_property_of_a_module_object` | right | raises, remedy works | raises, remedy works |
| `common_random_numbers` | **wrong** | **wrong** | open: Q3 |
| `common_random_numbers_in_the_script` | right | **wrong** | right |
| `configuration_found_by_name` | right | **wrong** | open: Q4 |
| `configured_var` | right | raises, remedy works | raises, remedy works |
| `constants_of_scipy_and_pandas` | right | raises, remedy works | raises, remedy works |
| `currency_objects_as_keys` | **wrong** | **wrong** | raises, remedy works |
| `dask_over_a_book` | right | raises, remedy works | raises, remedy works |
| `default_argument_holds_the_settings` | right | raises, remedy works | raises, remedy works |
| `driver_reads_back_its_sent_curve` | right | raises, remedy works | raises, remedy works |
| `environment_chooses_the_market` | right | raises, remedy works | raises, remedy works |
| `executor_with_an_initializer` | right | raises, remedy works | raises, remedy works |
| `extra_holiday_in_pandas` | **wrong** | **wrong** | open: Q5 |
| `fit_falls_back_on_a_warning` | **wrong** | **wrong** | open: Q6 |
| `grid_search_with_a_house_scorer` | **wrong** | right | right |
| `holidays_added_by_a_module` | **wrong** | raises, remedy works | raises, remedy works |
| `key_rate_bumps` | right | raises, remedy works | raises, remedy works |
| `lazy_import_of_a_configured_module` | right | raises, remedy works | raises, remedy works |
| `lazy_import_reads_the_configuration` | right | right | right |
| `library_patched_by_a_house_module` | **wrong** | **wrong** | raises, remedy works |
| `local_overrides_module` | right | raises, remedy works | raises, remedy works |
| `locked_cache_of_curves` | right | raises, remedy works | raises, remedy works |
| `market_data_in_sqlite` | **wrong** | raises, remedy works | raises, remedy works |
| `method_added_to_frames` | **wrong** | **wrong** | raises, remedy works |
| `model_fitted_in_place` | right | raises, remedy fails | raises, remedy works |
| `model_registry_with_a_script_model` | right | raises, remedy works | raises, remedy works |
| `models_registered_as_plain_data` | right | raises, remedy works | raises, remedy works |
| `module_sets_environment_late` | right | right | right |
| `module_sets_precision_late` | right | right | right |
| `module_sets_quantlib_date_late` | right | right | right |
| `modules_generator_reseeded` | **wrong** | raises, remedy works | raises, remedy works |
| `nested_bumps` | right | raises, remedy works | raises, remedy works |
| `notebook_cells` | right | right | right |
| `patched_pricer_and_class_default` | right | raises, remedy fails | raises, remedy works |
| `portfolio_put_and_then_stressed` | right | right | right |
| `pricer_registered_by_the_script` | right | raises, remedy fails | raises, remedy works |
| `pydantic_settings` | right | raises, remedy works | raises, remedy works |
| `quantlib_exchange_rates` | **wrong** | **wrong** | raises, remedy works |
| `quantlib_quote_in_a_module` | **wrong** | raises, remedy works | raises, remedy works |
| `quantlib_roll_of_dates` | another error | raises, remedy works | raises, remedy works |
| `quotes_reloaded_from_a_file` | right | raises, remedy works | raises, remedy works |
| `rebound_curve` | right | right | right |
| `regional_holidays_in_quantlib` | **wrong** | raises, remedy works | raises, remedy works |
| `scenario_in_a_thread_local` | **wrong** | raises, remedy fails | raises, remedy works |
| `scenarios_drawn_at_import` | right | raises, remedy works | raises, remedy works |
| `script_bumps_through_a_module_object` | right | right | right |
| `script_holds_a_part_of_a_module` | **wrong** | **wrong** | open: Q2 |
| `seeded_by_the_standard_library` | right | **wrong** | right |
| `seeded_module_draws` | right | **wrong** | right |
| `seeded_module_in_an_executor` | right | right | right |
| `setting_assigned_then_derived` | right | right | right |
| `singleton_market` | right | raises, remedy works | raises, remedy works |
| `spread_ladder_in_joblib` | **wrong** | right | right |
| `spread_ladder_in_one_executor` | **wrong** | **wrong** | open: Q1 |
| `spread_ladder_in_one_parallel` | **wrong** | **wrong** | right |
| `stressed_enum_members` | right | raises, remedy fails | raises, remedy works |
| `subclasses_of_the_script` | right | right | right |
| `task_adds_to_an_imported_frame` | right | **wrong** | right |
| `task_bumps_an_imported_curve` | right | right | right |
| `task_sets_and_forgets_the_spread` | right | right | right |
| `task_shocks_its_own_copy` | right | **wrong** | right |
| `time_zone` | right | right | right |
| `trade_identifiers_and_audit_trail` | right | raises, remedy works | raises, remedy works |
| `valuation_date_in_a_context_variable` | **wrong** | raises, remedy fails | raises, remedy works |

## Seven programs that lose their node

Five have their results rebuilt after the driver has moved on to another state, and two keep a pool open while the node is replaced.
Between them they cover assignments, sent values, set-ups, the environment, QuantLib's date and holidays, nested tasks and a cleared cache.
Six were right on the first run. The seventh is Q8. They were not run on the released version, which has no `setup` or `send`.

The first draft of their check waited for the nodes' count of finished tasks, which was a misreading: a task is counted where it was submitted.
The check now waits for the driver's count of rebuilds. QuantLib's results then came to be kept, so that program has `keep=False` to force its rebuild.

## Seven programs aimed at the fixes

Six were right. `task_bumps_a_module_and_the_driver_resets_it` was wrong, as it is in the released version, and is Q9.

## Under load

`docs/state.md` promises that a task has the state of its call, that its rebuild does too, and that a child has its parent's.
One driver made 1,200 calls in 30 states, as plain, nested and chained tasks. Each state changed a global of the script, and one of these: a module's variable, a sent
curve, a set-up, an environment variable, QuantLib's date or the decimal precision. The driver recorded its own answer at each call, and compared what it later got.
Meanwhile, on three nodes of two CPUs, four nodes were killed and replaced, and two were paused for 3 s.

With two seeds, all 2,400 results were right at c673baf2, and again at e653301b after the fixes above. No call raised.
This was a single check, and is not in the suite. It did not cover pools, network cuts or the loss of the head.

## Still open

Each is an expected failure in the test file.

| | What you see | How to avoid it | Released |
|---|---|---|---|
| Q1 | The script changes a module's variable while an `Executor` is open. Later calls use the old value, with only a warning. | Make a new pool, or pass an argument. | Wrong |
| Q2 | The script names a part of a module's object, as in `rates = market.USD.rates`. A task bumps that copy and reprices through the module, so its DV01 is 0. | Write `market.USD.rates` in the task. | Wrong |
| Q3 | Before each call, the driver seeds a module's generator as its import did. Tasks in one worker go on from each other's draws. | `send` the generator, or seed it in the task. | Wrong |
| Q4 | A task finds no module in `sys.modules` where the driver has one, and uses a default. | Import the module in the task. | **Right** |
| Q5 | The script appends a holiday to a list in pandas, and tasks settle a day early. | Pass the calendar as an argument. | Wrong |
| Q6 | A warnings filter that raises does not reach tasks, so a fallback is skipped. | Set the filter in the task. | Wrong |
| Q7 | A module registers a pandas accessor, and only the driver imports it. The task raises a plain `AttributeError`, with no remedy. | Import it with `setup`. | The same error |
| Q8 | A set-up reads a file that is later overwritten, and a node dies. The job then warns that it waits up to 300 s for that node, and does not say why the rebuild fails. The wait was not run to its end. | `send` the loaded data. | Not run |
| Q9 | A task changes `market.USD` through its module and leaves it so. Another function's tasks in that worker see the change, although the driver has the old value. | Undo the change in the task. | Wrong |

## Were the messages enough?

Mostly. Each `StateError` named the variable, and its lines could be pasted. These points cost time on the first run.

- A bump of one element of an array was described only as "a Curve in both, with other contents".
- An object that another module had imported by name was listed twice, as two variables.
- A sparse matrix that the driver had only summed counted as changed, since SciPy caches a flag in it.
- The error says to try `setup` first, but a set-up that reads the driver's file raises `FileNotFoundError` on a node that lacks it. `send` works there.
