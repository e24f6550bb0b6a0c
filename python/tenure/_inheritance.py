"""A new worker repeats what the program has done to its modules, which `_modules` has recorded.

It makes each change as it imports the module (`_replay`), and imports at once only what it must. Only
changes are sent, so what a module works out from its own machine, such as a path, stays right.
"""

import contextlib
import copy
import enum
import functools
import gc
import importlib
import re
import sys
from collections import deque
from collections.abc import Callable, Iterator
from types import BuiltinFunctionType, FunctionType, MethodType, ModuleType
from typing import Any, NamedTuple, NoReturn

from tenure import (
    _globals,
    _import_context,
    _import_reads,
    _links,
    _loaders,
    _modules,
    _native,
    _pickling,
    _reach,
    _replay,
)
from tenure._modules import Record, Variable
from tenure._summaries import numbers_of, registry_of
from tenure._writable import Reducer

Pack = Callable[[object, Reducer | None], object]
"""Pickles a value. What it returns arrives as the function that loads it."""

_MISSING: Any = object()
_CODE = type, BuiltinFunctionType, FunctionType, ModuleType, enum.Enum
_OF_EACH_WORKER = {"default_rng", "empty", "empty_like", "random"}
"""What these make differs from the caller's anyway, and workers must not share their draws."""


class _Deleted(NamedTuple):
    pass


class _Registry(dict[type, object]):
    """Stands for a function under `singledispatch`, of which the worker has its own."""


class _Unsent(NamedTuple):
    why: str
    entries: dict[Any, Any] | None
    """Those of a dict or an object, each packed by itself."""


class _Assignment(NamedTuple):
    variable: Variable
    value: Any
    """What a `Pack` returns, `_Deleted` or `_Unsent`."""
    is_in_place: bool
    is_by_imports: bool = False
    is_correction: bool = False
    """Whether it is what an import made from a value that the worker cannot be given."""


class _Subclasses(NamedTuple):
    """The script's, for code that looks for them."""

    packed: list[Any]


class _Beginning(NamedTuple):
    modules: list[str]
    """To import at once."""


Step = _Beginning | _replay.Import | _Assignment | _Subclasses | _links.Link


# The caller's side


def steps_to_repeat(pack: Pack, *, is_fork: bool = True) -> list[Step]:
    """Unless `is_fork`, imports see the final environment and directory, as in a process that is spawned."""
    records = {name: it for name, it in _modules.records.copy().items() if _modules.is_loaded(name)}
    _modules.look(records, is_thorough=True)
    for name, record in records.items():
        record.is_program |= record.marks is None
        if record.predates_tenure:
            _modules.compare_with_source(name)
    changed = {name for name, record in records.items() if record.changes}
    subclasses = _subclasses(records)
    bases = {base.__module__ for kind in subclasses for base in kind.__bases__} & records.keys()
    imports = {name: record.snapshots for name, record in records.items() if len(record.snapshots) == 2}
    contexts = _import_context.contexts_of(imports, lambda it: records[it].source(), is_fork=is_fork)
    changed |= bases
    if not changed and not subclasses and not contexts:
        return []
    repeated = _with_dependents(changed, records)
    at_once = _with_dependents(bases, records) | ({*repeated, *contexts} & _needed_at_once(records))
    first = [name for name, record in records.items() if name in at_once and not record.is_program]
    packer, steps, made = _Packer(records, repeated, pack), list[Step]([_Beginning(first)]), {}
    for name, record in records.items():
        for (module, path), version in record.earlier.copy().items():
            if module in changed:
                now = (records[module].marks or {}).get(path)
                value = packer.pack((module, path), *[] if version.mark == now else version.copies)
                steps.append(_Assignment((module, path), value, version.is_in_place))
                made[module, path] = bool(now and version.mark and now.id == version.mark.id)
        if (name in repeated or name in contexts) and not record.is_program:
            steps.append(
                _replay.Import(
                    name, contexts.get(name, _import_context.Context(range(0), {})), name in repeated
                )
            )
    # Those above are made again, since an import may have added to them what they had already.
    packer.packed.clear()
    is_whole = not any(records[name].is_program and records[name].marks is not None for name in repeated)
    last = [
        _Assignment(
            (name, path),
            packer.pack((name, path)),
            made.get((name, path)) or change.is_in_place,
            change.is_by_imports and is_whole,
        )
        for name, record in records.items()
        for path, change in record.changes.copy().items()
    ]
    # A late import would take it back, and with it the connection that the initializer has made in its place.
    last = [it for it in last if not (made.get(it.variable) and _is_left_to_the_worker(it.value))]
    last += packer.corrections(_made_of_lost_values(records))
    steps.append(_Subclasses([pack(it, None) for it in subclasses if it.__module__ == "__main__"]))
    return steps + sorted(last, key=lambda step: not step.is_in_place) + packer.links(last)


def _made_of_lost_values(records: dict[str, Record]) -> dict[str, set[str]]:
    """By module, the names that its import may have worked out from one. The others stay the worker's own."""
    readers = _readers_of_lost_values(records)
    modules, found = _with_dependents(set(readers), records), dict[str, set[str]]()
    made = set[str]().union(*readers.values())
    for name in (
        it for it in sys.modules.copy() if it in modules
    ):  # An import ends after those that it uses.
        data = {path[-1] for path, it in _modules.variables_of(name) if not issubclass(type(it), _CODE)}
        for read, stored in _import_reads.statements_of(name):
            if not made.isdisjoint(read) and _OF_EACH_WORKER.isdisjoint(read):
                made |= stored | (read & data)  # It may also have filled what it reads.
        found[name] = made & data - _shared_with_defaults(name)
    return found


def _shared_with_defaults(module: str) -> set[str]:
    """Replacing such a variable would make two objects of one."""
    variables = [(path[-1], it) for path, it in _modules.variables_of(module)]
    defaults = {id(each) for _, it in variables if type(it) is FunctionType for each in _reach._defaults(it)}
    return {name for name, it in variables if id(it) in defaults and _reach.has_identity(it)}


def _readers_of_lost_values(records: dict[str, Record]) -> dict[str, set[str]]:
    """Their imports read values that were too large to copy, and that the program has changed again since."""
    found = {}
    for name, record in records.items():
        lost = {
            (module, path)
            for (module, path), mark in record.changes_found.items()
            if module in records and mark is not None and not mark.summary.is_small
            if mark != (records[module].marks or {}).get(path)
            if not records[module].changes.get(path, _modules.Change(True, True)).is_by_imports
        }
        with contextlib.suppress(Exception):  # Its source has been edited.
            read = _reach.variables_read_by_import(record.source(), vars(sys.modules[name])) if lost else ()
            is_imported = any(f"{module}.{path[0]}" in record.imported_names() for module, path in lost)
            if is_imported or not lost.isdisjoint(read):
                found[name] = {path[-1] for _, path in lost}
    return found


def _is_left_to_the_worker(packed: object) -> bool:
    return isinstance(packed, _Unsent) and packed.entries is None


def _needed_at_once(records: dict[str, Record]) -> set[str]:
    """Plugins, which no call names. And what a thread may import, lest others see earlier values."""
    found, order = set(), {name: number for number, name in enumerate(records)}
    last_plugins = {home: name for name, record in records.items() for home in record.plugs_into}
    for home, plugin in last_plugins.items():  # What a plugin does cannot be taken back for earlier imports.
        found |= {it for it in _with_dependents({home}, records) if order.get(it, 0) < order[plugin]}
    found |= {name for name, record in records.items() if record.plugs_into}
    for record in (_record_of_main(), *records.values()):
        if b"Thread" in (source := record.source()):
            lines = b" ".join(re.findall(rb"(?m)^[ \t].*\bimport(?:_module)?\b.*", source)).decode(
                errors="replace"
            )
            words = set(re.findall(r"\w+", lines))
            found |= {name for name in records if name.rpartition(".")[2] in words}
    return found


def _record_of_main() -> Record:
    return Record(getattr(sys.modules.get("__main__"), "__file__", None) or "")


def _subclasses(records: dict[str, Record]) -> list[type]:
    """If the program uses `__subclasses__`, then to define one changes the module of its base."""
    if not any(b"__subclasses__" in record.source() for record in (_record_of_main(), *records.values())):
        return []
    owners = ["__main__", *records]
    values: list[Any] = [it for name in owners for _, it in _modules.variables_of(name)]
    bases = (it for it in values if issubclass(type(it), type) and it.__module__ in owners)
    found: dict[int, type] = {id(it): it for base in bases for it in type.__subclasses__(base)}
    return [
        kind
        for kind in found.values()
        if kind.__module__ == "__main__" or any(base.__module__ != kind.__module__ for base in kind.__bases__)
    ]


def _with_dependents(changed: set[str], records: dict[str, Record]) -> set[str]:
    """Their imports may have read the values of the time, or have made the changes."""
    users: dict[str, list[str]] = {}
    for name in records:
        for used in _modules.uses_of(name):
            users.setdefault(used, []).append(name)
    found, waiting = set(), list(changed)
    while waiting:
        if (name := waiting.pop()) not in found:
            found.add(name)
            waiting += users.get(name, [])
    return found


class _Packer:
    """An object that an unchanged variable has too is sent as its name, so that it stays one object."""

    def __init__(self, records: dict[str, Record], repeated: set[str], pack: Pack) -> None:
        self._records, self._repeated, self._pack_with = records, repeated, pack
        self._values = {(name, path): it for name in records for path, it in _modules.variables_of(name)}
        self.packed: dict[int, object] = {}
        self._homes: dict[int, list[Variable]] = {}
        for (name, path), value in self._values.items():
            if records[name].marks is not None and not {path, path[:1]} & records[name].changes.keys():
                self._homes.setdefault(id(value), []).append((name, path))

    def pack(self, variable: Variable, earlier_value: object = _MISSING) -> object:
        change = self._records[variable[0]].changes.get(variable[1])
        if change and change.is_in_place and (registry := registry_of(self._values.get(variable))):
            earlier_value = _Registry(registry)
        if earlier_value is not _MISSING:
            return self._pack(earlier_value, variable[0], ())
        if (value := self._values.get(variable, _MISSING)) is _MISSING:
            return _Deleted()
        if change and change.is_in_place and isinstance(value, enum.Enum):  # It is pickled by its name.
            return _Unsent("", {key: self._pack(it, variable[0], ()) for key, it in vars(value).items()})
        if type(value) in (dict, list, set) and (home := self._home_of(variable[0], value)) is not None:
            return functools.partial(_read, *home)
        if id(value) not in self.packed:
            self.packed[id(value)] = self._pack(value, variable[0], ())
        return self.packed[id(value)]

    def corrections(self, modules: dict[str, set[str]]) -> Iterator[_Assignment]:
        """The plain data that these modules' own imports have made under these names."""
        of_others = {id(it) for (name, _), it in self._values.items() if name not in modules}
        packed: dict[int, object] = {}
        ends = {name: number for number, name in enumerate(sys.modules.copy())}
        for (name, path), value in sorted(self._values.items(), key=lambda it: ends.get(it[0][0], 0)):
            record = self._records[name]
            is_wanted = path[-1] in modules.get(name, ()) and not record.is_program
            mark = (record.marks or {}).get(path) if is_wanted else None
            if mark is None or path in record.changes or not self._is_plain(value, mark):
                continue
            is_shared = id(value) in of_others and _reach.has_identity(value)
            if is_shared or _loaders.is_made_for_one_process(_reach.Variable(name, path), record):
                continue
            with contextlib.suppress(Exception):
                if id(value) not in packed:
                    # With copies of a generator, all workers would draw the same numbers.
                    _pickling.measure(value, with_generators=False)
                    packed[id(value)] = self._pack_whole(value, functools.partial(self._refer, name, value))
                yield _Assignment((name, path), packed[id(value)], False, is_correction=True)

    def links(self, assignments: list[_Assignment]) -> list[_links.Link]:
        sent = {it.variable for it in assignments if not it.is_by_imports}
        return list(_links.find(self._values, sent, {it.variable for it in assignments if it.is_correction}))

    def _pack_whole(self, value: object, refer: Reducer) -> object:
        return self._pack_with(value, lambda it: refer(it) or _pickling.reduce_with_attributes(it))

    def _is_plain(self, value: object, mark: _modules.Mark) -> bool:
        """A container or an instance may have a sentinel, which is no data but is sent as its name."""
        kind = type(value)
        if issubclass(kind, _CODE) or _loaders.is_output_or_input(value):
            return False
        is_users = kind.__module__ in self._records and not hasattr(kind, "__del__")
        return mark.summary.is_data or is_users or kind in (dict, list, tuple)

    def _refer(self, module: str, whole: object, part: object) -> Any:
        homes = [] if part is whole else [module, *_modules.uses_of(module)]
        return next(filter(None, (self._refer_to_home(it, part) for it in homes)), None)

    def _pack(self, value: object, module: str, parents: tuple[int, ...]) -> object:
        try:
            return self._pack_whole(value, functools.partial(self._refer_to_home, module))
        except Exception as error:
            why, entries = str(error), _entries_of(value)
        if entries is None or id(value) in parents or not all(type(key) in (str, int) for key in entries):
            return _Unsent(why, None)
        inside = (*parents, id(value))
        return _Unsent(why, {key: self._pack(it, module, inside) for key, it in entries.copy().items()})

    def _refer_to_home(self, module: str, value: object) -> Any:
        """Only what is equal to nothing else. A value such as a path may differ between machines."""
        kinds = type(value).__mro__  # Asking a mock for its `__eq__` would make another mock, without end.
        equals = next(vars(it)["__eq__"] for it in kinds if "__eq__" in vars(it))
        is_unique = equals is vars(object)["__eq__"] and not isinstance(value, type)
        return (_read, home) if is_unique and (home := self._home_of(module, value)) else None

    def _home_of(self, module: str, value: object) -> Variable | None:
        """Another module that is repeated may have got the value from this very change."""
        homes = self._homes.get(id(value), ())
        return next((it for it in homes if it[0] == module or it[0] not in self._repeated), None)


def _entries_of(value: object) -> dict[Any, Any] | None:
    """A dict, or the attributes of an object that has no other state."""
    if isinstance(value, dict):
        return value
    is_plain = type(value).__basicsize__ <= _Packer.__basicsize__ or type(value).__name__ == "SimpleNamespace"
    return vars(value) if is_plain and type(value).__dictoffset__ else None


# The worker's side

_kept: list[object] = []
"""A base refers to its subclasses only weakly. A copy's `__del__` would clean up what the caller uses."""


def repeat(steps: list[Step]) -> Callable[[], None]:
    """From now on. Returns what makes the imports that cannot wait for a call."""
    _modules.watch()
    if not steps:
        return lambda: None
    loaded: dict[int, object] = {}
    in_place = {id(it.value): it for it in reversed(steps) if isinstance(it, _Assignment) and it.is_in_place}

    def make(step: _Assignment) -> None:
        home = None if step.is_in_place else in_place.get(id(step.value))  # They are to be one object.
        if home and _replay.can_import(home.variable[0]) and id(step.value) not in loaded:
            _assign(home, loaded)
        _assign(step, loaded)

    timeline = [
        _replay.Change(it.variable[0], functools.partial(make, it), functools.partial(_save, it))
        if isinstance(it, _Assignment)
        else it
        for it in steps
        if isinstance(it, _replay.Import) or (isinstance(it, _Assignment) and not it.is_by_imports)
    ]
    timeline += (_replay.Change(it.variable[0], it.make, it.save) for it in steps if type(it) is _links.Link)
    sys.meta_path.insert(0, replay := _replay.Replay(timeline))
    return functools.partial(_begin, replay, steps, loaded)


def _begin(replay: _replay.Replay, steps: list[Step], loaded: dict[int, object]) -> None:
    failed: list[str] = []
    for step in steps:
        if isinstance(step, _Beginning):
            failed = replay.import_in_order(step.modules)
        elif isinstance(step, _Subclasses):
            _kept.extend(packed() for packed in step.packed)
        elif (
            failed
            and isinstance(step, _Assignment)
            and step.is_by_imports
            and _replay.can_import(step.variable[0])
        ):
            _assign(step, loaded)


def _save(step: _Assignment) -> Callable[[], None]:
    module, path = step.variable
    try:
        holder = _read(module, path[:-1])
    except AttributeError:
        return lambda: None
    own = vars(holder).get(path[-1], _MISSING)
    put_back = list(_save_contents(own, step.value)) if step.is_in_place else []

    def restore() -> None:
        for each in put_back:
            each()
        if vars(holder).get(path[-1], _MISSING) is not own:
            delattr(holder, path[-1]) if own is _MISSING else setattr(holder, path[-1], own)

    return restore


def _save_contents(own: Any, packed: object) -> Iterator[Callable[[], object]]:
    """Goes only as deep as `_assign`, which puts new objects in and leaves the old ones as they are."""
    if type(own) is MethodType:
        yield from _save_contents(own.__self__, None)
    elif registry_of(own):
        yield from (*_save_contents(gc.get_referents(own.registry)[0], None), own._clear_cache)
    elif type(own).__name__ == "ndarray":
        yield functools.partial(_refill, own, own.copy())
    elif _pickling.is_jobs_array(own) and (numbers := numbers_of(own)) is not None:
        yield from (*_save_contents(numbers, None), *_save_contents(vars(own), None))
    elif _pickling.is_generator(own) and type(own).__module__.startswith(("numpy.", "random")):
        yield functools.partial(_refill, own, copy.deepcopy(own))
    elif isinstance(own, set | list | deque):
        yield functools.partial(_replace_parts, own, list(own))
    elif not isinstance(own, type | ModuleType | _Unusable) and (entries := _entries_of(own)) is not None:
        yield functools.partial(_replace_parts, entries, dict(entries.items()))
        for key, it in (packed.entries or {}).items() if isinstance(packed, _Unsent) else ():
            if isinstance(it, _Unsent):
                yield from _save_contents(entries.get(key), it)


def _read(module: str, path: _modules.Path) -> Any:
    return functools.reduce(getattr, path, importlib.import_module(module))


def _assign(step: _Assignment, loaded: dict[int, object]) -> None:
    (module, path), packed = step.variable, step.value
    holder = _read(module, path[:-1])
    own = vars(holder).get(path[-1], _MISSING)
    if isinstance(packed, _Deleted):
        if own is not _MISSING:
            delattr(holder, path[-1])
        return
    value = _load(packed, loaded)
    if step.is_correction and (isinstance(value, _Unsent) or _are_equal(own, value)):
        return
    if isinstance(value, _Unsent):
        # A module that makes its connection on first use starts with `None`, and so makes another here.
        if own is None or (step.is_in_place and _refill_entries(own, value, loaded)):
            return
        value = _Unusable(".".join((module, *path)), value.why)
    elif isinstance(value, _Registry):
        for kind, implementation in value.items():
            own.register(kind, implementation)
        return
    elif step.is_in_place and _refill(own, value):
        _kept.extend([value] if hasattr(type(value), "__del__") else [])
        value = loaded[id(packed)] = own
    if value is not own:
        setattr(holder, path[-1], value)


def _are_equal(own: object, value: object) -> bool:
    with contextlib.suppress(Exception):
        return own is not _MISSING and _native.digest(own) == _native.digest(value)
    return False


def _load(packed: Any, loaded: dict[int, object]) -> object:
    """Variables that have one object get one."""
    if id(packed) not in loaded:
        try:
            loaded[id(packed)] = packed if isinstance(packed, _Unsent) else packed()
        except Exception as error:
            loaded[id(packed)] = _Unsent(str(error), None)
    return loaded[id(packed)]


def _refill_entries(own: object, unsent: _Unsent, loaded: dict[int, object]) -> bool:
    """The worker keeps its own locks and connections among them."""
    if unsent.entries is None or (entries := _entries_of(own)) is None:
        return False
    for key in entries.keys() - unsent.entries.keys():
        del entries[key]
    for key, packed in unsent.entries.items():
        if isinstance(value := _load(packed, loaded), _Unsent):
            _refill_entries(entries.get(key), value, loaded)
        else:
            entries[key] = value
    return True


def _refill(own: Any, value: Any) -> bool:
    """Changes the object itself if it can, since others may refer to it."""
    kind = type(own)
    if own is value or kind is not type(value):
        return own is value
    if isinstance(own, dict | set | list | deque):
        _replace_parts(own, value)
        getattr(own, "__dict__", {}).update(getattr(value, "__dict__", {}))
    elif kind.__name__ == "ndarray" and (own.shape, own.dtype) == (value.shape, value.dtype):
        if not own.flags.writeable:  # A view shows what its base has been given.
            return own.base is not None and _are_equal(own, value)
        own[...] = value
    elif _pickling.is_jobs_array(own):
        if (numbers := numbers_of(own)) is None or not _refill(numbers, numbers_of(value)):
            return False
        for name, it in vars(value).items():  # Others may share an attribute that has not changed.
            if name not in vars(own) or _pickling.is_token(it) or not _globals.are_equal(it, vars(own)[name]):
                vars(own)[name] = it
    elif kind is getattr(sys.modules.get("numpy.random"), "Generator", None):
        own.bit_generator.state = value.bit_generator.state
    elif kind.__name__ in ("Random", "RandomState"):
        own.__setstate__(value.__reduce__()[2])
    elif kind is MethodType:
        return _refill(own.__self__, value.__self__)
    elif (entries := _entries_of(own)) is not None:
        return _refill(entries, vars(value))
    else:
        return False
    return True


def _replace_parts(own: Any, parts: Any) -> None:
    own.clear()
    own.extend(parts) if isinstance(own, list | deque) else own.update(parts)


class _Unusable:
    """Stands for a value that could not be sent. Calls that do not use it still work."""

    def __init__(self, name: str, why: str, place: str = "the pool's initializer") -> None:
        vars(self)["_message"] = (
            f"The program has changed {name}, and the new value cannot be sent to this worker: {why}. "
            f"Make that change in {place}."
        )

    def _refuse(self, *args: object, **kwargs: object) -> NoReturn:
        raise RuntimeError(vars(self)["_message"])

    __getattr__ = __setattr__ = __getitem__ = __setitem__ = __call__ = __enter__ = __exit__ = _refuse
    __bool__ = __len__ = __iter__ = __next__ = __eq__ = __str__ = _refuse
    __hash__ = object.__hash__
