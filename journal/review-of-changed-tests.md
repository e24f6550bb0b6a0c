# A review of the tests and judges that changed after e24b8baa

This is a model's reading, and its verdicts are model-labelled. That model wrote none of the changes. It covers e24b8baa to c9e6b763.
**No test was run.** Where a test is said to fail without its fix, that is its author's report.

It read the changes to the existing files of `tests/`, `check/`, `acceptance/`, the simulator and the model check, and searched the other crates for removed assertions.
It compared each function of the testers' reproductions, with its decorators, with its copy in `tests/`. Their module-level tables were not compared, and new tests were read only where named below.

No replacement was found to accept a wrong value that the old test refused. Several ask for less in other ways.

## Less strict, or no longer covered

| Test or judge | What replaced it | What is lost |
|---|---|---|
| `test_results_do_not_wait_for_a_slow_link_and_outlive_nodes_that_die_in_turn` is gone. | `test_results_wait_for_a_slow_link_and_then_outlive_every_node` | It is stricter about losses, since every node dies at once. The old claim about speed is given up on purpose. The link has 40 Mbit/s instead of 4, so the wait is 8 s and not minutes. Deaths in turn are left to scale-4's tests. |
| The simulator's `results_do_not_wait_for_their_owners_slow_link` | `results_wait_for_their_owners_slow_link_and_then_outlive_every_other_node` | The same trade. Three nodes now die, but it has 3 results instead of 20, and no bound of 3 s. |
| `acceptance/kept_results.py` | It only reports its figures. | Both goals are gone: a third of plain data's rate, and under 5% of the bytes to the driver. Only its time limit can now fail a slower run. |
| `test_a_generator_method_is_closed_when_its_callers_node_dies_with_no_head` (actors-13) | `test_a_generator_method_is_closed_once_a_head_finds_its_caller_dead` | The assertion is the same, but a head returns after 10 s. The tester's case is not fixed, and has since been restored as an expected failure. [The reason](bugs/actors-13-generator-of-a-dead-caller.md) is sound: only a head can declare the caller dead. |
| `test_a_file_that_is_written_beside_the_draft_appears_beside_the_output`, which is new since the release | The second file is `index.shx` instead of `sites.shx`. | The test was fitted to the fix of [remains-4](bugs/remains-4-scratch-file-is-published.md). A real shapefile's index has the draft's stem, and is dropped with a warning. The test's name claims more than it shows. |
| `test_a_modules_compressed_log_is_whole_after_the_job`, which is new | It is expected to fail, with the same condition and time limit. | Its fix was undone for [remains-2](bugs/remains-2-worker-closes-an-archive.md), so this part of user-3 still loses data. |
| `tests/support/expected_failures.py` | A case with an expected text may fail with any exception. The text may match the exception's class, and may have alternatives. | More failures count as the known bug. The weakest entry is `"ValueError"` for clients-20, which should be "Only tenure itself can load this pickle". A case with no text is judged as before, and an unexpected pass still fails the run. |
| The two tests named `waits_6_minutes_for_its_driver` | They have the mark `lengthy`. | Their bodies are unchanged, but only `make test-lengthy` runs them, so CI does not. |
| `test_interrupted_calls.py`, which is new | It needs over 30 steps instead of over 50, and skips the step after a native `__enter__`. | The floor only guards against an empty test, and the values are compared as before. The skipped step hung on Python 3.14. Reading did not settle whether a real signal can arrive there. |

## Another rule or another fault, judged as strictly

| Test or judge | What replaced it | Verdict |
|---|---|---|
| `test_a_value_that_has_only_been_waited_for_may_be_replaced` is gone. | `test_a_value_that_a_task_has_found_ready_is_not_replaced` | It has the same program and fault, and now checks the error's class. The old test pinned [leads-5](bugs/leads-5-ready-value-replaced.md). But its program, which only takes a length, had a right answer and now gets an error. |
| scale-4's two cases and two controls | The driver has a disk of 64 MiB and a store of 32 MiB instead of a link of 12 Mbit/s. | The workload, deaths, timing and assertion are the same. A slow link no longer sends copies to other nodes, so the change keeps that path under test. The author saw 42 and 21 of 72 results lost at e24b8baa. The tester's own set-up should be kept as a further case: nothing uses `driver_mbits` now. |
| The simulator's `a_lost_copy_is_replaced_before_the_next_node_dies` and `a_drain_leaves_two_copies_on_other_machines` | A small driver replaces the slow link. | As strict. The first now also demands 30 requests for a second copy. The second does not check that any was made. |
| The simulator's `the_owner_fetches_what_it_still_holds_once_its_link_is_free` | `the_owner_fetches_what_it_still_holds_once_it_has_room` | Nothing may be lost, as before. It is thinner: one value must survive instead of ten, and the nodes die at 100 s instead of 20 s. |
| The oracle's excuse `BothCopiesLost` | Its keepers come from nodes' reports and heirs' answers instead of `Park`. | The excuse remains, and its conditions are unchanged. |
| `test_a_submitted_script_imports_nothing_from_a_folder_that_has_replaced_its_own` | The cleaner removes whichever temporary folder holds the script. | As strict, and independent of that folder's name. If the script is in no temporary folder, nothing is removed or planted, and the case equals its control. |
| `test_a_failure_names_the_exception_and_the_task_where_it_began` | It expects only the error's first line (operator-20). | As strict. The words that follow show that the second line is absent there. |
| `test_interface_matrix.py`, which is new | An `ActorDiedError` that names a `StateError` counts as a refusal. | No wrong number passes. Only a cached result, or a class's or enum member's attribute behind a stored value, may be refused, and never in the first four calls. |

## Stricter

| Test or judge | Change |
|---|---|
| `test_the_owner_fetches_them_later_and_they_then_outlive_every_node` is gone. | `test_results_wait_for_a_slow_link_and_then_outlive_every_node` has its link, results and assertion, and kills the nodes without waiting for the driver's copies. |
| `check/feature_judge.py` | K1 no longer excuses a kept result after two nodes' failures. A8 no longer excuses a silent driver's actor. |
| `check/feature_forgeries.py` | The history with those two failures moved from the ones that must pass to the ones that must be caught. |
| The oracle's `overlaps.rs` | The excuse `is_loser_awaited` is deleted. A planted bug follows the changed line, and its author did not run it. |
| The oracle's `seconds.rs` | `check_copies_at_rest` is new. It counts nodes and not machines, asks the core which values need copies, and has not been seen to fail. The new sweep with small drivers leaves out seed 28, which is an expected failure of its own. |
| `test_output_files.py` | Two assertions pin the draft's new place as exactly as the old. The third demands that a kill leaves no draft. It no longer reads the file itself, but the task's result must still be "whole". |
| `tests/support/limits.py` | Two programs that pinned wrong draws (known-24) are deleted. `test_seeds_and_dates.py` and `common_random_numbers` demand the right draws or `StateError`. |
| Three expected failures | `common_random_numbers`, `test_an_actor_with_another_state_does_not_get_the_saved_result` and `test_the_check_sees_another_process_write_though_this_one_takes_no_page_fault` must now pass. |
| Two unit tests in `crates/node/src/folder.rs` | Dead nodes' folders have whole names, and a user's `node-1` must survive (operator-3). |
| `test_a_failed_trys_child_does_not_empty_the_file_of_a_finished_task` | Its two cases keep their timing. A third, with a child of 24 s, is expected to fail, since [leads-8](bugs/leads-8-child-of-a-try-that-raised.md) is only narrowed. |
| `support/scenes/confined.py` | Two more acts count as harmful: filling a new file, and making a temporary one. |

## The same test in another form

- `test_a_run_of_a_later_format_is_refused` uses format 3, since 2 now exists. The test of the first release's sample is unchanged.
- `test_damaged_bytes.py` calls `folders.unpack`, `test_quick_checks.py` calls `Signs()`, and the simulator's `actors/history.rs` ignores a new field.
- A body in `test_frozen_nodes.py` became a helper for one more case, and `WITHOUT_SECCOMP` moved unchanged.
- The model check's existing searches still run to their ends. Only the new one stops early, and it does not demand that every event is seen.
- `test_a_job_under_a_umask_of_0_leaves_nothing_open`, which is new, gives that umask to the head and the node instead of the whole test. `tenure submit` no longer has it.
