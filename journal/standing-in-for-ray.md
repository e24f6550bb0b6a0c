# Standing in for Ray

## Libraries that import Ray

`stand_in_for_ray()` is a set-up that installs a finder, so workers repeat it in order with the caller's imports, and it needed no path of its own.
`ray` is tenure's own module, and not a copy. A module of forwarding names was rejected on paper, since the check of state and the sending of code would each have had to know it.

| Library, each run once on a busy machine | Result |
|---|---|
| Hamilton's graph adapter and task executor | They gave a plain run's answer. The first needs `ray._raylet.ObjectRef`. |
| pymoo's `RayParallelization`, and cubed's Ray executor | They gave a plain run's answer. |
| Modin | It fails at `import ray.data`, with an error that says so. With stubs for that and `ray._private`, it raised `StateError` for two caches of its own. We went no further. |

These three libraries are not in CI.

## Serializers

The shortest design was `copyreg.pickle`. It would also have changed `copy.deepcopy` and `pickle`, so a serializer that rounds would have changed a program's own copies with no error.
The serializers therefore have a table of their own, in front of `copyreg`'s, and tenure's code asks both.

## The pool

The first `map` used the Executor's own grouping, which pickles each call apart. `starmap` of 200,000 rows then took 50 s. It now makes the standard pool's chunks.

| Seconds, one run each at a load of about 30 | tenure | Ray 2.61 |
|---|---|---|
| `map` and `starmap` of 200,000 numbers | 0.65, 0.78 | 0.79, 0.84 |
| `map` of 40 arrays of 8 MB | 0.57 | 0.97 |
| `map` of 100 numbers | 0.02 | under 0.01 |
| `imap` of 5,000 | 2.5 and 3.9 | 2.8 |
| 500 lone calls of `apply` | 1.1 and 2.1 | 1.4 |

**`imap` gave wrong values with no error.** A thread packed each call as it read the item. So the calls had that thread's decimal context (28 digits, where the script had set 50), and whatever the script's globals had become by then.

| Option | Outcome |
|---|---|
| Pack every call at once, as `map` does | Rejected on paper. The items may be endless, or may wait for earlier results. |
| Merge the first call's state into each later one | Rejected on paper. An item may share objects with the globals, and a wrong merge would be silent. |
| **Pack the function once, when `imap` is called** | Chosen. A chunk of built-in values goes as that call's argument. Any other chunk is packed with the first call's modules and surroundings, and raises if a variable of the script has changed (ray-81). |

## A second user's trial

A model that had not written these features followed the manual. It then wrote the fixes below, which nobody else has run.

| Tried | Result |
|---|---|
| The pool, serializers, `async def` tasks, the runtime context, Hamilton, pymoo and cubed, for 110 s on three nodes. There were 16 kills and pauses of workers, nodes and the head. The first four had `max_retries=20`. | All 210 results were right. An earlier run with 17 faults had 164 right results of the first four, and the three libraries failed since its nodes lacked them. |
| Four versions of a package, by `importlib.reload` and by `%autoreload`, with a killed head and a paused node. Both nodes were then killed, and the source folder was moved. | All 36 handles of each run were rebuilt with the code of their own time. |
| `tenure profile` while a node or the head was paused, and while a worker or a node was killed | It answered each time, and named the missing node. The paused node cost 20 s. |
| Finding a program's cluster, with none, one or two programs, and with one killed or paused | Each gave the right cluster or a clear error. |
| A cell's traceback, in IPython and in a Jupyter kernel | It had the cell's lines. |

It found three silent wrong values, and all are mended: `imap`, an assignment to an actor's class that `self` did not see, and [a remote function that `%autoreload` left old](reloads.md#what-a-second-user-found).
Most of Ray's names for placement groups gave a bare `ImportError` or `AttributeError`, and now give a remedy.

Two things were left as they are. A serializer that a task registers stays in its worker, as in Ray. An `async def` task's arguments are checked in the worker, and not at the call.

## Beside Ray

Each figure is one run in seconds, on three cores and in a private network namespace. The machine has 32 cores. Its load was 31 to 37 during Ray's run, and 39 to 40 during tenure's, so small differences mean nothing. The script checked each answer.

| | tenure | Ray 2.61.0 |
|---|---|---|
| The pool's `map` of 200,000 numbers | 0.77 | 0.91 |
| `imap` of 5,000 numbers, and of 5,000 objects | 2.0, 2.6 | 3.0, 3.2 |
| 500 lone calls of `apply` | 0.53 | 0.85 |
| A serializer's registration, and 2,000 tasks that take a QuantLib date | 0.41 | 1.7 |
| 2,000 tasks that read the runtime context | 0.09 | 0.95 |
| 2,000 `async def` tasks. Ray refuses those, so its tasks call `asyncio.run`. | 0.21 | 1.2 |
| **Hamilton's first graph** | **5.1** | **1.9** |
| Twenty more graphs | 0.46 | 0.54 |
| pymoo, with 500 evaluations | 0.25 | 0.63 |
| cubed, a sum over 100 chunks | 1.5 | 1.7 |
| The first result after a reload | 0.15 | Ray gave the old value. A restart took 7.3. |
| `timeline()` after all those | 0.30 for 17,287 events | 2.4 for 69,946 |

The timeline shows where Hamilton's first graph went: one worker spent 3.8 s in `import hamilton.plugins.h_ray`. That was not traced further.
`tenure profile --seconds 2` took 1.8 to 2.1 s, and a command that had to find its cluster took 0.1 s. Those two and a cell's traceback were not timed on Ray.

## The timeline

The node already heard of forks, imports and downloads, so each now leaves a record in a ring of its own. An empty task does nothing more than before.
An import's last message now has the module's name. A worker also says once that it is ready, because the fork is only a part of its start, and the rest had counted as its first task.
Downloads overlap, so each goes on the first track that is free. A script found no badly nested event among 17,277. The file was not opened in Perfetto.

## Profiles

The flame graph is drawn here, in about 40 lines. The usual Rust library for that, inferno, is under the CDDL as far as we know, and would be linked into the wheel.

## Not done

The timeline has no events for checks of state. A worker tells its node nothing about them, and an event for each task would slow every task. There are no placement groups or detached actors.
The first author's tests were not each seen to fail first.
