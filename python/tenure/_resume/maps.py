"""What the maps of one call were given. Parts of two launches make one batch only if that is the same."""

import contextlib
import datetime
import decimal
import functools
import io
import pickle
from collections.abc import Sequence
from typing import Any

from tenure._batches.batch import Batch
from tenure._native import checksum
from tenure._resume import handles
from tenure._resume.digests import Digest, Handle, Marked, is_own, without_root
from tenure._resume.variables import Variables

ITEMS = "the items"
"""The input of a batch's parts that stands for this. It is known only once the function has been called."""

_MANY_ITEMS = 1000
_WRITTEN_BY_PICKLE = type(None), bool, int, float, dict, list, tuple, datetime.date, decimal.Decimal


class Maps:
    def __init__(self, marks: handles.Marks, compared: Variables) -> None:
        """The variables that the call itself mentions are among its inputs already."""
        self._marks, self._compared = marks, compared
        self._given: dict[Batch[Any], tuple[Digest, list[Handle | Marked | str]]] = {}

    def note(self, batch: Batch[Any], given: Any) -> None:
        """It reads that at once, since the function may go on to change it."""
        found: list[Handle | Marked | str] = []

        def collect(more: Sequence[Handle | Marked | str]) -> Marked:
            found.extend(more)
            return Marked(Digest(str(len(more))))

        function, columns, keywords = given
        given = function, [_shortened(it, self._marks.root) for it in columns], keywords
        digest = handles.with_variables(
            self._marks.root, (given, self._compared.reassigned()), collect, self._compared
        )
        self._given[batch] = digest, found

    def mark(self, result: Batch[Any]) -> Marked:
        """A map that it reads counts by what that was given in turn, so none of them has to run."""
        if result not in self._given:
            return self._marks.of([result])
        needed, marks = {result}, dict[object, Marked]()
        for batch, (_, found) in reversed(self._given.items()):
            needed.update(it for it in found if batch in needed and isinstance(it, Batch))
        for batch, (digest, found) in self._given.items():
            if batch in needed:
                inputs = (marks.get(it) or self._marks.of([it]) for it in found)
                marks[batch] = handles.merge([Marked(digest), *inputs])
        return marks[result]


def _shortened(column: Any, root: str) -> object:
    """A checksum of the plain data in a long list, with its other parts. The digester is too slow for all."""
    if type(column) not in (list, tuple) or len(column) < _MANY_ITEMS:
        return column
    others, texts = dict[int, tuple[int, object]](), dict[str, str]()

    @functools.cache
    def is_written(kind: type) -> bool:
        is_a_record = all(is_own(it.__module__) or it is tuple for it in kind.__mro__[:-1])
        return kind in _WRITTEN_BY_PICKLE or (is_a_record and kind is not object)

    class Pickler(pickle.Pickler):
        def persistent_id(self, obj: Any) -> object:
            kind: Any = type(obj)
            if kind is str:  # Equal ones must be one object, since a pickle shows that.
                return texts.get(obj) or texts.setdefault(obj, without_root(obj, root) if root[1:] else obj)
            return None if is_written(kind) else others.setdefault(id(obj), (len(others), obj))[0]

    with contextlib.suppress(Exception):  # Whatever a reducer raises. The digester says what that means.
        Pickler(file := io.BytesIO(), 5).dump(column)
        return checksum(file.getvalue()), [it for _, it in others.values()]
    return column
