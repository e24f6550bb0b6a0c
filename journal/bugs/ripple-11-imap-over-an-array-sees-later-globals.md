# ripple-11: a pool's `imap` over an array sees later changes of globals

## How it showed

A tester of the fixes to pools and queues found it. A pool's `imap` is given a NumPy array of up to 64 MiB, or a list of complex numbers or very large integers, and the script then changes a global that the function uses. Nearly all the calls have the new value, with no error.

It is a regression of aa8a6bdd. The standard pool gives all 30 calls the old value, and tenure gives 29 of them the new one. 1acf5991 raised `StateError` for the array, and was right for the lists.

## Cause

`Pool._imap` packs the items of a `_plain_copy` later, but counts them as at hand, so `Stream` keeps no `EarlierVariables`. Items that `pickle_built_in` refuses then go through `pack_like` with `earlier=None`, which takes the present values. The comparison with the first call has been removed.

## Fix

The items of such a copy are numbers, text or private arrays, which have no code and share nothing with the function. So they are pickled alone, and every chunk uses the call that was packed when `imap` began. No variable has to be kept for them.

## Test

`imap_has_the_globals_of_its_start`, in `tests/connectors/test_what_a_pool_copies.py`.
