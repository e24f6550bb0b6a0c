# The manual, read back by a newcomer

The manual was rewritten for 0.3.0, and nobody had followed it cold. So a model that had seen no source read the README and six pages, wrote down what small programs would do, and then ran them.
The pages were the guide, state, guarantees, limits, moving-a-package and overnight, and the model also read the page on actors. **All the labels are model-labelled.**

## The rules, as the reader took them

1. A task works on a snapshot of its caller, and what it changes is thrown away. Only its result and its caches last.
2. The script's globals are copied. My modules are imported again and compared, and a difference is an error until I declare it with `setup`, `send` or `local`.
3. `local` is the one declaration that can give me a wrong number, and installed libraries are the one place that is not checked.
4. A lost result is computed again and compared, so a task must be deterministic and safe to repeat.
5. A handle dies with the process that made it, unless it is handed over. An actor's state dies with its process.
6. Only checkpoints outlive the driver. A relaunch must have the same code and inputs, and files that tasks read are not compared.
7. Tasks never share random numbers without an error. **This reading was wrong.**

## The predictions

The reader made 42 predictions, and 40 held. Three of the 40 allowed either the fork's value or `StateError`, and got the error. No program gave a value that a fork would not have given.

| Subject | Predicted | Programs | Held |
|---|---|---|---|
| The script's globals, and an argument that changes after the call | The task has the value as it was at the call, and its changes end with it. | 4 | 4 |
| A module's settings | An outside assignment travels. Any other change raises, unless it is declared. A wrong `local` gives the default. | 11 | 11 |
| Caches | A known form needs no declaration. A stale or edited entry is never silently replaced. Another form raises. | 6 | 5 |
| Random numbers | A seeded global raises, the driver's seed does not travel, and a repeated generator raises. | 5 | 4 |
| The environment, `decimal`, NumPy's options and the directory | They travel. | 2 | 2 |
| An array that a task changes in place | The task raises `ValueError`. | 2 | 2 |
| Actors | An actor has the globals of its creation, and restarts from its constructor. | 2 | 2 |
| A handle that a task returns | It dies with a killed worker, unless it is handed over. It outlives `max_calls`. | 4 | 4 |
| Checkpoints | A killed driver resumes. A changed global or argument is refused, and a changed input file is not. | 5 | 5 |
| A killed node | Plain and kept results come back, and an unseeded generator's result raises. | 1 | 1 |

| Wrong prediction | What happened | What was rewritten |
|---|---|---|
| A second task raises if it is passed the same seeded generator. | Both tasks drew the same numbers with no error, as forks would. So did a generator inside a model or a `put` value. | Rule 5 of `state.md` had promised an error, and the reference advised passing "a generator". Both now say that the generator is copied, and advise `rng.spawn`. |
| A cache that catches `KeyError` is not one of "these forms", so it raises once the driver has filled it. | It worked. | `state.md` links to the variants. |

These passages were right but had to be read twice, or left the reader to guess. Each is rewritten:

- `state.md` did not say that array arguments are read-only, that a variable raises even if the task never reads it, or which changes are not "a plain assignment".
- The guide used `checkpoint` without saying what its function does, and seemed to forbid the global `random`.
- `guarantees.md` did not say that a silent driver loses its actors.
- `overnight.md` could be read at one pass only for its first 45 lines. Its owner has since rewritten it.

## Moving a package

The reader's package had market data, a dataclass of options, a list of timings, an `lru_cache` and a SQLite connection that opens on first use. It gave the single process's numbers in the end, locally and on two nodes.

The reader got stuck once. `tenure adopt --write` said that the connection "needs your choice", and the page said that "nothing is written". In fact the other four declarations were written, and the job still failed.
The connection also had the form that `state.md` calls a cache. Both pages now cover that case.

## The examples of b2aa64cc

All 30 blocks that can run alone printed what they say. The blocks on the policy, the history, `jobs`, `tasks`, `memory`, the metrics, `submit` and `runs` worked with a stand-in job, and so did two of the three programs in `examples/`.

| Example | What differed | Outcome |
|---|---|---|
| `packages.md`, with `QuantLib==1.36` | Any task that imported QuantLib raised `AttributeError`. So did each version that was tried from 1.34 to 1.42. The tests had only ever had the latest version. | Fixed. The example then ran, and so did a task on 1.32, 1.34, 1.36, 1.40 and 1.42. |
| `examples/overnight.py` | After a resume it printed "Skipped 0 of 40", though it used its saved work. | The changelog has the step. |

The block that installs system services, addresses in a bucket, the `make` targets and the two benchmarks were not run.

## Ordinary programs on older libraries

That failure suggested trying other versions. The reader wrote 25 programs, with settings, logging, dataclasses, pydantic, singletons, caches, pandas, SciPy, scikit-learn, statsmodels, QuantLib, SQLAlchemy, Numba and Polars.
Each ran as a module and as the script, with no declaration, and was compared with a plain loop. Each ran again after the driver had called the function itself.

| Libraries | Refused as a module | The same, after the driver's calls | Refused as the script | The same, after the driver's calls | Silent differences |
|---|---|---|---|---|---|
| NumPy 1.24, pandas 2.0, QuantLib 1.31, pydantic 1.10 | 2 | 8 | 8 | 9 | 0 |
| NumPy 1.26, pandas 2.2, QuantLib 1.35, pydantic 2.8 | 2 | 8 | 7 | 8 | 0 |
| The latest | 2 | 8 | 7 | 8 | 0 |

Every refusal is a false error, since each program is sound. On the latest libraries, 12 of the 25 programs were refused in at least one of the four ways.

- **The two modules** hold a statsmodels fit from a formula, and a QuantLib curve. Neither can be pickled, so neither can be compared. Both gave the loop's numbers once they were declared `local`.
- **The driver's calls** changed a table of singletons, a refitted model, QuantLib's fixings, a `defaultdict`, a context variable, and a memo in an object inside a dict.
- **The scripts** have globals that cannot be pickled: a lock, a thread-local, an engine, a fit, and QuantLib's objects. `moving-a-package.md` now says what to do with those.

Other probes found three more things:

- With QuantLib 1.34 to 1.40, `checkpoint` raised `AttributeError: __module__`, because SWIG's class has no module there. b2aa64cc had the same line. That was manual-81.
  `reach.module_name_of` now reads the name in each such place. A job that was killed and resumed had the right values with 1.34, 1.36 and 1.40, and loaded as many names as with 1.44.
- A module's `ql.TARGET()` cannot be read for a checkpoint. So each checkpoint that reaches it is computed again, with a warning that gives the remedy.
- Frames of Polars 0.20 cannot be stored, nor can Polars strings beside pyarrow 12. An engine of SQLAlchemy 1.4 raises `StateError`. The manual now says so.
