"""The script's globals and classes in a task. **A task has one namespace for them, which its call fills.**

All the script's code that the task loads is bound to that namespace: its function, its arguments, `put`
values and other tasks' results. Where a value's own copy of a variable cannot be reconciled with the task's,
the load raises `StateError`.

The sender's side:

- `arguments`: the picklers of arguments, `put` values and results.
- `departures`: what such a pickle records about the script's variables.
- `manifest`: the handles and the code that one call's pickles have.
- `puts` and `versions`: which variables a call must bring for the code behind its handles.
- `storable`: which variables the code in a function's results can mention.
- `keys`: a value that is also a key of a global, and whose copy would not be found there.

The reader's side:

- `scripts`: the namespace, with what is known of each variable in it.
- `arrivals`: one load, and the rule for two values of one variable.

Both sides use `variables` for names and digests, `shared_parts` and `module_parts` for the objects that a
value shares with a variable, and `namespaces` to find the globals. In an error, and in `tenure.local`, the
script's variable `RATE` is called `__main__.RATE`.
"""
