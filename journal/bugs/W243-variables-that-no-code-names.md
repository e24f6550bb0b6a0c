# W243: tasks miss a change to a variable that their code does not name (open)

## How it showed

The driver changes a module's variable, and a task has the old value, with no error. An Executor is right. The task reads the variable in one of these ways:

- Through `import_module("models." + name)`, though the driver has imported that module.
- Through `getattr(self.settings, rating + "_SPREAD")`, where `settings` is the module. With the module's own global name there, it is right.
- Through a closure, a `partial` or a `MappingProxyType` that an import has made of the module's dict. An instance or a class that holds the dict is right.

## Cause

A changed variable travels only if its name and its module's are in the code that the caller has sent (`_reach.py`). Here one of them is computed, or the code holds the object itself. Of such holders, only default arguments are
traced back to their variables. A closure, a `partial` and a view do not count as changed when their contents do.

## Fix

None has been tried. Mention the variable by its module and its name in the task's code, or pass it as an argument.

## Tests

The five `W243` cases in `tests/test_risk_programs.py` are expected to fail.

## Cost

None.
