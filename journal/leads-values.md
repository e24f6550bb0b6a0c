# Leads about functions, values and code

| Lead | Outcome |
|---|---|
| A task's own `sys.path.insert` loses to the driver's module | Fixed: [W35](bugs/W35-path-of-a-task.md). |
| A file name that is not UTF-8 fails `init` | Fixed: [W36](bugs/W36-names-that-are-not-utf8.md). |
| A Polars column named like a regex | Fixed: [W41](bugs/W41-polars-column-like-a-pattern.md). |
| A wheel's `.data/purelib` | It was fixed already. `test_module_in_the_data_folder_of_a_wheel_is_found` now shows it. |
| A task's dataclass with a lambda default | It was fixed already, and "classes that tasks made outlast a rebuild" shows it. |
| Polars' float `group_by` sums | No bug of ours: a lazy query gave 12 different sums in 12 runs on one thread, so refusing the rebuild is right. Eager queries and `engine="in-memory"` gave one. [A later review](bugs/L9-equal-values.md#review) saw those vary too. The guide says so. |
| Masked dates | No error was found, with three units, records, strides and 100,000 elements. An array with no mask comes back with a mask of `False`, and prints differently, as it does with plain `pickle`. |

These also differ from one process, and are no bugs:

- An argument is a copy, so a sentinel `object()` is not itself, and two views of one array are parted. The standard pools do the same.
- A task has its node's environment variables and library settings, such as the precision of `decimal`. `runtime_env["env_vars"]` sets the former.
