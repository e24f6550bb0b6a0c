# Standing in for Ray

## Libraries that import Ray

`stand_in_for_ray()` is a set-up that installs a finder, so workers repeat it in order with the caller's imports, and it needed no path of its own.
`ray` is tenure's own module, and not a copy. A module of forwarding names was rejected on paper, since the check of state and the sending of code would each have had to know it.

| Library, each run once on a busy machine | Result |
|---|---|
| Hamilton's graph adapter and task executor | They gave a plain run's answer. The first needs `ray._raylet.ObjectRef`. |
| pymoo's `RayParallelization`, and cubed's Ray executor | They gave a plain run's answer. |
| Modin | It fails at `import ray.data`, with an error that says so. With stubs for that and `ray._private`, it raised `StateError` for two caches of its own. We went no further. |

These three libraries are not in CI, and were not timed on Ray.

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

Ray 2.61 refuses `async def` tasks, so those have no comparison.

## Profiles

The flame graph is drawn here, in about 40 lines. The usual Rust library for that, inferno, is under the CDDL as far as we know, and would be linked into the wheel.

## Not done

The timeline has no events for workers' starts, imports, checks or transfers. There are no placement groups or detached actors. The new tests were not each seen to fail first.
