"""The caller's copies of the variables that may differ by accident, for workers to take.

Such a *by-product* is a cache of any shape, a count, a list of timings, or a library's object that changes as
it is used. The worker compares it again afterwards, and `accidents` says which variables it may take.
"""

import contextlib
import io
import pickle
from types import CodeType, FunctionType
from typing import Any

from tenure._inspection import declarations, history, modules, reach, sightings
from tenure._inspection.digests import built_in_declarations, libraries
from tenure._inspection.digests.contents import ATOMS
from tenure._inspection.digests.scope import module_of, namespace_of, peek
from tenure._inspection.modules import Place
from tenure._inspection.uses import Data
from tenure._interpreter.main_module import script_globals
from tenure._state import copies, filling
from tenure._state.accidents import JobCode, Verdict, running_code, slots_of
from tenure._state.baselines import Digests
from tenure._values import references, streams

Copies = dict[tuple[Place, int], tuple[bytes, bool, tuple[int, ...]]]
"""By a variable and its digest: the pickle, whether the variable still has the object that it was imported
with, and the entropies of the generators in it that have no seed."""

_MOST_BYTES, _MOST_OBJECTS, _MOST_KEPT_BYTES = 1 << 20, 20_000, 64 << 20
_CONTAINERS = set(map(id, (dict, frozenset, list, set, tuple)))


def copies_of(now: Digests, before: Digests, too_large: set[Place]) -> Copies:
    """Of the variables that have changed. The caller may change them again before a worker needs them."""
    found = Copies()
    for module, digest in now.items():
        known = before[module].variables if module in before else {}
        for path, it in digest.variables.items() if known != digest.variables else ():
            is_new = path not in known or known[path].digest != it.digest
            if is_new and not it.unreadable and (place := (module, path)) not in too_large:
                with contextlib.suppress(Exception):  # With no copy, a worker refuses any difference.
                    try:
                        found |= {(place, it.digest): copy} if (copy := _copy_of(place)) else {}
                    except OverflowError:  # To try again at each change would slow the calls.
                        too_large.add(place)
    return found


class _LimitedFile(io.BytesIO):
    def write(self, data: Any) -> int:
        if self.tell() + memoryview(data).nbytes > _MOST_BYTES:
            raise OverflowError
        return super().write(data)


def _copy_of(place: Place) -> tuple[bytes, bool, tuple[int, ...]] | None:
    """It runs for every variable, so it must be quick and run no code of the job's."""
    value = modules.read(place)
    is_function, is_as_imported = type(value) is FunctionType, history.is_as_imported(place, value)
    if references.is_definition(value) and not (is_function and _keeps_data(value)):
        return None
    data = [it for it, _ in slots_of(place)]
    objects = [*reach.objects_in(data, (), Data()).values()]
    kinds = {id(type(it)): type(it) for it in objects}
    if len(objects) > _MOST_OBJECTS:
        raise OverflowError
    if kinds.keys() <= _CONTAINERS and references.homes().keys() & map(id, objects) <= {id(value)}:
        pickle.dump(data if is_function else value, file := _LimitedFile(), protocol=5)
        return file.getvalue(), is_as_imported, ()
    if not all(map(_is_plain, kinds.values())) or sum(map(libraries.size_in_bytes, objects)) > _MOST_BYTES:
        return None
    places = {} if is_function else filling.own_place(place, value)
    copy, _ = copies.dump_with_globals(data if is_function else value, places, True, _LimitedFile)
    if copy.handles or copy.has_script_code:
        return None
    return copy.data, is_as_imported, streams.entropies_among(objects)


def _keeps_data(function: FunctionType) -> bool:
    defaults = *(function.__defaults__ or ()), *(function.__kwdefaults__ or {}).values()
    return bool(function.__closure__ or vars(function)) or not ATOMS.issuperset(
        id(type(it)) for it in defaults
    )


def _is_plain(kind: type) -> bool:
    """Whether all that its instances depend on is in their pickles."""

    def is_plain_base(base: type) -> bool:
        if modules.is_job(module := module_of(base)):
            return reach.PICKLING_METHODS.union(["__del__"]).isdisjoint(namespace_of(base))
        package = module.partition(".")[0].lstrip("_")
        return package in built_in_declarations.OF_PLAIN_OBJECTS

    return all(map(is_plain_base, peek(kind, "__mro__")))


def _has_code(value: object) -> bool:
    return any(
        type(it) in (FunctionType, reach.Cached) for it in reach.objects_in([value], (), Data()).values()
    )


class Record:
    """The driver's copies, and its verdicts on their variables."""

    def __init__(self) -> None:
        self._copies, self._size = Copies(), 0
        self._last: Digests = {}
        self._too_large = set[Place]()
        self._running = set[CodeType]()
        """The script's code that has made calls, such as `main`. That is the program, and no task."""
        self._code: tuple[object, JobCode] | None = None

    def note(self, now: Digests) -> None:
        self._running.update(running_code())
        for key, copy in copies_of(now, self._last, self._too_large).items():
            self._size += len(copy[0]) - len(self._copies.pop(key, (b"",))[0])
            self._copies[key] = copy
        while self._size > _MOST_KEPT_BYTES:
            self._size -= len(self._copies.pop(next(iter(self._copies)))[0])
        self._last = now

    def answer(self, module: str, path: str, digest: int, has_a_copy: bool) -> tuple[Verdict, object] | None:
        copy = self._copies.get(((module, path), digest))
        if sightings.folder is not None and _has_code(modules.read((module, path))):
            sightings.record("has code", f"{module}.{path}")
        if copy is None and not has_a_copy:
            return None
        cells = script_globals().get("_ih", ())
        stamp = history.time, modules.version, declarations.version, len(cells), len(self._running)
        if self._code is None or self._code[0] != stamp:
            self._code = stamp, JobCode(self._running, cells)
        return self._code[1].verdict_on((module, path)), copy and (copy[0].hex(), *copy[1:])


record = Record()
