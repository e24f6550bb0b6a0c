# ripple-7: `imap` pickles the globals that only its iterator uses

## How it showed

A tester of the fixes to pools and queues found it. A pool's `imap` reads an iterator, and a function of the script mentions a small global whose `__getstate__` changes the object, as by closing a connection or deleting an attribute. The driver's object is changed though no call uses it, so the iterator raises or yields too little.

It is a regression of aa8a6bdd. A generator over an SQLite connection raised `Cannot operate on a closed database`. 1acf5991 left the object alone.

## Cause

`EarlierVariables` pickles every small variable that any of the script's code mentions, which runs its reducers.

## Fix

A variable that has an object with one of the job's own reducers is no longer pickled in advance. It is watched, whatever its size, and the watch reads that object's attributes without calling the reducer. The cost is that such a variable now counts as a large one does in [ray-81](ray-81-imap-raises-for-a-changed-global.md): if the script changes it in place and only a later item's code uses it, that call raises `StateError`.

## Test

`imap_leaves_alone_what_only_its_iterator_uses`, in `tests/connectors/test_what_a_pool_copies.py`.
