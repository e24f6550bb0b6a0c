# R101: an exception loses its class or its contents (open)

Found by a tester of the clients, at e9aff426.

## How it showed

An exception loses its class, its `errno` or its attributes, or its message is doubled. Reading one can replace its class in the program's registry.

## Cause

Files and lines are those of e9aff426.

- [calls 10](../finds/calls.md#10-error-exceptions-lose-their-class-or-contents-c16-n6) has the cases and their causes.

## Fix

None has been tried yet, for lack of time. The tester's notes propose one.

## Tests

The 7 cases of R101 in `tests/bugs/open.txt`, from `test_calls_and_pools.py`. `pytest --runxfail tests/bugs -k "mentions_a_workers_connection or base_takes_keywords or registry_of_exceptions or arguments_that_it_was_raised_with or attributes_that_can_be_pickled"` runs those and their controls.
