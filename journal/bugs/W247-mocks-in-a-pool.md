# W247: a pool's call fails while a module's function is a mock

## How it showed

A what-if run uses `mock.patch("pricing.get_rate", return_value=0.1)`. A call of an Executor or of Dask raises `RecursionError`, after about 20 s on a busy machine. `ProcessPoolExecutor` is right, and so are plain tasks.

## Cause

Three checks read `__eq__` or `__hash__` from the class of each object that is pickled. A `MagicMock` answers by making a child mock, which is then pickled and asked in turn.
One of them, `is_key` in `_circles.py`, also made plain tasks fail, with an error that the value cannot be sent.

## Fix

`_refer_to_home` looks `__eq__` up without running a descriptor. `is_key` and `_has_identity` do not ask a mock.

## Tests

"mocks in a module" in `tests/test_risk_programs.py`.

## Cost

None.
