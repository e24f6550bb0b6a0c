# Converting the tests of whole programs to the checked rule

Eight files of `tests/state` run small programs and compare them with one process. They were written against
the inference of module state, so about a third of their cases now raise `StateError`. This page records how they were
converted, what the conversion found in the new code, and what became of each open case.

## The method

Every program was kept. A case that raises got an entry in its file's `REMEDIES`, and so runs twice: as it is written, when it must raise
and name the variables, and with the remedy, when it must give the value that it gave before.

Where the variable is data, the remedy is the `send` line that the error prints, with all its names, because that is what a user pastes.
A shorter list would often have passed, and would have hidden most of the faults below.

| File | Cases | No remedy | `send` | `local` | `setup` |
|---|---|---|---|---|---|
| `test_sent_state` | 150 | 62 | 46 | 22 | 20 |
| `test_everyday_scripts` | 79 | 75 | | 4 | |
| `test_risk_programs` | 61 | 34 | 18 | 3 | 6 |
| `test_python_versions`, without 3.14 | 61 | 40 | 9 | 8 | 4 |
| `test_plain_programs` | 59 | 59 | | | |
| `test_agreement_with_one_process` | 32 | 24 | 5 | | 3 |
| `test_generators_and_subclasses` | 11 | 8 | 1 | 2 | |
| `test_ordinary_programs` | 7 | 5 | 1 | | 1 |

A case with several kinds of remedy counts under `setup` first, then `send`.

| Group | Remedy |
|---|---|
| A table, an array or an object that the script changes in place | `send` |
| A cache, a connection, a process id, a generator, or a draw that each process makes for itself | `local` |
| A function of the module that rebinds its globals, or a change that a later import reads | `setup` |
| A value whose pickle is not the same thing: views of a subclass of `ndarray`, a `__getstate__` that drops the change, a library's wrapper, a `singledispatch` function | `setup`. `send` raises for these. |
| An import that empties or removes a file | `local("MODULE.__import__")` |

### Tests whose expectation changed

No test was removed. These changed in more than a remedy:

| Test | Before | Now |
|---|---|---|
| `a_task_may_add_to_a_collection_that_lacks_the_drivers_objects…` | Three errors and one value | All four right with `send`, as `a_task_has_the_drivers_objects_in_a_modules_collections` |
| `a_worker_imports_a_module_that_removes_a_tree…`, `a_workers_import_does_not_find_the_files…` | The worker's import pretended to remove the files | It raises `StateError`, and the driver's files stay. They are now `a_workers_import_may_not_remove_…`. |
| "a word in prose", "a splitter's generator", W88 | Compared a task's result with `!=`, or counted distinct results | **These passed on the string `"error"`.** They now fail on it, and have a remedy. |
| W83 | The value or an error | The value with `send`, and the error without |

To find any others, every passing case whose driver had printed an error was listed. The rest expect that error.

## What the conversion found

All of these were right before the rule. All are fixed, and the cases that show them are in these files.

| Fault | Cases | Fix |
|---|---|---|
| **Wrong with no error:** `send` parted a subclass of `ndarray` from its view | 3 | Its digest has the memory under it, so that raises. |
| **Wrong with no error:** a cached function of the script assigned to a module. The assignment travelled and the cache did not, so the set-up ran twice. | 1 | Such an assignment is withheld, so that raises. |
| A value equal to the worker's own was never loaded, though it shared other objects, as after `config.NOW = list(config.BASE)` | 8 | If the comparison then fails, the worker loads the copy after all. |
| Two sent variables had a part in common. Two fitted models of scikit-learn do, through a constant of the library's. | 3 | The common parts go in one more pickle, to which both refer. |
| One object under two sent names, after `from config import settings`, arrived as two unless it could be filled in place | 3 | One name has the copy, and the others refer to it. |
| The script assigned an array, imported a module that read it, and changed it. The worker's import failed on `None`, with its own error. | 7 | `StateError` names the variable and the remedy. |
| Mocks and `functools.wraps` could not be sent, and a mock hung the driver | 11 | They have reducers. A value is pickled again whenever its digest changes. |

Choices that were made on the way:

- **Keeping the worker's own equal value.** Always loading the copy would have been simpler. But `send("package")` would then replace
  every sentinel and every object with an unfaithful pickle, even unchanged. Trying the own value first costs one more reading, and only after a mismatch.
- **Common parts.** One joint pickle for a group would make a worker import the modules of all its variables, and could not fill each in place.
  The digests already say which variables share objects, so other programs pay nothing.
- **An alias whose module only the driver can import.** The worker tries the import, and falls back on a copy of up to 8 KB.
  Taking the copy until the module is loaded would avoid that import. But a task that had changed the copy, or kept it, would be wrong with no error after a late import.
- **Tried and undone:** sending a library's wrapper, such as `numpy.errstate(...)(f)`, with the worker's own globals of that library. Its closure
  then had a copy of NumPy's sentinel beside the real one. That happened to raise, but no digest would have seen it. It needs `setup`.

## The open cases

| Bug | Cases | Outcome |
|---|---|---|
| W107, W133 | 4 | Right |
| W135, W54, W164 (a helper's code), W96 (a library's option) | 5 | Right |
| W86, W106, W258 | 6 | Raises. Right with `local` on the flag, or with `setup`. |
| W82, W105, W109, W244, W96 (a long list) | 5 | Raises. Right with `send`. |
| W24, W42, W88, W131 | 5 | Raises. Right with `local`. |
| W220 | 2 | Raises. Right with `setup`, and nothing goes through the store. |
| W134 | 2 | Raises. Right with `local("MODULE.__import__")`. |
| W331 | 1 | Raises `UnsentDataError` |
| W26, W32, W34 | 3 | Raises `TypeError` at the call. Right if a module defines the classes. |
| W330, W100 | 2 | Limit: every worker starts a seeded generator alike. W100 raises until its fit is a set-up. |
| W22, W2 | 2 | Limit: a global of the script's, or an argument, is a copy. |
| W5g | 1 | Limit: a worker does not run the script, so a module finds nothing in `__main__`. |
| W153 | 1 | Limit: a pool takes the modules' state at its first call. |
| W21b | 1 | Limit: a task's changes stay in its copy of the globals. |
| W259 | 1 | Limit: a module that only tasks import is compared with nothing. |
| W15, W84, W108 | 4 | **Open.** They are about files that git ignores, which the rule does not touch. W84 and one case of W15 are wrong with no error. |
| R154 | 1 | **Open.** It raises `FileNotFoundError`. |
| W303 | 1 | **Open.** A sound program raises, with a remedy. |
| W310 | 1 | **Open.** It raises `AttributeError`. Sending a library's closure by its public name would mend it, but be wrong with no error if the script had assigned that name. |
| W9, W70, R13 | 3 | They need a fault, and were left as they are. |

Each limit has a test that pins the value which it gives. Loky gave the same values as tenure for W330, W22, W2, W5g and W153. For W21b it gave
`[1, 1, 1]`, where tenure gives `[1, 2, 1]` and one process `[1, 2, 3]`. For W259 it agreed with one process, since it sends no assignment at all.
W100 was not tried on loky, and none was tried on Ray.

## Python 3.14

The same files run on each Python, so they also showed what 3.14 needed. Its bytecode already came out in the common form. The rest was:

- **Annotations are evaluated on first use.** A class has a function for that, whose closure is the class's namespace. The digests could not read it,
  and cloudpickle drops it, which leaves a copy with no annotations and no error. The digests now pass over it, and a copy gets the evaluated annotations.
- **An annotation may name what does not exist**, and reading it then raises. Such annotations travel as strings. Setting those on the caller's function would have
  been shorter, but would have changed what the program itself sees once the name is defined. So a stand-in is pickled.
- **`itertools.count` has no pickle any more.** Scripts often number things with one, so it has a reducer. The other iterators of `itertools` raise, as they do in `pickle`.
