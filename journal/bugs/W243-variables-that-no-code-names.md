# W243: tasks miss a change to a variable that their code does not name

[Patches](R41-routes-to-a-modules-setting.md#fix) have since mended the rest, and its tests pass. What follows describes the earlier state.

## How it showed

The driver changes a module's variable, and a task has the old value, with no error. An Executor is right. The task reads the variable in one of these ways:

- Through `import_module("models." + name)`, though the driver has imported that module.
- Through `getattr(self.settings, rating + "_SPREAD")`, where `settings` is the module. With the module's own global name there, it is right.
- Through a closure, a `partial` or a `MappingProxyType` that an import has made of the module's dict. An instance or a class that holds the dict is right.

## Cause

A changed variable travels only if its name and its module's are in the code that the caller has sent (`_reach.py`). Here one of them is computed, or the code holds the object itself. Of such holders, only default arguments were
traced back to their variables. A closure, a `partial` and a view do not count as changed when their contents do.

## Fix

A dict, an array or a frame that a read-only view holds is now traced back to its variable. So is one that a closure or a `partial` holds, if its function is the job's own, stores nothing and names none of the job's other functions.

A first version traced any object, and looked only at the function's own stores. It broke three right programs, which wrote through a method or a helper: two needed a worker for each call, and one skipped a set-up ([W86](W86-effects-that-ran-once.md)).

Where the code has `import_module` and a string such as `"models."`, the modules of that package count as named. That holds only for those whose import does nothing but define things, since a worker may import one that it does not need.
And their functions must write to no global. Without that rule, an unused model's cache cost a worker for each call, and another's set-up was skipped.

## Still open

- A module's name that is computed in another way, or that of a module whose import does more than define things, or whose functions write to a global. Also the computed name of a variable in a module that the task was handed.
- A closure or a `partial` that holds another kind of object, or whose function is a library's, stores something or calls the job's other code. It may hold a log or a cache, and sending that would cost a worker for each call ([W88](W88-a-worker-for-each-call.md)).

- A change inside the dict, after which the driver gives the variable another one.

Mention the variable by its module and its name in the task's code, or pass it as an argument.

## Tests

`test_a_task_sees_a_change_to_a_variable_that_it_reads_through_a_holder` in `tests/test_risk_programs.py` has three cases, and `test_a_task_sees_a_change_to_the_module_that_it_chooses_from_a_package` has two. They fail without the fix. The three `W243` cases there are expected to fail.

## Cost

Such a variable now costs what a named one does: each new value needs a new worker. Eleven programs with counters, logs, set-ups, connections and reports were compared, and none that was right went wrong. Nor did any of six with a package of models.
A cache or a set-up in a further module that those models call does now travel, as it does with an import statement ([W86](W86-effects-that-ran-once.md), [W88](W88-a-worker-for-each-call.md)).

## Review

Fourteen programs with views, partials, closures and packages of models were compared with one process, with and without the fixes. Both fixes stay.

- No view, `partial` or closure gave a new wrong answer, but right programs got slower. On a busy machine, 500 calls through a view of an unchanged dict of 100,000 numbers took 17 s instead of 1.3 s.
  With a changed array of 8 MB in a `partial`, they took 23 s, against 21 s for one that the code names. A loop of 2,000 such calls did not end within 70 s; it had given a wrong sum in 13 s.
- A buffer that the function fills with `out=`, or a viewed dict in which the driver notes its progress, is now a change at each call ([W88](W88-a-worker-for-each-call.md)): 25 calls took 2.6 s instead of 0.9 s.
- With a package of models, a set-up in a further module is skipped, with no error. That is open as [W258](W258-set-ups-behind-a-late-import.md). A missed setting in such a module, which the fix mends, is likelier.
