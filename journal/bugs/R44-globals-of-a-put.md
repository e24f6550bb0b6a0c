# R44: a `put` value's methods keep old globals (open)

Found by a tester, in the review of e9aff426.

## How it showed

A `put` value's methods keep old globals in four more cases. A bump that was restored stays.

## Cause

Files and lines are those of e9aff426.

- [client 3](../finds/client.md#3-a-put-values-methods-have-the-globals-of-the-put-in-four-unlisted-cases): _put_globals.py:58 fills `by_handle` only in the driver, so the parent never sends the variable on. A task's own `put` has the same fault. b.+ The call also takes an earlier task's result that contains an instance of the same class: the task's function reads RATE 1, 2, 3 and the put's methods read 0. Control: a result of another type. Cause, inferred: _classes.py `set_state` lets the newest pickle replace the class's methods, and a result's methods have their maker's globals (_arguments.py `make_function`). c.+ The handle is inside a list, and the methods read a `pd.Timestamp`, a tuple, an enum member, or any global that is `None` beside the changed number: 1, 1, 1 for 1, 2, 3. Control: `datetime.date`. Cause, inferred: _put_globals.py `_is_constant` knows too few kinds. W164 excludes only "a global that is no constant". d. Under `python -m cProfile script.py`, or in a notebook after `%run book.py`: 0, 0, 0. Controls: plain run; definitions in a cell. Cause, inferred: _arguments.py:280 `is_callers` and _put_globals.py:86,117,137 take the script's globals to be `vars(sys.modules["__main__"])`. Also+: a global that is first defined after the `put` raises NameError (_put_globals.py `note` lists only existing names). Fix: let the mentions travel with the handle; note names from the code, with the function's own `__globals__`; rebind a result's methods to the task's namespace when the class also came with a put. Tests: test_put_value_*, test_script_gives_the_same_answers_under_the_profiler.
- [client 8](../finds/client.md#8-bump-and-restore): a function's time is that of its pickle (crates/python/src/template.rs:123), not of the call. Fix: send the call's time with each call. Tests: test_task_has_a_class_attribute_that_the_script_has_set_back, test_script_may_bump_a_global_for_a_put_and_set_it_back.

## Fix

None has been tried yet, for lack of time. The tester's notes propose one.

## Tests

The 12 cases of R44 in `tests/bugs/open.txt`, from `test_client.py`. `pytest --runxfail tests/bugs -k "test_put_value_ or under_the_profiler or script_has_set_back or bump_a_global"` runs those and their controls.
