"""What the maps of one call were given. Parts of two launches make one batch only if that is the same."""

from collections.abc import Sequence
from typing import Any

from tenure._batches.batch import Batch
from tenure._resume import handles
from tenure._resume.digests import Digest, Handle, Marked
from tenure._resume.variables import Variables

ITEMS = "the items"
"""The input of a batch's parts that stands for this. It is known only once the function has been called."""


class Maps:
    def __init__(self, marks: handles.Marks, compared: Variables) -> None:
        """The variables that the call itself mentions are among its inputs already."""
        self._marks, self._compared = marks, compared
        self._given: dict[Batch[Any], tuple[Digest, list[Handle | Marked | str]]] = {}

    def note(self, batch: Batch[Any], given: object) -> None:
        """It reads that at once, since the function may go on to change it."""
        found: list[Handle | Marked | str] = []

        def collect(more: Sequence[Handle | Marked | str]) -> Marked:
            found.extend(more)
            return Marked(Digest(str(len(more))))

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
