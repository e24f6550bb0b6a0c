"""Which names no longer have the value that they had when some later name was saved.

The index has every result that was ready before a saved value, by its pickle or else by its digest. One that
it lacks up to there was not ready, so the value cannot stem from it.

A saved value stems from the checkpoints among its inputs. **It also stems from every name that the script
had waited for**, since that name's tasks may have written the files which its own tasks read.
"""

import itertools
import threading
from collections.abc import Callable, Iterable, Mapping, Set
from typing import Any, NamedTuple

from tenure._native import ObjectRef
from tenure._resume.digests import Digest, Handle, Mark
from tenure._resume.handles import Marks
from tenure._resume.index import Index, Items, Stamp


class _Rerun(NamedTuple):
    name: str
    has_tasks: bool


class Reruns:
    def __init__(
        self,
        index: Index,
        marks: Marks,
        writers: Set[str],
        has_outcome: Callable[[Mark, Digest], bool],
        becomes_ready: Callable[[ObjectRef[Any], Stamp], bool],
    ) -> None:
        """`writers` gains each name whose tasks write something in this launch."""
        self._index, self._marks, self._writers = index, marks, writers
        self._has_outcome, self._becomes_ready = has_outcome, becomes_ready
        self._lock = threading.RLock()
        self._computed = set[str]()
        self._set_aside = set[str]()
        """The names whose saved values this launch does not use."""
        self._users_of_actors = set[str]()
        """Their calls may have rewritten something, even if their values come out the same."""
        self._outcomes: dict[tuple[str, tuple[int, ...]], ObjectRef[Digest]] = {}
        self._reruns: list[_Rerun] = []
        """The names that have come up and may have other values, in order."""
        self._awaited: list[_Rerun] = []
        """Those of them that the script may have waited for. The others are by their numbers."""
        self._unawaited: dict[int, _Rerun] = {}
        self._downstream = set[str]()
        """The reruns, and the names whose tasks may wait for one."""
        self._earliest: Stamp | None = None
        self.count = 0
        """How many names have come up."""
        self._numbers: dict[bytes, tuple[int, bool]] = {}
        """By handle, each with whether its tasks may wait for an earlier rerun."""
        self._known: dict[tuple[str, Stamp], bool] = {}
        self._cleared: dict[tuple[Stamp, int], int] = {}
        """So many of the first awaited reruns have no bearing on what was saved there."""
        self._suspects: dict[frozenset[str], list[str]] = {}

    def __bool__(self) -> bool:
        return bool(self._reruns)

    def note_computed(
        self, name: str, results: Mapping[Items | None, ObjectRef[Any]], sets_aside: bool
    ) -> None:
        self._computed.update([name] if self._index.has_format_1 else [])
        self._set_aside.update([name] if sets_aside else [])
        if unsaved := self._index.unsaved.get(name):
            wanted = {tuple(it.items or ()) for it, _ in unsaved if not Digest.from_json(it.outcome).unread}
            for items, handle in results.items():
                if (items or ()) in wanted:
                    self._outcomes[name, items or ()] = self._marks.outcome(handle, items is not None)

    def note_name(
        self,
        name: str,
        result: Handle,
        has_tasks: bool,
        sources: list[frozenset[str]] | None,
        uses_an_actor: bool = False,
    ) -> None:
        """`sources` has the names among its inputs. It is `None` if its tasks may wait for any other."""
        if not self._index.entries and not self._index.unsaved:
            return
        with self._lock:
            self.count += 1
            follows = sources is None or not all(map(self._downstream.isdisjoint, sources))
            if isinstance(result, ObjectRef) and sources is not None:
                self._numbers[result.binary()] = self.count, follows
            self._users_of_actors.update([name] if uses_an_actor else [])
            if uses_an_actor or self._may_differ(name):
                self._unawaited[self.count] = rerun = _Rerun(name, has_tasks)
                self._reruns.append(rerun)
                stamps = [*self._stamps_of(name), self._earliest]
                self._earliest = min((it for it in stamps if it is not None), default=None)
            if self.count in self._unawaited or (follows and self._reruns):
                self._downstream.add(name)

    def note_wait(self, handles: object) -> None:
        """A checkpoint can stem only from those before it. Any other result may stem from all."""
        if not self._unawaited:
            return
        with self._lock:
            unknown, each = (self.count, True), handles if isinstance(handles, list | tuple) else [handles]
            waits = {
                self._numbers.get(it.binary(), unknown) if type(it) is ObjectRef else unknown for it in each
            }
            all_up_to = max((number for number, follows in waits if follows), default=0)
            numbers = {number for number, _ in waits} & self._unawaited.keys()
            numbers.update(itertools.takewhile(lambda it: it <= all_up_to, self._unawaited))
            self._awaited += map(self._unawaited.pop, sorted(numbers))

    def awaited_writer(self, stamp: Stamp) -> str | None:
        """A name whose tasks may have rewritten what a value that was saved there has read.

        The releases of formats 1 and 2 kept their values unless that name's tasks wrote something.
        """
        is_old = stamp.version < 3
        key = stamp, len(self._writers) * is_old  # A name that was cleared may have written since.
        with self._lock:
            while (at := self._cleared.get(key, 0)) < len(self._awaited):
                name, has_tasks = self._awaited[at]
                may_write = has_tasks and (not is_old or name in self._writers)
                if self._has_rewritten(name, stamp) or (may_write and self._differs(name, stamp)):
                    return name
                self._cleared[key] = at + 1
        return None

    def has_any_before(self, stamp: Stamp) -> bool:
        """Whether some rerun had a result by the time that something was saved there."""
        return self._earliest is not None and self._earliest <= stamp

    def may_explain(self, stamp: Stamp, must_be_awaited: bool) -> bool:
        """Whether an input of what was saved there may differ because some name has another value now."""
        reruns = (self._awaited if must_be_awaited else self._reruns).copy()
        return any(self._has_rewritten(it.name, stamp) or self._differs(it.name, stamp) for it in reruns)

    def changed_among(self, sources: Iterable[frozenset[str]], stamps: Iterable[Stamp]) -> str | None:
        """One of these names that does not have the value which it had at each of those places."""
        for names in sources:
            for stamp in stamps:
                for name in sorted(names) if stamp.version == 1 else self._suspects_among(names):
                    if self._differs(name, stamp):
                        return name
        return None

    def _may_differ(self, name: str) -> bool:
        return name in self._set_aside or name in self._index.unsaved or name in self._index.generations

    def _suspects_among(self, names: frozenset[str]) -> list[str]:
        """Many calls may mention one long list of handles."""
        if (found := self._suspects.get(names)) is None:
            groups = self._set_aside, self._index.unsaved, self._index.generations
            found = sorted({name for it in groups if it for name in filter(it.__contains__, names)})
            if len(names) > 1:
                self._suspects = {names: found} | dict([*self._suspects.items()][:16])
        return found

    def _has_rewritten(self, name: str, stamp: Stamp) -> bool:
        return name in self._users_of_actors and any(it <= stamp for it in self._stamps_of(name))

    def _stamps_of(self, name: str) -> list[Stamp]:
        saved, unsaved = self._index.entries.get(name, ()), self._index.unsaved.get(name, ())
        return [*(it.stamp for it in saved), *(at for _, at in unsaved)]

    def _differs(self, name: str, stamp: Stamp) -> bool:
        if (name, stamp) not in self._known:
            self._known[name, stamp] = not self._is_as_at(name, stamp)
        return self._known[name, stamp]

    def _is_as_at(self, name: str, stamp: Stamp) -> bool:
        all_saved = self._index.entries.get(name, [])
        saved = [it.entry for it in all_saved if it.stamp <= stamp]
        if stamp.version == 1:  # It has no record of a result that was not saved.
            return name not in self._computed and len(saved) == len(all_saved)
        if not any(it.stamp.launch == stamp.launch for it in all_saved if it.stamp <= stamp) and any(
            it.stamp.launch == stamp.launch and not (saved and saved[-1].generation == it.entry.generation)
            for it in all_saved
        ):
            return True  # That launch was computing it, and had not used its older value.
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
            and name not in self._writers  # An equal value does not show that its files are equal.
            for it, at in unsaved
            if at.launch == stamp.launch
        )
