# A checkpoint's function is called again if it changed anything

## The problem

A relaunch skipped the function of every saved name, and then imitated it. It replayed assignments, additions to lists and the states of generators. It ran a Mersenne Twister backwards to guess
whether that had a seed, and read code to guess which names write files. Each gap was a wrong answer: nightshift-2, -10 and -lead-2, handover-2 and -8, oncall-19 and cron-33.
To keep a skipped function's files, names also waited for a submitted script's files (known-11, handover-5).

## The rules

1. A function is skipped only if its saved call changed nothing and its inputs are the same. Any other is called, and no change is replayed.
2. Its tasks are *dormant* meanwhile. They get the saved values if it submits the same tasks as before, and otherwise they run.
3. A result that it waits for, keeps or gives to a map is saved too.
4. A value that it returns by `put` is a recording, which stands unless the new value shows elsewhere.
5. Once files may have been rewritten or destroyed, later names are computed again.
6. Only a confirmed success deletes values.

[The format](../docs/design/saved-runs.md) describes stages, and what is stored.

## Options

Those marked "by reasoning" were not built.

| Question | Option | Outcome |
|---|---|---|
| Which functions are called | All | Rejected by the study. It repeats every download, and breaks the manual's example. |
| | Those that changed something | Chosen. It keeps all the reading of inputs, so `_resume` did not shrink: 6,743 lines became 7,025. |
| Where a dormant task lives | A proxy for its handle, as in the prototype | Rejected. A proxy leaks into every call that takes a handle. |
| | Held back in the binding | Rejected by reasoning. Pickling a handle, and a wait on another thread, would each need a path of their own. |
| | In the owner, as a result with a recipe and no value | Chosen. Any use wakes it by the path for lost results. A group is woken whole, or its kept tasks get the recipes of loads. |
| When to decide | At each submission | Rejected by reasoning. Only later is it known which results are kept, and two results of one random draw must both be loaded or both computed. |
| | At the end of a stage | Chosen. A result that was unfinished so costs the others of its stage. |
| Which handles are kept | Their reference counts | Chosen. A handle that only a cycle or a cache holds is saved needlessly. |
| Native writes | `write_bytes` in `/proc`, as the study proposed | Rejected by reasoning. It names no file, so equal contents could not be told from others. |
| | The guard that already sees native opens | Chosen. |
| Threads | The audit event for a new thread | It did not fire. The threads that are left after the call are counted instead. |
| A generator with no seed | Restore its saved state | Rejected by reasoning. It needs the guess of handover-2. Such names are computed again, and one line of the script gives the run a seed. |
| A set's order | Refuse to save a set that a copy would reorder | That was secondnight-1. The pickle now lists the members in the order in which the first launch's readers added them. |
| A value that holds part of a global | Do not save it | That missed results of tasks (nightshift-7). The pickle now has the way to the part. |
| A success that nothing confirms | Leave the run open | Rejected by reasoning. The next night would get these values. It is closed, and its values stay until the next launch. |

## Wrong guesses

- A function that drew and then seeded left its generator in the same state, and so seemed to have changed nothing. The mention of `seed` now counts as a change.
- A group was replaced with loads after another thread had used one of its handles, which gave that handle two values. A used group is now never replaced.
- At first a wait counted as a wait for every earlier name, which had far too much computed again.
- The generated test found that a name was taken for changed by a generation that its own launch had made.
- `init` waited only 5 s for its job to store the note of the run. If that storage was away and the machine then died, a success left the run open with its values. Now no name is saved before the note.
- **Calling a function again can destroy the work of its saved tasks.** The second reader found this. A function that clears a folder, or writes a header, left its dormant task's file empty, with no warning.
  Now the replacement or removal of a file that is older than the launch, and whose contents no function has written, counts under rule 5. The record is stored before the file is touched.
  Such a script so computes those names in every launch. The file's age is by its storage's clock, so one that is ahead by more than the pause between two launches hides the loss.
  A removal by native code, and the truncation of a file that is open for appending, are still not seen (exits-41).
- A function that moves its own task's file failed when it was called again. What it had waited for is now not saved, so that task runs again. The file of another name's task is resume-44.

## What it gains and costs

Seconds until all values are read, for a first launch and a relaunch, with `init(num_cpus=3)` on four cores of a busy machine. Each figure is one run.

| | b2aa64cc | Now |
|---|---|---|
| 50,000 names, `square.remote` | 13.6 / 11.7 | 6.0 / 13.0 |
| The same, a second time | 11.9 / 10.6 | 5.5 / 10.6 |
| 20,000 names, `square.remote` | 5.7 / 4.9 | 2.4 / 3.6 |
| 5,000 names, a function with one task | 1.3 / 1.6 | 2.0 / 1.3 |
| The same, and it appends to a list | 1.6 / 1.6 | 2.1 / 4.1 |
| 1,000 chains of 20 tasks | 0.7 / 0.8 | 1.7 / 0.8 |

`test_generated_nights.py` crosses inputs, changes and restarts, and compares each night with an unbroken run. 110 seeds had no wrong cell. The simulator has dormant tasks under `--dormant`.

## What is left

### A date that is read after a new value (resume-41, the rest of oncall-19)

A relaunch computes the name `seed` again, and the script reads it. It then gives the date D2 to the name `report`, which was saved with D1. In one script that date is derived from the value that it has just read.
The launch is sound, and must compute `report` again. In the other it comes from the clock after midnight, and a refusal would be wanted. The runtime sees the same calls with the same values in both.
Refusing both fails a sound job at night. Computing again gives what a launch gives that was killed before `report` was saved, and no runtime could refuse that one.

**Way round:** take the date from the command line, or checkpoint it.

### A change that only a library or the kernel holds (resume-42)

A function that only moves a descriptor's offset, logs to a handler that collects rows, or changes a library's own state seems to have changed nothing, and is skipped.
This was first offered as a limit. The second reader refuted that: calling the function again gives the right answer. So it is a bug, and the price of skipping at all.

**Proof for a service behind a socket.** Two functions each send one request, read the answer, and submit a task with it. Their first launches make the same system calls, and change nothing that the driver holds.
The first takes the night's one batch from a queue, whose next request blocks until tomorrow's batch comes, and then takes that. The second registers a desk with a server on another machine, which something outside the job restarts between the launches.
Skipping gives the first the result of an unbroken run, and leaves the second's server without its desk. Calling again mends the second, and makes the first wait for ever, or prices tomorrow's batch and so takes it from tomorrow's run.
A time limit on the repeated call does not help, since tomorrow's batch may be there already. Promise 5 lets a *task's* side effect repeat, but the released manual promised that this function is not called.
The same holds for a native library's own state: one such function reads a message through it, and the other sets an option.

A second reader could not refute this, once the server's restart had been moved outside the script.

**Way round:** make such a change outside the function.

### A function's own side effect is repeated (nights-54)

A function inserts rows, adds a file to a dataset, or updates a file from its contents. It has changed something, so rule 1 calls it in every launch, and the effect happens again. Nothing else goes wrong: no effect is missing, and no old value is mixed with a new one.
That is a side effect which is merely repeated. No runtime can make it happen once. A launch that is killed just before the insert, and one that is killed just after it, have stored the same, and the first needs the function to be called.
So such a script is already wrong after one kill at a bad moment, under any design.

**This does not show that the repeat could not be rarer.** b2aa64cc repeated it only for names that were not yet saved, and the patch that is named below would do so for a function whose only effects are files. Rule 1 was kept.
A second reader accepted the row as a repeated side effect, and not as an impossibility.

**Way round:** do that in a task, or make it safe to repeat.

### Names of versions 1 and 2 that are computed again (resume-43)

Every name of the earlier samples that b2aa64cc loads is still loaded. Three kinds of function, in `samples/format-2-effects`, are not.

| The function | Why its value cannot stand |
|---|---|
| Draws from a global generator with no seed | Nothing stored tells that from another seed, which is handover-2. |
| Stores what it has waited for, and that is random | Those versions did not save the awaited value apart from the change, and no change is replayed. |
| Changes something and runs a command | The command runs again, and may rewrite what later names read. |

### A function that moves another name's file (resume-44)

The task of one name writes a file, and the function of a later name moves it. A relaunch loads the first and calls the second, which raises `FileNotFoundError`.
So does any function that cannot run twice, such as one that calls `os.mkdir`. b2aa64cc skipped those.

Two rules have since narrowed that. The first name is computed again, since [its task's file has gone](the-files-of-saved-tasks.md). And a repeated call that raises gets the saved value,
if its first call changed only files and those are as it left them. Making that check before the call would also stop a function from doubling a dataset (nights-54), but changes rule 1.
It is in `patches/nights-54-skip-a-function-whose-files-are-there.patch`, which has not been run. It helps only the last function to have written a shared file.

## Tests that changed

None was removed.

| Test | Change and reason |
|---|---|
| Those of the stored samples, in `test_samples`, `test_checkpoints`, `test_loaded_values` and `test_sound_relaunches` | The scripts list their calls, which is a change, so every function is now called. The tests check which names were computed. `format_1_is_used_where_it_has_covered_every_input` computes its half-saved batch in its second launch too, after a wait for an actor. |
| `each_field_of_the_index_is_used_in_a_sample` | One test for each version. |
| `a_run_of_a_later_format_is_refused` | The later format is 4. |
| Several in `test_local_variables`, `test_sound_relaunches`, `test_changes_by_calls`, `test_hidden_sources`, `test_input_matrix` and `test_loaded_values_against_first_launches` | They noted a call by writing a file, which is now a change. They print instead. |
| `what_differs_only_because_it_is_another_process`, `a_tally_that_is_only_printed_shows_the_calls_that_were_made` | A count of calls has every name, by rule 1. The second is renamed. |
| `what_another_thread_appends_during_a_call_is_not_added_again` | It relied on a skip. Its rows must equal those of an unbroken run. |
| `names_that_each_write_their_own_file_and_one_status_are_kept` | Every function is called, and only the new name may be computed. |
| `a_batch_of_another_length_is_refused` | It is computed again whole, since that mixes nothing. |
| `only_the_missing_parts_run_and_the_parts_that_they_read` | Its map that the result does not read has a test of its own. |
| Four in `test_seeds_and_lookups`, and `an_outer_name_goes_on_after_its_saved_draws` | Draws with no seed are made again. Each is renamed. |
| `a_bump_that_rewinds_the_generator_has_the_scenarios_of_its_base_case` | It is right with no refusal. |
| `a_name_that_only_computes_is_kept_after_a_source_has_asked_an_actor` | It is kept only despite `files`, by rule 5. |
| The cases of nightshift-3 | Two raise in the first launch, since a task's change to a class or a global is now refused. The third is right. |
| `a_helpers_shock_to_a_global_reaches_the_loaded_trade_that_holds_it` | It gains a task's result, and a part of a global. |
| `a_name_is_saved_only_after_the_files_that_its_function_wrote`, a fault test | It pinned the wait. Now the job must deliver the file, from its second launch. |
| `a_driver_that_is_killed_while_it_is_paused_cannot_close_its_run[headless]`, `a_subprocess_that_failed_keeps_its_checkpoints`, fault tests | The values must be there, and are reached by `--reopen`. |
| `waiting_tells_of_a_file_that_cannot_be_saved`, `a_job_that_leaves_a_scratch_file_larger_than_memory` | The job fails with status 1, by rule 6. |
