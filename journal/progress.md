# Progress

This is the state after the second of the four stages that follow 1acf5991, which was for speed. Kinds and verdicts are model-labelled. [The first stage's page](progress-after-0.3-first-stage.md) has what it fixed, and what it left of each issue.

**The first stage was refused, so its work lands with this one.** Its CI had passed here, with 14,955 cases, and one test then failed by chance. That was a real bug, [sequel-1](bugs/sequel-1-a-name-of-two-launches.md). No issue is resolved.

| Kind | Rows after the first stage | Rows now | Now with no test |
|---|---|---|---|
| Lost data | 14 | 13 | 4 |
| Wrong answers | 27 | 27 | 2 |
| Security | 3 | 3 | 2 |
| Crashes and hangs | 11 | 12 | 8 |
| Errors in a sound program | 91 | 98 | 25 |
| Waits and leaks | 86 | 89 | 32 |

## Speed

[The main job on 1,000 cores](the-main-job-on-1000-cores.md) has both tables, every run, each change's own gain, and what stands in the way. The clusters differed in speed and in how much their hosts took, so those runs compare only roughly.

| Issue 104's goal | Before | Now | Goal |
|---|---|---|---|
| Full size, 2 ms steps: thousands of calls a second | 59, 66, 71 | 69, 85, 93 | 200. Missed |
| Full size, 20 ms steps, a twentieth silent: the share | 0.72 | 0.75, 0.79 | 0.9. Missed |
| Reads and writes for a call, in the model: 2 ms; 20 ms | 0.40; 0.82 | 0.088; 0.27, before the cheaper single call | 0.10; 0.25. The first is met. |
| 32 cores: the share with 2 ms; with 0.2 ms | 0.866; 0.467 | 0.884; 0.520 | 0.94; 0.65. Missed |
| A lone call, in µs | 143 | 143 | Met |
| A small job's slowest 1% beside a full fleet | 0.32 s | Not measured in that scene | Unknown |

The last three rows' "before" is 1acf5991, and the others' is 1ee611c8. The only pair of 20 ms runs on one cluster had the new build slower, at 85 s against 80, while the host took 3.2 of its driver's cores.

These are three alternating runs on 32 cores, with `share.py` and `bench.py`. Each pair of columns had its own machine.

| | 1acf5991 | cd064372 | 113c2480 | cd064372 |
|---|---|---|---|---|
| The share with 2 ms steps | 0.819, 0.866, 0.867 | 0.886, 0.877, 0.884 | 0.824, 0.838, 0.837 | 0.877, 0.881, 0.892 |
| With 0.2 ms steps | 0.464, 0.467, 0.467 | 0.511, 0.520, 0.526 | 0.526, 0.517, 0.528 | 0.513, 0.525, 0.530 |
| Thousands of empty tasks a second | 117, 144, 127 | 204, 235, 254 | 303, 333, 288 | 239, 229, 243 |
| A lone call's median, in µs | 143, 132, 155 | 143, 138, 149 | 251, 278, 258 | 140, 140, 136 |

So empty tasks are still a fifth slower than in 113c2480, which checked no state.

These parts of issue 104 were not built: one loop in the worker for a whole stretch, which its profile did not justify, and one message for a desk's states. Fetching ahead for one lane lost, and is a patch. `breadth.py` ran against 1acf5991, and not against Ray. A `Queue` is a fifth slower. With 20 ms steps a few chains wait for most of the job, which is new and not traced.

## Bugs

| | Ids |
|---|---|
| Fixed | oracle-1 and core-95, which were wrong answers in plain use and after a crash. Also tape-3, strain-4, pools-1, ripple-12, calm-1, calm-2, hedge-5, relay-11 to 14, beat-1, and seed 3945's false blame |
| Narrowed | pricer-3, pricer-6, hedge-11, hedge-12, dawn-8, dawn-13, pools-3, ripple-8, sequel-1, and clerk-1 to 7 |
| Fixed, and then undone | hedge-4, 13, 14 and 15, old-2, and the early rebuild of carried results. Each caused something worse, and is a patch. |
| New and open losses or wrong answers | **counts-1**, eddy-1, eddy-3, stray-2 and clerk-2 |
| Open, and caused by this stage | stray-2, memo-4, eddy-6, and one case of eddy-1 |

stray-2 is the price of unlisted copies: a small result of a task that is not deterministic no longer has a reader's copy to fall back on. ripple-12's row was removed though a generator's function is still read for each chunk, as the standard pool does.

Seven testers found 30 bugs, and most were regressions of this stage or the last. Those of the beat, of stretches and of the worker's loop recorded about a million steps under faults, and saw no wrong value.

## For the next stage

1. **Take counts-1 first.** It is a silent wrong number with no fault, and has had no attempt. Then eddy-1 and morrow-2, whose pages have designs.
2. **These have had no tester:** the fixes of memo-1 to 7, eddy-2 to 7, clerk-1 to 7, relay-11 to 14, ring-1, stray-2, core-95 and seed 3945, and the mend of the collapse (998677e2). No tester confirmed that a beat was on during a fault.
3. **Risks known only from reading, with no row.** Since eddy-6's fix, an import that only reads a generator's state, or calls a script's function that reads a changed global, may keep an earlier task's value. core-95's page has two corners that got worse. A step that is counted, lost and then fails may count as both.
4. **Checks that second readers found weaker.** `why_late` and `was_out_of_reach` were widened in 409bf342, and [a patch](patches/narrower-out-of-reach.patch) narrows the second in part. memo-4's test counts only the driver's steps. Two cases of brink-4 and brink-5 may now pass by chance, and brink-2's two cases run alone, since they met their deadlines under load. The simulator never leaves a timed step's outcome in the ring.
5. **Seeds.** 8 of 6,500 new seeds of all kinds failed, and none showed a wrong value. With `--actors`, 1271 gives a final `OwnerLost` for an owner that is only cut off, 1289 loses an actor after a verdict, and 800000 reclaims late. `--accounts` 800394 leaves tasks behind, and `--mixed` 800057 reports a loss after 10.3 s. `--mixed` 482, 1388, 800075 and 800450, `--stretches` 700073 and 800371, `--generators` 800135 and `--twins` 800047 starve a task. Those numbers are for the core of 5fe7deef.
6. **The "First" lists still have** known-47, platform-81 and bounds in bytes for results (97), an ordinary loser's publishing (98), plugs-15 and all tests of values on the older libraries (100), ray-81 (102), and known-43, secret-1 and old-17 (103). The seven over-billed jobs are still untraced. The "Then" lists are mostly untouched.

`test_preloaded_package_that_was_reinstalled_is_not_run_in_its_old_form` failed once on a heavily loaded machine, and was not traced.

## Stored formats

Saved runs are still version 6 (b5de080f, with its sample in 54a23c28), and the history is version 4 (c465175a). Neither has been released. Version 6 gained one more key with no state in 67d8bb6f, and a run without it opens as before. The protocol is 27.

## CI

The first full run was on cd064372, and 4 of its 15,646 cases failed.

| Failure | Cause |
|---|---|
| Plain seed 3945 | [The core blamed a task for the calm after a burst of crashes](bugs/seed-3945-calm-after-a-storm.md). |
| `a_chain_that_starts_from_an_instance_keeps_its_count_in_a_class` | hedge-15's fix gave a wrong answer, and was undone. |
| `a_first_result_loads_nothing_that_is_slow_to_import` | A new import of `hashlib` |
| R68's expected failure passed. | A young collection happened to free its cycle. The test now ages that cycle, and a second reader found it as strict. |
