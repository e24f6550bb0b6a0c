# Preparing release 0.2.0

## Wrong answers that were not listed

The known issues must list every open bug. So the sections on what is left, in each journal page since c2763174, were compared with that list and with the stated limits.
Five sentences could mean a silent wrong answer, and a program was written for four. They are in `tests/state/test_state_leftovers.py`.

| The journal said | The program gave | Outcome |
|---|---|---|
| [A large global is checked only as a result's reads double](checked-copies.md#what-is-left). | A sensitivity of 0 for -1, from an ordinary bump that is undone | It raises. Every read is checked. |
| [An actor lacks some of a task's final checks](actors.md#left). | 0 for -1 after a bump to a part of a module. A task raised. | Listed |
| The same | 4096 for the size of an ignored file of 5 bytes. A task raised. | Listed |
| [A function that is assigned to `mpmath.sqrt` is missed](bugs/W310-functions-of-mpmath.md#review). | No wrong value | It has a passing test. |

Checking every read costs time only where the result's value of a large global differs from the task's. Beside a dict of 50,000 entries, such a read went from 0.35 to 2.9 µs of CPU time, in one run.
Where the values are equal it stayed at 0.06 µs.

The fifth is [a race with a native thread](cost-of-the-check.md#why-the-pages-are-exact), for which no program was written.

## The documents of c2763174 against this release

| What | Method | Outcome |
|---|---|---|
| 20 runnable blocks of the README and `docs/`, and `examples/value_at_risk.py` | Run unchanged, each in a new folder. The blocks' output was compared with their comments. | All pass |
| 12 commands | Flags, defaults and variables in the two builds' `--help` | None is gone |
| Public names, parameters, defaults and errors' bases | Listed by `inspect` in both builds | Only `cancel`'s positional-only parameter has another name |
| Fields of six commands' `--json`, and 15 metrics with their labels | One small job on a cluster of each build | None is gone |
| Seven environment variables | Searched for in the source and `deploy/` | All are there |
| `deploy/` | Compared as text, and not run | The node's unit gains `LimitNICE` |

A search for words such as "legacy" and "deprecated" found no code that only keeps old programs running. One field remains that does: `program` in `tenure jobs --json` repeats `name`.

Of 25 variants of `deploy/policy.toml`, as people save or mistype it, 18 gave the expected policy. Six were refused with the cause, and one lacked a key and so rightly had no cap.

## Installing

At 0158e3a2, in a fresh clone, `make demo` gave the serial answer, and `make wheel` a manylinux_2_28 wheel. That wheel and the git URL each installed in a new environment, and gave the main job's
answer for 3,255 tasks outside the checkout. With `risk.py` alone both raised `StateError`, since computing the reference answer sets `risk._forked_function`. Copy `acceptance/tenure.toml` with it.
