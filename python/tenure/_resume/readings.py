"""The digest of each variable's value, which is kept until a watch finds that the value has changed."""

import contextlib
import functools
import time
from typing import Any

from tenure._inspection import reach
from tenure._interpreter.main_module import is_marker
from tenure._resume.digests import Bundle, Digest, Digester, Marked
from tenure._resume.live_digests import Chunks, LiveDigester, Marker
from tenure._values.watch import Watch

_KEPT_S = 2.0
_KEPT_FOR_EACH_S = 30.0
"""A reading that took long is kept for longer, so that reading again takes little of the job's time."""


class Reading:
    """A value at one moment."""

    def __init__(self, value: object, digest: Digest, digester: Digester, mark: Marker | None) -> None:
        self.value, self.digest, self.handles = value, digest, digester.handles
        self.definitions, self.generators = digester.definitions, digester.generators
        self._mark = mark
        self.resources = digester.resources if isinstance(digester, LiveDigester) else []
        self.objects: dict[int, tuple[Any, object]] = {}
        """By `id`, each with its token."""
        self.chunks: Chunks = {}
        self.is_basic = isinstance(digester, LiveDigester) and digester.is_basic
        self._references = [id(value), *digester.references] if isinstance(digester, LiveDigester) else []
        self._watch: Watch | None = None
        if isinstance(digester, LiveDigester):
            self.objects, self.chunks = digester.objects_of(value), digester.chunks
            if not all(
                reach.is_code(type(it)) or reach.is_constant(type(it)) for it, _ in self.objects.values()
            ):
                self._begin_to_watch(digester)

    def _begin_to_watch(self, digester: LiveDigester) -> None:
        drawn = self.generators.copy()  # `generators` reads these.
        for it, _ in self.objects.values():
            if type(it).__name__ == "Generator" and reach.package_of(type(it)) == "numpy":
                drawn.append(it)
        self._watch = Watch()
        self._watch.begin(
            self.value, *digester.hidden, apart_from=[*drawn, *self.handles, *digester.resources]
        )
        for attributes in digester.shallow:
            self._watch.add_shallow(attributes)
        if versions := [(it, it.version()) for it in digester.caches]:
            self._watch.add_probe(lambda: any(it.version() != then for it, then in versions))

    @functools.cached_property
    def marked(self) -> Marked | None:
        """It is made only once it is needed, since it uses the handles, and so would wake dormant tasks."""
        return self._mark(self.handles) if self._mark and self.handles else None

    def plain_handles(self) -> list[Any]:
        return [it for each in self.handles for it in (each.handles if isinstance(each, Bundle) else [each])]

    def has_changed(self) -> bool:
        return self._watch is not None and self._watch.has_changed()

    @functools.cached_property
    def is_mutable(self) -> bool:
        return bool(self.mutable_objects())

    def mutable_objects(self) -> reach.Objects:
        objects = {key: it for key, (it, _) in self.objects.items()}
        with contextlib.suppress(TypeError):  # One of their classes cannot be hashed.
            return reach.mutable_among(objects)
        return objects

    def references_to(self, earlier: "Reading") -> list[int]:
        """Those to the objects of that reading for which an equal one would not do."""
        distinct = {
            *earlier.mutable_objects(),
            *(key for key, it in earlier.objects.items() if is_marker(it[0])),
        }
        return [it for it in self._references if it in distinct]


class Readings:
    """Reads values that are looked at only once."""

    def __init__(self, root: str, mark: Marker) -> None:
        self._root, self._mark = root, mark

    def of(self, name: str, value: object, is_compared: bool = True) -> Reading:
        digester = Digester(self._root)
        return Reading(value, digester.digest(value), digester, self._mark if is_compared else None)


class LiveReadings(Readings):
    """The latest reading of each of the driver's variables, by its dotted name."""

    def __init__(self, root: str, mark: Marker, makes_chunks: bool) -> None:
        super().__init__(root, mark)
        self.changing = set[str]()
        """Those that have been changed in place or by a call. They may follow the order of the names."""
        self._makes_chunks = makes_chunks
        self._latest: dict[str, tuple[Reading, float]] = {}
        """Each with the time for which it is kept unused."""
        self._used_at: dict[str, float] = {}
        self._contents: dict[str, tuple[int, int]] = {}
        """The `id` of each one's value, and a hash of what that had."""

    def of(self, name: str, value: object, is_compared: bool = True) -> Reading:
        self._used_at[name] = start = time.monotonic()
        known = self._latest[name][0] if name in self._latest else None
        if known is not None and known.value is value and not known.has_changed():
            return known
        mark, chunks = self._mark if is_compared else None, known.chunks if known else {}
        digester = LiveDigester(self._root, False, chunks if self._makes_chunks else None)
        digester.is_local = not is_compared
        reading = Reading(value, digester.digest(value), digester, mark)
        now = id(value), hash((reading.digest.value, *reading.handles))
        if (then := self._contents.get(name, now)) != now and then[0] == now[0] and reading.is_mutable:
            self.changing.add(name)
        self._contents[name] = now
        self._latest[name] = reading, _KEPT_S + _KEPT_FOR_EACH_S * (time.monotonic() - start)
        return reading

    def drop_unused(self) -> None:
        """A value that the program has dropped may have handles, whose results must be freed."""
        now = time.monotonic()
        self._latest = {name: it for name, it in self._latest.items() if now < self._used_at[name] + it[1]}
