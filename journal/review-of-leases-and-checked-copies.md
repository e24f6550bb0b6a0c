# A review of the tests that leases and checked copies replaced

**This is a model's review.** The model wrote none of the changes.

## What was checked

The diff of the existing tests in `tests/`, `crates/sim` and `crates/model` since 4de46e82 was read, and compared with [leases](leases.md) and
[checked copies](checked-copies.md). The old text of four fault cases was run on the new build, and two poison cases were timed. The simulator ran 3,000 seeds with `--writers`.
About 50 short programs were compared with one process, and with c2763174 where they differed. The whole suite was not run, and nor were random faults under load on real processes.

## Findings

| | What happens | At c2763174 | Outcome |
|---|---|---|---|
| 1 | **A finished task's file stays short after a pause of 2 s.** The task creates it with `"x"` or `"a"` unless it is there. The confined attempt creates it, the first attempt wakes and skips it, and the confined one is killed as it writes. | The file is whole. | Fixed by 7cb6e41e: the loser gets a bounded time to finish. The unchanged test passes. It reads the file after the job's end, and not straight after `get`. |
| 2 | **`Executor.map` gave 9,137,215 for 8,997,000**, if its function returned one array that it filled again at each call. | Right | Fixed by 4efa0a8d. |
| 3 | An `Executor(1)` raises `StateError` once the driver has only imported QuantLib. | Right | Fixed by dfe3a269. |
| 4 | An `Executor(1)` raises after `pd.set_option("display.width", 200)`. | Right | It follows from the rule. Since dfe3a269 the error offers `tenure.local("pandas")`, which works. |
| 5 | The script names a part of a module's object, bumps it and prices through the module. The DV01 is 0 in an `Executor`, and in a task if that part is a slice of an array. | As wrong | Open, as Q2. Its row had been removed. |
| 6 | `f.map` gave every item the last value, if its iterator yielded one object that it changed. Likewise if its function returned one buffer. | No `map` | It raises since d828cc3c, if the first item or value is the one that changes. The rest is open. |
| 7 | `f.map` lost what an item shares with a fixed argument or another iterable. `delta.map(curve.quotes, curve=curve)` gave zeros, where `delta.remote` is right. The error about keys advised passing the table as an argument, which led here. | No `map` | It raises since cc3f6b05, which looks at 64 items. |
| 8 | Seeds 1031, 1969 and 2659 with `--writers` end with an entry left in `rivals`. | No such plans | Its author reports it fixed at 66220f44. The seeds were not run again for this review. |

Only the first was hidden by an edited test: `a_repeat_that_hangs_does_not_delay_its_result` came to expect the repeat to be killed, where the result used to wait for it.
The programs are in `test_files_written_once.py` and `test_reused_and_shared_objects.py`.

## The fault tests

| Test | Verdict |
|---|---|
| Poison tasks that freeze their nodes | The limit grew from 80 s to 155 s. Two cases took 84 s, of which three leases are 75 s, so the slack is what it was. They still require the error, and at most four lost nodes. Tasks that kill their nodes keep 80 s. |
| Attempts behind a cut or on a stopped node, and `test_repeats.py` | Stricter. The file may never be short, where it only had to become whole again. |
| `a_repeat_that_dies`, `a_repeat_that_hangs`, the next task of a chain | As strict in what they require. Their workloads changed, since two attempts can no longer both empty a file. |
| `a_repeat_is_waited_for_though_its_task_allows_backups`, removed | **The old text fails with a short file and no error.** The rule gives that up, and c2763174's guide already forbade backups of a task that writes a file. |
| `a_grandchild_of_a_crashed_task_finishes_the_file`, both cases | **The old text fails with a short file and no error.** The replacement's retry writes the file again, which the old one's did not. So a retry that skips its children finds what a crash would leave. |
| An earlier task's thread in an orphan's worker | **The old text fails:** the thread dies before its file is whole. The rule gives that up. |
| A driver that pauses for 30 s with no head | The task now runs twice, by the rule. A pause of 20 s requires one run, and neither may use a retry. |
| A child's partial output (R176), and a backup that loses (W9) | Expected failures became tests that pin the short file. They are limits, and not fixes. |
| The simulator's holder behind a slow owner | As strict. The old span is kept beside the new one. |

No seed was changed. The oracle gained `OneAttemptAtATime`, and three of its new exemptions are wider than they need be:

- `AncestorGivenUp` excused cancelling the children of any confined attempt, even one that had counted. The 3,000 seeds ran without that excuse, and none needed it.
- `LeaseEnded` looks at the worst delay since the run began, and not since the attempt did. One long silence excuses later kills on that path.
- `AttemptGivenUp` excuses killing any confined worker, and a simulated confined attempt never writes. So the simulator cannot see finding 1.

The oracle's last edits, up to 66220f44, were only read. They add a check on a loser's children and narrow `AncestorGivenUp`. **They also loosen it in three places:**

- Once a confined attempt has been heard, killing any attempt of that task is excused. The design allows that only if the winner's children or a rebuild wait for it, so random plans no longer check that an ordinary loser may finish.
- The children of a confined attempt that may have lost can wait with no bound.
- One allowance in `starvation.rs` is a lease longer for a task that was ever confined. That follows from the rule.

`Evicted` and `AccountAtCap` apply only to plans with accounts, so they weaken no older test. `Evicted` asks only that a higher priority exists, and not that it was waiting.

## The tests about state

No edited test's own program was right and is now silently wrong. Most edits remove a mark, or replace a pinned wrong answer with the right one or an error.

- **Some programs that were right now raise.** These are the two hooks that tell PyYAML and change the script's variables, a helper's new docstring or attribute beside a worker's count, a result
  that holds a part of a global, and a stub module. Each is tested with and without its remedy. For the hooks and the helpers, that remedy is to delete the line, and not a declaration.
  Six ordinary programs with registries, counting decorators and lazy attributes did not raise.
- **R41's three expected failures were deleted, and a worker still imports the plugins.** They only set a marker. `test_imports_of_plugins.py` checks the report's rows instead, and what is left has a row and a test.
- `test_calls_run_on_the_nodes_with_the_options_given` gained 100 `submit` calls, since `map` no longer makes 100 tasks. It still checks where `map`'s calls run, and no longer counts them.
- `test_what_a_program_or_a_rebuild_can_reach_outlasts_the_workers_of_its_group` gained `local("market.KEPT")`, and checks as much about handles as before. The edit shows a change for users:
  without that line, what one function leaves in a module no longer reaches another. This program raised `IndexError`, but one that summed the list would get 0 with no error. That was reasoned, and not run.
