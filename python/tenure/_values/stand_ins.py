"""Pickles in which some objects are not copied, because the reader is to get its own in their place.

A pickler's `reducer_override` is not asked about lists, dicts and floats, so it cannot do that.
"""

import importlib
import io
import math
import pickle
import sys
from collections.abc import Callable, Iterable
from typing import Any

Dump = Callable[[object], None]
"""The plain `dump` of a pickler whose own does more."""

_PICKLED_NAN = pickle.dumps(math.nan, 1).removesuffix(pickle.STOP)


class Loads:
    """Is loaded as what the function returns."""

    def __init__(self, function: Callable[..., object], *args: object) -> None:
        self.function, self.args = function, args

    def __reduce__(self) -> tuple[Any, ...]:
        return self.function, self.args


def write_step(pickler: Any, file: io.BytesIO, step: Loads, dump: Dump | None = None) -> None:
    """The pickle that is being written loads it, and discards the result."""
    (dump or pickler.dump)(step)
    file.seek(-len(pickle.STOP), io.SEEK_CUR)
    file.write(pickle.POP)


def write_last_step(pickler: Any, file: io.BytesIO, step: Loads, dump: Dump) -> None:
    """The pickle that has just been written loads it after its value, and still returns that value."""
    file.seek(-len(pickle.STOP), io.SEEK_CUR)
    file.write(pickle.NONE)  # The frame must keep its length.
    write_step(pickler, file, step, dump)
    file.write(pickle.POP + pickle.STOP)


def write(
    pickler: Any, file: io.BytesIO, stand_ins: Iterable[tuple[object, Loads]], dump: Dump | None = None
) -> None:
    """Wherever the rest of the pickle has one of these objects, it gets what that one's step has returned."""
    if not (stand_ins := list(stand_ins)):
        return
    for _, step in stand_ins:
        write_step(pickler, file, step, dump)
    memo = pickler.memo.copy()
    for value, step in stand_ins:
        # The memo must keep its size, since that gives the next object its number.
        number, _ = memo[id(step)] if id(value) in memo else memo.pop(id(step))
        memo[id(value)] = number, value
    pickler.memo = memo


# `numpy.nan` equals nothing, so `in` and a dict find it only by its identity, which a copy would not have.


def may_have_nan(pickled: bytes) -> bool:
    return _PICKLED_NAN in pickled


def home_of_nan(value: object) -> str | None:
    """A `persistent_id`, which is slow. It gives the module whose `nan` the value is."""
    if type(value) is not float or value == value:
        return None
    return next((it for it in ("math", "numpy") if value is getattr(sys.modules.get(it), "nan", None)), None)


def nan_of(module: str) -> object:
    return importlib.import_module(module).nan


class _NanUnpickler(pickle.Unpickler):
    def persistent_load(self, module: str) -> object:
        return nan_of(module)


def load_with_nans(pickled: bytes, buffers: Iterable[Any] = ()) -> object:
    """The native loader takes no `persistent_load`, so it loads a call of this."""
    return _NanUnpickler(io.BytesIO(pickled), buffers=buffers).load()
