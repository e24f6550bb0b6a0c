# What an import may have that the caller's has not

## Modules that only tasks import

b2aa64cc had the driver record each module's first import, and gave later tasks that import's environment, "as in one process". It guessed from bytecode whether a task imported afresh
(shocks-10), and it missed the driver's own later import (known-27). In a fork each import has its own task's settings, so those 250 lines went.

Deleting them was not enough. A worker keeps such a module, so a later task that set a variable and then imported it would have had the earlier values, but only on that worker.

| Option | Outcome |
|---|---|
| Unload the module after each task | Exact, but a model that is loaded by a late import would be loaded for each task. |
| Wrap `builtins.__import__` | It misses `importlib.import_module`. |
| Give the module's spec a property `_initializing`, which Python reads at each import of a loaded module (chosen) | It costs nothing for other modules. If the task has changed anything by then, a fresh worker runs it. It relies on a private name, so its test runs on each Python. |

A program whose tasks relied on the first task's import now gets other values, with no error. That is in the changelog.

## A node's own environment variable (docs-2)

The earlier patch raised when a task read the variable through `os.environ`. A subprocess, native code and a copy of the environment still had the node's value silently.
Letting the program's value win would have changed, with no error, the programs that followed the manual. So a task now raises as it starts, whether or not it reads the variable.
That refuses some programs that never read it, and one line mends them.

## A late import that needs another evaluation date (known-28)

To raise whenever a late import moves QuantLib's date would refuse an ordinary program: import, set the date, and import inside the task. So it raises only if QuantLib objects that observe
the date are alive outside the job's modules. Finding them takes a collection and a pass over the heap, once for each such import.

## Values that differ between imports

The prototype declared every such value as sent. That would put all of a job's strings and lists into each call, and each new value of a counter would need new workers.
Instead, a worker that finds a difference asks the driver about that one variable. A job with no difference pays nothing. The driver keeps its answer for rebuilds.

- A list is taken only if it has the worker's items in another order. The design allowed any flat list that the driver has not changed, but for a module imported before tenure that cannot be known, and a list may record set-ups.
- A counter is not sent. It is left out of the comparison if all code only passes it to `next`, and a task that advances it raises.
- A generator with no seed is excused only if it is itself a variable. Excusing it inside other objects needs other digests, which saved runs store.
- A path from `importlib.resources` differed because a package's `__path__` is the node's copy, while its `__file__` is the driver's. Both now count as the code's folder.
- QuantLib's calendars were first compared through a list of attributes, as its dates are. Such values are read once, so a holiday added to a joint calendar was missed, and the new test showed it.
  They are now read at each call, and one with a bespoke part stays unreadable.

## Tests that changed

No test was removed.

| Tests | Change, and reason |
|---|---|
| Three in `test_modules_that_only_tasks_import.py`, and one each in `test_lookalikes_of_restarts.py`, `test_one_process.py`, `test_risk_programs.py` and `test_drivers_surroundings.py` | They expected the first task's import, or an error. They now expect each task's own. |
| `so does a node's`, `workers_have_their_nodes_environment_and_interpreter` | They declare the variable `local`. |
| `a node's value does not stand for each of several scenarios` | Stricter: a task that only copies the environment raises too. |
| `notify_its_quantlib_curves[dated]` | It expects the error, and that importing first mends it. |
| Two programs in `test_state_programs.py`, the remedies of three tests, `a_change_is_seen_though_it_came_before`, `what_is_only_read_is_no_difference` | The variable needs no declaration now, and has the driver's value. |
| `what_cannot_be_read_is_a_difference`, `local_takes_a_class_and_a_module` | Their unreadable object is a bespoke calendar, since `TARGET` can be read. |
