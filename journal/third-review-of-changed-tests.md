# A review of the tests and judges that changed after 8cc904f1

This is a model's reading, and its verdicts are model-labelled. That model wrote none of the changes. It covers 8cc904f1 to 9cc4dd78, and two older changes.
**No test of the suite was run.** Only the two small programs of the first section were.

It read the difference between those two commits for each existing Python test file that lost a line, and for the existing files of `acceptance/`, the simulator's oracle and cases, the planted bugs, the model check and the fuzz targets.
It searched the other crates for removed assertions, ignored tests and new unsafe code. `check/` is unchanged.
It did not read the new test files, the changes to the simulator's processes, or the record of the wire protocol. A test that was both added and changed within the range was seen only in its last form.

No seed was removed, and no time limit in a test was raised. **One change to the product loses data, and one changed test follows a weaker promise.**

## A regression that loses data

c8e1f3d1 added `OF_DATABASES` to `crates/python/src/native_files/mod.rs`, so that SQLite may remove its own side files during a repeated import.
It exempts every file whose name ends in `-journal`, `-shm`, `-wal` or `.wal`, whether or not there is a database, and it allows truncation too.

In the program that shows it, a plugin begins a report with `pyarrow.OSFile(path, "wb")` as it is imported, and adds a class to a registry. The driver writes a row to the report, and runs a task that reads the registry. Each cell is one run on a local cluster.

| The file's name | 0.2.0 | e592424b | 9cc4dd78 |
|---|---|---|---|
| `report` | The task raises `StateError`, and the row stays. | The same happens. | The same happens. |
| `trade-journal` | The task raises `StateError`, and the row stays. | The same happens. | **The task succeeds, and the file is empty.** |

A module that the task itself uses also emptied `trade-journal` and `trades.wal` at 9cc4dd78, and spared `report`.
The exemption should at least require a database at the path without that ending. `test_a_plugin_does_not_empty_a_file_that_nothing_names` needs a case with such a name.

## Less strict

| Test or judge | Change | Verdict |
|---|---|---|
| `test_a_fallback_for_another_jobs_paused_driver_is_no_answer` in `test_disturbed_calls.py` | A pause of 12 s with no retries must give the right value instead of an error. New cases of 28 s have the old assertions. | It is stricter about values, since a fallback still fails every case. But the old case also showed that an actor's read gives up within 12 s, and the new one shows only 28 s. That read now waits for 19 s, or 27 s with no head, **where promise 4 says 10 s**. The trade is justified, since it is a delay in place of a wrong value. `docs/actors.md` and the timeline in `docs/guarantees.md` state it, but the list of exceptions to promise 4 does not. It should, and a test should bound the new wait. |
| `test_a_constant_is_compared_but_not_read_at_each_call` (80598e6e, older) | It is now `test_a_constants_read_only_array_is_compared_but_not_read_at_each_call`. | It is justified. The old test demanded that a change within a constant list go unseen, which is the wrong answer of known-37. The new one demands that an append is seen, that a read-only array is not read again, and that both names differ from the worker's. One check is lost: it no longer changes an ordinary variable beside the constant. That could be put back. |
| The oracle's `was_owned_at` | An exception with no handles inside counts as owned even after its owner has died. | It is wider than its reason. The heir's copy must stay, but the rule also excuses the dead owner's original for as long as the failed result is held. Only a leak of memory could hide there. It should excuse the copies alone. |
| The oracle's `may_have_lost_ancestor` | A finished run may count as discarded if its node's disk was full from 1 s before it began. | It is justified, since only the node sees a small output find no room. Any injected fault already gave this excuse, so it is new only in runs with no other mishap. |
| The oracle's new exception `GeneratorStopped`, and its leave for `StreamDiffers` | A generator's worker may be killed, and its stream may fail if two attempts differed. | Both apply only to generators, which this simulator did not have, so no older plan is judged less strictly. The first is broad: any disturbance of the worker's node since the submission excuses a kill. |

## Another rule, judged as strictly

| Test or judge | Change | Verdict |
|---|---|---|
| `test_a_module_that_only_tasks_import_has_the_settings_of_the_first_call_or_raises` (c8e1f3d1) | It pinned `[0, 1.25]`, with `[0, 0]` expected to fail. It now demands an error that names the remedy, and 1.25 with that remedy. | It is as exact, and justified: 1.25 was a wrong answer with no error (W259). A program that ran now raises, which the changelog says. **The remedy that the test checks gives the old answer, and not that of one process.** It does not try the other remedy, which is to import the module in the driver. |
| `test_an_inner_module_that_only_tasks_import_keeps_the_first_ones_settings_or_raises` (c8e1f3d1) | An expected failure demanded the first value twice. The test now demands the first value and then the error. | It is justified in the same way. Despite their names, both tests would fail on the answer of one process. The bug has become an error, and not a right answer. |
| `test_pruning_spares_a_driver_that_is_silent_on_another_machine` (0d39e377) | After eight days of silence the run must be spared, where it had to be pruned. | It is as exact, and safer, since the week was a guess that deleted data. The case with `--older-than` still shows that pruning works. The run of a dead machine now stays until somebody gives that option, which the changelog and the manual say. |
| `test_a_subprocess_imports_no_other_users_code_in_a_local_cluster` (1209970e, older) | It removes `XDG_CACHE_HOME`, and is no longer expected to fail. | It is as strict. The suite sets that variable to a private folder, so removing it keeps the tester's set-up. The assertions are the same. Nothing is planted while the code lies outside the shared folder, so both cases then do the same, but code that returned there would be planted over. A clear refusal passes, as it did before. |
| The model's `is_inert` (98455bfb) | States that differ only in `has_had_events` or `messages_total` are merged. | It is sound. Only `needs_ticks` reads the first, and the model lets a tick come at any time. The second goes only into a node's usage, for its status. |
| The model's search (98455bfb) | It goes depth first. | It is as strict. There is no bound on depth, and every property is of the kind `always` or `sometimes`. A counterexample may be longer. |
| The oracle's other rules for copied exceptions | A copy is judged as its original, and may stay while the original is referenced. | They are as strict, since a read of the copy is compared with the original's value. |
| The planted bug "an owner frees nothing while it has any pending task" | Its text has the new argument of `sweep`. | It plants the same bug. |
| `test_job_history.py` | The record from the future has format 3 instead of 2. | It is as strict, since format 2 now exists. |
| `test_absent_storage.py`, `test_definitions_behind_values.py`, `test_faults_of_every_kind_of_call.py` | A module or a helper has moved. | Their programs and assertions are the same. |
| The samples `format-2` and `submission-2` | They were written again, with more in them. | That format is unreleased. No sample of a released format has changed. |

## Stricter

- Four findings of [the second review](second-review-of-changed-tests.md) are mended. "A task's own value wins" demands `"own"` again, `test_stems.py` has both orders, the audit tries wrong keys where the right one works, and the order of calls is keyed by the claimed task.
- `test_no_checkpoint_reads_a_list_that_lacks_what_skipped_calls_appended` and `test_a_run_of_format_1_takes_no_seed_twice` demand the right answer in place of a refusal.
- `test_input_matrix.py` runs two cells that it skipped.
- Two unit tests in `types/accounts.rs` compare the same names through `name_of`. One also checks the priority, and a change of policy.
- Every other changed test keeps its old case and gains others, or has lost its mark as an expected failure. Where such a test has a new mark, the mark is on a new case.
- The old case of `test_any_listing_of_a_drafts_folder_has_the_files_beside_its_output` is still expected to fail, and now with a named error.

## The new unsafe Rust

There are two new blocks, both in `crates/python/src/worker/built_ins.rs`. No fault of memory safety was found in them.

- `make_skippable` changes an entry in the method table of `posix`. That table is static and writable in CPython, the GIL is held, and the flags are checked before the union is read. The old function is stored before the new one can be called.
- `call_or_skip` passes its arguments on unchanged, clears only the exception that it was given, and returns a new reference to `None`.
- `make_skippable` is a safe function that trusts its caller. A module with no method table would make it read a null pointer, and a fifth call would panic. Its one caller passes `posix` and four names, once.
- It does nothing, in silence, if a name is absent or has other flags. The handler is then stopped with a warning, which `test_a_handler_saves_its_rows_after_an_early_removal` would notice.

## The audit

The six findings of seed 31002 all had a real cause. [K95's page](bugs/K95-audit-and-pending-tasks.md#seen-again-with-seed-31002) has the record.
