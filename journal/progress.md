# Progress

## Where the issues stand

| Issue | Landed | Left |
|---|---|---|
| 58, structure | CI in one queue. The core's layers and names. Tests by subject. A README of 5 KB, a short changelog, design pages and a glossary. `make quick`, a manylinux_2_28 wheel, Python 3.14, and the oldest joblib and Dask. One seam: the rule for running again. | `python/tenure` in packages with no cycle: only `_state`, `_connectors`, `_code` and `_api` exist. Three seams. The folders inside `owner/` still import each other. Test files that mix subjects. CI has not been run on 2 cores. |
| 56, state | The checked rule, for tasks and all three connectors, with everything that the design marked as not built. The inference is deleted. | The two regressions below. `python/tenure` has 24,116 lines, for a goal of 16,000. Six files still read bytecode or source for the script's globals. Most open cases have had no real attempt. Several limits were not shown on Ray and loky. |
| 57, faults | Bounded steps, second copies on other machines with `keep=`, rules 2, 3 and 4, the cause of chaos seed 11303, R5, R13, R124, R151, and control groups. | **Rule 1, leases and the filter, is not begun**, so two attempts can still spoil a plainly written file. K13 and R24. Five kinds of step are still unbounded. The checks of "Done when". |

No stored format exists yet.

## Figures

| | c2763174 | Now | Method |
|---|---|---|---|
| CI on 32 cores | 55 min | 21 min 10 s at 328d3ff6 | One run, with three more Pythons. The goal is 20. |
| Known issues that give a wrong answer | 88 | 44 | Not the same count: the 88 were bugs and the 44 are rows. Some cases became the ten limits of docs/state.md, and still differ from one process. |
| Silently wrong runs of the state matrix, of 314 | 23 | 2 | 184 now raise until they get a declaration. |
| Silently wrong, of 69 independent programs | 21 | 6 | 16 on their first run. Of the 46 that were right, 26 need a declaration. |
| Slowest other call as 8 million results go | 29 s, and a verdict | 0.01 s | One run. See [bounded-steps](bounded-steps.md). |
| A frozen driver's memory is back | 53 s | 28 s | One run. The limit is 30. |
| Kept chains behind 1 Gbit/s, results a second | 12 | 748 (335 to 819) | Four shared cores. Held results: 159. Small ones fell from 4,829 to 3,061, partly for a build without LTO. |

The main job, empty tasks and latency are in [the figures](../docs/performance.md). Every median is a little worse than c2763174's, and inside its range.
An earlier comparison, at 8bddc3ae, gave these shares of the limit: 0.836, 0.884 and 0.852, against 0.845, 0.860 and 0.850. Its median call took 0.38 to 0.40 ms against 0.36,
so a call is probably about 7% slower. Neither comparison separates the changes from each other.

## Regressions that are kept

The issue on state forbids the first two.

- **A worker imports a registry's plugins that no task uses** (R41). If such a plugin empties a file in native code, by a path built from another module's variable, the driver's rows are lost with no error.
- **`sys.modules.get("desk.config")` finds nothing in a task** whose worker has not imported that module (Q4), so the task may use a default.
- A kept result is lost, with an error, if both its machines die before the owner has fetched it. The amended rule allows that, and it was seen once on real machines.
- A task can wait behind another submitter's tasks that await second copies (seed 3800 with `--doubts`).
- An assigned or sent value starts new workers even if no task loads its module.

## What was checked

- [On real machines](state-and-copies-on-machines.md), five runs under faults gave no wrong value and no torn `tenure.output` file, of 7,654. The last was at dd513f6f, before the last mends.
- [A review of the replaced tests](review-of-replaced-tests.md) found three regressions that edited tests had hidden. Two are mended, and the third is R41 above.
  It also found two fault tests weaker than before: the container's shutdown, and `a_withheld_output_is_not_used…`. The oracle's `BothCopiesLost` is wider than the guarantees. Those are not mended.
- The first whole run of CI, at 328d3ff6, had six failures in 10,505:

| Failure | Cause | Mend |
|---|---|---|
| The formatter | Two files | Formatted |
| `limits_hold_through_the_loss_of_the_leading_head[cut_from_nodes-5.4]` | A real bug of rule 3. A verdict that came between a task's catching a presumed loss and its return made the task rest for 10 s. | It runs again at once. `test_caught_errors.py` forces that order, and failed before. |
| `a_long_history_is_cut`, `recipes_that_were_packed` | Their driver is pytest, which has 67 helper modules once it has collected everything. Those cost 189 µs a call and 49 KB a function. | The tests declare those modules local. No limit changed. |
| `a_set_up_that_has_begun_a_report`, two cases | `send` of a module's closure left out its variables, and the check refused it. | It is sent whole. |

- The second whole run, at 62a74200, failed one test on all four Pythons. A late mend to the guard on imports read the `__name__` of a value's class, which ran a metaclass's code.
- A postponed interrupt was sometimes lost, also at c2763174: its thread got the GIL just as the task entered `sleep`. It is now sent until it is handled.
- Not run since the core changed: the model checks, the planted bugs, the fuzzers, the soak, the audit, and most of `check/`. `check/PROMISES.md` still lists the old promises about state.

## Next

1. Rule 1 of the faults, on `owner/retries/rule.rs`. Then K13 and R24, the unbounded steps, and the weaker tests above.
2. R41 and Q4. Decide whether a module's change under an open `Executor` should raise: it only warns, since a pool takes its state as a fork does.
3. Shrink `python/tenure`, and move the rest into packages. Try the open wrong answers, and show each limit on Ray and loky.
4. The snapshot goes with every function, and has every module of the job. That is the first cost to remove in the work on speed.
