"""Whether the checkpoints that a saved value stems from still have the values that they had.

The index has every result that was ready before that value, by its pickle or else by its digest. One that it
lacks up to there was not ready, so the value cannot stem from it.
"""

from collections.abc import Callable, Iterable, Mapping
from typing import Any

from tenure._native import ObjectRef
from tenure._resume.digests import Digest, Mark
from tenure._resume.handles import Marks
from tenure._resume.index import Index, Items, Stamp


class Stems:
    def __init__(self, index: Index, marks: Marks, has_outcome: Callable[[Mark, Digest], bool]) -> None:
        self._index, self._marks, self._has_outcome = index, marks, has_outcome
        self._set_aside = set[str]()
        """The names whose saved values this launch does not use."""
        self._outcomes: dict[tuple[str, tuple[int, ...]], ObjectRef[Digest]] = {}
        self._upgraded: dict[str, ObjectRef[Digest]] = {}
        self._called = set[str]()
        self._suspects: dict[frozenset[str], list[str]] = {}
        self._known: dict[tuple[str, Stamp], bool] = {}
        unsaved = [it for each in index.unsaved.values() for it in each]
        self._first_unread = min(
            (at for it, at in unsaved if Digest.from_json(it.outcome).unread), default=None
        )
        self._nested = sorted((at, it.name) for it, at in unsaved if it.is_nested)[:1]
        self._first_set_aside: Stamp | None = None

    def follows_a_replaced_value(self, stamp: Stamp, waits: bool) -> bool:
        """Whether a value that was saved up to there has since been computed again.

        With `waits`, those of format 1 do not count if they all come out the same.
        """
        if self._first_unread is not None and self._first_unread <= stamp:
            return True
        is_after = self._first_set_aside is not None and self._first_set_aside <= stamp
        if is_after and not (waits and self._have_come_out_the_same()):
            return True
        return any(it <= stamp and stamp.is_before(by) for by, it in self._index.replacements.items())

    def _have_come_out_the_same(self) -> bool:
        return self._upgraded.keys() == self._set_aside and all(
            self._has_outcome(it, Digest("")) for it in self._upgraded.values()
        )

    def note_call(
        self,
        name: str,
        results: Mapping[Items | None, ObjectRef[Any]],
        sets_aside: bool,
        in_format_1: ObjectRef[Any] | None,
    ) -> None:
        if in_format_1 is not None:
            self._upgraded[name] = self._marks.difference(in_format_1, results[None])
        self._called.update([name] if self._index.entries else [])
        if sets_aside:
            self._set_aside.add(name)
            stamp = self._index.latest(name)[0].stamp
            self._first_set_aside = min(stamp, self._first_set_aside or stamp)
        if unsaved := self._index.unsaved.get(name):
            wanted = {tuple(it.items or ()) for it, _ in unsaved if not Digest.from_json(it.outcome).unread}
            for items, handle in results.items():
                if (items or ()) in wanted:
                    self._outcomes[name, items or ()] = self._marks.outcome(handle, items is not None)

    def changed(self, sources: Iterable[frozenset[str]], stamps: Iterable[Stamp]) -> str | None:
        """One of these names that does not have the value which it had at each of those places."""
        for at, name in self._nested:  # It is among no inputs, and any later function may have used it.
            if any(at <= it for it in stamps):
                return name
        for names in sources:
            for stamp in stamps:
                for name in sorted(names) if stamp.is_format_1 else self._suspects_among(names):
                    if (name, stamp) not in self._known:
                        self._known[name, stamp] = self._is_as_at(name, stamp)
                    if not self._known[name, stamp]:
                        return name
        return None

    def _suspects_among(self, names: frozenset[str]) -> list[str]:
        """Many calls may mention one long list of handles."""
        if (found := self._suspects.get(names)) is None:
            groups = self._set_aside, self._index.unsaved, self._index.generations
            found = sorted({name for it in groups if it for name in filter(it.__contains__, names)})
            if len(names) > 1:
                self._suspects = {names: found} | dict([*self._suspects.items()][:16])
        return found

    def _is_as_at(self, name: str, stamp: Stamp) -> bool:
        all_saved = self._index.entries.get(name, [])
        saved = [it.entry for it in all_saved if it.stamp <= stamp]
        if stamp.is_format_1:  # It has no record of a result that was not saved.
            return name not in self._called and len(saved) == len(all_saved)
        unsaved = [(it, at) for it, at in self._index.unsaved.get(name, ()) if at <= stamp]
        then = max([it.generation for it in saved] + [it.generation for it, _ in unsaved], default=0)
        if any(it.generation == then for it in saved) and (
            name in self._set_aside or self._index.generations.get(name, 0) != then
        ):
            return False
        return all(
            (now := self._outcomes.get((name, tuple(it.items or ())))) is not None
            and self._has_outcome(now, Digest.from_json(it.outcome))
            for it, at in unsaved
            if at.launch == stamp.launch
        )
