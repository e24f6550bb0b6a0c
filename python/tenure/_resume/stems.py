"""Whether the checkpoints that a saved value stems from still have the values that they had.

The index has every result that was ready before that value, by its pickle or else by its digest. One that it
lacks up to there was not ready, so the value cannot stem from it.
"""

from collections.abc import Callable, Iterable, Mapping
from typing import Any

from tenure._native import ObjectRef
from tenure._resume.digests import Digest, Mark
from tenure._resume.handles import Marks
from tenure._resume.index import Entry, Found, Index, Items, Stamp

_MOST_COMPARED = 100
"""Each costs a task. Any further value that is computed again is taken to differ."""


class Stems:
    def __init__(
        self,
        index: Index,
        marks: Marks,
        has_outcome: Callable[[Mark, Digest], bool],
        becomes_ready: Callable[[ObjectRef[Any], Stamp], bool],
        load: Callable[[Found], ObjectRef[Any]],
    ) -> None:
        self._index, self._marks, self._has_outcome = index, marks, has_outcome
        self._becomes_ready, self._load = becomes_ready, load
        self._set_aside = set[str]()
        """The names whose saved values this launch does not use."""
        self._outcomes: dict[tuple[str, tuple[int, ...]], ObjectRef[Digest]] = {}
        self._new_digests: dict[str, ObjectRef[Digest]] = {}
        self._with_other_effects = set[str]()
        self._called = set[str]()
        self._suspects: dict[frozenset[str], list[str]] = {}
        self._known: dict[tuple[str, Stamp], bool] = {}
        unsaved = [it for each in index.unsaved.values() for it in each]
        self._unread = {it.name: at for it, at in reversed(unsaved) if Digest.from_json(it.outcome).unread}
        self._first_unread = min(self._unread.values(), default=None)
        self._same: dict[tuple[str, Stamp], bool] = {}
        self._nested = sorted((at, it.name) for it, at in unsaved if it.is_nested)[:1]
        self._first_set_aside: Stamp | None = None

    def follows_a_replaced_value(self, stamp: Stamp) -> bool:
        """Whether a value that was saved up to there has since been computed again."""
        if any(it is not None and it <= stamp for it in (self._first_unread, self._first_set_aside)):
            return True
        return any(it <= stamp and stamp.is_before(by) for by, it in self._index.replacements.items())

    def may_explain_a_difference(self, stamp: Stamp, was_read: Callable[[str], bool]) -> bool:
        """Whether one of those has since left other variables, or has come out differently and been read."""
        if any(at <= stamp and was_read(name) for name, at in self._unread.items()):
            return True
        for name in (*self._set_aside, *self._index.generations):
            if old := [it for it in self._index.entries.get(name, ()) if it.stamp <= stamp]:
                later = [it.entry for it in self._index.latest(name)]
                if name in self._with_other_effects or any(
                    _effects(it) != _effects(old[-1].entry) for it in later
                ):
                    return True
                if was_read(name) and not self._has_come_out_as(old[-1]):
                    return True
        return False

    def _has_come_out_as(self, old: Found) -> bool:
        if (name := old.entry.name) not in self._set_aside:
            return [it.entry.checksum for it in self._index.latest(name)] == [old.entry.checksum]
        if name not in self._new_digests or old.file.path in self._index.damaged_files:
            return False
        if (name, old.stamp) not in self._same:
            difference = self._marks.difference(self._load(old), self._new_digests[name])
            self._same[name, old.stamp] = self._has_outcome(difference, Digest(""))
        return self._same[name, old.stamp]

    def note_replacement(
        self, old: Entry, result: object, effects: tuple[object, ...], may_write: bool
    ) -> None:
        """`effects` are its changes and additions. A value does not show what a call has written."""
        if effects != _effects(old):
            self._with_other_effects.add(old.name)
        elif isinstance(result, ObjectRef) and not may_write and len(self._new_digests) < _MOST_COMPARED:
            self._new_digests[old.name] = self._marks.outcome(result, False)

    def note_call(self, name: str, results: Mapping[Items | None, ObjectRef[Any]], sets_aside: bool) -> None:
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
            and self._becomes_ready(now, at)
            and self._has_outcome(now, Digest.from_json(it.outcome))
            for it, at in unsaved
            if at.launch == stamp.launch
        )


def _effects(entry: Entry) -> tuple[object, ...]:
    return entry.changes and entry.changes[0], entry.additions
