# R44: a `put` value's methods keep old globals (open)

Found by a tester, in the review of e9aff426.

## How it showed

A `put` value's methods keep old globals in four more cases. A bump that was restored stays.

## Cause

Files and lines are those of e9aff426.

- [client 3](../finds/client.md#3-a-put-values-methods-have-the-globals-of-the-put-in-four-unlisted-cases): _put_globals.py:58 fills `by_handle` only in the driver, so the parent never sends the variable on. A task's own `put` has the same fault. b.+ The call also takes an earlier task's result that contains an instance of the same class: the task's function reads RATE 1, 2, 3 and the put's methods read 0. Control: a result of another type. Cause, inferred: _classes.py `set_state` lets the newest pickle replace the class's methods, and a result's methods have their maker's globals (_arguments.py `make_function`). c.+ The handle is inside a list, and the methods read a `pd.Timestamp`, a tuple, an enum member, or any global that is `None` beside the changed number: 1, 1, 1 for 1, 2, 3. Control: `datetime.date`. Cause, inferred: _put_globals.py `_is_constant` knows too few kinds. W164 excludes only "a global that is no constant". d. Under `python -m cProfile script.py`, or in a notebook after `%run book.py`: 0, 0, 0. Controls: plain run; definitions in a cell. Cause, inferred: _arguments.py:280 `is_callers` and _put_globals.py:86,117,137 take the script's globals to be `vars(sys.modules["__main__"])`. Also+: a global that is first defined after the `put` raises NameError (_put_globals.py `note` lists only existing names). Fix: let the mentions travel with the handle; note names from the code, with the function's own `__globals__`; rebind a result's methods to the task's namespace when the class also came with a put. Tests: test_put_value_*, test_script_gives_the_same_answers_under_the_profiler.
- [client 8](../finds/client.md#8-bump-and-restore): a function's time is that of its pickle (crates/python/src/template.rs:123), not of the call. Fix: send the call's time with each call. Tests: test_task_has_a_class_attribute_that_the_script_has_set_back, test_script_may_bump_a_global_for_a_put_and_set_it_back.

## Fix

- **A bump that was restored.** A function is checked at each call, so it is newer than anything that its caller sent before. An input no longer replaces its globals,
  and the error for "different values" is deleted. A class in a result has a checksum of its numbers and strings as the caller had sent them, and does not count if the function's differ.
- **Children.** A task passes the variables that it was given for a `put` value on to all its children, as it has them at that call.
- **Lists.** The list of constants is deleted. A value's changed variables travel all together, unless one cannot be sent or may share an object with the value ([W164](W164-variables-of-an-earlier-put.md#still-open)).
- **An earlier result of the same class.** Where the code is the same, the class keeps the methods of the `put`, which have the task's globals.
- **The profiler.** Under a tool of the standard library, the script's globals are those of the frame that called `init`.
- **A global that is defined later** is watched from the `put` on.

## Cost

A call with a list of handles now reads the tables that their methods mention, as one with the handle itself does. A parent that was given such variables pickles its children's functions for each of its tasks. A `put` looks through up to 10,000 of its parts if its methods mention a table.

## Still open

After `%run book.py`, a notebook has two namespaces, and a task has one. Taking the file's functions for the notebook's would mend this case, and break one that is right today:
a cell's `RATE = 5` does not reach the file's methods in one process. It needs a copy of each namespace in the worker, which has not been built.
A parent's own `put` is as it was, and so is a restored bump of a class's table.

## Tests

`test_put_value_`, `under_the_profiler`, `script_has_set_back` and `bump_a_global` in `tests/bugs/test_client.py`, of which `definitions_from_a_file` is still expected to fail, and `tests/bugs/test_put_values.py`.
`W164-inside` now passes, as `inside_a_list_has_a_changed_table`.

## Review

About 20 programs were compared with one process and with the build before. Children, children of a module, a parent's threads and deleted globals were right. Two regressions were found, in `tests/bugs/test_pauses_and_puts.py`:

- The first fix let no other function's result replace a class's attributes. So `price(fit.remote())` missed the coefficient that `fit` has set in the class (`has_fitted`).
- [W175](W175-variables-parted-from-a-put.md) now reaches a handle inside a list. A value's `self.curve` is parted from a changed `CURVE`, so a bump gives 0 for 100 (`keeps_the_curve`).

Both have been mended, by the checksum and by the look for shared objects above.

A global that is defined after the `put` is taken to be for handles. If a method mentions the script's later list of results, each call carries all the earlier ones: 1,500 calls took 2.8 s for 0.5 s.

A second review, of the checksum, is in `tests/bugs/test_kept_workers_and_pickles.py`. Five results with changed classes were rebuilt, and none was refused. It found two regressions where a parent changes a class's number:

- Mended: a child that was given an instance took the origin from that, so its result did not count for the next child (`starts_from_an_instance`). The function's settings now come first.
- Mended since, and read by nobody else: a child's result did not count for a function of the driver's, since the parent's settings looked like a bump that was undone (`parents_child_has_fitted`).
  A child's function now has its parent's checksum, so a parent's own restored bump is as it was before the fix.

A restored bump of a date, a `Decimal`, a tuple or a `numpy.float64` still comes back, since the checksum leaves those out.

## Outcome

Tried. The functions that `%run` leaves behind were taken for the notebook's own, and `definitions_from_a_file` passed. But where the file has `RATE = 1` and a cell then sets `RATE = 5`,
a task that read `RATE` and called the file's method gave `[5, 5]`. One process gives `[5, 1]`, and so does today's code. So it was not kept.
