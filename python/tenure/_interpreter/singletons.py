"""The objects of which each process has one. A variable of the caller's that has one gets the worker's.

After `from os import environ`, a copy would lack the worker's variables, and writes to it would do nothing.
An argument or a result that is one of them is a copy, as any other is.
"""

import os
import sys
from typing import Any

_VARIABLES = (os, "environ"), (os, "environb"), (sys, "path"), (sys, "meta_path"), (sys, "modules")


class Own:
    """Is loaded as the reader's own object."""

    def __init__(self, reduced: tuple[Any, ...]) -> None:
        self._reduced = reduced

    def __reduce__(self) -> tuple[Any, ...]:
        return self._reduced


def reduce(value: object) -> tuple[Any, ...] | None:
    if type(value) is getattr(decimal := sys.modules.get("decimal"), "Context", None) and decimal:
        return (decimal.getcontext, ()) if value is decimal.getcontext() else None
    if type(value) is dict or type(value) is list or type(value) is type(os.environ):
        return next(((getattr, it) for it in _VARIABLES if value is getattr(*it)), None)
    return None


def to_send(value: object) -> object:
    """For the whole value of a variable, since a pickler is not asked about lists and dicts."""
    return value if (reduced := reduce(value)) is None else Own(reduced)
