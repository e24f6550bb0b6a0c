"""Brings a `put` value's classes and globals up to date, in the task that loads it.

The value's pickle ends with a mark for each attribute of the script's classes, and for each global that its
code mentions. A call's function carries the new contents of those that have changed (`_put_trial`), and they
replace the value's own. The rest stay, with whatever they share with the value.
"""

import contextvars
import dis
import enum
import functools
import gc
import io
import pickle
from collections import Counter
from collections.abc import Callable, Collection, Iterable
from itertools import compress
from types import CodeType, FunctionType
from typing import Any, NamedTuple

from tenure import _arguments, _classes, _contents, _globals, _put_globals
from tenure._native import ObjectRef
from tenure._reach import uses_in
from tenure._summaries import serial_of

GLOBALS = ""
Place = tuple[str, str]
"""The id of a class, or `GLOBALS`, and a name."""

_ATOMS = {bool, bytes, float, int, str, type(None)}
_CONSTRUCTORS = {"__init__", "__new__", "__post_init__"}
_OF_A_SETTER = {
    *("LOAD_CONST", "LOAD_FAST", "LOAD_FAST_LOAD_FAST", "LOAD_GLOBAL"),
    *("RESUME", "RETURN_CONST", "RETURN_VALUE", "STORE_ATTR"),
}
_MOST_KEYS = 1000


class Update(NamedTuple):
    mark: object
    data: bytes | None
    """The pickle of the new contents, or `None` for a deleted attribute."""
    tokens: frozenset[object]
    """They stand for the objects that it takes from the value."""


Updates = dict[Place, Update]


class Record(NamedTuple):
    """What the driver remembers of a `put`."""

    marks: frozenset[tuple[Place, object]]
    fixed: frozenset[Place]
    """Those that share objects with the value, or that its code writes, as it may to note a set-up."""
    written: frozenset[str]
    """The names of all the attributes and globals that its code writes."""
    classes: frozenset[str]
    tokens: frozenset[object]
    """For its classes, sentinels and keys that new contents may refer to."""


class Putting:
    """Collects what is pickled with the value."""

    def __init__(self, value: object) -> None:
        self.value, self.start = value, _classes.now()
        self.classes: list[type] = []
        self.functions: list[FunctionType] = []
        self.records: set[Record] = set()


by_handle: dict[int, frozenset[Record]] = {}
"""By the handle's hash. It includes those of the handles inside the value."""

putting = contextvars.ContextVar[Putting | None]("putting", default=None)
pickled_handles = contextvars.ContextVar[list[ObjectRef[Any]] | None]("pickled_handles", default=None)
_shared: dict[frozenset[Record], frozenset[Record]] = {}


def put(store: Callable[[Any], ObjectRef[Any]], value: object) -> ObjectRef[Any]:
    if _classes.running is not None:
        return _put_globals.put(store, value)
    token = putting.set(own := Putting(value))
    try:
        handle = _put_globals.put(store, value)
    finally:
        putting.reset(token)
    if records := frozenset(own.records):
        by_handle[hash(handle)] = _shared.setdefault(records, records)
    return handle


def records_among(values: Iterable[object]) -> set[Record]:
    return set[Record]().union(*(by_handle.get(hash(it), ()) for it in values if type(it) is ObjectRef))


def note_code(code: Any) -> None:
    """A class or a function is being pickled by value."""
    if (own := putting.get()) is None:
        return
    if type(code) is FunctionType and _arguments.is_callers(code):
        own.functions.append(code)
    elif isinstance(code, type) and code.__module__ == "__main__" and code in _classes._IDS:
        own.classes.append(code)


def ending_of(value: object, handles: list[ObjectRef[Any]]) -> tuple[Any, ...] | None:
    """The arguments of `apply`, if this is the value of a `put` and has some of the script's code."""
    if (seen := pickled_handles.get()) is not None:
        seen += handles
    if (own := putting.get()) is None or own.value is not value:
        return None
    own.records |= records_among(handles)
    classes = {_classes._IDS[it]: it for it in own.classes}
    values = {(key, name): it for key, cls in classes.items() for name, it in attributes_of(cls).items()}
    versions = _put_globals.versions_of_the_put()
    values |= {(GLOBALS, name): own.functions[0].__globals__.get(name) for name in versions if own.functions}
    if not classes and not values:
        return None
    tokens: dict[object, object] = {}
    parts = _parts_of(value, (), {})
    fixed, written = _fixed_places(own, parts.keys(), values, tokens)
    # An instance of one of the value's own classes may be a part of it, and a copy would be counted twice.
    kinds = set(map(type, parts.values()))
    usable = frozenset(tokens).union(key for key, cls in classes.items() if cls not in kinds)
    marks = {
        place: versions[place[1]] if place[0] == GLOBALS else mark_of(it, is_fixed=place in fixed)
        for place, it in values.items()
    }
    own.records.add(Record(frozenset(marks.items()), fixed, written, frozenset(classes), usable))
    marks |= dict.fromkeys(fixed)
    return marks, tokens | classes, own.functions[:1], range(own.start, _classes.now())


def attributes_of(cls: type) -> dict[str, object]:
    """Not those that Python keeps there."""
    members = vars(cls).get("_member_map_", ())
    return {
        name: it
        for name, it in vars(cls).copy().items()
        if not name[:1] == name[-1:] == "_" and name != "_abc_impl" and name not in members
    }


def mark_of(value: Any, is_fixed: bool) -> object:
    """A fixed one is not read whole, since it is often a list of all instances."""
    if type(value) in (bool, float, type(None)):
        return repr(value)
    if is_fixed or is_definition(value):
        return id(value), len(value) if type(value) in (dict, list, set) else None
    return str(_contents.checksum_of([value], kept={}))


def is_definition(value: object) -> bool:
    return _globals.is_code(value) or hasattr(type(value), "__get__")


def _fixed_places(
    own: Putting, of_value: Iterable[int], values: dict[Place, object], tokens: dict[object, object]
) -> tuple[frozenset[Place], frozenset[str]]:
    codes = {it.__code__ for it in own.functions}
    bases = {base for cls in own.classes for base in cls.__mro__[1:-1]}
    codes.update(it.__code__ for base in bases for _, it in _arguments._methods_of(base))
    late = {it for it in codes if it.co_name not in _CONSTRUCTORS}
    attributes, variables = _written_by(codes)
    late_attributes, late_variables = _written_by(late)
    fixed, parts = set[Place](), dict[Place, set[int]]()
    for place, value in values.items():
        ever, later = (variables, late_variables) if place[0] == GLOBALS else (attributes, late_attributes)
        # A constructor that counts instances has run already. One that sets something up may not have.
        has_run = type(value) in (dict, int, list, set) and bool(value)
        if place[1] in (later if has_run else ever) or is_definition(value):
            fixed.add(place)
        if type(value) not in _ATOMS and not is_definition(value):
            tokens |= (keys := keys_of(value))
            parts[place] = set(_parts_of(value, set(map(id, keys.values())), tokens))
    if any(it for place, it in parts.items() if place not in fixed):
        owners = Counter(part for it in parts.values() for part in it)
        shared = {part for part, count in owners.items() if count > 1}.union(of_value)
        fixed.update(place for place, it in parts.items() if not shared.isdisjoint(it))
    return frozenset(fixed), frozenset(attributes | variables)


def _written_by(codes: Iterable[CodeType]) -> tuple[set[str], set[str]]:
    """The attributes, and the globals."""
    attributes, variables = set[str](), set[str]()
    for code in (waiting := list(codes)):
        attributes |= _attributes_written_by(code)
        variables |= _arguments.globals_changed_by(code)
        waiting += (it for it in code.co_consts if type(it) is CodeType)
    return attributes, variables


@functools.lru_cache(maxsize=4096)
def _attributes_written_by(code: CodeType) -> frozenset[str]:
    """None for a plain setter, which only does what its caller says."""
    steps = list(dis.get_instructions(code))
    if code.co_argcount > 1 and all(it.opname in _OF_A_SETTER for it in steps):
        return frozenset()
    stored = (it.argval for it in steps if it.opname == "STORE_ATTR")
    quoted = (it for it in code.co_consts if type(it) is str and "setattr" in code.co_names)
    return frozenset(uses_in(code).attributes).union(stored, quoted)


def keys_of(table: Any) -> dict[object, object]:
    """By their serial numbers, those that equal only themselves. New contents get the value's own copies."""
    if not issubclass(type(table), dict | set | frozenset) or len(table) > _MOST_KEYS:
        return {}
    keys = (it for it in list(table) if type(it).__hash__ is vars(object)["__hash__"])
    return {serial: it for it in keys if not _globals.is_code(it) and (serial := serial_of(it))}


def token_of_sentinel(sentinel: object) -> object:
    return "sentinel", id(sentinel)


def _parts_of(value: object, left_out: Collection[int], sentinels: dict[object, object]) -> dict[int, object]:
    """By their ids, the objects in it for which a copy would not do."""
    found, level = dict[int, object](), [value]
    while level:
        kinds = {it: _has_identity(it) for it in set(map(type, level))}
        wanted = compress(level, map(kinds.get, map(type, level)))
        new = {id(it): it for it in wanted if id(it) not in found and id(it) not in left_out}
        found |= new
        level = gc.get_referents(*new.values())
    sentinels.update((token_of_sentinel(it), it) for it in found.values() if type(it) is object)
    return {key: it for key, it in found.items() if type(it) not in (frozenset, object, tuple)}


def _has_identity(kind: type) -> bool:
    """Or may have parts that do."""
    if issubclass(kind, enum.Enum):
        return False
    return kind is object or _contents._treatment_of(kind) is not None


# In the worker


def note(updates: Updates) -> None:
    """A function is being loaded."""
    if (task := _classes.running) is not None:
        task.updates = updates


class _Unpickler(pickle.Unpickler):
    def __init__(self, data: bytes, tokens: dict[object, Any]) -> None:
        super().__init__(io.BytesIO(data))
        self._tokens = tokens

    def persistent_load(self, pid: Any) -> Any:
        return self._tokens[pid]


def apply(
    marks: dict[Place, object], tokens: dict[Any, Any], functions: list[FunctionType], times: range
) -> None:
    """The value has been loaded. `times` are those of its classes and functions."""
    if (task := _classes.running) is None or not task.updates:
        return
    # A class that has another pickle's attributes keeps them, and one that the task has used does too.
    taken = {it for it, _ in task.updates if it in tokens and task.taken.pop(tokens[it], 0) in times}
    namespace = functions[0].__globals__ if functions else {}
    script = it if (it := _arguments.current) is not None and it.namespace is namespace else None
    wanted = {}
    for (holder, name), update in task.updates.items():
        is_taken = holder in taken
        if holder == GLOBALS and (holder, name) in marks:
            is_taken = script is None or script.take_over(name, times)
        if is_taken and marks.get((holder, name), "absent") not in (update.mark, None):
            wanted[holder, name] = update
    if not all(it.tokens <= tokens.keys() for it in wanted.values()):
        return  # They were sent for another value, which has more classes or keys.
    values = {
        place: _Unpickler(it.data, tokens).load() for place, it in wanted.items() if it.data is not None
    }
    for holder, name in wanted:
        if holder == GLOBALS:
            namespace[name] = values[holder, name]
        elif (holder, name) in values:
            _classes.setter_of(tokens[holder]).__setattr__(tokens[holder], name, values[holder, name])
        elif name in vars(tokens[holder]):
            _classes.setter_of(tokens[holder]).__delattr__(tokens[holder], name)
