# A review of the fixes to callers' values

A tester read the fixes to digests, per-worker keys, detectors of change and shortcuts, and ran about twenty small programs on both the release and the new code.
All ran on one machine, with Python 3.11 and no faults. The finds are arrival-1 to arrival-10 in `journal/bugs`. Seven were regressions.

The first run used a stale build, and was repeated. A program for pools failed twice for a wrong import of its own, and one for annotations failed on both builds until its `ctypes.Structure` was removed.

## What held

- SQLAlchemy's models, sessions, joins, inheritance and hybrid properties, before and after use.
- Annotations after `get_type_hints`, and Numba's functions after compiling.
- `put` values with caches, counters, flags and local classes, given to tasks, actors and the `Executor`.
- A global that changed after a `put`, through `Executor.map`, joblib and Dask. The release was wrong in each.
- `map` over records, object arrays and strided dates.

Two more programs that the release ran now raise, as the documents say. One writes to a row of a strided array in `map`. In the other, the driver reflects a table into a module's `MetaData`.

## Edits to existing tests

No commit below changed a judge in `check/`.

| Commit | Edit | Verdict |
|---|---|---|
| c1dfcb56 | `test_interrupted_calls.py` asks for over 20 steps, where it asked for over 50. | **Looser.** No comparison of values changed, but the guard against an empty search did. With 50, three of 16 cases fail, at 45 to 47 steps. So 40 would probably do. |
| af29f97a | The test of a generator whose caller's node dies with no head now starts the head again, and has a new name. | **Looser.** The old case was never fixed: the actor still waits for as long as there is no head. The reason given in actors-13 is sound, but this is a limit, and should be recorded as one. |
| 97a010e8 | The matrix accepts `ActorDiedError` as a refusal. | Sound. It must name `StateError`, and `may_refuse` is unchanged. |
| 59509de1 | Two limits about seeded generators were deleted. | Sound. They asserted wrong answers, and new tests cover seeded generators. |
| 94df4991 | A mark that excused a failure was removed, and `Signs` lost an argument. | Stricter. |
| dc34dec6 | The later format that must be refused is now 3. One open case names its expected error. | As strict. |
| 1a96366e, ba8ed3d0, fac19d87, a527867d | Cases were added, and one assertion was reformatted. | Stricter. |
| e12448fb | A test was added. | Stricter. |
| 0b8d63b1, 6215eb99, 57430cbb, e1744fbd, 767bd045 and the rest of those above | Expected failures were removed, or tests added. | Stricter. |
| e0714b98, 73b7d8da, ce26827a | They edit no existing test. | Nothing to judge. |

## Leads

- `map` of 2,000 items with a fixed frame of 20,000 lists took 24 s, against 8.5 s in the release. That is one run on a busy machine.
- A per-worker object's method that fills a class attribute on its first call loses that at the second task. The release kept it for the same function. The method also changed its object, which the documents forbid.
- Where a shared folder has another identity on each machine, a brief `.tenure-` file could still be listed by another node of the graph.
- In a worker, `inspect.signature(random.seed)` shows the runtime's counting wrapper.
- Rebuilds of batches, QuantLib's tables and later Pythons were not tried.
