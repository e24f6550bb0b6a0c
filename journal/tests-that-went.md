# The tests that went since b2aa64cc

A large redesign can drop a promise by dropping its test. So a model that wrote none of these changes compared the names of all Python and Rust test functions at b2aa64cc and at d775d0a3.
There were 4,639 functions, and there are 5,143. Of the old names, 104 are gone. The model read each old body against its successor, and ran none of them. **All the labels are model-labelled.**

## The verdict

None of the five promises has lost its test.

| What became of the test | Tests |
|---|---|
| The program is no longer run | 6 |
| The requirement is looser | 6 |
| Another program stands in | 13 |
| The program now gets an error, or needs a declaration | 34 |
| The program now has another outcome | 29 |
| The requirement is the same or stricter | 16 |

- **One behaviour of b2aa64cc is withdrawn.** A handle that was unpickled while its owner was silent used to keep its value in most cases. [The load now gives up](unanswered-loads.md), and the successors require that no live handle is freed.
  Five programs of that mechanism are no longer run. They had handles nested in the loaded value, or a full store.
- **A job behind a very slow link may take 20 s longer**, because [hedges are gone](no-hedges.md).
- **Seed 65017007 was an expected failure, and is now run nowhere.** It had begun to pass only because its timing had changed. Seed 44257 took its place, and passes.
- **The simulator of actors required that some seed has an actor killed by the kernel, and a driver that rejoins.** The list in `cases/actors.rs` requires neither.

This comparison cannot see a test that kept its name and changed its body, or a parameter that was dropped. Most successors were read only where they differ from the old test.

## The program is no longer run

| File | Old test | Note |
|---|---|---|
| `covers.rs` | `a_kept_value_is_not_withheld_for_long_for_an_owner_that_is_out_of_reach` | It pinned late holds, which are deleted. |
| `covers.rs` | `a_kept_value_whose_inner_handle_was_freed_is_never_read` | It pinned late holds, which are deleted. |
| `remainders.rs` | `a_load_that_gave_up_keeps_a_large_put_though_held_values_fill_its_owners_share` | It pinned late holds, which are deleted. |
| `remainders.rs` | `a_load_that_gave_up_keeps_a_value_with_another_owners_handle_inside_though_a_recipe_retains_it` | It pinned late holds, which are deleted. |
| `remainders.rs` | `a_load_that_gave_up_keeps_a_value_with_another_owners_handle_two_levels_down` | It pinned late holds, which are deleted. |
| `test_what_tasks_leave.py` | `test_an_actors_call_costs_no_digest_of_a_global_that_its_argument_reads` | It was an expected failure that patched the actors' old digests, which are deleted. |

## The requirement is looser

These tests run the same program, and accept more than before.

| File | Old test | Successor | Note |
|---|---|---|---|
| `laggards.rs` | `a_value_whose_download_is_stuck_is_made_again_without_appending` | `a_value_whose_download_is_stuck_is_rebuilt_though_its_task_has_no_backups` | It was an expected failure. The rebuild is now a limit. |
| `laggards.rs` | `a_very_slow_link_does_not_set_the_finish_time` | `a_very_slow_link_delays_a_job_only_until_it_counts_as_stuck` | The limit is 20 s longer. |
| `laggards.rs` | `by_default_a_slow_cpu_or_link_does_not_set_the_finish_time` | `by_default_a_slow_link_delays_a_job_only_until_it_counts_as_stuck` | The limit for a slow link is 20 s longer. A sibling keeps the limit for a slow CPU. |
| `test_writes_of_retired_workers.py` | `test_an_endless_daemon_does_not_keep_a_retired_worker` | `test_a_daemon_keeps_a_retired_worker_only_while_it_is_busy` | The worker now stays until its daemon thread ends. |
| `test_handles_behind_a_cut.py` | `test_a_handle_that_was_loaded_behind_a_cut_keeps_its_value` | `test_a_handle_that_was_loaded_behind_a_cut_keeps_its_value_or_is_dead` | The handle may now be dead. |
| `test_machines.py` | `test_a_name_that_was_loaded_while_its_owner_was_suspended_stays_readable` | `test_a_name_that_was_loaded_while_its_owner_was_suspended_is_readable_or_dead` | The handle may now be dead. |

## Another program stands in

| File | Old test | Successor | Note |
|---|---|---|---|
| `actors/main.rs` | `the_rules_hold_under_kills_pauses_and_cuts` | `the_first_seeds_keep_every_promise_with_actors` | The actors' own simulator is deleted. The main one runs 200 seeds of actors. |
| `covers.rs` | `a_load_that_gave_up_keeps_a_value_with_another_owners_handle_inside` | `a_load_of_a_value_with_another_owners_handle_inside_gives_up_in_the_same_way` | The reads in a task, and the cut between the two owners, are dropped. |
| `release_seeds.rs` | `a_value_that_only_lingers_is_not_copied_again` | `the_seeds_that_were_traced_later_keep_every_promise` | Seed 44257 stands in. Seed 65017007 is run nowhere. |
| `test_exit_work.py` | `test_a_thread_outlasts_the_crash_of_a_later_task` | `test_the_crash_of_a_later_task_does_not_cut_a_thread_short` | The task now waits for its thread. |
| `test_exit_work.py` | `test_two_long_streams_in_one_file_can_be_read` | `test_a_worker_puts_its_stream_into_no_other` | The task's write is now refused. |
| `test_files_beside_other_attempts.py` | `test_a_finished_tasks_thread_finishes_its_file` | `test_a_workers_own_thread_finishes_its_file` | A per-worker builder now starts the thread, since a task would wait for it. |
| `test_drain_endings.py` | `test_a_tasks_thread_keeps_what_it_uses_through_a_drain` | `test_a_workers_thread_keeps_what_it_uses_through_a_drain` | A per-worker builder now starts the thread, since a task would wait for it. |
| `test_drained_workers.py` | `test_a_drain_waits_for_a_tasks_thread_but_not_for_a_daemon` | `test_a_drain_waits_for_a_workers_thread_but_not_for_a_daemon` | A per-worker builder now starts the thread, since a task would wait for it. |
| `test_runner.py` | `test_a_case_waits_for_its_cores_and_gets_those_of_a_killed_worker` | `test_on_a_busy_machine_a_case_waits_for_a_slot_and_gets_that_of_a_killed_worker` | The runner's queue was rewritten. |
| `test_runner.py` | `test_long_cases_come_first_and_unrecorded_ones_before_short_ones` | `test_the_longest_cases_start_first_on_a_worker_each_and_no_long_one_is_left_for_the_end` | The runner's queue was rewritten. |
| `test_runner.py` | `test_stages_that_measure_time_have_cores_on_any_machine` | `test_a_stage_waits_only_for_earlier_ones_on_any_machine` | The runner no longer divides its cores. |
| `test_actors_among_tasks.py` | `test_a_method_cannot_store_a_fallback_for_a_call_that_was_lost_with_its_node` | `test_a_method_may_store_a_fallback_for_a_call_that_was_lost_with_its_node` | It was an expected failure. The fallback is now a limit. |
| `test_samples.py` | `test_each_field_of_the_index_is_used_in_a_sample` | `test_each_field_of_format_2_that_is_still_read_is_used_in_a_sample` | Formats 3 to 5 have sibling tests. |

## The program now gets an error, or needs a declaration

The old test required a value or another error, unless it was an expected failure. Each program still runs, some with the declaration added.

| File | Old test | Successor |
|---|---|---|
| `covers.rs` | `a_load_on_the_small_side_of_a_cut_keeps_its_value` | `a_load_on_the_small_side_of_a_cut_gives_up_whenever_the_result_is_let_go` |
| `covers.rs` | `a_load_on_the_small_side_of_a_cut_keeps_its_value_after_its_drivers_verdict` | `a_load_on_the_small_side_of_a_cut_gives_up_whenever_the_result_is_let_go` |
| `covers.rs` | `a_load_on_the_small_side_of_a_cut_keeps_its_value_if_its_driver_runs_tasks` | `a_load_on_the_small_side_of_a_cut_gives_up_whenever_the_result_is_let_go` |
| `covers.rs` | `a_name_that_is_freed_before_its_silent_driver_hears_of_it_reads_as_freed` | `a_load_that_its_silent_owner_does_not_hear_gives_up_whenever_the_result_is_let_go` |
| `covers.rs` | `a_name_that_is_loaded_behind_a_long_cut_with_no_head_keeps_its_value` | `a_name_that_is_loaded_behind_a_cut_with_no_head_gives_its_value_or_no_handle` |
| `covers.rs` | `a_result_that_is_kept_for_its_name_is_not_made_again_and_does_not_outstay_a_full_disk` | `a_named_result_is_not_made_again_and_does_not_outstay_a_full_disk` |
| `covers.rs` | `one_that_its_driver_lets_go_just_after_the_silence_waits_for_the_hold` | `a_load_that_its_silent_owner_does_not_hear_gives_up_whenever_the_result_is_let_go` |
| `doubted.rs` | `second_copies_give_way_in_the_end_to_a_put_whose_disk_stays_at_fault` | `a_put_fails_in_the_end_rather_than_take_the_room_of_second_copies` |
| `remainders.rs` | `a_load_on_the_small_side_of_a_cut_of_minutes_keeps_its_value` | `a_load_on_the_small_side_of_a_cut_gives_up_whenever_the_result_is_let_go` |
| `remainders.rs` | `a_load_that_gave_up_keeps_a_put_of_half_the_store` | `a_load_on_the_small_side_of_a_cut_gives_up_whenever_the_result_is_let_go` |
| `silent_drivers.rs` | `a_freed_name_that_a_task_returned_during_its_owners_silence_reads_as_freed` | `a_freed_name_that_a_task_loads_during_its_owners_silence_gives_no_handle` |
| `silent_drivers.rs` | `a_name_keeps_its_hold_through_its_owners_silence` | `a_load_gives_up_in_its_owners_silence_and_succeeds_after_it` |
| `silent_drivers.rs` | `a_name_that_was_loaded_during_a_silence_outlasts_its_owners_handle` | `a_name_that_was_loaded_during_a_silence_leaves_no_handle_to_be_freed` |
| `silent_drivers.rs` | `so_does_one_that_was_taken_out_of_a_value_which_has_gone` | `nor_does_one_that_a_driver_loads_and_puts_in_a_value` |
| `test_exit_work.py` | `test_an_archive_that_an_import_opens_has_the_rows_of_tasks` | `test_a_task_that_adds_to_an_archive_of_an_import_raises` |
| `test_code_versions.py` | `test_naming_each_call_does_not_reset_the_scripts_globals` | `test_naming_each_call_does_not_reset_the_scripts_local_variables` |
| `test_actor_state.py` | `test_a_call_raises_only_if_it_reads_what_cannot_be_had` | `test_a_call_raises_for_any_difference_but_a_count_of_instances` |
| `test_reloads_before_an_actors_shock.py` | `test_an_argument_sees_a_reload_after_its_actors_shock` | `test_an_argument_is_refused_after_a_reload_that_follows_its_actors_shock` |
| `test_what_actors_keep.py` | `test_a_callers_reset_reaches_a_class_that_came_with_a_call` | `test_a_callers_reset_is_refused_for_a_class_that_came_with_a_call` |
| `test_what_actors_keep.py` | `test_an_argument_has_the_global_that_its_caller_has_set_back` | `test_an_argument_never_misses_that_its_caller_has_set_back_a_global` |
| `test_what_actors_keep.py` | `test_an_argument_keeps_its_own_globals_where_the_actors_would_mislead_it` | `test_an_argument_is_refused_where_the_actors_globals_would_mislead_it` |
| `test_keeping.py` | `test_dropped_values_leave_a_full_owner_room_to_put` | `test_a_full_owner_has_room_to_put_once_no_result_needs_its_dropped_values` |
| `test_copied_generators.py` | `test_a_second_copy_of_the_scripts_generator_is_not_drawn_from` | `test_the_first_draw_from_a_copy_of_the_scripts_generator_is_refused` |
| `test_copied_generators.py` | `test_programs_that_have_the_numbers_of_one_process_are_not_refused` | `test_tasks_may_seed_the_scripts_generator_or_be_sent_it` |
| `test_logs_of_tasks.py` | `test_a_modules_compressed_log_is_whole_after_the_job` | `test_a_task_that_leaves_a_modules_compressed_log_open_raises` |
| `test_seeds_and_dates.py` | `test_one_generator_or_actor_may_go_on_drawing_from_a_seeded_generator` | `test_an_actor_or_a_generator_task_with_send_may_go_on_drawing_from_a_seeded_generator` |
| `test_seeds_and_dates.py` | `test_one_task_may_draw_from_a_seeded_generator_and_any_may_seed_it_again` | `test_a_task_may_draw_from_a_seeded_generator_only_after_it_has_seeded_it` |
| `test_sequences_that_start_again.py` | `test_one_workers_tasks_may_draw_from_a_modules_generator` | `test_tasks_start_a_modules_generator_alike_once_it_is_sent` |
| `test_what_the_check_of_draws_mistakes.py` | `test_only_a_set_up_that_seeds_the_generator_lets_tasks_repeat_its_draws` | `test_after_a_set_up_tasks_repeat_their_draws_only_if_the_generator_is_sent` |
| `test_globals_of_arguments.py` | `test_a_put_shares_an_object_that_the_script_has_only_moved` | `test_a_put_is_refused_after_the_script_has_moved_an_object_that_it_shares` |
| `test_shocks_of_scenarios.py` | `test_a_parent_may_fill_a_global_of_a_put_value_with_what_cannot_be_sent` | `test_a_parent_may_fill_a_local_global_of_a_put_value_with_what_cannot_be_sent` |
| `test_shocks_through_other_copies.py` | `test_a_lock_with_its_flag_and_its_count_is_no_shock` | `test_a_lock_with_its_flag_and_its_count_needs_a_declaration` |
| `test_shocks_through_other_copies.py` | `test_two_reads_of_a_holder_are_two_copies` | `test_a_task_that_bumps_one_of_two_reads_of_a_holder_is_refused` |
| `test_sound_uses_of_results.py` | `test_results_may_each_set_a_global_before_they_read_it` | `test_results_may_each_set_a_local_global_before_they_read_it` |

## The program now has another outcome

Each program still runs, and must give what the new rule says.

| File | Old test | Successor |
|---|---|---|
| `laggards.rs` | `a_value_that_is_only_slow_to_fetch_is_made_again_without_appending` | `a_value_that_is_only_slow_to_fetch_is_not_made_again` |
| `test_exit_handlers_against_one_process.py` | `test_a_jobs_last_line_is_written_once` | `test_each_process_writes_its_last_line` |
| `test_exit_handlers_against_one_process.py` | `test_what_holds_no_rows_does_not_repeat_a_handler` | `test_a_handler_runs_whatever_it_holds` |
| `test_exit_work.py` | `test_an_imports_exit_handler_runs_where_it_has_rows_to_save` | `test_an_imports_exit_handler_runs_in_each_process` |
| `test_writes_of_retired_workers.py` | `test_a_finalizer_writes_its_last_line_once` | `test_a_finalizer_writes_its_last_line_in_each_process` |
| `test_code.py` | `test_a_reload_warns_that_tasks_keep_the_first_version` | `test_tasks_have_the_version_of_the_last_reload` |
| `test_code_versions.py` | `test_reload_is_reported_to_a_function_that_was_sent_before` | `test_a_reload_reaches_or_is_reported_to_a_function_that_was_sent_before` |
| `test_shipped_code.py` | `test_every_reload_of_another_version_is_reported` | `test_every_reload_of_another_version_reaches_tasks` |
| `test_changed_modules.py` | `test_what_is_only_read_is_no_difference_but_a_process_id_and_a_time_are` | `test_what_is_only_read_is_no_difference_but_a_time_inside_a_list_is` |
| `test_actor_names.py` | `test_a_job_that_runs_on_behind_a_cut_gets_no_answer_once_its_name_has_passed_on` | `test_a_job_that_runs_on_behind_a_cut_keeps_its_name_until_an_operator_releases_it` |
| `test_actor_names.py` | `test_an_actor_that_is_cut_off_with_a_replaced_head_gives_up_its_name` | `test_an_actor_that_is_cut_off_with_a_replaced_head_keeps_its_name` |
| `test_actors_in_outages.py` | `test_a_name_can_be_claimed_with_no_head_after_another_job_has_ended` | `test_a_claim_of_a_shared_name_waits_for_a_head` |
| `test_fallbacks_before_other_calls.py` | `test_a_repeat_counts_whatever_its_arguments_are` | `test_both_of_two_equal_calls_are_answered` |
| `test_hidden_sources.py` | `test_a_name_that_only_computes_is_kept_after_a_source_has_asked_an_actor` | `test_a_name_after_a_source_that_has_asked_an_actor_is_kept_only_despite_files` |
| `test_names_that_a_relaunch_keeps.py` | `test_an_outer_name_goes_on_after_its_saved_draws` | `test_an_outer_name_goes_on_after_its_saved_draws_if_they_have_a_seed` |
| `test_saved_batches.py` | `test_a_batch_of_another_length_is_refused` | `test_a_batch_of_another_length_is_computed_again_whole` |
| `test_seeds_and_lookups.py` | `test_a_checkpointed_draw_is_kept_though_another_came_straight_after_an_empty_seed` | `test_a_seed_from_a_checkpoint_keeps_the_draws_that_follow_an_empty_seed` |
| `test_seeds_and_lookups.py` | `test_a_checkpointed_draw_with_no_seed_is_kept` | `test_a_checkpointed_draw_with_no_seed_is_made_again_with_a_warning` |
| `test_seeds_and_lookups.py` | `test_only_a_global_generator_with_no_seed_may_have_another_state` | `test_names_that_draw_from_another_state_are_computed_again` |
| `test_seeds_and_lookups.py` | `test_only_a_seed_is_compared_though_many_draws_come_before_the_first_name` | `test_another_state_is_noticed_though_many_draws_come_before_the_first_name` |
| `test_tallies.py` | `test_a_tally_that_is_only_printed_shows_the_calls_that_were_made` | `test_a_tally_that_is_only_printed_has_every_name_too` |
| `test_what_a_launch_leaves.py` | `test_a_name_is_saved_only_after_the_files_that_its_function_wrote` | `test_a_job_delivers_the_file_of_a_saved_names_function` |
| `test_lookalikes_of_restarts.py` | `test_a_method_named_reload_imports_nothing_afresh` | `test_each_import_has_its_tasks_scenario_beside_a_method_named_reload` |
| `test_modules_that_only_tasks_import.py` | `test_an_import_that_differs_under_the_drivers_new_setting_is_refused` | `test_an_import_has_the_drivers_settings_at_the_call` |
| `test_modules_that_only_tasks_import.py` | `test_later_tasks_have_the_import_of_the_first_whatever_variables_they_set` | `test_an_import_has_the_variables_that_its_own_task_has_set` |
| `test_modules_that_only_tasks_import.py` | `test_the_drivers_later_import_agrees_with_a_tasks` | `test_a_task_has_the_drivers_import_once_there_is_one` |
| `test_one_process.py` | `test_an_inner_module_that_only_tasks_import_keeps_the_first_ones_settings_or_raises` | `test_an_inner_module_that_only_tasks_import_has_the_settings_of_each_call` |
| `test_risk_programs.py` | `test_a_module_that_only_tasks_import_has_the_settings_of_the_first_call_or_raises` | `test_a_module_that_only_tasks_import_has_the_settings_of_each_call` |
| `test_what_stays_the_drivers.py` | `test_a_decorated_task_raises_after_a_reload_until_its_code_is_sent_again` | `test_a_decorated_task_runs_the_new_code_after_a_reload` |

## The requirement is the same or stricter

Each program still runs, with at most small changes.

| File | Old test | Successor |
|---|---|---|
| `spin.rs` | `it_polls_only_for_short_waits_on_an_idle_machine` | `it_polls_only_for_short_waits_beside_idle_cpus` |
| `exemptions.rs` | `the_guarantees_explain_each_exemption_once_and_name_no_other` | `the_design_explains_each_exemption_once_and_names_no_other` |
| `covers.rs` | `a_kept_name_is_listed_before_what_its_loader_sent_during_the_cut` | `a_task_that_loads_a_name_during_a_cut_never_finds_its_handle_freed` |
| `release_seeds.rs` | `a_generator_soon_leaves_a_dead_node_with_no_head` | `the_seeds_that_were_traced_later_keep_every_promise` |
| `release_seeds.rs` | `a_task_that_awaits_isolation_on_its_own_node_has_not_starved` | `the_seeds_that_were_traced_later_keep_every_promise` |
| `seeds.rs` | `a_task_that_a_slow_node_holds_back_moves_to_an_idle_one` | `the_first_seeds_keep_every_promise_with_doubted_values_and_small_drivers` |
| `test_exit_work_that_is_skipped.py` | `test_a_handler_that_removes_in_a_loop_is_stopped_with_a_warning` | `test_a_handler_that_removes_in_a_loop_is_stopped_with_an_error` |
| `test_exit_work_that_is_skipped.py` | `test_a_worker_waits_for_what_a_pools_call_leads_to` | `test_a_task_waits_for_what_a_pools_call_leads_to` |
| `test_actors_among_tasks.py` | `test_an_actor_that_may_hold_a_fallback_answers_once_a_later_call_has_ended` | `test_nor_for_one_whose_node_is_silent_with_no_head` |
| `test_actors_in_outages.py` | `test_a_call_that_waits_over_a_minute_for_a_head_still_runs` | `test_a_call_that_is_made_long_after_the_heads_loss_runs` |
| `test_calls_that_are_made_up_for.py` | `test_an_actor_that_has_repeated_a_child_answers_again` | `test_an_actor_whose_child_has_waited_for_a_silent_actor_answers` |
| `test_fallbacks_before_other_calls.py` | `test_a_call_that_only_looks_like_a_repeat_does_not_count` | `test_no_call_among_several_equal_ones_is_skipped` |
| `test_fallbacks_before_other_calls.py` | `test_no_other_call_counts_as_a_repeat` | `test_so_are_both_of_two_different_calls` |
| `test_loans_around_waiting_calls.py` | `test_a_retry_lends_its_licence_to_what_its_last_try_left_waiting` | `test_a_retry_does_not_keep_its_licence_from_what_its_last_try_left_waiting` |
| `test_one_process.py` | `test_a_task_does_not_succeed_if_a_results_method_has_missed_its_change` | `test_a_results_method_sees_its_readers_change` |
| `test_store.py` | `test_a_damaged_put_is_an_error_and_never_a_wrong_value` | `test_a_damaged_put_is_mended_or_an_error_and_never_a_wrong_value` |
