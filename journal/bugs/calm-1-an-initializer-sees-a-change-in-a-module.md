# calm-1: a pool's initializer sees a later change inside a module's object

## How it showed

The fixer of ripple-5 found it. A `Pool` is given a module's dict in `initargs`, and that variable is declared with `tenure.send`. The script changes the dict before the pool's first call, and the initializer gets the changed one, with no error. Without the declaration the call raises `StateError`.

## Cause

The argument travels as the name of the module's variable, so that the two stay one object in a worker. The worker has the module as it is at the call.

## Fix

None has been tried.

## Test

`an_initializer_has_a_modules_object_as_it_was`, in `tests/connectors/test_what_a_pool_copies.py`, is expected to fail.
