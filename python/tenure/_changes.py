"""A caller's changes to its modules, such as `config.RATE = 0.05`, travel with its functions.

A variable travels if it has changed since the import, and the code that the caller has sent can reach it. So
a driver's own counters, results and connections stay where they are.

**Tasks with different changes never share a worker.** Otherwise what a module has worked out and cached in a
base run would be there in the stressed one.
"""

import contextlib
import copy
import functools
import importlib
import inspect
import math
import sys
import threading
import warnings
import weakref
from collections import Counter, defaultdict, deque
from collections.abc import Callable, Iterable
from itertools import groupby
from types import FunctionType, NoneType
from typing import Any, NamedTuple

from tenure import (
    _classes,
    _globals,
    _inheritance,
    _loaders,
    _modules,
    _parts,
    _pickling,
    _reach,
    _task_imports,
)
from tenure._native import ObjectRef, checksum, unpickle
from tenure._reach import Variable
from tenure._summaries import is_data_of, reading_tables_once, registry_of, summary_of
from tenure._watch import Watch, slots_of

_LARGEST_LOADED_BYTES = 16 << 20
"""A larger value is left to the worker if the task's code would load it, unless the script has set it."""
_MANY_VERSIONS = 100
_LONG = 1000
_TABLE_BYTES = 1 << 20
_DEEPEST_ENTRY = 4
_WATCH_LIFE_S = 5
_COLLECTIONS = list, set, deque
_WITH_NUMBERS = {"datetime", "decimal", "fractions"}


class Changes(NamedTuple):
    group: int
    """The workers that have them. It is the same for equal changes."""
    layers: tuple[tuple[bytes, list[ObjectRef[Any]]], ...]
    """Pickled steps: the driver's, and then those of each task on the way down to this call."""


class _Assignment(NamedTuple):
    variable: Variable
    callers_file: str
    value: object
    is_in_place: bool
    is_by_imports: bool
    is_parted: bool
    """Then the worker's own value will not do even if it is equal."""


class _Imports(NamedTuple):
    """The reached modules that use a changed one."""

    before: list[str]
    """These must not see the changes as they are imported, since here they did not."""
    after: list[str]
    """These must."""
    late: dict[str, _task_imports.Found]
    """The others, which a worker imports only if some code turns out to."""
    draws: dict[str, dict[str, object]]


class _Entries(NamedTuple):
    """Part of a dict or an object. The worker keeps its own locks, connections and generators in it."""

    entries: dict[Any, object]
    is_needed: bool = False
    """Whether it is the job's own data, so that a worker which has none there must not pass over it."""
    length: int | None = None
    """If it stands for a list, a set or a deque."""


class _Keys(NamedTuple):
    """Of a dict that tasks only add to, as `COUNTS[key] += 1` does. That needs the key, but not its value."""

    entries: dict[Any, object]


class _Incomplete(_inheritance._Unusable):
    """Stands for a collection that lacks the caller's objects. A task's own may enter and leave it."""

    def _ignore(self, item: object) -> None:
        pass

    add = append = discard = remove = _ignore


class _Deleted:
    pass


class _Unsent(NamedTuple):
    why: str


class _Packed(NamedTuple):
    value: object
    size: int
    checksum: object


inherited: Changes | None = None
"""Those of this worker's group."""


class Caller:
    """A driver, or one task."""

    def __init__(self, is_task: bool) -> None:
        self.reach = _reach.Reach()
        self.changes = inherited
        self._is_task = is_task
        self._lock = threading.RLock()
        self._explored = 0
        """How many names had been reached when `changes` was worked out."""
        self._watch = Watch()
        self._checksums: dict[Variable, object] = {}
        self._last_imports = _Imports([], [], {}, {})
        self._links: list[_parts.Link] = []
        self._behind: set[int] = set()
        """By `id`, the large logs and caches that do not travel, and so need no watching."""
        self._versions = 0
        self._will_forget = False

    def is_explored(self) -> bool:
        return len(self.reach.names) == self._explored

    def update(self, is_thorough: bool = False) -> None:
        """Sets `changes`. Unless `is_thorough`, it trusts the watch."""
        if not is_thorough and self._is_current():
            return
        with self._lock:
            if not is_thorough and self._is_current():  # Another thread has done it.
                return
            watch, explored, count, is_first = self._watch, self._explored, None, True
            while count != len(self.reach.names):  # Pickling a changed value may add names.
                if explored != len(self.reach.names) or watch.has_changed():
                    watch = self._explore()
                count, behind = len(self.reach.names), self._behind
                self._publish(self._changed())
                if is_first and behind != self._behind:
                    explored, count, is_first = -1, None, False  # The watch has the wrong large values.
            # Only now, or another thread would take the old changes for current.
            self._watch, self._explored = watch, count

    def _explore(self) -> Watch:
        watch = self.reach.explore()
        skipped = set(self._behind)
        for variable in self.reach.variables:
            if id(value := variable.read()) in self._behind and type(value) is dict:
                watch.add_length(value)
            elif self._is_task and _is_workers_table(variable):
                skipped.add(id(value))
        watch.start(_summary_of, skipped)
        return watch

    def _is_current(self) -> bool:
        return self.is_explored() and not self._watch.has_changed()

    def _forget_soon(self) -> None:
        """The watch refers to the variables' values, and must not keep a dropped handle or view for long."""
        if not self._is_task and not self._will_forget:
            timer = threading.Timer(_WATCH_LIFE_S, _forget, [weakref.ref(self)])
            timer.name, timer.daemon = "tenure-watch", True
            with contextlib.suppress(RuntimeError):  # There is no thread to be had.
                timer.start()
                self._will_forget = True

    def forget(self) -> None:
        with self._lock:
            self._explored, self._watch = -1, Watch()
            self._will_forget = False

    def _publish(self, changed: dict[Variable, _Packed]) -> None:
        parted = {it for it in changed if _parts.is_parted(it) and not _is_by_imports(it)}
        checksums: dict[Variable, object] = {key: (it.checksum, key in parted) for key, it in changed.items()}
        # An assigned variable arrives in one pickle with its holders, or is left as the worker has it.
        originals = list(filter(_is_original, self.reach.variables)) if changed else []
        imports, links = self._imports(changed), _parts.links_from(changed, originals)
        if (checksums, imports, links) == (self._checksums, self._last_imports, self._links):
            return
        steps = [
            _Assignment(
                it,
                _globals.file_of(it.module),
                packed.value,
                _is_original(it),
                _is_by_imports(it),
                it in parted,
            )
            for it, packed in changed.items()
        ]
        before = inherited or Changes(0, ())
        group = int(checksum(repr((before.group, checksums, imports, links)).encode())[:16], 16)
        layers = *before.layers, _pickling.freeze((imports, steps, links), _is_original)
        self.changes = Changes(group, layers) if steps or imports.draws else inherited
        different = {it for it in self._checksums | checksums if self._checksums.get(it) != checksums.get(it)}
        self._checksums, self._last_imports, self._links = checksums, imports, links
        self._versions += bool(different)
        if different and self._versions == _MANY_VERSIONS:
            module, path = min(different)
            warnings.warn(
                f"This program keeps changing {'.'.join([module, *path])}, which its tasks' code mentions. "
                "Each new value needs new workers, which is slow. Pass it as an argument instead.",
                stacklevel=1,
            )

    def _imports(self, changed: dict[Variable, _Packed]) -> _Imports:
        records = _modules.records.copy()
        users = _inheritance._with_dependents({it.module for it in changed}, records) if changed else ()
        homes = {it.module for it in changed}
        reached = [it for it in records if it in users and (it in homes or self.reach.is_reached(it))]
        before = [name for name in reached if not records[name].follows_a_change and records[name].marks]
        after = {name for name in reached if records[name].follows_a_change}
        # Nobody saw which changes an import that came before tenure's had found.
        others = (it for it in records if it in users and it not in reached and records[it].snapshots[1:])
        # With every module that follows a change, each of the driver's later imports would need new workers.
        late = [it for it in others if not records[it].follows_a_change or self.reach._is_named(it)]
        found = _task_imports.found_by(late, [it for it in changed if not _is_by_imports(it)])
        draws = {} if self._is_task else _task_imports.draws_of(filter(self.reach.may_import, records))
        in_order = [name for name in sys.modules.copy() if name in after] if after else []
        return _Imports(before, in_order, found, draws)

    @reading_tables_once()
    def _changed(self) -> dict[Variable, _Packed]:
        """In the order in which their modules' imports ended."""
        variables = [it for it in self.reach.variables if not self._is_log(it)]
        changed = {it for it in variables if _is_changed(it, is_thorough=not self._is_task)}
        left_out: list[object] = []
        packed = self._pack_all(changed, left_out)
        logs = self.reach.variables.keys() - variables
        if held := {it.variable for it in _parts.links_from(packed, logs)}:  # Tasks read them through others.
            variables, logs = variables + list(held), logs - held
            changed |= {it for it in held if _is_changed(it, is_thorough=not self._is_task)}
            packed = self._pack_all(changed, left_out)
        homes = {it.module for it in packed}
        if stale := {it for it in _not_reproduced(packed) if it in homes or self.reach.is_reached(it)}:
            packed = self._pack_all(changed | {it for it in variables if it.module in stale}, left_out)
        behind = self.reach.variables.keys() - variables | changed - packed.keys()
        large = filter(_is_large, [*(it.read() for it in behind), *left_out])
        self._behind = set(map(id, large)) - {id(it.read()) for it in packed}
        tables = (it for it in sorted(logs) if type(it.read()) is dict and not self._is_task)
        keys = {it: _pack_keys(it.read()) for it in tables if _is_changed(it, is_thorough=True)}
        return packed | {variable: it for variable, it in keys.items() if it is not None}

    def _is_log(self, variable: Variable) -> bool:
        """The tasks only add to it, so no result depends on it. Sending it would take a worker per call."""
        if not self.reach.is_only_added_to(variable):
            return False
        if type(variable.read()) in (int, float):
            return True
        self._forget_soon()
        if type(log := variable.read()) not in (list, dict, deque, Counter, defaultdict):
            return False
        # In `TABLES[key].append(x)`, the method of any other class may return something that depends on it.
        kinds = set(map(type, log.values() if isinstance(log, dict) else log)) - {list, deque}
        return _is_original(variable) and not any(hasattr(it, "append") for it in kinds)

    def _pack_all(self, changed: set[Variable], left_out: list[object]) -> dict[Variable, _Packed]:
        """It adds to `left_out` the values of the attributes that stay behind."""
        if not changed:
            return {}
        self._forget_soon()
        changed, left = set(changed), set[Variable]()
        for loader in list(_loaders.among(self.reach, changed)):
            sizes = {it: _size_if_whole(it.read()) for it in loader.written | loader.given}
            if self._is_task:
                left.update(sizes)
            elif (behind := _left_by(loader, sizes, changed)) is not None:
                left.update(behind)
            else:
                changed.update(sizes)
        objects, attributes = self._caches()
        caches = (it for it in changed if id(it.read()) in objects or it.path[-1] in attributes)
        # The handles in a driver's own registry would be held for as long as the workers live.
        left.update(it for it in caches if self._is_task or _may_have_handles(it.read()))
        order = {name: index for index, name in enumerate(sys.modules.copy())}
        in_order = sorted(changed - left, key=lambda it: (order.get(it.module, 0), it))
        in_order = [it for it in in_order if not _is_for_one_process(it)]
        packer = _Packer(self.reach, self._is_task, attributes if self._is_task else set(), left_out)
        return {it: packed for it in in_order if (packed := packer.pack(it)) is not None}

    def _caches(self) -> tuple[set[int], set[str]]:
        """The objects and the attributes that the reached code writes to.

        They differ after every task, so a parent that passed them on would always need new workers.
        """
        objects, attributes = set[int](), set[str]()
        for function in self.reach.functions.values():
            namespace, uses = function.__globals__, _reach.uses_in(function.__code__)
            objects.update(id(namespace[name]) for name in uses.filled if name in namespace)
            if function.__name__ in self.reach.names and function.__name__[:2] != "__":
                attributes |= uses.attributes
        return objects, attributes


caller: Caller | None = None
"""A task has one from its first call on, if its worker has any of the job's modules."""


def _forget(reference: "weakref.ref[Caller]") -> None:
    if (known := reference()) is not None:
        known.forget()


def _left_by(
    loader: _loaders.Loader, sizes: dict[Variable, float], changed: set[Variable]
) -> set[Variable] | None:
    """The variables that a worker is to load for itself, or `None` if all the loader's travel together."""
    size = sum(sizes.values())
    if not loader.is_for_one_process and size <= _LARGEST_LOADED_BYTES:
        return None
    left = loader.written | {it for it in loader.given if _LARGEST_LOADED_BYTES < sizes[it] < math.inf}
    # A flag or a set may stand for an effect that the script has had by itself.
    data = (it for it in left & changed if size < math.inf and type(it.read()) not in (bool, set))
    chosen = set(filter(_loaders.is_set_by_the_script, data))
    return left - chosen if loader.is_for_one_process or not chosen else None


def _summary_of(values: list[object]) -> object:
    """It sees what `_is_changed` does. A generator would stay behind."""
    return summary_of([it for it in values if not _pickling.is_generator(it)], _modules.records)


def _is_large(value: Any) -> bool:
    is_long = type(value) in (dict, *_COLLECTIONS) and len(value) > _LONG
    return is_long or not summary_of(value, _modules.records).is_small


def _is_workers_table(variable: Variable) -> bool:
    """A large value that the import made. A task does not pass on its changes to one (W42)."""
    marks = _modules.records[variable.module].marks or {}
    is_large = _is_original(variable) and marks[variable.path].summary.size > _TABLE_BYTES
    return is_large and not _is_changed(variable, is_thorough=False)


def _may_have_handles(value: object) -> bool:
    with contextlib.suppress(Exception):
        return bool(_pickling.dump_value(value, _pickling.FunctionPickler)[2])
    return True


def set_caller(new: Caller | None) -> None:
    global caller
    caller, _pickling.reach = new, None if new is None else new.reach


def current() -> Changes | None:
    return inherited if caller is None else caller.changes


def _is_changed(variable: Variable, is_thorough: bool) -> bool:
    record = _modules.records.get(variable.module)
    if record is None or record.marks is None or not _modules.is_loaded(variable.module):
        return False
    if record.predates_tenure:
        _modules.compare_with_source(variable.module)
    if not _is_original(variable):
        return variable.path in record.changes or _modules.mark_now(*variable) != record.marks.get(
            variable.path
        )
    summary = record.marks[variable.path].summary
    if variable.path in record.changes or _parts.is_parted(variable):
        return True
    return (is_thorough or summary.is_small) and summary_of(variable.read(), _modules.records) != summary


def _is_original(variable: Variable) -> bool:
    """Whether it is still the object that the import made."""
    if (record := _modules.records.get(variable.module)) is None:
        return False
    mark, change = (record.marks or {}).get(variable.path), record.changes.get(variable.path)
    return mark is not None and mark.is_of(variable.read()) and (change is None or change.is_in_place)


def _is_for_one_process(variable: Variable) -> bool:
    """Such as `PID = os.getpid()`, which stays behind even if the rest of its module travels."""
    record = _modules.records.get(variable.module)
    if record is None or not record.follows_a_change:
        return False
    return _loaders.is_made_for_one_process(variable, record) and not _is_changed(variable, is_thorough=False)


def _is_by_imports(variable: Variable) -> bool:
    change = _modules.records[variable.module].changes.get(variable.path)
    return change is not None and change.is_by_imports


def _not_reproduced(sent: dict[Variable, _Packed]) -> set[str]:
    """The modules whose imports followed other changes than those that a worker will have made by then.

    All their variables travel. Any other module keeps what its import gives, such as the id of its process.
    """
    records = _modules.records.copy()
    followers = {name for name, record in records.items() if record.follows_a_change}
    pickled = _pickling.freeze(list(sent.values()), _is_original)[0] if followers else b""
    # Merely loading the changes might import one.
    if any(bytes([len(name) % 256]) + name.encode() in pickled for name in followers):
        return followers
    made = {it for it in sent if not _is_by_imports(it)}
    stale = {name for name in followers if not records[name].changes_found.keys() <= made}
    for module, variables in groupby(sent if followers else (), lambda it: it.module):
        if users := followers & _inheritance._with_dependents({module}, records) - {module}:
            now = {it: _modules.mark_now(*it) for it in variables}
            stale.update(name for name in users if not now.items() <= records[name].changes_found.items())
    return followers & _inheritance._with_dependents(stale, records) if stale else stale


def _size_if_whole(value: object) -> float:
    packed = _pack_value(value)
    return float("inf") if packed is None else packed.size


class _Packer:
    """Its methods return `None` for what is left to the worker."""

    def __init__(self, reach: _reach.Reach, is_task: bool, caches: set[str], left_out: list[object]) -> None:
        """`caches` are attributes that stay behind. It adds their values to `left_out`."""
        self._is_task, self._caches, self._left_out = is_task, caches, left_out
        functions = (it for it in reach.functions.values() if it.__name__ != "__init__")
        self._uses = [_reach.uses_in(it.__code__) for it in functions]

    def pack(self, variable: Variable) -> _Packed | None:
        if not variable.exists():
            return _Packed(_Deleted(), 0, None)
        value = variable.read()
        if not _is_original(variable):
            return None if _pickling.is_generator(value) else self._pack_new(variable.path[-1], value)
        if registry := registry_of(value):
            default: Any = registry[object]
            if inspect.unwrap(default) is inspect.unwrap(value) or _pack_value(default) is None:
                del registry[object]  # The worker keeps its own.
            return _pack_value(_inheritance._Registry(registry))
        return None if _is_definition(value) else self._pack_entries(variable.path[-1], value, _DEEPEST_ENTRY)

    def _pack_new(self, name: str, value: object) -> _Packed | None:
        """With a copy of a module's generator all workers would draw the same numbers.

        So one travels only inside an object that the tasks' own code cannot have put there.
        """
        try:
            with_generators = not any(name in it.assigned or name in it.attributes for it in self._uses)
            return _Packed(value, *_pickling.measure(value, with_generators))
        except Exception as error:
            return None if self._is_task else _Packed(_Unsent(str(error)), 0, "unsent")

    def _pack_entries(self, name: object, value: Any, depth: int, is_cache: bool = False) -> _Packed | None:
        is_cache = is_cache or self._is_task or any(name in it.filled | it.attributes for it in self._uses)
        entries = None if _pickling.is_generator(value) else _inheritance._entries_of(value)
        left_out = self._caches & entries.keys() if entries is not None and entries is not value else set()
        self._left_out += map(entries.get, left_out) if entries else ()
        whole = None if left_out else _pack_value(value)
        if whole is None and type(value) in _COLLECTIONS and not is_cache and any(map(_is_jobs_data, value)):
            return _Packed(_Entries({}, True, len(value)), 0, len(value))
        if whole is not None or not depth or not entries or _is_machinery(value):
            return whole
        keys = [key for key in list(entries) if _is_plain_key(key) and key not in left_out]
        each = {key: self._pack_entries(key, entries[key], depth - 1, is_cache) for key in keys}
        # A flag that says "connected" must stay behind with the connection.
        unsent = {key for key, it in each.items() if it is None}
        beside = {key for it in self._uses if not unsent.isdisjoint(it.attributes) for key in it.attributes}
        flags = {key for key in beside if type(entries.get(key)) is bool}
        packed = {key: it for key, it in each.items() if it is not None and key not in flags}
        values, checksums = ({key: it[field] for key, it in packed.items()} for field in (0, 2))
        is_needed = not is_cache and _is_jobs_data(value)
        return _Packed(_Entries(values, is_needed), sum(it.size for it in packed.values()), checksums)


def _pack_keys(table: dict[Any, Any]) -> _Packed | None:
    """Its checksum is the same until a key is added."""
    with contextlib.suppress(Exception):  # It contains itself, or cannot be pickled.
        keys, entries = _emptied(table, lambda it: None), _emptied(table, _to_add_to)
        size, _ = _pickling.measure(entries, with_generators=False)
        return _Packed(_Keys(entries), size, _pickling.measure(keys, with_generators=False)[1])
    return None


def _emptied(table: dict[Any, Any], empty: Callable[[Any], object]) -> dict[Any, object]:
    """It has no object of the job's, for which a worker would import a module that no task needs."""
    entries = ((key, it) for key, it in table.copy().items() if _is_of_a_library(key) and _is_addable(it))
    return {key: _emptied(it, empty) if type(it) is dict else empty(it) for key, it in entries}


def _is_of_a_library(value: Any) -> bool:
    if type(value) in (tuple, frozenset):
        return all(map(_is_of_a_library, value))
    if (module := str(type(value).__module__)) == "numpy":  # Like a frame, an array can hold any object.
        return hasattr(value, "dtype") and not value.dtype.hasobject
    if module.partition(".")[0] == "pandas":
        return type(value).__name__ in ("Period", "Timedelta", "Timestamp")
    return type(value) in (str, bytes, bool, int, float, complex, NoneType) or module in _WITH_NUMBERS


def _is_addable(value: Any) -> bool:
    if type(value) is defaultdict:
        return value.default_factory in (int, float, list)
    return type(value) in (dict, list, deque, Counter) or _is_of_a_library(value)


def _to_add_to(value: Any) -> object:
    """A handle would be held for as long as the workers live."""
    if type(value) is defaultdict:
        return defaultdict(value.default_factory)
    if type(value) in (str, list, tuple, deque, Counter):
        return type(value)()
    return value if type(value) in (int, float) or not _may_have_handles(value) else None


def _is_jobs_data(value: object) -> bool:
    """An object of the job's own, a model such as a distribution, or a pair that has one."""
    if type(value) is tuple:
        return any(map(_is_jobs_data, value))
    module = str(type(value).__module__)
    is_jobs = module == "__main__" or _classes.is_of_the_job(module)
    return (is_jobs or module.startswith(("scipy.", "sklearn."))) and not callable(value)


def _is_plain_key(key: Any) -> bool:
    """A copy of it finds the same entry."""
    if type(key) in (str, int) or key is None:
        return True
    if issubclass(type(key), tuple | frozenset):
        return all(map(_is_plain_key, key))
    with contextlib.suppress(Exception):
        is_by_value = isinstance(key, type) or type(key).__hash__ is not vars(object)["__hash__"]
        return is_by_value and _pack_value(key) is not None and bool(copy.deepcopy(key) == key)
    return False


def _is_machinery(value: object) -> bool:
    """Such as a pool of threads, which would wait for ever if it were told that one of them is idle."""
    module = str(type(value).__module__)
    return not isinstance(value, dict) and not is_data_of(module, _modules.records)


def _is_definition(value: object) -> bool:
    kinds = FunctionType, type, classmethod, functools.cached_property, property, staticmethod
    return issubclass(type(value), kinds) or type(value).__module__ == "tenure._remote"


def _pack_value(value: object) -> _Packed | None:
    if _loaders.is_output_or_input(value):
        return None
    with contextlib.suppress(Exception):
        return _Packed(value, *_pickling.measure(value, with_generators=False))
    return None


# The worker's side


def enter_group(group: int, layers: Any) -> None:
    """It comes first in a function's pickle. A worker serves one group, so only its first task has work."""
    global inherited
    if inherited is not None:
        return
    finders: list[_task_imports._Finder] = []
    for data, handles in layers:
        loaded = set(sys.modules)
        imports, steps, links = unpickle(data, None, handles)
        _inheritance._kept.append(steps)  # A copy's `__del__` would clean up what the caller still uses.
        for name in loaded.intersection(imports.after):
            raise RuntimeError(
                f"This node preloads {name}, which the caller imported after it had changed a module that "
                f"{name} uses. Do not preload it, or import it before that change."
            )
        finders.append(_task_imports.Drawing(imports.draws))
        finders[-1].go_first()
        for name in imports.before:
            _can_import(name)
        made = [it for it in steps if not it.is_by_imports]
        finders.append(late := _task_imports.TakingBack(imports.late, {it[0]: _parts_of(it) for it in made}))
        late.go_first()
        _assign_all(made, late.note)
        if [name for name in imports.after if _can_import(name)]:  # They may have added to a registry again.
            _assign_all(it for it in steps if it.is_in_place and not it.is_by_imports)
        _assign_all(it for it in steps if it.is_by_imports)
        for link in links:
            _parts.restore(link)
    inherited = Changes(group, layers)
    _globals.forget_imports()
    start_afresh()
    for finder in finders:
        finder.go_first()


def _parts_of(step: _Assignment) -> _task_imports.Parts | None:
    def inside(value: object) -> _task_imports.Parts:
        entries = value.entries if type(value) is _Entries else {}
        return {key: inside(it) for key, it in entries.items() if type(it) is _Entries}

    return inside(step.value) if step.is_in_place else None


def start_afresh() -> None:
    """This worker's modules count as unchanged from now on."""
    _modules.watch()
    for record in list(_modules.records.values()):
        record.changes.clear()
        record.predates_tenure = record.follows_a_change = False
    for name in list(_modules.records):
        _modules._note_end(name)


def _can_import(module: str) -> bool:
    """If it cannot be imported, no code here can read its variables either."""
    with contextlib.suppress(Exception, SystemExit):
        return bool(importlib.import_module(module))
    return False


def _assign_all(steps: Iterable[_Assignment], note: Callable[[Variable], None] = lambda _: None) -> None:
    for step in steps:
        if _can_import(step.variable.module):
            note(step.variable)
            _assign(step)


def _assign(step: _Assignment) -> None:
    """The worker's own object is kept if it can be, since others may refer to it."""
    variable, value = step.variable, _globals.moved(step.value, step.callers_file, step.variable.module)
    own, is_present = variable.read(), variable.exists()
    if type(value) is _Deleted:
        if is_present:
            delattr(variable.holder(), variable.path[-1])
    elif type(value) is _Unsent:
        if own is not None:  # A module that connects on first use starts with `None`.
            name = ".".join([variable.module, *variable.path])
            setattr(variable.holder(), variable.path[-1], _inheritance._Unusable(name, value.why, "the task"))
    elif type(value) is _inheritance._Registry:
        for kind, implementation in value.items():
            own.register(kind, implementation)
    elif type(value) is _Keys:
        _add_keys(own, value.entries)
    elif type(value) is _Entries:
        if (unusable := _assign_entries(own, value, ".".join([variable.module, *variable.path]))) is not None:
            setattr(variable.holder(), variable.path[-1], unusable)
    elif (
        _pickling.is_token(value) and not step.is_in_place
    ):  # It may be another sentinel that looks the same.
        setattr(variable.holder(), variable.path[-1], value)
    elif (
        is_present
        and not step.is_parted
        and _globals.are_equal(value, own)
        and _have_equal_attributes(value, own)
    ):
        return
    elif not (step.is_in_place and (_inheritance._refill(own, value) or _refill_slots(own, value))):
        setattr(variable.holder(), variable.path[-1], value)


def _have_equal_attributes(value: object, own: object) -> bool:
    attributes = _pickling.attributes_of_arrays_in(value)
    return not attributes or _globals.are_equal(attributes, _pickling.attributes_of_arrays_in(own))


def _add_keys(own: Any, sent: object) -> None:
    for key, it in sent.items() if type(own) is dict and type(sent) is dict and own is not sent else ():
        _add_keys(own.setdefault(key, it), it)


def _refill_slots(own: object, value: object) -> bool:
    names = slots_of(value) if type(own) is type(value) and not hasattr(value, "__dict__") else []
    for name in names:
        object.__setattr__(own, name, getattr(value, name))
    return bool(names)


def _assign_entries(own: Any, sent: _Entries, name: str) -> object:
    """Returns what is to take the place of `own`, if that lacks objects which the caller has added."""
    is_incomplete = type(own) in _COLLECTIONS and sent.length not in (None, len(own))
    if sent.is_needed and (own is _Deleted or is_incomplete):
        kind = _Incomplete if is_incomplete else _inheritance._Unusable
        return kind(name, "it has a part such as a lock or a random generator", "the task")
    if own is not _Deleted and (entries := _inheritance._entries_of(own)) is not None:
        for key, value in sent.entries.items():
            if type(value) is not _Entries:
                entries[key] = value
                continue
            unusable = _assign_entries(entries.get(key, _Deleted), value, f"{name}[{key!r}]")
            if unusable is not None:
                entries[key] = unusable
    return None
