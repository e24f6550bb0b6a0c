# A task has its caller's state, or it raises

## The problem

Up to c2763174 the runtime inferred what one process would have done. It compared each module's objects with those that its import had made, read bytecode to
decide which changes a task could reach and which were a set-up's flag, and patched the worker. Each round mended named cases, and the list of silently wrong
answers grew to 88. The design that replaces it was chosen from five that were measured on 71 programs: the strict one left 1 silently wrong, against 20 before.
This page has the decisions that were made in building its centre. [state-digests.md](state-digests.md) has the digests, and [script-copies.md](script-copies.md) the script's globals.

## Decisions

### The hook on imports comes before the module's lock

The prototype listed the modules that a function's pickle mentions, so that a worker could import them in the caller's order. That misses arguments and late
imports. The hook now wraps `_find_and_load`, where no lock is held yet. Asked for one module, it first imports those that the module needs and that the caller began
earlier. So one path serves functions, arguments, pools and late imports, and no pickler keeps a list. The order is that in which imports *began*: the order of
their ends enters a circular import from the wrong side. The wrappers have importlib's file name, so Python drops them from tracebacks and from `stacklevel`.

A plugin that cannot be imported refuses the task. The prototype ignored the `ImportError`, which is silent where the plugin is only a subclass.

### A refusal retires the worker, and a used worker hands the task on

| Option | Why not |
|---|---|
| Put the digests in the group of workers | Any change to a module that only the driver uses would start new workers. |
| Compare only the modules that this task needs | What a task needs is not known until it has run. |
| A new ending in the core | Not needed. A disrupted worker already declines its next task and leaves its results to its node, and `Abandoned` already hands a task back with no retry used. |

So the group covers only set-ups, travelling values and names given to `local`. Each hand-over uses up a used worker, so it ends. A parent that fails with its child's
`StateError` is handed on too, since an earlier task may have filled the cache that differs. If the parent catches that error or returns the child's handle, whether it sees one still depends on its worker's history.

### Each import sees the assignments of its time

A counter ticks as each of the job's imports begins, and an assignment notes it. A worker switches each variable to the version of that time round an import, and back
afterwards. Earlier values are kept only if they are numbers, strings or definitions, since keeping others would keep tables and handles alive. An assignment that restores
such an original is forgotten, so the end of a `mock.patch` needs no new worker. Imports never see a change in place: nobody knows when it was made, and changes usually come after imports.

### Where a script's object is a module's

A script's global is sent as a reference if a module's variable has had that object since its import, a set-up or an assignment. The first attempt preferred any variable that an import had bound, which
chose `from config import OPTIONS` in a later module over the assigned `config.OPTIONS`. Now the oldest holder wins. An object that a module's code has merely cached is copied. For a local variable the worker's own may be
another object altogether, such as the last curve that it looked up, so it is used only after `from m import name` of an object that the import made.

### The holes in the remedies

| Hole | Now |
|---|---|
| `local` on an alias exempted the setting that it shares | `local` exempts a place, and only a later module's import of the same name follows it. |
| `send` gave a script's function its own globals | Such functions share one namespace in a worker, which reads the running task's. An assignment to a global that the task also has raises. |
| `send` parted a frame from its array | The digests compare that sharing. |
| A function that a set-up had registered kept the globals of that moment (found here) | The globals that a set-up's pickle mentions are watched, and sent once they change. |
| A set-up that was given a library's object changed a copy (found here) | Its arguments and its bound object are looked up among all modules' variables. |
| An assignment inside a cached function of the script was made twice (found here) | It is withheld, and so raises. |

### What a task has changed

A model that tried ordinary programs found that two promises were broken by earlier tasks, with no error. After `from quotes import SPOTS`, one function halved a price, and another
function then read 50 or 100 according to its worker. Before, each had its own copy. And a sent generator stayed advanced, though `send` says "as it is at each call".

A sent variable is now put back before each task. Retiring the worker would be simpler, but would start one for every task that draws. It is retired only if other variables would keep the changed object.
An object that the script has imported is compared with the caller's digest when the worker turns to another function, and a difference hands that task to a fresh worker. Checking after every task would cost as much as the caller's check does.

### Smaller choices

- An installed module that defines a task is checked. Its globals used to travel with the task, so without the check a driver's change would have become silently wrong.
- A decorated task of a module carries a copy of up to 8 KiB, for a worker that cannot import that module. Such programs were right before, and are under Ray.
- The script's subclasses are sent only if some of the job's code has the name `__subclasses__`. Always sending them would pickle every such class, with its globals, for every function.
- A plugin that registers only plain data raises. Watching the lengths of containers round each import would find it, but costs time in proportion to modules times containers. It was not built.

## What went wrong

- **A review found two regressions behind tests that had been edited.** A worker imports a plugin that no task uses, and one that began its report in native code emptied it again. The guard on repeated
  imports now also looks at the files that a module's own strings name, which refuses that program. The import's other side effects are still repeated, and the old programs are back as open cases: only a
  guess at what tasks can reach could avoid the import. And an assigned list reached one function with another's entries, according to its worker. That now takes a fresh worker, and the old expectation is back.
- **Watching every function's text and annotations** mended a stale docstring, and made a passing test silently wrong: a new docstring sent the function again, which restarted its tasks' count.
  They are now watched only if some of the function's code names one, or `getattr`. A label that only a library reads can still be stale.
- **`check/` was refused for its own counter**, `load.numbers`. It and three loads of `acceptance/` now declare their counters and caches. The frozen programs need only `tenure.toml`.
- **A call could wait for ever.** It took a new snapshot until one was still current after its arguments were pickled. Asking a `MagicMock`'s class for `__hash__` changes the mock, and so does another thread to a counter. A snapshot that was taken during the call is now enough.
- **Cloudpickle gives each function its own cells**, so a sent `autospec` mock differed from its original. The comparison caught that, and sent functions now share their cells.
- **pytest's marks hold the arguments of earlier tests**, so every task of a test module was refused. Its objects now count as equal.

## Costs that remain

A travelling value goes with every function, and each new one starts workers, even if no task loads its module. With 100 MB assigned to such a module, a worker's peak was 237 MB. With 16 values assigned in turn, 16 workers started.
Leaving those out of the group needs a guess at which modules tasks load. A wrong guess would restart a worker at each switch between interleaved scenarios, which is worse.

## Tests

`tests/support/remedies.py` runs a converted case twice. Without its remedy it must fail with a `StateError` that names the variables, and with it the unchanged assertions must pass.

| File | What changed |
|---|---|
| `test_one_process`, `test_modules`, `test_patches`, `test_own_state`, `test_module_state`, `test_set_ups`, `test_unforeseen_readers`, `test_changes_to_modules` | Programs and assertions stay, with `REMEDIES`. Three tests that ran a table of modules in one script now have a case for each. |
| Tests that counted workers with `len(set(...))` | They would have counted `"error"` as a worker, and now reject it. |
| Tests that expected `"has changed m.X"` | They expect the new text. A difference now refuses every task that loads the module, and not only those that read the variable. |
| A module that opens its output with `"w"` at import | The task was right and the file kept. Now it raises, and the file is kept. |
| Tests that a worker imports no unused plugin (`test_stand_ins`, `test_own_state`, `test_patch_costs`) | Plugins are imported with their registry. They expect that, or declare the registry `local` and still expect no import. Three undeclared cases stay as open ones. The one whose plugin is still being imported raises. |
| A pool whose registry has a class of the module that is the program | Every call raises, where only those that read it did. The program still runs once. |
| A variable that no code mentions | It expected errors from the ninth value on, and now expects every value. |
| Removed from `test_patch_costs`, as costs of the old design | A list that only a docstring mentions; no copy of an unread table; no worker for unread variables; two that counted the old readings; the limit after 20 s. The second and third are the costs above. |
| Two tests of `test_machines` whose imports rewrite a file | One expects the refusal and the kept file. The other expects the refusal, and then the right value with `local`. |
| A value whose copy was another type than itself (`test_module_state`, two threads) | Its copy now has its type, or the comparison would refuse it. The assertion stays. |
| New | `test_declarations`, `test_state_programs` and `test_state_matrix`. |

## The open cases of these files

| Case | State |
|---|---|
| W38 (a module's generator), W42, W86, W170 (a module's cached result), W178, W256, R43 | Raises, and is right with a remedy. W256's wrapper cannot be sent, and only raises. |
| W112 (a recursive task), W169 (two cases), W141 (a parent's setting), a task of a pool's call | Right |
| R41: first uses, counters and logs | Raises, and is right with `local` or `send`. Plugins are imported with their registry. The two costs above remain. |
| W106 (the script keeps its set-up's result), W112 (a setting that a task leaves; a parent's set-up of a library), W168, W170 (a parent's `register`), W39 (the plain case) | Limits. Each program was run under Ray and loky, which gave our answer. `LIMITS` in `test_one_process.py` pins them. |
| W106 (a flag in a global or an attribute), W112 (a flag in the environment) | Still open. loky gives our answer, but Ray is right, since it never sends a function again. |
| W112 (a child changes its parent's setting again; a parent resets a counter; a worker for each value), W141 (two cases), W152, W176, W177, the rest of W39 | Still open, and not tried again |

The state matrix has 2 silently wrong runs of 314, 184 errors and 128 right ones. Both wrong runs are a script's global whose class has a `__getstate__` that drops the setting.
