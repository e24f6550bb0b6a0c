"""Helpers for comparing values by the checksums of their pickles."""

import datetime
import decimal
import pickle
from typing import Any

from tenure._native import hash_pieces

_LONG_COLUMN = 1000
_WITH_A_FULL_TEXT = {datetime.date, datetime.timedelta, decimal.Decimal}


class Sink:
    """A file that keeps only a checksum."""

    checksum = 0

    def write(self, data: Any) -> None:
        self.checksum = hash((self.checksum, hash_pieces([pickle.PickleBuffer(data).raw()])))


def cells_of(array: Any) -> object:
    """Those of an array of objects. A long column of dates is far quicker to compare as text."""
    cells = array.ravel("K").tolist()
    kinds = set(map(type, cells)) - {str, float, int, type(None)} if len(cells) > _LONG_COLUMN else None
    return repr(cells) if kinds and kinds <= _WITH_A_FULL_TEXT else cells


def without_caches(obj: object, reduced: Any) -> Any:
    """Only for comparing. Merely reading some columns of pandas changes their pickles."""
    if isinstance(reduced, str) or len(reduced) < 3 or not type(obj).__module__.startswith("pandas"):
        return reduced
    parts = reduced[2] if type(reduced[2]) is tuple else [reduced[2]]
    kept = ({key: it[key] for key in it if key != "_cache"} if type(it) is dict else it for it in parts)
    return *reduced[:2], [it for it in kept if type(it) is not dict or it], *reduced[3:]
