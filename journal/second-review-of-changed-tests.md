# A review of the tests and judges that changed after 0da81b0d

This is a model's reading, and its verdicts are model-labelled. That model wrote none of the changes. It covers 0da81b0d to 8cc904f1, and three older changes.
**No test was run.** Where this page says that an old test would now fail, that is an inference from the code.

It read each commit's changes to the existing files of `tests/`, `check/`, `acceptance/` and the simulator, which includes the testers' files after they had landed.
It also read the changes to the model check, and searched the other crates for removed assertions and ignored tests, of which there are none. New files, the saved samples and the record of the wire protocol were not read.

The 28 original files of `acceptance/` are unchanged, byte for byte. No fault test's seed was removed, and no fault test's time limit was raised.
**One test now demands a wrong answer where it demanded the right one.** Several others ask for less.

## A program that was right, and a test that was fitted to its new result

| Test | Change | What it hides | What would mend it |
|---|---|---|---|
| `test_tasks_follow_the_driver[a task's own value wins]` (80598e6e) | The second task's `late.SEEN` must be `"base"` instead of `"own"`. | One process gives `"own"`, and the test demanded that of 0.2.0. The first task now costs its worker, so the next imports the module again. That is a wrong answer with no error. It is of known-27's kind, but the fix of known-25 has brought this program under it. The test would now fail on the right answer. | Keep the old expectation as an expected failure, and record the regression under known-27. Let the passing case check the other four values. |
| `test_an_input_that_cannot_be_read_is_named_at_once_and_costs_only_what_stems_from_it` (4612a052) | Two lines of its script are swapped, and its assertions are the same. | The workload was fitted to the fix of cron-33. In the old order a name with a handle among its inputs precedes the read, and `Reads._has_a_path` may count it. The unrelated name "apart" would then be computed again, as the author also expected. The values stay right, but the test's name claims more than holds. | Keep both orders, and give the old one its real count or mark it as an expected failure. |
| `test_a_function_that_sets_the_date_in_each_task_keeps_its_worker` (80598e6e) | Its program declares QuantLib's settings `local`. | The program as it was takes eight workers for eight tasks, where it took one. Its answers stay right, and [the cost is recorded](what-a-task-leaves.md#the-cost). | Nothing more is needed. |

## Less strict, or no longer covered

| Test or judge | Change | What is lost |
|---|---|---|
| The order of calls in the simulator's `actors/history.rs` (90c5c1d7) | Order is checked for each value of the caller's `turnstile`, instead of for each process. | Order between two tasks of one worker is given up on purpose for ledger-4, and `docs/actors.md` now promises less. But the check is looser than that new promise. `Effect::Revoke` also moves the turnstile while a task runs, so one task's calls before and after a revocation are not compared. The key should be the turn at which the task was claimed. The check is stricter about repeated calls, and `check_name` is new. |
| `test_a_handler_saves_the_tasks_rows_however_it_reaches_them` (77426a8d) | The rows are sorted before they are compared. | Lost and repeated rows still fail, but their order does not. The author saw "b, a", where one process writes "a, b". The tester's control `direct` passed in order and is loosened too. The likely cause is that each task now costs its worker. The change is sound for several workers, but desk-30's page does not record it. |
| `acceptance/auditing/stranger.py`, which is not an original file (c80f99c1) | Its control shows that the right key gets in through `tenure dashboard --serve`, instead of at the head. | The wrong keys still go only to the members' ports, and the head now refuses even the right key from another machine. So those guesses no longer test the comparison of keys. They should also go to the server that the control uses. `test_dashboard.py` still tries wrong keys within one machine. |
| `test_each_task_has_a_sent_value_as_it_is_at_the_call` (80598e6e) | It no longer demands one process. | The values are compared as before. A task that changes a sent variable may now cost a worker, which is recorded. |
| `test_an_error_that_the_program_asked_for_keeps_the_worker` (0cad0d45) | A caught timeout of `get` must now cost the worker, and a new case shows that one of `wait` does not. | It is as exact, but the old claim is given up on purpose for known-35. That costs only time, and is recorded. |
| `test_input_matrix.py`, which is new (7e8f3f6e, 74800c28) | Two more kinds of call are expected to be made again. The matrix of places has lost the mark `by_version`. | Every answer must still equal an unbroken run's, and the repeated calls are pinned exactly. But the places are now tried on one Python only, though their inputs are found through bytecode. Reading did not confirm that the other tests cover each such place. |
| The oracle's new exception `TaskAwaitsChildren` (bb093055) | A retry may wait beside an idle node for 25 s after its try has raised, while a descendant is unfinished or has just ended. | The wait of 20 s is intended, so the old oracle was wrong. The exception is a little wider than its description, since it counts the descendants of any try and not only of the last. |
| The oracle's `JobAwaitsQuorum` (4a99eedc, 1446553e) | It also covers the node of a second copy, and the grace period of a driver that has lent a handle. | Both follow the documented wait of a head in a minority. Both end soon after that minority does, so a lasting hang still fails. The change is sound. |
| The oracle's `is_unbeaten_rebuild` (08e29274) | A confined rebuild may start children after the old value has been read. | It applies only if the run was sent after every outcome that was heard, so a run that has really lost still fails. The change is sound, and seed 3363 is kept as a test. |
| The mark `trusts_local_users`, in 19 files (1209970e) | Their nodes run with `TENURE_TRUST_LOCAL_USERS=1`. | Their assertions are the same, and their code lies where it did before. But that is no longer the default. Five whole files of `tests/security` and four of disk faults have the mark, so they say nothing about the default places for code. Three tests of a full disk among them may still fall back on `/dev/shm`, which a default node may not. `test_planted_code.py` and `test_a_node_with_a_full_disk_still_imports` do cover the default. The mark should be on the cases that need it. |
| The mark `own_process` on `test_imports.py` (b11341b7, older) | The file runs in a pytest session apart. | Its bodies are the same, and CI still runs it. But the mark hid a real bug, [preload-1](bugs/preload-1-a-flag-of-cythons.md), which only a driver with many libraries showed. That bug has since had a fix and a test. The mark now only hides others of its kind, and should go if a full run passes without it. |

## Another rule, judged as strictly

| Test or judge | Change | Verdict |
|---|---|---|
| The test of actors-9 and its control (dd450c80, older) | The fixture `only_own_module_checked` spares the workers the checks of the suite's helper modules. | It is as strict about the hang: the 300 tasks, the 45 s and the sum are the same, and the fixture does not touch admission. It does lighten each worker's start, and it followed a timeout that was never reproduced. So the limit has more slack for a slow admission. No run without the fix is recorded for the new form. |
| The limit `loop_of_graphs_that_draw` (fb0acb90, older) | `test_graphs_that_would_repeat_each_others_draws_are_refused` replaces it. | It is stricter. The old test pinned a wrong answer, one distinct draw for three, so no right program is lost. The new one demands a `StateError` that names the generator. |
| `test_a_success_has_its_files_though_its_node_was_stopped` (bd0bfb70) | `tenure wait` is given `--run`. | The fault, its timing and the assertion are the same. The manual tells users to give that option. The tester's command without it is no longer tried. |
| `test_a_damaged_stage_and_all_after_it_are_computed_again` (40e183b0) | It is now `test_damage_costs_only_the_stages_that_may_stem_from_it`. | It is as strict. The answer must be right, and each count is exact. Stage 2 does not stem from stage 1, so sparing it is right. A new case damages both copies of the index, and has the old expectation. |
| `test_a_damaged_claim_is_refused_and_can_be_pruned` (40e183b0) | It damages the claim's copy too. | It is as strict. `test_damaged_claims.py` demands the right answer where only the claim is damaged. |
| `test_the_dashboards_key_is_not_used_over_plain_http`, an expected failure (c80f99c1) | `test_the_dashboard_does_not_cross_a_network_in_the_clear` replaces it. | It is stricter between machines, where it demands the status 403. Plain HTTP within one machine, which the old test forbade, is allowed on purpose. |
| `test_a_node_warns_if_every_place_for_code_is_below_a_shared_folder` (1209970e) | `test_a_local_cluster_is_refused_if_every_place_for_code_is_below_a_shared_folder` replaces it. | A refusal replaces the warning, so such a set-up ran before and now needs a setting. That is recorded. The new test starts no `tenure node`, and does not check that the home stays empty. |
| `test_a_change_to_a_constant_is_not_noticed`, and three tests of `constant` in `test_state_digests.py` (80598e6e) | The first demands a refusal, and the others use read-only arrays. | The first pinned a wrong answer (known-37). The others are as exact about the narrower saving that `constant` now gives. |
| `test_an_actor_does_not_start_with_what_a_task_has_left`, which was new (cf022b54) | Its author deleted it. | It passed without the fix, by that author's report. No older coverage is lost. |

## Stricter

| Test or judge | Change |
|---|---|
| `a_jobs_package_hides_a_version_that_is_installed_on_pythonpath`, `a_report_is_written_through_its_link`, `an_item_is_still_the_object_that_its_class_knows` and `notes_in_a_default_runs_once_in_each_worker[from_two_callers]` | They demand the right answer, where a refusal would do before. |
| `test_an_item_that_shares_a_fixed_argument_is_right_or_refused` | The closure must be right. The partial must be refused, so a right answer there would fail too. |
| Two limits, in `support/limits.py` and `test_one_process.py` | They pinned known-25's wrong answers. `test_what_tasks_leave.py` demands the right ones for both kinds of change. |
| The open licence test of actors-10 | It waits up to 50 s for the wrong event instead of 5 s. Its control keeps 5 s. |
| The oracle's `BothCopiesLost` | A node that is back within 30 s of its verdict no longer excuses a loss. |
| `check/` | It has four more promises, with their forgeries and a theme. The existing judges and forgeries are unchanged. |
| The model check | The scenario `results` is unchanged, and `rejoin` is new. |

## The same test in another form

The other changes add cases, give a helper a parameter whose default is the old value, follow a new or renamed field, or end a test's processes before its home is removed.
`test_an_item_keeps_what_it_shares_with_its_class`, which is new, has two classes where it had one, and the same assertion.

## What was done about it

The old expectations of "a task's own value wins" and of `test_stems.py` are back, as expected failures under known-27 and stems-1. The stranger now tries its wrong keys on a dashboard that accepts the right one.
