# calm-1: a pool's initializer sees a later change inside a module's object

## How it showed

The fixer of ripple-5 found it. A `Pool` is given a module's dict in `initargs`, and that variable is declared with `tenure.send`. The script changes the dict before the pool's first call, and the initializer gets the changed one, with no error. Without the declaration the call raises `StateError`.

## Cause

The argument travels as the name of the module's variable, so that the two stay one object in a worker. The worker has the module as it is at the call.

## Fix

The pool keeps the pickles of the modules' variables that travelled when it was made. If one that the initializer was given has another pickle at the first call, every worker's initializer gets a copy from the earlier pickle.
Otherwise the argument stays one object with the module's variable, as after a fork. It then follows the changes that the script makes after the first call, as `tenure.send` asks.

## Test

`an_initializer_has_a_modules_object_as_it_was`, in `tests/connectors/test_what_a_pool_copies.py`.

## Cost

The earlier pickles are kept until the pool's first call.
