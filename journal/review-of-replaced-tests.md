# A review of the tests that were removed, replaced or weakened

A model made this review. It wrote none of the changes. It covers 9c9fde47 to 328d3ff6, which is what "now" means here. One section checks the fixes that followed.

## The standard, and the method

A replacement must be as strict under the new rule as the old test was under the old one. A test of inferred state keeps its program, and expects
the right value, or `StateError` and then the right value with a remedy. No test that passed with a right value may now accept a wrong one.
No fault test's limits, timing, workload or seed may be changed to make it pass.

The diff of every changed or deleted file in `tests/`, `check/`, the crates' tests, the simulator and the planted bugs was read, and compared with its
author's page in this journal. The names and marks of the 4,937 cases of c2763174 were compared with the 5,627 of today. Nine single cases were run on today's
build, and four of them on c2763174 too. The simulator ran 200 seeds.

**At 328d3ff6, no case that passed at c2763174 is an expected failure, is skipped, or is pinned as a limit.** But the edits to four tests hide three regressions, and a new test shows a fourth.

## Right before, and now wrong with no error

| | Test | At c2763174 | Now |
|---|---|---|---|
| 1 | `test_a_worker_does_not_start_a_report_afresh_for_a_plugin_that_no_task_uses[function]`, and `test_a_worker_does_not_import_a_module_for_a_registry_that_no_task_reads[after]` | The worker does not import the plugin. | It does, and both old programs give `True` for `False`. |
| 2 | `test_a_task_reads_the_drivers_log_after_another_has_only_added_to_it[added_to]` | `[1, 2, 3]`, the caller's value | `[1, 2, 3, 0]` or `[1, 2, 3]`, according to the worker |
| 3 | `test_a_module_that_moves_to_a_new_folder_gives_each_process_its_own[relative]` | `"2"` | `StateError`, and then `"default"` with the remedy that fits |
| 4 | `test_a_program_is_right_or_raises_state_error[configuration_found_by_name]`, which is new | Right | A default in place of the setting |

1. **A plugin's import runs again, and can lose rows.** Both tests were renamed, and their programs now call `tenure.local`. Neither runs without that line, so no test shows
   that nothing raises. The cases `[class]` and `[during]` have the same cause, and were not run. The tests only set a marker, so a real report was tried. A plugin begins it with
   `pyarrow.OSFile(OUT, "wb")`, the driver adds a row, and a task uses the registry but no plugin. At c2763174 the file keeps `head row `. Now it has `head `.
   Native writes at import are a stated limit, but this program did not meet it before. The old programs should come back as open cases.
2. **A task's change to an assigned list reaches another function's task.** The expected value was changed to one process's, which the test gets only because its node has one CPU.
   On two nodes, four reads gave the two values in turn, where c2763174 gave `[1, 2, 3]` four times. So the test pins a worker's history as the right answer.
   It is like Q9 in [the independent programs](state-independent-programs.md), except that the released version was right.
3. **The test's remedy hides a wrong value.** It is `send("cli.WORK")`, with which all processes share one folder, against the test's name. The error also offers `local("cli.WORK")`,
   which the control uses, and a fresh import does give what the task needs. But the worker undoes the import's `chdir` and keeps its own `WORK`, so the task writes one file and reads another.
4. **Q4** is declared by its author, and is an expected failure. That it was right before was not checked again.

### After the fixes, at c5c7a065

The changes to the tests were read, and the review's own programs were run again.

| | Outcome |
|---|---|
| 1 | **Narrowed, and still wrong.** The report's program now raises and keeps its row. But if the plugin opens `registry.FOLDER + "/report"`, the row is still lost with no error, and c2763174 kept it. `[function]`, `[class]` and `[after]` are back as expected failures, under R41. So three cases that passed at c2763174 are now expected failures. |
| 2 | Fixed. The test expects `[1, 2, 3]` again, and all four reads on two nodes give that. |
| 3 | Fixed. With only `local("cli.WORK")` the task raises. The test's remedy now gives each process its own folder. |
| 4 | Open, and listed as a regression. |

## Fault tests

| Group | Verdict |
|---|---|
| [Disrupted attempts](disrupted-attempts.md) | As strict, but for one. The page's table agrees with the diffs. Most replacements add `max_retries=0` and an exact count of runs. |
| The shutdown of a container | **Weaker.** Its workload was changed to spare the worker, though its name still says every process. The case that signals the worker too has no container, so nothing tests both together. |
| [Stated limits](stated-limits.md) | Sound. P1 and K14 were expected failures, and now require exactly the stated behaviour. K14 keeps its script. P1 has a new child, and waits in a loop. |
| [`Executor(1)`](pool-of-one.md) | Stricter on outcomes: "right or broken" became one of the two. There are three gaps, which follow. |
| [Second copies](second-copies.md), on real processes | Sound. `keep=False` keeps the rebuilds that would otherwise have gone. R10 and R14 were expected failures. |
| The oracle | **Weaker by design**, as the guarantees say. See below. |
| `a_withheld_output_is_not_used_if_that_third_driver_has_a_verdict_too` | **Slightly weaker.** It was changed because it failed. It still needs 12 timings with the repeat, and forbids a freed value in all. But 12 of 24 may now have no repeat, where 1 in 300 was seen, and nothing checks that those read the outcome first. |
| [Bounded steps](bounded-steps.md) | Sound. The hostile test and the picked seeds keep the pace that a real node has, and no limit or seed changed. The slower paces are new, so pinning takes away nothing that was tested before. R194's seed no longer expects a panic. |
| The two corrections to [the programs that lose their node](state-independent-programs.md) | Sound. Both make the check demand a rebuild, and neither touches the comparison of values. The first draft is not in the history, so only the result was read. |
| The planted bugs | None was removed. They follow renamed code, and four are new. Those four have never been run. |

**`Executor(1)`.**

- Both new tests of a paused node kill the head first. The removed one kept it, so no test of these files pauses the pool's node beside a live head.
- The table's modules are now imported only inside the calls. The driver used to import them, so the table no longer meets the comparison of modules.
- The page says that the table has all the old programs, but the one with the script's own `lru_cache` is gone. And `…keeps_moves_deletions_and_what_a_failed_call_changed` has simply lost its kill.

**The oracle.**

- `BothCopiesLost` excuses an explicit error, and never a wrong value. Seeds 0 to 199 with `--doubts` did not use it, nor `TaskAwaitsCopies`. That run used a build from shortly before 328d3ff6. By its author's count, 13 of 6,200 seeds do lose a result under it.
- It is wider than the guarantees. Any verdict on the owner excuses the loss, with no check that the other nodes had given the value up. So does one damaged copy, with no check that the other was lost.
- The new clause of `TaskAwaitsInput` covers any task that has run and has a descendant in transit, whether or not its output is doubted.
- Seeds 3800 and 4523 with `--doubts` fail, and no test has them. The first comes from the new holding back of tasks, and is now in the known issues.
- Two thirds of the random seeds now run at a slower pace, so the same number of seeds covers a real node's pace a third as often.

**Two smaller points.** R10's control also got `keep=True`, so it no longer shows a rebuild that matches. And no test pins what R10 and R14 give without that option.

## Tests of state

| Group | Verdict |
|---|---|
| Cases with an entry in `REMEDIES` | Sound, but for number 3. Their assertions stay, and several that could pass on `"error"` now reject it. |
| Expected values that changed | All but number 2 became the right value, or an explicit error. |
| The new limits, which pin a value that is not one process's | Every one was an expected failure before, and failed in the run of c2763174. |
| Removed tests | They pinned the old design's costs or its deleted code. |
| Pools, surroundings and the script's copies | Their pages agree with the diffs. |

**The run with no remedy proves less than its docstring says.** It passes if the case fails in any way, and a `StateError` that names the variables is anywhere in its output.
A program with several calls could get that error from one and a wrong value from another. Whether any does was not checked. `test_desk_programs.py` shows the stricter way: it also compares the results before the error.

**Programs that were right now raise, and some have no remedy under test.** These are the four pool programs whose import empties a file, the driver with a wrong clock,
and a task that reads a database to which the driver has added other rows.

**Three tests changed their program, with no run of the old one beside it.**

| Test | The old program now |
|---|---|
| `test_task_may_look_for_an_output_or_a_cache_that_it_then_makes` | Raises. The driver's files were given the text that the task writes, so the test can no longer tell whose file was read. |
| `test_an_input_is_loaded_only_after_the_initializer_has_run` | Raises `StateError`. |
| `test_a_worker_does_not_put_back_what_the_driver_replaces_during_its_import` | Waits for ever for a mark that the worker's import would make. That import is probably refused. |

`test_a_workers_import_leaves_the_drivers_rows[rename over it]` now also allows a stray file, which no page mentions.

**"Limit" is used unevenly.** W153 is a limit in [one page](state-tests.md), and open in [another](pools-and-state.md) and as Q1. W22 is a limit, and open as Q2.
W259's test calls it a limit of running in several processes, though loky gives one process's answer.

## What was not read or run

- The suite was not run. A changed test was judged by its text, and not by whether it passes.
- The new test files were not read, except for `test_desk_programs.py` with eight of its programs, and parts of `test_copies_of_globals.py`, `test_state_matrix.py`, `test_state_programs.py` and `test_keep_option.py`.
- Of a changed file, mostly only the diff was read. So another remedy may pass for a poor reason, as in number 3.
- An unchanged test that accepts a value or an error may have gone from the one to the other.
- Unit tests inside the crates were compared only by name. One that moved was read, and it is as strict but for the case that leaves out the source node.
- The product's source, the changes to `acceptance/`, and the claims about Ray and loky were not checked.
