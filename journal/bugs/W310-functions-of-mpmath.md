# W310: a task cannot use mpmath through a global of the script (partly open)

## How it showed

With mpmath 1.4.1, a function of the script that called `mpmath.sqrt` failed with "cannot pickle '_MPMathModule' object". After `from mpmath import sqrt`, its task raises `AttributeError`.
cloudpickle alone fails in both cases. By reading, the pickler of d808c23 had no rule for either.

## Cause

mpmath gives its module a class of its own, and cloudpickle sends a module by name only if its class is exactly `ModuleType`.
`sqrt` is a closure over mpmath's context. It cannot be found under its own name, so it travels by value with that context, whose parts need it before it is restored.

## Fix

An installed package's module of such a class goes by name, if it can be imported and has no way of its own to be pickled (`_pickling.py`). With mpmath, a task and a pool then agreed with one process, also after `mpmath.mp.dps = 20` and under `workdps`.
The job's own modules of such a class still raise, since changes to their variables are not followed.

**Still open:** `from mpmath import sqrt`.

## Tests

`test_a_task_uses_a_library_whose_module_has_a_class_of_its_own` fails without the fix. Its case `W310` is expected to fail. Both use a small library that is built as mpmath is.

## Cost

None.

## Review

Kept. With mpmath, tasks and a pool agreed with one process after changes to `dps`, `prec`, `pretty`, `trap_complex` and `iv.dps`, and with its numbers as arguments and results. So did a small library whose module has a property.
Two programs that used to fail in pickling now meet bugs that every library has, with no error. A function that the script assigns to `mpmath.sqrt` is missed ([W5g](W5g-changes-that-are-not-seen.md)), as one in `statistics` is.
And a task has an earlier task's precision if the driver has only set the default ([W112](W112-what-a-child-misses.md)). It had that before too, if it imported mpmath itself.

## Outcome

Tried. A library's closure was sent as the name under which its package exports it, and the case `W310` passed. But a copy has the driver's settings, and the worker's own closure has not.
With a library whose closure can be copied, and a helper of the script's that sets its precision to 50, a task gave 15 with no error. Today's code gives 50, so it was not kept.
