# W7: a decorated function did not share its module's globals

## How it showed

A function with `@tenure.remote` in a module called a helper beside it, and did not see what the helper had just set.

## Cause

The decorator takes the function's name, so the function is pickled by value, with a copy of the globals that it
mentions. The helper is pickled by name, and uses the worker's module.

## Fix

The worker gives such a function its module's namespace (`_globals.py`). The globals still travel, and each is compared,
by its digest, handles and classes, with what importing the module gave on the worker. If they are equal, the worker's own object is used.
If not, the driver's value stands in while the function runs, for the helpers too, and what the task assigns in that
module stays with the function. If the worker cannot import the module, the function runs on its copy, as before.

A global that the driver changed, and that only a helper mentions, did not travel with this fix.
It does since [W17](W17-changes-to-modules.md).

## Tests

`test_remote_function_of_a_module_shares_that_modules_globals`. In `tests/test_one_process.py`, "a module's functions
share its globals", "what the driver gave a module travels, and does not stay" and
`test_a_modules_function_runs_where_its_module_cannot_be_imported`.

## Cost

By reasoning: a worker now imports the module of a decorated function that mentions any data, and takes the digest of
each such global once for the module and once for each load of the function.

## Review

An independent search tried loaders with flags, paths, objects shared by two modules, and closures. It found W22, W23
and W24, and also W17. They are fixed as far as their files say.

Since [R142](R142-a-decorated-tasks-generator.md), a decorated function of the job's own modules goes by its name. This fix serves the others.
