"""The script's variables that the code in a `put` value mentions, such as a rate that a method reads.

The value has them as they were at the `put`. **A task has them as they are at the call, or the call raises.**
A variable that has changed travels with the task's function, whose globals the value's code then shares
(`arguments`). The call raises if that variable cannot be pickled, or if it would be parted from the value's
own objects, so that `self in DESKS` would be false. A variable that shares an object with the function's
globals travels with the function too, so that the object stays one.
"""

import builtins
import contextlib
import functools
import weakref
from collections.abc import Callable, Collection, Iterable
from types import CodeType, FunctionType
from typing import Any, NamedTuple, NoReturn

from cloudpickle import cloudpickle

from tenure._inspection import declarations, reach
from tenure._inspection.reach import objects_in
from tenure._interpreter.bytecode import names_in, strings_in
from tenure._interpreter.main_module import script_globals
from tenure._native import ObjectRef
from tenure._script_globals import anchors, arguments, holders, keys, left_out, manifest, namespaces, versions
from tenure._script_globals.manifest import Manifest
from tenure._script_globals.versions import Version
from tenure._values import classes as _classes
from tenure._values import pickling
from tenure.exceptions import StateError

Given = frozenset[str | type]
"""The globals and classes that travel with a function although it may not mention them."""

_Noted = list[tuple[CodeType | None, list[Version]]]

_NO_INSTANCE = None, ()
_NOTHING = Given()
_SUBCLASSES = "__subclasses__"


class Record(NamedTuple):
    """What one value's code mentions."""

    versions: frozenset[Version]
    used: frozenset[str]
    """The names in its code, apart from constructors, which have run already for the value's own objects."""
    shared: frozenset[str]
    """The globals among those that had one of the value's objects."""
    parts: frozenset[int]
    """The `id`s of the value's objects that any of those variables had."""
    sealed: frozenset[Version]
    """Those of the functions that a library has pickled itself, as Polars does those of a query."""


class Brought(NamedTuple):
    """What a function's pickle has of the script."""

    names: frozenset[str] = frozenset()
    classes: Collection[type] = ()


by_handle: dict[int, frozenset[Record]] = {}
"""By the handle's hash, so that the value can be freed. It has the records of the handles inside it too."""

_interned: dict[frozenset[Record], frozenset[Record]] = {}
_passed_on: dict[frozenset[str], Record] = {}
"""Those of the handles that tasks have been given, and may return. It has one for each set of variables."""
_escaped: dict[frozenset[str], Record] = {}
"""The same for the handles that any task may come by."""
_instances: dict[int, tuple[weakref.ref[object], set[Record]]] = {}
"""By `id`, the objects of values that have been put. The script may add one to a global later."""


# At a `put`


class _OfAPut(Manifest):
    def __init__(self) -> None:
        super().__init__(None)
        self.noted, self.by_identity, self.sealed = _Noted(), set[type](), set[Version]()

    def note(self, definition: Any) -> None:
        if type(definition) is FunctionType:
            self.note_function(definition)
            return
        if keys.is_found_only_by_identity(definition):
            self.by_identity.add(definition)
        if definition.__module__ == "__main__":
            self.noted.append((None, versions.of_a_class(definition)))

    def note_function(self, function: FunctionType) -> list[Version]:
        namespace, code = function.__globals__, function.__code__
        # A function that came with a result has a copy of some globals, which is no module's namespace.
        is_run_apart = function.__module__ == "__main__" and namespace.get("__spec__", ...) is None
        if namespace is not script_globals() and not is_run_apart:
            return []
        names = (it for it in cloudpickle._extract_code_globals(code) if _is_variable(namespace, it))
        self.noted.append((code, found := [versions.of_a_global(namespace, it) for it in names]))
        return found


def _reduce_function(pickler: Any, function: FunctionType) -> Any:
    """Takes the place of cloudpickle's own, since a library's reducer may use that and return only bytes."""
    if type(pickler) is cloudpickle.Pickler and type(written := manifest.current.get()) is _OfAPut:
        written.sealed.update(written.note_function(function))
    return _cloudpickles_own(pickler, function)


_cloudpickles_own = cloudpickle.Pickler._dynamic_function_reduce
cloudpickle.Pickler._dynamic_function_reduce = _reduce_function


def put(store: Callable[[Any], ObjectRef[Any]], value: object) -> ObjectRef[Any]:
    written = _OfAPut()
    token = manifest.current.set(written if _classes.running is None else None)
    try:
        handle = store(value)
    finally:
        manifest.current.reset(token)
    if written.by_identity:
        keys.note_put(handle, value, written.by_identity)
    keys.note_inner_handles(handle, written.handles)
    records = _records_of(written.handles)
    if any(found for _, found in written.noted):
        records |= {_record(value, written.noted, frozenset(written.sealed))}
    if records:
        by_handle[hash(handle)] = _interned.setdefault(records, records)
    return handle


def _is_variable(namespace: namespaces.Namespace, name: str) -> bool:
    return name[:2] != "__" if name in namespace else name not in vars(builtins)


def _record(value: object, noted: _Noted, sealed: frozenset[Version]) -> Record:
    found = frozenset(version for _, each in noted for version in each)
    used = frozenset[str]().union(
        *(names_in(it) | strings_in(it) for it, _ in noted if it and it.co_name not in holders.CONSTRUCTORS)
    )
    tables = {it: _objects_of(it) for it in found if it.key in used}
    own = _with_identity(objects_in([value])) if any(tables.values()) else {}
    parts = {version: own.keys() & it.keys() for version, it in tables.items()}
    shared = frozenset(version.key for version, it in parts.items() if it and version.cls is None)
    record = Record(found, used, shared, frozenset[int]().union(*parts.values()), sealed)
    for key, it in own.items():
        if type(it).__weakrefoffset__ and type(it).__name__ != "ndarray":  # That could no longer be resized.
            entry = _instances.get(key) or (weakref.ref(it, functools.partial(_instances.pop, key)), set())
            _instances.setdefault(key, entry)[1].add(record)
    return record


def _objects_of(version: Version) -> dict[int, object]:
    return _with_identity(objects_in([version.namespace.get(version.key)]))


def _with_identity(objects: reach.Objects) -> reach.Objects:
    """A table still finds a copy of any other."""
    return {
        key: it for key, it in reach.mutable_among(objects).items() if not reach.is_hashed_by_value(type(it))
    }


# At a call


def _records_of(handles: Iterable[int]) -> frozenset[Record]:
    return frozenset[Record]().union(*filter(None, set(map(by_handle.get, handles))))


def _add(records: Iterable[Record], table: dict[frozenset[str], Record]) -> None:
    for record in records:
        table.setdefault(frozenset(it.name_of(it.key) for it in record.versions), record)


manifest.on_escape.append(lambda handles: _add(_records_of(handles), _escaped))


def globals_behind(handles: Iterable[int]) -> set[str]:
    """Those that their code mentions, and that can travel apart from them."""
    records = _records_of(handles)
    names = {
        it.key
        for record in records
        for it in record.versions
        if it.cls is None and it.namespace is script_globals()
    }
    names -= {name for it in records for name in it.shared}
    return {it for it in names if not namespaces.is_code(script_globals().get(it))}


def shared_with_values() -> set[str]:
    """The globals that must stay with some `put` value, since they have one of its objects."""
    return {name for records in _interned.copy() for it in records for name in it.shared}


def classes_behind(handles: Iterable[int]) -> set[type]:
    return {it.cls for record in _records_of(handles) for it in record.versions if it.cls is not None}


class Call:
    """**Every interface asks this what must travel with a call**, once its arguments are pickled."""

    @classmethod
    def of(cls, inputs: list[int], carried: list[int], definitions: Collection[Any]) -> "Call | None":
        """It takes the hashes of the handles that arrive as values, and of those that stay handles."""
        asks = any(_asks_for_subclasses(it.__code__) for it in definitions if type(it) is FunctionType)
        handles = inputs + carried
        is_needed = asks or _escaped or (handles and (_passed_on or not by_handle.keys().isdisjoint(handles)))
        return cls(inputs, carried, definitions, asks) if is_needed else None

    def __init__(
        self, inputs: list[int], carried: list[int], definitions: Collection[Any], asks: bool
    ) -> None:
        inner, classes = _records_of(carried), frozenset(filter(_is_class, definitions))
        records = inner | _records_of(inputs)
        self._certain = self._possible = _Values(records, classes)
        possible = set(_escaped.copy().values())
        if _passed_on and not all(map(by_handle.__contains__, (*inputs, *carried))):
            possible.update(_passed_on.copy().values())
        if possible:
            self._possible = _Values(records | possible, classes)
        _add(inner, _passed_on)
        self._bases = _NOTHING
        if asks or any(_SUBCLASSES in it.used for it in records):
            # A function that has that name among its globals is sent with its classes' subclasses.
            bases = classes | classes_behind([*inputs, *carried])
            self._bases = Given({_SUBCLASSES, *(it for it in bases if it.__module__ == "__main__")})
        self._outdated = self._possible.outdated() if possible else _NOTHING
        self._for_children = frozenset(globals_behind(carried) if inner else ())
        code = (it.__code__ for it in definitions if self._for_children and type(it) is FunctionType)
        self._of_arguments = self._for_children & set[str]().union(
            *map(cloudpickle._extract_code_globals, code)
        )
        children = self._for_children, self._of_arguments
        self.key = self._certain.key, self._possible.key, self._bases, self._outdated, children
        """Until the function changes, a call with the same key needs no other variables."""

    def to_give(self, given: Given, own: Brought, now: Brought, sent: anchors.Globals) -> Given:
        """`own` is what the function brings by itself. `now` and `sent` are what it brings with `given`."""
        given = Given(it for it in given if not (isinstance(it, str) and namespaces.OUTDATED in it))
        # The task may change those that it has, and then pass a handle on to a child.
        changeable = self._for_children & own.names | self._of_arguments
        more = self._bases | self._possible.sendable(changeable)
        return self._certain.to_give(given, own, now, sent, more) | self._outdated


@functools.lru_cache(maxsize=4096)
def _asks_for_subclasses(code: CodeType) -> bool:
    return _SUBCLASSES in names_in(code)


class _Values:
    """Some `put` values, and what the script has changed since."""

    def __init__(self, records: frozenset[Record], classes: frozenset[type]) -> None:
        """`classes` are those in the call's arguments."""
        self._records, self._classes = records, classes
        self._changes = frozenset(
            _Change(record, it, key)
            for record in records
            for it in record.versions
            for key in it.changed_keys()
        )
        self.key = records, self._changes

    def sendable(self, others: frozenset[str]) -> Given:
        """For values that a call may lead to, through a task's result. That is no reason to refuse it."""
        staying = {name for it in self._records for name in it.shared}
        staying |= {it.key for it in self._changes if declarations.is_local(it.name)}
        changed = {it.variable for it in self._changes if it.key not in staying}
        sealed = {it.key for record in self._records for it in record.sealed}
        changed |= {it for it in others - staying - sealed if not declarations.is_local(f"__main__.{it}")}
        return Given(it for it in changed if not staying or staying.isdisjoint(brought_by(Given([it])).names))

    def outdated(self) -> Given:
        """For the changes that `sendable` may leave out. A task raises if it does load such a value."""
        if not any(it.shared for it in self._records):
            return _NOTHING
        changed = (it.version for it in self._changes if not declarations.is_local(it.name))
        return Given(
            f"{it.key}{namespaces.OUTDATED}{versions.unchanged_since(it.namespace, it.key)}"
            for it in changed
            if it.cls is None
        )

    def to_give(self, given: Given, own: Brought, now: Brought, sent: anchors.Globals, more: Given) -> Given:
        local = {it for it in self._changes if declarations.is_local(it.name)}
        changes = sorted(self._changes - local, key=lambda it: it.name)
        wanted = Given(it.variable for it in changes)
        for change in changes:
            if change.version.cls is None:
                _check_global(change, is_sent=change.key in now.names)
                wanted |= _sharing_with(change)
            elif change.version.cls not in own.classes and not self._brings_newer(change.version.cls):
                _check_attribute(change)
        sharing = {
            _Change(each, it, it.key)
            for each in self._records
            for it in each.versions
            if _shares(it, each, sent)
        }
        changes += sorted(sharing, key=lambda it: it.name)
        wanted |= more | {it.variable for it in sharing}
        standing_for = {left_out.name_in(it) or it: it for it in given}
        known = Given(standing_for[it] for it in wanted if it in standing_for)
        wanted = known | that_can_travel(wanted.difference(standing_for))

        # A variable brings along all that its own code mentions, and some of that must come with the value.
        staying = {it.variable: it.name for it in local}
        staying |= {
            it.key: it.name_of(it.key)
            for each in self._records
            for it in each.versions
            if _is_shared(it, each)
        }
        added = {*now.names, *now.classes} - {*own.names, *own.classes}
        if not (parted := [name for variable, name in staying.items() if variable in added]):
            return given | wanted
        if given != wanted:
            return wanted
        _refuse(
            changes[0].name if changes else min(parted),
            f"It would bring along {min(parted)}, which has to stay with the value",
        )

    def _brings_newer(self, cls: type) -> bool:
        """A task has the newest copy of a class."""
        outdated = {it.record for it in self._changes if it.version.cls is cls}
        is_in_a_later_put = any(it.cls is cls for each in self._records - outdated for it in each.versions)
        return is_in_a_later_put or cls in self._classes


class _Change(NamedTuple):
    record: Record
    version: Version
    key: str

    @property
    def name(self) -> str:
        return self.version.name_of(self.key)

    @property
    def variable(self) -> str | type:
        return self.key if self.version.cls is None else self.version.cls


def _check_global(change: _Change, is_sent: bool) -> None:
    record, version, key = change
    value = version.namespace.get(key)
    if version.namespace is not script_globals():
        _refuse(change.name, "It is a global of a file that was run apart, as by %run without -i")
    if version in record.sealed:
        _refuse(change.name, "A library has pickled that code itself, with the old value")
    if versions.has_handles(value) and not version.is_for_handles:
        _refuse(change.name, "It now has handles, where that code had values")
    has_its_object = any(record in _instances.get(it, _NO_INSTANCE)[1] for it in _objects_of(version))
    if key in record.used and (has_its_object or _is_shared(version, record)):
        _refuse(change.name, "It shares an object with the value, and a new copy of it would not")
    if not is_sent and (failure := pickling.failure_to_pickle(value)):
        _refuse(change.name, f"It can no longer be pickled ({failure})")


def _check_attribute(change: _Change) -> None:
    """One that the methods use may be the flag of a set-up, which a task would skip if it were sent."""
    if change.key in change.record.used:
        _refuse(change.name, "The value has its own copy of the class")
    if failure := pickling.failure_to_pickle(change.version.cls):
        _refuse(change.name, f"Its class can no longer be pickled ({failure})")


def _shares(version: Version, record: Record, sent: anchors.Globals) -> bool:
    """Whether the variable has an object that the function's other globals have too."""
    if not sent.names or (version.cls is None and version.key in sent.names):
        return False
    members = (
        version.namespace.copy() if not version.key else {version.key: version.namespace.get(version.key)}
    )
    values = [it for it in members.values() if version.key or hasattr(type(it), "__get__")]
    found = reach.mutable_among(reach.mentioned_by(*values, with_globals=False))
    objects, apart = found.keys(), {key: it for key, it in found.items() if key not in record.parts}
    if not apart or (sent.holders.keys().isdisjoint(apart) and not sent.overlaps(apart)):
        return False
    name = version.name_of(version.key)
    if declarations.is_local(name) or (version.cls is None and version.namespace is not sent.namespace):
        return False
    if not objects.isdisjoint(record.parts):
        raise StateError._about(
            f"This call is given a value from tenure.put, whose code mentions {name}. That shares objects "
            "with the value and with the function's globals, and its copy cannot do both. Pass the value "
            f'itself as the argument. If the task changes none of them, add tenure.local("{name}").',
            name,
        )
    return True


def _is_class(value: Any) -> bool:
    return issubclass(type(value), type)


def _is_shared(version: Version, record: Record) -> bool:
    is_same = version.cls is None and version.key in record.shared and not version.is_rebound
    return is_same and not declarations.is_local(version.name_of(version.key))


def _sharing_with(change: _Change) -> set[str]:
    """The other globals that must travel with it, so that a sentinel or a key in both stays one object."""
    record, version, _ = change
    if not (objects := _objects_of(version).keys()):
        return set()
    others = {
        it.key: _objects_of(it).keys() for it in record.versions if it.cls is None and it is not version
    }
    found, reached = set[str](), set(objects)
    while new := {key for key, it in others.items() if key not in found and not reached.isdisjoint(it)}:
        found |= new
        reached.update(*(others[it] for it in new))
    return found


def _refuse(name: str, why: str) -> NoReturn:
    raise StateError._about(
        "This call is given a value from tenure.put, whose code mentions the script's "
        f"{name.removeprefix('__main__.')}. That has changed since the put. {why}. If it is a cache, or a "
        f'flag that says that a set-up has run, add tenure.local("{name}"), and tasks will have it as it was '
        "at the put. Otherwise pass the value itself as the argument, or put it after the last change.",
        name,
    )


# With the function


def that_can_travel(given: Given) -> Given:
    """With a mark for each global that cannot. An old mark is made again if the caller has its global."""
    namespace, found = namespaces.of_the_caller(), set[str | type]()
    for key in {name if (name := left_out.name_in(it) or "") in namespace else it for it in given}:
        if not pickling.failure_to_pickle(namespace.get(key) if isinstance(key, str) else key):
            found.add(key)
        elif isinstance(key, str):
            found.add(left_out.mark_for(key, namespace.get(key)))
    return Given(found)


def function_that_mentions(given: Given) -> Any:
    names = sorted(it for it in given if isinstance(it, str))
    function = eval(f"lambda *_: [{', '.join(filter(str.isidentifier, names))}]", namespaces.of_the_caller())
    function.__defaults__ = *names, *sorted((it for it in given if isinstance(it, type)), key=repr)
    return function


def brought_by(given: Given) -> Brought:
    written = Manifest(anchors.Globals(set()))
    with contextlib.suppress(Exception):  # What cannot be pickled is not sent.
        written.filled_by(arguments.dump, function_that_mentions(given))
    code = (it.__code__ for it in written.definitions.values() if type(it) is FunctionType)
    names = frozenset[str]().union(*map(cloudpickle._extract_code_globals, code))
    return Brought(names, list(filter(_is_class, written.definitions.values())))


def note_given(function: FunctionType) -> None:
    """A worker is loading what `function_that_mentions` has made."""
    function.__globals__[namespaces.GIVEN] = Given(function.__defaults__ or ())


def given_to_the_running_task() -> Given:
    """It passes them all on to its children, since only the driver knows which handle needs which."""
    return namespaces.of_the_running_task.get(namespaces.GIVEN, _NOTHING)  # type: ignore[no-any-return]
