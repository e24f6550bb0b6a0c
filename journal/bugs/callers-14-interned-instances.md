# callers-14: a script's class that interns its instances cannot be loaded

A tester of the clients and connectors found it at e24b8baa. Its model-labelled kind is "other promise".

## How it showed

`Currency.__new__` keeps one instance for each code, in a class attribute or a global, and the class has `__getnewargs__`. A task that was given one raised "TypeError: Currency() takes no arguments". The error in `_values/own_new.py` recommends that very method.

A value arrives with at least what `pickle` preserves (P15).

## Cause

The table is loaded as a part of the class's body, before the class has its `__new__`. `_first_methods` in `_values/classes.py` sets that method early only for named tuples. This comes from reading the code.

## Fix

While its class is still being loaded, an instance is made with `object.__new__`.

## Test

The test is `test_an_instance_that_its_new_finds_by_name_can_be_an_argument` in `tests/values/test_interned_instances.py`.
