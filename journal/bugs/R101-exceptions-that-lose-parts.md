# R101: an exception loses its class or its contents

Found by a tester of the clients, at e9aff426.

## How it showed

An exception loses its class, its `errno` or its attributes, or its message is doubled. Reading one can replace its class in the program's registry.

## Cause

Files and lines are those of e9aff426.

- [calls 10](../finds/calls.md#10-error-exceptions-lose-their-class-or-contents-c16-n6) has the cases and their causes.

## Fix

An exception of a class written in Python is pickled as its arguments, attributes and slots, and made without its `__init__` (`_exception_values.py`). A class that says how to pickle it, or has a `__new__`, is left to `pickle`.

If a task's exception cannot be pickled, it is tried with its class as a bare id, and then without the parts that cannot be, which its text names. The class that is both a `TaskError` and the original's is made without
`__init_subclass__` or the metaclass's code. The runtime's private attributes have a prefix, so they replace none of the class's. An attribute named `cause`, `function_name` or `traceback_str` is on `error.cause`.

## Tests

The tester's cases are in `test_calls_and_pools.py`. `pytest tests/bugs -k "mentions_a_workers_connection or base_takes_keywords or registry_of_exceptions or arguments_that_it_was_raised_with or attributes_that_can_be_pickled"` runs them and their controls.

`test_exceptions` in `tests/test_value_fuzzer.py`.

## Cost

By reasoning: the attributes of a task's exception are pickled three times instead of twice.

## Review

Tried: about 60 exceptions, of the standard library, pydantic, requests, httpx, SQLAlchemy, botocore, attrs and others, as values and raised.

One regression was found and mended. An exception whose `__init__` puts a lock in a slot was refused as a value, where `pickle` has `__init__` make another. One with a slot that cannot be pickled is now left to `pickle`. The case is in `test_delivered_values.py`.
