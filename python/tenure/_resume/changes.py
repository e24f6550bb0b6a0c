"""What a call has changed among all that it can reach, so that a launch which skips it can do the same.

Otherwise the next call that runs would take the seeds that the skipped one took. Objects are changed in
place, since other variables may have them too. **A restoration counts only if every variable then has the
digest that it had after the real call.** If not, it is undone, and the function is called.
"""

import base64
import contextlib
import copy
import functools
import io
import itertools
import operator
import pickle
import sys
import warnings
from collections import Counter
from collections.abc import Callable, Collection, Container, Iterable, Iterator, Mapping
from typing import Any

from tenure._inspection import declarations, modules, reach
from tenure._interpreter.bytecode import names_in
from tenure._resume import draws, handles, values
from tenure._resume.digests import Digest, Marked, combine, global_generators, is_own
from tenure._resume.index import Changes
from tenure._resume.inputs import Reach
from tenure._resume.live_digests import LiveDigester
from tenure._resume.readings import Reading
from tenure._resume.uses import Use, uses_in
from tenure._state import filling

_MOST_BYTES = 64 << 10
"""The index has a patch for each name."""
_SETTINGS, _RESULT = "the settings", "the result"
IMPORT = "the import of "
ABSENT, ANYTHING = "absent", ""

_Key = tuple[object, int]
"""Finds an object of a variable in any launch: its token, and how many with that token come before it."""


def states_of(now: Reach) -> dict[str, str]:
    states = {name: it.digest.value + it.digest.code for name, it in now.readings.items()}
    return dict.fromkeys(now.variables.places, ABSENT) | states | {_SETTINGS: combine(now.settings).value}


def of_the_interpreter(now: Reach) -> dict[str, object]:
    """Its lists that the driver's code may change by name. A library's import may change them too."""
    names = set[str]().union(*(names_in(it.__code__) for it in now.variables.in_the_driver))
    lists: dict[str, object] = {}
    if names & {"filterwarnings", "resetwarnings", "simplefilter"}:
        lists["warnings.filters"] = list(warnings.filters)
    if names >= {"sys", "path"}:
        lists["sys.path"] = [*dict.fromkeys(sys.path)]
    return lists


def between(
    before: Reach, after: Reach, imports: Collection[str], others: Iterable[str], despite: Container[str]
) -> Changes | None:
    then, now, new_modules = states_of(before), states_of(after), tuple(f"{it}." for it in imports)
    changed = {}
    for name in sorted(now):
        old, new = before.readings.get(name), after.readings.get(name)
        if name in despite or (new and new.digest.unread and declarations.is_local(name)):
            continue
        if new and name.startswith(new_modules) and not after.may_have_changed(name):
            continue  # Any other counts as changed, since nothing was read between its import and its use.
        if (
            then.get(name, ABSENT) != now[name]
            or _has_other(old, new, "handles")
            or _has_other_objects(old, new)
        ):
            is_read = before.variables.uses.get(name) is not Use.ASSIGN
            changed[name] = [then.get(name, ABSENT) if is_read else ANYTHING, now[name]]
    unrestorable = {IMPORT + it: [ABSENT, "imported"] for it in imports if _imports_others(it, imports)}
    unrestorable |= {it: [ABSENT, "changed"] for it in others if it not in despite}
    changed |= unrestorable
    return Changes(changed, None if unrestorable else _dump(changed, before, after)) if changed else None


def _imports_others(module: str, new: Collection[str]) -> bool:
    """Whether it imports one of the job's older modules, with which a plugin may have registered itself."""
    namespace = modules.namespace_of(sys.modules.get(module))
    with contextlib.suppress(Exception):  # It has no code, as a namespace package has none.
        imported = uses_in(namespace["__loader__"].get_code(module)).modules_imported_from(
            namespace["__package__"]
        )
        return any(it in sys.modules and it not in new and is_own(it) for it in imported)
    return False


def mark_of(changes: Changes, after: Reach, result: object) -> Marked:
    """It stands for all that the call has left, with the values behind handles and the generators' states."""
    marks = [Marked(Digest(it)) for _, it in changes.variables.values()]
    for reading in filter(None, map(after.readings.get, changes.variables)):
        if any(it is result for it in reading.handles):  # Comparing would mean to wait for it.
            return Marked(handles.NOT_READY)
        states = draws.digests_of({str(at): it for at, it in enumerate(reading.generators)})
        marks += Marked(reading.digest), Marked(Digest(str(states))), *filter(None, [reading.marked])
    return handles.merge(marks)


def restore(changes: Changes, names: Collection[str], before: Reach, read: Callable[[], Reach]) -> bool:
    """Whether these variables are now as the call left them. Otherwise nothing has changed."""
    if changes.patch is None:
        return False
    with contextlib.ExitStack() as undoing, contextlib.suppress(Exception):  # Whatever a class's hook raises.
        readings = {
            name: it for name, it in before.readings.items() if name in names or name not in changes.variables
        }
        assigned, patches = load(changes.patch, readings)
        # Two variables may share an object, so all patches are read against what it has now.
        for target, contents in [(it, _patched(it, patch)) for name, it, patch in patches if name in names]:
            undoing.callback(_fill, target, _contents_of(target))
            _fill(target, contents)
        for name in assigned.keys() & names:
            place, old = before.variables.places[name]
            undoing.callback(place.write, old)
            place.write(assigned[name])
        now = states_of(read())
        if all(now.get(it, ABSENT) == changes.variables[it][1] for it in names):
            undoing.pop_all()
            return True
    return False


def dump(value: object, before: Reach, after: Reach | None = None, result: object = None) -> str | None:
    """`None` if it has no pickle, or has a new object that a variable of `after` has too."""
    shared = {key for it in (after.readings.values() if after else ()) for key in it.mutable_objects()}
    try:
        _Pickler(file := _SmallFile(), before.readings, shared, result).dump(value)
    except Exception:  # Whatever a reducer raises.
        return None
    return base64.b64encode(file.getvalue()).decode()


def load(dumped: str, readings: Mapping[str, Reading], result: object = None) -> Any:
    return _Unpickler(base64.b64decode(dumped), readings, result).load()


def _has_other(old: Reading | None, new: Reading | None, *lists: str) -> bool:
    """A digest is the same for every handle, and for every generator."""
    return any(getattr(old, it, []) != getattr(new, it, []) for it in lists)


def _has_other_objects(old: Reading | None, new: Reading | None) -> bool:
    """Nor does it show which of two equal objects something has."""
    is_rebound = old and new and old is not new and old.references_to(old) != new.references_to(old)
    return bool(is_rebound) or _has_other(old, new, "generators")


def _has_changed_what_it_dropped(old: Reading, new: Reading | None) -> bool:
    """The script may still have such an object, and no check of a restoration would see it."""
    digester = LiveDigester("", False, None, {} if old.chunks else None)
    dropped = [it for key, it in old.mutable_objects().items() if new is None or key not in new.objects]
    digester.digest(dropped)
    now = digester.objects_of(dropped)
    return any(id(it) not in now or now[id(it)][1] != old.objects[id(it)][1] for it in dropped)


def _dump(names: Collection[str], before: Reach, after: Reach) -> str | None:
    assigned, patches = {}, list[tuple[str, object, object]]()
    try:
        for name in names:
            old, new = before.readings.get(name), after.readings.get(name)
            if _has_other(old, new, "handles") or (old and _has_changed_what_it_dropped(old, new)):
                return None
            if new and name in before.variables.places and (old is None or old.value is not new.value):
                assigned[name] = new.value
            if old and new:
                patches += ((name, it, _patch_for(it, old)) for it in _changed_objects(old, new))
    except Exception:  # Whatever a reducer raises.
        return None
    return dump((assigned, patches), before)


def _changed_objects(old: Reading, new: Reading) -> Iterator[object]:
    holders = old.mutable_objects() if _has_other_objects(old, new) else {}
    for key, (it, token) in old.objects.items():
        if key in new.objects and new.objects[key][1] != token:
            yield from [it] if _is_plain(it) or filling._is_array(it) or hasattr(it, "__setstate__") else []
        elif key in holders and _is_plain(it):
            yield it


def _is_plain(value: object) -> bool:
    """Whether all its state is in its items and attributes."""
    kind = type(value)
    has_a_way = hasattr(kind, "__setstate__") and not is_own(kind.__module__)
    return not has_a_way and not reach.is_code(kind) and filling._is_container(kind)


def _contents_of(value: Any) -> Any:
    if _is_plain(value) or filling._is_array(value):
        return filling.shallow_copy(value)
    return copy.copy((*value.__reduce_ex__(5), None)[2])


def _fill(value: Any, contents: object) -> None:
    if isinstance(contents, filling.Contents):
        filling.fill(value, contents)
    elif contents is not None:
        value.__setstate__(contents)


def _patch_for(value: Any, old: Reading) -> object:
    """That of a long list or dict has only the items between an unchanged start and an unchanged end."""
    if not isinstance(now := _contents_of(value), filling.Contents):
        return now
    items, start, end = now.items, 0, 0
    if (then := old.items.get(id(value))) is not None:
        views = [(then, value)] + ([(then.values(), value.values())] if type(value) is dict else [])
        start = min(_common_start(*it) for it in views)
        end = min(len(then) - start, len(value) - start, *(_common_start(*map(reversed, it)) for it in views))
        items = items[start : len(items) - end]
    return start, end, items, now.attributes, {it.__name__: each for it, each in now.slots.items()}


def _patched(value: object, patch: Any) -> object:
    if not isinstance(now := _contents_of(value), filling.Contents):
        return patch
    start, end, items, attributes, slots = patch
    if start or end:
        items = [*now.items[:start], *items, *now.items[len(now.items) - end :]]
    return filling.Contents(items, attributes, {getattr(type(value), name): it for name, it in slots.items()})


def _common_start(*sequences: Iterable[object]) -> int:
    return sum(itertools.takewhile(bool, map(operator.is_, *sequences)))


def _keys_of(reading: Reading) -> dict[int, _Key]:
    keys, counts = {}, Counter[object]()
    for key, (_, token) in reading.objects.items():
        keys[key] = token, counts[token]
        counts[token] += 1
    return keys


def _may_share_its_state(obj: Any) -> bool:
    package = reach.package_of(type(obj))
    if issubclass(type(obj), getattr(sys.modules.get("numpy"), "ndarray", ())):
        return obj.base is not None
    if package in ("numpy", "random"):
        return any(
            obj is it or obj is getattr(it, "_bit_generator", None) for it in global_generators().values()
        )
    return package == "pandas" and not reach.is_constant(type(obj))


class _SmallFile(io.BytesIO):
    def write(self, data: Any, /) -> int:
        if self.tell() + memoryview(data).nbytes > _MOST_BYTES:
            raise pickle.PicklingError("it is too large")
        return super().write(data)


class _Pickler(values.Pickler):
    """An object that was there before the call goes by its key. The call's own handle has one too."""

    def __init__(
        self, file: io.BytesIO, readings: Mapping[str, Reading], shared: Container[int], result: object
    ) -> None:
        super().__init__(file)
        self._shared, self._result = shared, result
        self._readings, self._keys_of = readings, functools.cache(_keys_of)

    def persistent_id(self, obj: object) -> object:
        if obj is self._result is not None:
            return _RESULT
        for name, reading in self._readings.items():
            if id(obj) in reading.objects:
                return name, *self._keys_of(reading)[id(obj)]
        if id(obj) in self._shared or _may_share_its_state(obj):
            raise pickle.PicklingError("a copy of it would not do")
        return None


class _Unpickler(pickle.Unpickler):
    def __init__(self, data: bytes, readings: Mapping[str, Reading], result: object) -> None:
        super().__init__(io.BytesIO(data))
        self._result = result
        self._readings, self._objects = readings, dict[str, dict[_Key, object]]()

    def persistent_load(self, pid: Any) -> object:
        if pid == _RESULT:
            return self._result
        if (reading := self._readings.get(name := pid[0])) is None:
            return None  # That variable is not being restored.
        if name not in self._objects:
            self._objects[name] = {key: reading.objects[at][0] for at, key in _keys_of(reading).items()}
        return self._objects[name][pid[1:]]
