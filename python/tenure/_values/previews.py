"""Describes pickled arguments for `tenure tasks`, without importing or running any of the job's code.

Each class or function in a pickle is replaced by a stand-in that only records what it is given. Standard
input has the pickles, as JSON lists of bytes, and each is of a list. The output has a text for each item.
"""

import datetime
import decimal
import io
import json
import pickle
import reprlib
import sys
from typing import Any, Self

_LONGEST = 160
_FIELDS = 6
_HARMLESS = {
    (kind.__module__, kind.__name__): kind
    for kind in (datetime.date, datetime.datetime, datetime.timedelta, datetime.timezone, decimal.Decimal)
}
_MADE_BY = {
    "_frombuffer": "ndarray",
    "_reconstruct": "ndarray",
    "handle_at": "handle",
    "ActorHandle": "actor",
}


class _StandIn(datetime.tzinfo):
    """It is a `tzinfo` so that a real `datetime` accepts the stand-in for its time zone."""

    given: list[object]
    state: object = None

    def __new__(cls, *args: object, **kwargs: object) -> Self:
        self = super().__new__(cls)
        self.given = [*args, *kwargs.values()]
        return self

    def __call__(self, *args: object) -> Self:
        return type(self)(*args)

    def __setstate__(self, state: object) -> None:
        self.state = state

    def __setitem__(self, key: object, value: object) -> None:
        self.given.append((key, value))

    def append(self, item: object) -> None:
        self.given.append(item)

    def utcoffset(self, when: object) -> None:
        return None

    dst = tzname = utcoffset


class _Unpickler(pickle.Unpickler):
    def find_class(self, module: str, name: str) -> Any:
        if name == "find_or_make":  # A class of the script travels whole, as a call of this.
            return _stand_in
        return _HARMLESS.get((module, name)) or _stand_in(_MADE_BY.get(name, name))


def _stand_in(*parts: object) -> type:
    """The first of these that is text is its name."""
    return type(next(it for it in parts if type(it) is str), (_StandIn,), {})


class _Brief(reprlib.Repr):
    def repr1(self, x: Any, level: int) -> str:
        if not isinstance(x, _StandIn):
            return x.__name__ if isinstance(x, type) else super().repr1(x, level)
        if type(x).__name__ in (*_MADE_BY.values(), "DataFrame", "Series"):
            return f"<{type(x).__name__}>"
        if type(x).__name__ == "Harness" and x.given and getattr(x.given[0], "__name__", None) == "live":
            return "<as an actor>"
        # An object with slots has a pair of dicts.
        states = x.state if type(x.state) is tuple else (x.state,)
        fields = [(f"{name}=", it) for state in states if type(state) is dict for name, it in state.items()]
        fields = fields or [("", it) for it in x.given]
        shown = [name + self.repr1(it, level - 1) for name, it in fields[: _FIELDS if level > 0 else 0]]
        return f"{type(x).__name__}({', '.join(shown + ['...'] * (len(shown) < len(fields)))})"


def preview(pickled: bytes) -> list[str]:
    """It is empty if the pickle makes no sense without its real classes."""
    try:
        values = _Unpickler(io.BytesIO(pickled), buffers=iter(bytes, None)).load()
        texts = [_Brief().repr1(value, 3) for value in values]
    except Exception:
        return []
    return [text if len(text) <= _LONGEST else text[:_LONGEST] + "..." for text in texts]


if __name__ == "__main__":
    json.dump([preview(bytes(each)) for each in json.load(sys.stdin)], sys.stdout)
