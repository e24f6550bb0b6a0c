# ripple-5: a pool's initializer gets a later object than the one that it was given

## How it showed

A tester of the fixes to pools and queues found it. A `Pool` is given a module's variable in `initargs`, and the script assigns another object to that variable before the pool's first call. The initializer gets the later object, with no error.

It is a regression of aa8a6bdd. Three pools that were made in a loop, with the tables 1, 2 and 3, all had table 3. The standard pool and 1acf5991 give 1, 2 and 3.

## Cause

From reading: `pack_initializer` pickles the argument as a reference to the module's variable when the pool is made. The workers get the modules as they are at the first call, so the reference leads to the later object.

## Fix

The pool notes which variables of modules the initializer's pickle names. If one has another object by the first call, the initializer is packed again, with its own objects as copies. Its other arguments are then as at that call, as they were at 1acf5991. A change inside a module's object is left as [calm-1](calm-1-an-initializer-sees-a-change-in-a-module.md).

## Test

`an_initializer_has_the_object_that_it_was_given`, in `tests/connectors/test_what_a_pool_copies.py`.
