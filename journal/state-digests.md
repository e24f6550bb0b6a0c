# Digests of a job's modules

A worker proves that its modules equal its caller's by comparing one digest for each variable. This page says how the digests are made, and why.
The code is in `python/tenure/_state/digests/`, `crates/python/src/graph.rs` and `parts.rs`.

## The problem

1. Equal digests must mean equal state, including which objects are the same object.
2. A worker loads only some of its caller's modules, and the caller does not know which. So no digest may depend on what else is loaded.
3. A thousand variables may lead to one table of 100,000 objects.
4. Each call must see exactly whether anything has changed.

## Options for the digest

Only the prototype and the last option were built. The others were rejected on paper, for the reason given.

| Option | Why not |
|---|---|
| The prototype: a walk in Python for each variable, and a hash for each two variables that share objects | It reads a table once for each variable that leads to it, and the pairs are quadratic. It did not record sharing through the members of a set. |
| One walk of all modules, in which a later variable refers to the first that reached an object | Linear and exact, but the worker would have to import the first variable's module. Every two modules with a dataclass share `dataclasses.MISSING`, so a module that only the driver uses would be loaded and compared. |
| A Merkle hash of each object | It does not see sharing. In a cycle it needs a canonical starting point, which costs a walk of the cycle for each entry. |
| Sending the graph's shape for the worker to restrict | Megabytes in each snapshot for a table with an index. |
| **Read each object once in Python, into a graph of numbers, and walk that for each variable in Rust** | Chosen. The walks are still variables times objects, but at tens of nanoseconds a step and not microseconds. |

- **A place** is a hash of the shortest path from the variable. A digest is the sum, over the objects, of a hash of each one's place, contents, children and parents.
- **Sets** give all their members one position. Colour refinement then tells members apart by what they lead to and what leads to them. It cannot tell apart
  some regular graphs whose objects are all equal and are reached only through a set, such as one ring of six and two rings of three. That is the one known way for unequal readable values to have equal digests, besides a collision of 64 bits.
- **Sharing** is recorded against one variable for each module and object, and between modules only where one enters the shared part. So it is not quadratic in variables.
- **Immutable values** are folded into their holder, so it does not matter whether two equal dates or tuples are one object.
- **A library's object is reduced twice.** What both reductions contain is the program's own object, which may be shared and can be watched. The rest was made by the reducer.
  The prototype hashed such an object whole, so it read a job's table inside it again at each call, and missed what that shared.
- **`local` exempts a place and not an object.** By object, `local` on an alias also exempted the setting behind it. The one exception is a later module's variable of the same name.
- **A weak reference** to an object that the modules do not otherwise hold makes each call read everything again. Watching the object would keep it alive.

## The check at each call

`Parts` notes what the collector sees of each object, before the object is read, so a change by another thread cannot fall in between. After a change only the changed objects are read again.

The scan compares machine words: a dict's version, a list's items, and the fields of functions, cells and instances. It only ever proves that nothing has changed. At any
difference the portable form decides, so a wrong guess about a harmless word costs time and no answer. It is off from Python 3.13 on, where a dict's version misses assignments to an object's attributes.

These are the caller's thread times on Python 3.11, as the range of three runs. The machine had more work than cores, so a quiet one should be quicker.

| The modules have | First reading | Check, portable form | Check, with the scan | Reading after one assignment |
|---|---|---|---|---|
| 30 small modules, 450 variables | 15 to 23 ms | 12 to 25 µs | 6 to 11 µs | 11 to 17 ms |
| 100,000 instances | 1.7 to 2.6 s | 4.2 to 7.2 ms | 2.6 to 4.3 ms | 0.17 to 0.28 s |
| The same, and 200 variables that lead to them | 4.3 to 5.6 s | 4.4 to 7.6 ms | 2.8 to 4.5 ms | 2.3 to 2.9 s |
| An array of 80 MB | 6 to 7 ms | | 4.1 to 5.0 ms, all of it the hash | 5 to 6 ms |

**The scan gains about twice, which is less than was hoped.** A timing of the idea alone had given 1.3 µs and 0.7 ms. This scan compares five words of each dict where the version would do, and
visits both an instance and its dict. The last column is the other weak spot: after any change, every variable is walked again in Rust, although only the changed objects are read again.
Keeping the digests of the variables that do not lead to a change would mend that. Neither was tried.

The warning needs 100 checks in a row over 50 µs, since one slow check may be the machine's fault. It also needs one variable whose size alone explains 50 µs, and that is not sent. A first version timed
each variable instead. On a busy machine it then warned of two arrays of four numbers, and advised `constant` for one that the program changed.

## The fuzzer

`tests/support/graph_fuzzer.py` builds graphs from about 30 kinds of object in three modules. Its oracle is one naive walk that numbers the objects. After each of 25 changes to a graph:

- the digests differ exactly if the oracle's form does, for all modules and for a random subset of them, in both directions;
- the check has seen the change, and has reported none before it;
- reading only the changed objects gives what a fresh reading gives.

It runs on 3.11, 3.12 and 3.13, and two builds under different hash seeds must agree. It passed at its first run, so twelve faults were planted in the Python code to see it fail. It found eleven.
It missed the unwatched `__dict__` of an object that also has slots, since it had no such class. It has one now, and finds all twelve. No fault was planted in the Rust code.

## What the fuzzer could not find

Trying real libraries, and converting other tests, found these.

| Find | Now |
|---|---|
| **Silent:** a subclass of `ndarray` did not show which memory it shares, so `send` parted two views | It shows it. |
| **Silent:** a part that had left a `constant` was never watched again | All is read again. |
| **Silent:** a rebuild found a subclass that a later call had made its worker import | That is a difference, so a fresh worker runs it. |
| **Silent:** a worker kept a result that its import had cached, and that the driver had since cleared | The worker clears it too. |
| A sliding window over 1.6 MB was copied to 400 MB for its hash | It is hashed in pieces. |
| A fitted model could not be sent, since a pickle parts the views that its coefficients are | A sent value keeps its views. |
| **A crash:** reading an array over a closed map, or a file that had been cut short, killed the driver | The variable is unreadable. |
| The collector does not list an unset slot, so a value's move between two slots was missed | `Parts` notes which are unset. |
| Numba's functions, `dask.delayed`, `joblib.Memory`, `busdaycalendar`, QuantLib's dates, SWIG's `cvar` and attrs's `__hash__` always differed | Each counts by the attributes that define it. This list will grow. |
| A sent copy differed from its original: a mock's class, a named tuple's `__new__`, the cell of `super()`, a memory map | They agree. |
| The error blamed a task's random id, or a `local` attribute | A description leaves out what is not compared. |

A memory map counts by its contents up to 256 MiB, and by its file above that. By file alone, an assigned map's copy always differed, and a write to it was not sent.
By contents, a module's map that tasks write to needs `local`. A `select` statement of SQLAlchemy in a module's variable has addresses in it, and needs `local` too.

## Tests that were removed

| Removed | Replaced by |
|---|---|
| `test_summaries.py`, which tested the old summaries of modules | The fuzzer, and `test_state_digests.py` |
| `test_many_globals_of_a_module_lead_to`, which timed an import that no longer reads anything | `test_a_table_is_read_once_however_many_variables_lead_to_it` |

The cases of `test_watch.py`, `test_watched_parts.py` and `test_watched_variables.py` that change a module keep their programs. They now expect `StateError`, and the right value with the remedy.
