# R165: A deque of the job's class loses its generator, and a list's items lose their links (open)

Found by a tester, in the review of db4d1e7c.

## How it showed

A class derives from `deque`, and its `__init__` makes `random.Random(seed)`. An instance with seed 7 arrives with the default seed, as an argument and as a result. Any attribute that leads to a generator, such as a model, is dropped in the same way.

A list's `append` sets `trade.book = self`, and the trade's `__getstate__` leaves that link out. It arrives without the link.

`pickle` and the standard pool are right in both cases. The code that does it came with the fix of [R148](R148-subclasses-of-built-in-types.md).

No fault is needed. It breaks D17, D30, M1, and the guide's "at least what `pickle` preserves".

## Cause

Files and lines are those of db4d1e7c, under `python/tenure`. The cause was read in the code.

`_subclasses.reduce` (`_subclasses.py:55`) keeps only those attributes of a deque that pass `can_travel`, which refuses generators. That suits the types whose pickles have no attributes, but a deque's has them. `make` has meanwhile run the constructor with its defaults. `_set_state` (`_subclasses.py:89`) fills a list with `list.extend`, and has nothing like `_mappings._links_to`.

## Outcome

Fixed. A deque keeps all its attributes, as in `pickle`, but for locks and the like, which its constructor makes anew. An item that pickles itself gets back its links to its list, deque, set or dict, also in slots and through `weakref`.

Deleting the reducer would bring back R148. So `append` is still not called again, and anything else that it gives an item, and that the item's own pickle leaves out, is not made again.

## Tests

`-k "deque_of_the_jobs or list_of_the_jobs"` in `test_clients_fourth_review.py`, and `links` in `test_values_of_the_script.py`.

## Cost

A deque with another attribute that cannot be pickled raises, as in `pickle`. It used to get its constructor's default.

## Review

Tried: attributes that cannot be pickled, and the rebuild of a set whose items link to it, which is accepted. The cases are in `test_review_of_values.py`.

Left open: an item loses what `append` gave it, such as its position, if its `__getstate__` drops that. And the cost above is a regression: a deque whose constructor makes a queue or a connection used to arrive with a new one.
