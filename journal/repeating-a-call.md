# Repeating a call natively, and the driver's first reading

## The problem

A call took 8 to 11 µs of its caller's thread. At full size that alone is nine times the main job's limit ([where the time goes](where-the-time-goes.md)), and twice the limit allows 2.5 µs.
The check of state was already one native call. The rest was Python that asked whether the call's handles could have code that needs one of the script's variables.

## The options

| Option | Outcome |
|---|---|
| Write `remote` and its checks in Rust | Not built. The rules for handles and the script's variables would have had a second copy. |
| A native object in place of the method | Rejected. It saves one frame of about 0.15 µs. But programs bind `f.remote` before its first call, and pickle it, and checkpoints recognize it by its function. |
| **A shortcut: Python makes the call once, and lists the signs under which it would do the same again** | Chosen. Native code compares the call's shape and its handles' records, asks the signs, and submits. It has no rule of its own. |
| Batch calls in the caller's thread | Not built. The owner fuses chains and floods, and needs each call and each release promptly. |

A shortcut serves a driver's calls whose arguments are numbers, short texts and handles. Any other argument may hold a part of a variable, so it goes through Python as before, and so do a worker's calls.
`f.options(...)` now starts from the template that those options already have, where each call made the full check.

| µs of the caller's thread, by `acceptance/call_cost.py` | b8741519 | With shortcuts |
|---|---|---|
| An empty task | 9.1 (7.7 to 16.6) | 3.3 (3.1 to 5.6) |
| A step of a chain that reads a global | 10.0 (9.5 to 14.5) | 4.3 (4.0 to 6.4) |
| An actor's call | 4.4 (4.2 to 7.9) | 3.3 (3.0 to 5.7) |
| `f.options(...).remote(...)` | 48 (46 to 76) | 9.2 (8.2 to 16.2) |
| A tuple as the argument | 24 (22 to 39) | 26 (23 to 38) |

Each cell has the median and the range of three alternating runs, on a virtual machine whose host was busy, and includes the dropping of the handle.
So one thread submits about 300,000 tasks or actors' calls a second. That meets the goal of 250,000 for actors, and misses those of 400,000 for tasks and of 2.5 µs for a step.
A repeated call takes one Python frame and one system call, and an actor's takes three frames and none. `tests/api/test_repeated_calls.py` counts them.

## What stands in the way

The profile of a chain's call is flat. About a third is the signs: 40 or so look-ups in dicts, and `getcwd`, since `chdir` can be called from native code. Allocating the request and waking the loop are about a fifth.
The owner's loop costs more for each call than the caller does, so the work stopped there. A tuple as an argument still costs over 20 µs.

## The driver's first reading

Beside 200 modules, the first call spent a third of its time on the outlines with which an error says how a variable differs, and most of the rest on reading 6,800 functions in Python.

| Option | Outcome |
|---|---|
| Make an outline only for an error | Not built. The worker finds the difference, and by then the driver may have changed the value. Errors would lose their values on some runs. |
| Make the outlines after the call has been sent | Not built. It would hide them behind the worker's import, but a snapshot would come in two parts. |
| Read functions in Rust | Not built. It would be a second reader to keep equal to the first. |
| **Try the common case first, and name no function at its own home** | Chosen. The digests are unchanged, and the first call takes 1.1 s (0.9 to 1.8) where it took 1.8 (1.4 to 2.6), in six runs of each. |

**The goal of Ray's time is missed.** Ray imports the package twice. tenure also reads it twice, once in the driver and once in the worker, one after the other, and each reading takes about twice as long as an import.

## A `put` of many instances

If a class's methods mention a module's table, a `put` looks for that table's objects in the value. It listed every object to do so, and took 62 ms for 50,000 instances, against 14 ms before that rule.
The walk now returns only the shared ones, and the `put` takes 33 ms. `pickle` alone takes 60.
