# W5g: changes to installed packages do not reach the workers (open)

## How it showed

The script seeds `config.GENERATOR` in place, and an Executor's calls draw from the file's seed. Or it calls `mimetypes.add_type`, and they do not know the type.

## Cause

W5b compared only small, plain data, and only in the program's own modules.

## Fix

For the program's own modules it now sees generators, frames, models, slots, deletions, and values of any size ([R40](R40-a-modules-large-book.md)). A constant that was changed before tenure was imported
is found by comparing it with the source. See W51 too.

A plain value that the script assigns in an installed package, outside its functions, as in `mpmath.mp.dps = 50`, is sent too (`_library_values.py`). A worker sets it when it
imports that package. Functions, objects and absolute paths are not sent.

Tasks now get those values too (`_assigned.py`), and an assignment in the script's `main` counts for both. Each set of values has its own workers. There a module of the job's is imported with
the values that the driver had at its import, so a table that was computed before the assignment stays right. The test is "what the script has assigned in a library" in `tests/test_one_process.py`.

Watching installed packages as we do the program's own modules was built, and taken out. It carried the new type of `mimetypes`. But it took the libraries' own state for
the script's changes, such as `encodings._cache` and `threading._shutdown_locks`: 42 variables, in a script that had changed none. So 4 of 35 programs of
`tests/test_pools.py` failed, and raising at such a change would refuse nearly every program. Importing pandas and scikit-learn took 8 s where it takes 2, and a pool's first call 13 s where it takes 0.4.

## Still open

These are still not seen, and a call then has the value that importing gives:
- Other changes to an installed package, such as those that its own functions make, but for the settings of W10c. Libraries keep handles, caches and flags of their process in their globals, and nothing tells those from settings.
- An assignment to a library inside a function of the script other than `main`. In a pool, also one to a name that one of the program's modules mentions outside its functions.
- Changes inside an object of a library other than NumPy, SciPy, pandas, Arrow and scikit-learn, inside a closure or a function's defaults, or under a name that starts with `__`.
- Changes to anything but a constant before tenure is imported.
- A global of the script that only a module's function looks up, in `__main__`.
- What an object's own `__getstate__` leaves out, also of a global of the script.
- A value that cannot be pickled, in place of `None` or inside a dict or an object. It is taken for a connection that the worker will make itself.

Make such changes in the initializer.

Later fixes have mended four of these, which now have tests in `tests/bugs/test_leftover_cases.py`: a name that starts with `__`, what `__getstate__` leaves out of a module's object,
a value that cannot be pickled in place of `None`, and the end of a large array. `looks_up_in_main` there is expected to fail.

## Tests

`tests/test_changed_modules.py` and "the plain values that it has assigned in installed packages" in `tests/test_pools.py` have what is fixed. `test_a_known_difference_from_the_standard_pool_is_gone[W5g]` in `tests/test_pools.py` is expected to fail, with a new example.

## Cost

As after a fork, all workers start from one state of a module's generator that the caller has drawn from. The script is parsed once. Each call reads the values that it assigns in libraries, and each new one costs the start of a worker.
As with [W182](W182-variables-for-the-driver-alone.md), tasks also get a value that the script meant for itself.

## Review

Sending every plain assignment broke two programs that had been right, with no error. Both have tests in `tests/test_changed_modules.py`:
- A function patched a library and set a flag there. The flag was sent and the patch was not, so the initializer skipped the patch. Assignments inside functions are no longer sent.
- A module had read the library's value before the script assigned it, and in a worker read the new one. Such a name is no longer sent.

An import that reads the value indirectly, through a function, still gets the script's final one.

## A later review

With mpmath, tasks agreed with one process under `workdps`, with `prec` beside `dps`, with modules that set the precision as they are imported, and before the script's assignment had run.
An assignment to `decimal.DefaultContext` gave tasks a precision that the script's own context did not have. So tasks get no assignment in `decimal`, as before.
A library's flag that the script assigns now reaches tasks. That stays, as [W224](W224-a-librarys-flag.md).

## With patches

[Patches](R41-routes-to-a-modules-setting.md#fix) have narrowed it. Tasks now see changes inside a closure, a function's defaults and the libraries' objects that can be pickled.

## With patches for pools

[Pools now get patches too](R41-patches-for-pools.md). They see the changes that tasks see.

## Outcome

Tried. Watching installed packages is described above, and [comparing what is inside a queue, a thread-local and a `ContextVar`](R41-patches-for-pools.md#tried-and-undone) broke three ordinary programs.
[A check that only raises](W86-effects-that-ran-once.md#outcome) refused sound programs too. A `WeakValueDictionary` was also compared by its attributes. That gave an error in place of the wrong answer, since its weak references cannot be sent, and was not kept.

For `looks_up_in_main`, a task was sent the script's globals that are named in any function which it reaches and which mentions `"__main__"`, and the worker's `__main__` gave them. That case passed.
But a module that notes its set-up as `__main__.READY` then skipped it in the worker, and gave a wrong answer with no error. It is right today. A name that is passed as an argument was still missed. So it was undone.
