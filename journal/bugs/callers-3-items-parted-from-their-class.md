# callers-3: an item is not the object that its class and its methods' globals know

A tester of the clients and connectors found it at e24b8baa. Its model-labelled kind is "wrong answer".

## How it showed

`Side.BUY` is a key of `SIGNS`, which its method `sign` reads. `f.remote(Side.BUY)` gave 1, and `f.map([Side.BUY] * 2)` gave 0 for both items, with no error. `side == Side.BUY` is likewise true in a task and false in a batch. A fixed argument is right for a part's first item, and wrong for the rest once another fixed argument has changed.

`docs/state.md` says that the call raises for such a key. The comparison with `==` is near the stated limit on identity, but `f.remote` gets it right, and the fixed argument's values depend on the parts (P139).

## Cause

`Packer` in `_batches/columns.py` pickles the items apart from `Fixed.definitions`, so the class and its globals have other copies. `_call_with_copies` in `_batches/running.py` loads the fixed arguments again while the class keeps the first copies. The check of keys misses a table that only an item's method mentions. This comes from reading the code.

## Fix

After the pickling, `together.does_code_know` asks whether the classes and functions in the manifest lead to one of the arguments' objects that equal only themselves. If so, each item is a task of its own, with its class and all its arguments from one pickle. To raise would have broken the programs that never compare the object. Such a batch is at least as slow as single calls. The same goes for any mutable part of a class, and for a `put` value. On a busy machine, 2,000 such items took 1.0 s with two CPUs.

A worker copies each shared value as it is returned, so a following batch also missed `Side.BUY`. If the function leads to a class that has such instances of its own, each item is now a part.

## Test

The test is `test_an_item_is_still_the_object_that_its_class_knows` in `tests/batches/test_items_against_single_calls.py`.

**Second pass.** Each item is now a part if the function leads to a class of the script with any mutable attribute that the code may hand on. Such a batch is as slow as single calls. An attribute that is only indexed, compared or looped over costs nothing.
