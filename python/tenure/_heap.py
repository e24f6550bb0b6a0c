"""The objects that the imports of the job's modules have made, each with its parts as that import ended.

Such an *original* has an address: a module, and the keys that led to it. A worker's import makes the same
object at the same address, so `_patches` sends only what has changed in it.

This runs in every program that imports tenure. So it knows an object by its `id`, and keeps only constants
alive. A new object may get the `id` of a freed one, so an original counts only while another still holds it.
"""

import contextlib
import copyreg
import functools
import gc
import io
import random
import sys
import threading
import zlib
from collections import OrderedDict, defaultdict, deque
from collections.abc import Callable, Iterable, Iterator
from enum import Enum, auto
from itertools import chain, pairwise
from types import (
    BuiltinFunctionType,
    CellType,
    FunctionType,
    GetSetDescriptorType,
    MappingProxyType,
    MemberDescriptorType,
    MethodType,
    MethodWrapperType,
    ModuleType,
    SimpleNamespace,
)
from typing import Any, NamedTuple

from cloudpickle import cloudpickle

from tenure import _summaries
from tenure._native import hash_pieces
from tenure._summaries import _attribute_of, is_data_of, serial_of
from tenure._watch import _CONSTANTS, _slots_in

Step = tuple[str, Any]
"""One of `attribute`, `key`, `part`, `item` or `unordered`, and a name or a position."""

ABSENT: Any = object()

_SIMPLE = {id(it) for it in (str, int, float, bool, bytes, type(None))}
_NUMBERS_AND_TEXT = (str, int, float, bytes, complex)
_COLLECTIONS = (list, set, deque)
_CACHED = functools._lru_cache_wrapper
_DEFINITIONS = (type, FunctionType, _CACHED)
_BOUND = (BuiltinFunctionType, MethodType, MethodWrapperType)
_FROZEN = (
    tuple,
    frozenset,
    functools.partial,
    MappingProxyType,
    property,
    staticmethod,
    classmethod,
    *_BOUND,
)
_TAKEN_APART = {
    id(it)
    for it in (
        *(*_FROZEN, *_COLLECTIONS, *_NUMBERS_AND_TEXT, dict, OrderedDict, defaultdict, SimpleNamespace),
        *(object, type, CellType, FunctionType, _CACHED),
        *(functools.cached_property, functools.partialmethod, functools.singledispatchmethod),
    )
}
_WITH_MORE_PARTS = (*_FROZEN, *_COLLECTIONS, *_NUMBERS_AND_TEXT, dict, type, FunctionType)
_OF_CONSTANTS = {"dataclasses", "tenure", "typing", "typing_extensions", "__future__"}
_OF_A_PROCESS = {
    *("_contextvars", "_queue", "_thread", "asyncio", "concurrent", "logging", "mmap", "multiprocessing"),
    *("queue", "selectors", "socket", "sqlite3", "subprocess", "tempfile", "threading", "unittest"),
    *("weakref", "_weakrefset"),
}
_OF_PYTHON = {
    *("__builtins__", "__cached__", "__file__", "__loader__", "__path__", "__spec__", "__warningregistry__"),
    *("__annotations__", "__dict__", "__slotnames__", "__weakref__", "_abc_impl", "_value2member_map_"),
    *("cache_clear",),
}
_NATIVE_SLOTS: dict[type, tuple[str, ...]] = {
    FunctionType: ("__code__", "__defaults__", "__kwdefaults__"),
    CellType: ("cell_contents",),
    defaultdict: ("default_factory",),
    BaseException: ("args",),
}
_IMMUTABLE_TYPE = 1 << 8
_REDUCERS = {"__getnewargs__", "__getnewargs_ex__", "__getstate__", "__reduce__", "__reduce_ex__"}
_OF_PYTHONS_LIBRARY = sys.stdlib_module_names - {"builtins"}
"""An extension's class may give that as its module."""
_SEEN_WHOLE = dict, set, frozenset, type(list[int]), type(functools._CacheInfo.hits)


class Form(Enum):
    """How the objects of a class are compared."""

    CONSTANT = auto()
    OPEN = auto()
    """By their parts, all of which are known."""
    ARRAY = auto()
    OPAQUE = auto()
    """By a checksum of what the library would pickle."""
    OWN = auto()
    """Not at all. Each process has its own locks, connections and random generators."""


class State(NamedTuple):
    """The parts of one object."""

    attributes: dict[str, Any]
    keys: tuple[Any, ...] | None = None
    items: tuple[Any, ...] | None = None
    """For a dict, its values."""
    fixed: tuple[Any, ...] = ()
    """Those that cannot be assigned."""
    digest: tuple[int, int] | None = None
    """A checksum of its contents, and their size."""

    def parts(self) -> Iterator[Any]:
        return chain(self.attributes.values(), self.keys or (), self.items or (), self.fixed)

    def weight(self) -> int:
        """The work of comparing it, counted in small objects."""
        return 1 + len(self.items or ()) // 100 + (self.digest[1] >> 16 if self.digest else 0)


class _Class(NamedTuple):
    itself: tuple[type]
    form: Form
    slots: dict[str, Any]
    dict_getter: Any
    is_plain: bool
    """Whether its instances have nothing but attributes."""


class Id(int):
    """In a noted state, it stands for a part that is no constant."""

    __slots__ = ()


UNKNOWN = Id(0)


class Original:
    __slots__ = "id", "is_sure", "kind", "module", "parent", "serial", "state", "step"

    def __init__(
        self, value: object, state: State, module: str, parent: "Original | None", step: Step
    ) -> None:
        self.kind, self.serial, self.state = type(value), _serial_of(value), marked(state)
        self.id, self.module, self.parent, self.step = id(value), module, parent, step
        self.is_sure: bool = step[0] == "module" or (
            parent is not None and parent.is_sure and step[0] not in ("item", "unordered")
        )
        """Whether its address is free of positions, since a worker's import may give another order."""

    def line(self) -> list["Original"]:
        """From its module down to itself."""
        line = [self]
        while line[-1].parent is not None:
            line.append(line[-1].parent)
        return line[::-1]

    def label(self) -> str:
        """Tells it from its neighbours in a list."""
        return repr([it for it in self.state.parts() if type(it) in (str, int, float)][:16])


Objects = dict[int, tuple[Any, State]]
"""By `id`."""

originals: dict[int, Original] = {}
roots: dict[str, ModuleType] = {}
"""The modules, in the order in which their imports ended."""
job_modules: set[str] = set()
"""They include those whose imports are under way."""
unwatched: set[str] = set()
"""The modules that were imported before tenure, which may have changed before they were noted."""
settled: dict[int, State] = {}
"""In a worker, the noted states of the objects that it has patched."""
kept: dict[int, object] | None = None
"""A worker that has patches keeps the originals alive, since an address may lead through a replaced one."""
positions: dict[int, int] = {}
"""Those of the random generators among the originals."""
version = 0
weight = 0
"""That of all the originals."""
lock = threading.RLock()

_classes: dict[int, _Class] = {}
_marks_of_classes: dict[int, tuple[Any, ...]] = {}


# What an object is made of


def module_of(kind: type) -> str:
    return str(_attribute_of(kind, "__dict__").get("__module__") or _attribute_of(kind, "__module__"))


def _is_jobs(module: object) -> bool:
    return module == "__main__" or (type(module) is str and module in job_modules)


def _is_remote(kind: type) -> bool:
    """Its one part is its function. The rest is what this process remembers of its calls."""
    return _attribute_of(kind, "__qualname__") == "RemoteFunction" and module_of(kind) == "tenure._remote"


def _class_of(kind: type) -> _Class:
    if (known := _classes.get(id(kind))) is None:
        bases = _attribute_of(kind, "__mro__")
        getters = (_attribute_of(it, "__dict__").get("__dict__") for it in bases)
        getter = next(
            (it for it in getters if type(it) in (GetSetDescriptorType, MemberDescriptorType)), None
        )
        is_plain = not issubclass(kind, _WITH_MORE_PARTS) and _form_of_class(kind) is Form.OPEN
        known = _classes[id(kind)] = _Class(
            (kind,), _form_of_class(kind), _slots_of_class(kind), getter, is_plain
        )
    return known


def form_of(value: object) -> Form:
    if id(kind := type(value)) in _SIMPLE:
        return Form.CONSTANT
    known = _classes.get(id(kind)) or _class_of(kind)
    return Form.CONSTANT if not known.is_plain and _is_constant(value, kind) else known.form


def _is_constant(value: Any, kind: type) -> bool:
    if kind is tuple:
        return _SIMPLE.issuperset(map(id, map(type, value)))
    if kind is FunctionType:
        return not _is_jobs(value.__globals__.get("__name__")) and not _is_jobs(value.__module__)
    if kind is BuiltinFunctionType:
        return value.__self__ is None or issubclass(type(value.__self__), ModuleType | type)
    if kind is dict:
        return value is sys.modules or "__builtins__" in value
    if kind is list:
        return value is sys.path or value is sys.argv or value is sys.meta_path
    return issubclass(kind, type) and not _is_jobs(module_of(value))


def _form_of_class(kind: type) -> Form:
    bases, name, module = _attribute_of(kind, "__mro__"), _attribute_of(kind, "__qualname__"), module_of(kind)
    package = module.partition(".")[0]
    if issubclass(kind, type) or kind is object or _is_remote(kind):
        return Form.OPEN
    if issubclass(kind, ModuleType) or name in _CONSTANTS.get(package, "").split():
        return Form.CONSTANT
    if package in _OF_CONSTANTS or (module == "datetime" and name in ("datetime", "time")):
        return Form.CONSTANT
    is_stream = any(module_of(it) in ("_io", "io") for it in bases) and kind not in (io.StringIO, io.BytesIO)
    is_generator = name in ("Generator", "Random", "RandomState") and not _is_jobs(module)
    if is_stream or is_generator or any(module_of(it).partition(".")[0] in _OF_A_PROCESS for it in bases):
        return Form.OWN
    native = next(it for it in bases if _attribute_of(it, "__flags__") & _IMMUTABLE_TYPE)
    if module_of(native) == "_random" or name in ("memmap", "_Environ"):
        return Form.OWN
    if native is getattr(sys.modules.get("numpy"), "ndarray", None) and (native is kind or _is_jobs(module)):
        return Form.ARRAY
    is_plain = id(native) in _TAKEN_APART or issubclass(kind, BaseException)
    is_open = is_plain and (_is_jobs(module) or module == "argparse" or issubclass(kind, tuple | Enum))
    return Form.OPEN if is_open or id(kind) in _TAKEN_APART else Form.OPAQUE


def _slots_of_class(kind: type) -> dict[str, Any]:
    bases = _attribute_of(kind, "__mro__")
    slots = {
        name: vars(base)[name]
        for base, names in _NATIVE_SLOTS.items()
        for name in names
        if issubclass(kind, base)
    }
    if any("__slots__" in _attribute_of(it, "__dict__") for it in bases):
        slots |= _slots_in(kind)
    return slots


def shows_all_its_parts(kind: type) -> bool:
    """Whether its instances have nothing that the collector does not see. A reducer may find more."""
    bases = _attribute_of(kind, "__mro__")
    written = [it for it in bases if not _attribute_of(it, "__flags__") & _IMMUTABLE_TYPE]
    of_libraries = (it for it in written if module_of(it).partition(".")[0] not in _OF_PYTHONS_LIBRARY)
    has_reducer = any(not _REDUCERS.isdisjoint(_attribute_of(it, "__dict__")) for it in of_libraries)
    is_plain = bases[len(written)] in (object, tuple, list) or kind in _SEEN_WHOLE
    return is_plain and not has_reducer and kind not in copyreg.dispatch_table


def slots_of(value: object) -> dict[str, Any]:
    return _class_of(type(value)).slots


def namespace_of(value: Any) -> dict[str, Any] | None:
    """Its `__dict__`. It runs none of the user's code."""
    kind = type(value)
    if issubclass(kind, type):
        return gc.get_referents(_attribute_of(value, "__dict__"))[0]  # type: ignore[no-any-return]
    getter = _class_of(kind).dict_getter
    return None if getter is None else getter.__get__(value)


def state_of(value: Any) -> State:
    kind = type(value)
    known = _classes.get(id(kind)) or _class_of(kind)
    if known.form is Form.OWN:
        return State({})
    if known.form is Form.OPAQUE:
        return _state_of_opaque(value)
    if _is_remote(kind):
        return State({}, fixed=(value._function.function,))
    attributes = _attributes_in(namespace_of(value))
    for name, slot in known.slots.items():
        with contextlib.suppress(AttributeError, ValueError):
            attributes[name] = slot.__get__(value)
    if known.is_plain:
        return State(attributes, None, None, known.itself)
    if issubclass(kind, ModuleType):
        inner = f"{attributes.get('__name__')}."
        return State(
            {key: it for key, it in attributes.items() if sys.modules.get(inner + key, ABSENT) is not it}
        )
    if issubclass(kind, dict):
        entries = dict.copy(value) if kind is dict else None
        if entries is None:
            pairs = list((OrderedDict if issubclass(kind, OrderedDict) else dict).items(value))
            return State(attributes, tuple(it[0] for it in pairs), tuple(it[1] for it in pairs), (kind,))
        return State(attributes, tuple(entries), tuple(entries.values()))
    if issubclass(kind, _COLLECTIONS):
        base: Any = base_of(kind)
        longest = base.maxlen.__get__(value) if base is deque else None
        return State(attributes, None, tuple(base.__iter__(value)), (kind, longest))
    if kind is FunctionType:
        return _state_of_function(value, attributes)
    if known.form is Form.ARRAY:
        return _state_of_array(value, attributes)
    if issubclass(kind, type):
        attributes = {name: it for name, it in attributes.items() if not name.startswith("__pydantic_")}
        return State(attributes, fixed=(kind, *_attribute_of(value, "__bases__")))
    if issubclass(kind, _FROZEN):
        namespace = namespace_of(value)
        return State(attributes, fixed=tuple(it for it in gc.get_referents(value) if it is not namespace))
    base = next(it for it in _NUMBERS_AND_TEXT if issubclass(kind, it))
    return State(attributes, fixed=(kind, base.__getnewargs__(value)))


def base_of(kind: type) -> type:
    return next(it for it in (OrderedDict, dict, *_COLLECTIONS) if issubclass(kind, it))


def _attributes_in(namespace: dict[str, Any] | None) -> dict[str, Any]:
    found = dict.copy(namespace) if namespace else {}
    if found and not (_OF_PYTHON.isdisjoint(found) and _SIMPLE.issuperset(map(id, map(type, found)))):
        return {key: it for key, it in found.items() if type(key) is str and key not in _OF_PYTHON}
    return found


def _state_of_function(function: FunctionType, attributes: dict[str, Any]) -> State:
    """The script's has the globals that it mentions. A library's wrapper has only what it was given."""
    namespace, cells = function.__globals__, function.__closure__ or ()
    if namespace.get("__name__") == "__main__":
        mentioned = cloudpickle._extract_code_globals(function.__code__)
        return State(attributes, fixed=(*cells, *(namespace.get(it) for it in mentioned)))
    return State(attributes, fixed=cells if _is_jobs(namespace.get("__name__")) else ())


def _state_of_array(value: Any, attributes: dict[str, Any]) -> State:
    """A view shows what its base is given. A mapped file is each process's own."""
    array = sys.modules["numpy"].ndarray
    numbers, base = array.view(value, array), array.base.__get__(value)
    layout = repr((numbers.shape, numbers.strides, numbers.dtype))
    if type(base).__name__ == "DummyArray":  # Of `as_strided`, whose views may be far larger than their base.
        base = base.base
    if issubclass(type(base), array):
        return State(attributes, fixed=(type(value), layout, base))
    memory = base.obj if type(base) is memoryview else base
    if type(memory).__name__ == "mmap":
        return State(attributes, fixed=(type(value), layout))
    state = _state_of_opaque(numbers if numbers.flags.forc else numbers.copy())
    return State(attributes, None, state.items, (type(value), layout), state.digest)


class _Digester(_summaries._Pickler):
    """The job's own objects inside a library's count by their `id`, and are compared by themselves."""

    def __init__(self, whole: object) -> None:
        super().__init__(_summaries.Sink(), ())
        self._whole, self.inside = whole, list[object]()
        self._is_data = is_data_of(module_of(type(whole)), ())
        self.is_own = False

    def reducer_override(self, obj: Any) -> Any:
        if obj is not tuple:
            self.parts += id(type(obj)), self._parts_of(obj)
        return NotImplemented if obj is tuple else (tuple, ())

    def _parts_of(self, obj: Any) -> object:
        kind, form = type(obj), form_of(obj)
        if kind in _BOUND and form is Form.OPEN:
            return getattr(obj, "__name__", None), obj.__self__
        if issubclass(kind, type | ModuleType | FunctionType | BuiltinFunctionType) and form is Form.CONSTANT:
            return getattr(obj, "__qualname__", None) if kind is FunctionType else id(obj)
        if kind.__name__ == "ObjectRef":
            return obj.hex()
        if form is Form.ARRAY and not _is_jobs(module_of(kind)):
            return self._parts_of_array(obj) if obj is not self._whole else self._numbers_in(obj)
        if form is Form.OWN and not (self._is_data or _summaries.is_global_generator(obj)):
            raise TypeError("It has a lock or a connection.")
        is_apart = form is Form.OWN or issubclass(kind, type | FunctionType) or _is_jobs(module_of(kind))
        if is_apart and obj is not self._whole:
            self.inside.append(obj)
            return id(obj)
        if (reduce := cloudpickle.Pickler.dispatch_table.get(kind)) is not None:
            return reduce(obj)[1:]
        if isinstance(reduced := _summaries.reduce_without_caches(obj), str):
            return reduced
        return reduced[1:3], [list(items) for items in reduced[3:5] if items is not None]

    def _numbers_in(self, array: Any) -> object:
        flat = array.ravel("K")
        self._sink.spend(flat.nbytes)
        return _summaries.cells_of(flat) if array.dtype.hasobject else hash_pieces([flat.view("u1")])

    def checksum(self) -> int:
        level = [self._whole]
        with _summaries._within_the_stack():
            for _ in range(_summaries._DEEPEST):
                self.dump(level)
                level, self.parts = self.parts, []
                if not level:
                    return self._sink.checksum
        raise RecursionError("A reducer makes new objects without end.")


def _state_of_opaque(value: object) -> State:
    """What cannot be pickled is each process's own. The decimal context travels among the settings."""
    if module_of(type(value)) == "decimal" and value is sys.modules["decimal"].getcontext():
        return State({})
    digester = _Digester(value)
    try:
        checksum = digester.checksum()
    except Exception:
        return State({})
    return State({}, None, tuple(digester.inside), (), (checksum, digester._sink.size))


# Walking


@contextlib.contextmanager
def without_collections() -> Iterator[None]:
    """Making a million small objects would have the collector go through all the others many times."""
    was_enabled = gc.isenabled()
    gc.disable()
    try:
        yield
    finally:
        if was_enabled:
            gc.enable()


def objects_among(parts: Iterable[Any]) -> list[Any]:
    """Those that are no constants."""
    return [it for it in parts if id(type(it)) not in _SIMPLE and form_of(it) is not Form.CONSTANT]


def walk(start: Iterable[Any], parts_of: Callable[[Any], Iterable[Any]]) -> dict[int, Any]:
    """All that these lead to, by `id`. It never goes from one module into another."""
    found, waiting = {}, deque(start)
    while waiting:
        if id(value := waiting.popleft()) not in found:
            found[id(value)] = value
            waiting += objects_among(parts_of(value))
    return found


def read(start: Iterable[Any]) -> Objects:
    states: Objects = {}
    walk(start, lambda it: states.setdefault(id(it), (it, state_of(it)))[1].parts())
    return states


def loaded_roots() -> dict[str, ModuleType]:
    return {name: it for name, it in roots.copy().items() if sys.modules.get(name) is it}


# Noting what an import has made


def _serial_of(value: object) -> int:
    """An object whose parts do not tell all about it must not be taken for a freed one."""
    is_needed = issubclass(type(value), _DEFINITIONS) or _class_of(type(value)).form is Form.OWN
    return serial_of(value) if is_needed else 0


def position_of(value: Any) -> int | None:
    """A checksum of a random generator's state. `None` for other objects, and for a library's global one."""
    is_generator = issubclass(type(value), random.Random) or type(value).__name__ in (
        "Generator",
        "RandomState",
    )
    with contextlib.suppress(Exception):  # The system's has no state.
        if is_generator and form_of(value) is Form.OWN and not _summaries.is_global_generator(value):
            return zlib.crc32(cloudpickle.dumps(value))
    return None


def is_unused_generator(value: object) -> bool:
    """Whether an import has made it, and nothing has seeded it or drawn from it since."""
    is_known = id(value) in positions and original_of(value) is not None
    return is_known and positions[id(value)] == position_of(value)


def original_of(value: object) -> Original | None:
    known = originals.get(id(value))
    if known is None or known.kind is not type(value) or (known.serial and known.serial != serial_of(value)):
        return None
    return known


def noted_state(original: Original) -> State:
    return settled.get(original.id) or original.state


def _mark(value: object) -> object:
    return value if id(type(value)) in _SIMPLE or form_of(value) is Form.CONSTANT else Id(id(value))


def _marks(values: tuple[Any, ...] | None) -> Any:
    is_simple = not values or _SIMPLE.issuperset(map(id, map(type, values)))
    return values if is_simple else tuple(map(_mark, values or ()))


def marked(state: State) -> State:
    attributes, keys, items, fixed, digest = state
    if not _SIMPLE.issuperset(map(id, map(type, attributes.values()))):
        attributes = {name: _mark(it) for name, it in attributes.items()}
    if len(fixed) == 1 and id(fixed[0]) in _classes:  # A million instances share their class's mark.
        fixed = _marks_of_classes.get(id(fixed[0])) or _marks_of_classes.setdefault(
            id(fixed[0]), _marks(fixed)
        )
    else:
        fixed = _marks(fixed)
    return State(attributes, keys and _marks(keys), items and _marks(items), fixed, digest)


def is_plain_key(key: Any) -> bool:
    """An equal one finds the same entry in another process."""
    return (id(type(key)) in _SIMPLE and key == key) or (type(key) is tuple and all(map(is_plain_key, key)))


def _steps_from(kind: type, state: State, came_by: Step) -> list[tuple[Step, Any]]:
    """To its parts, except the simplest constants."""
    is_unordered = issubclass(kind, (tuple, frozenset)) and came_by != ("attribute", "__defaults__")
    how = "unordered" if is_unordered else "part"
    steps: list[tuple[Step, Any]] = [
        (("attribute", name), it) for name, it in state.attributes.items() if id(type(it)) not in _SIMPLE
    ]
    steps += [((how, number), it) for number, it in enumerate(state.fixed)]
    if state.items and not _SIMPLE.issuperset(map(id, map(type, state.items))):
        for number, it in enumerate(state.items):
            has_key = state.keys is not None and is_plain_key(state.keys[number])
            steps.append((("key", state.keys[number]) if has_key and state.keys else ("item", number), it))
    return steps + [(("item", -1), it) for it in objects_among(state.keys)] if state.keys else steps


def note_import(name: str, before: dict[str, Any] | None = None) -> None:
    """`before` has its variables from before a reload, which leaves those that it does not assign."""
    global version
    with lock:
        module, old = sys.modules[name], originals.get(id(roots.pop(name, None)))
        for stale in [it for it in originals.values() if it.module == name] if old else ():
            stale.module, stale.is_sure = "", False  # Another module may still have it.
        job_modules.add(name)
        unwatched.discard(name)
        with without_collections():
            _note_all(name, module)
        roots[name], version = module, version + 1
        earlier = old.state.attributes if old else {}
        for key in originals[id(module)].state.attributes.keys() & (before or {}).keys():
            value = vars(module).get(key)
            if (
                before
                and before[key] is value
                and not is_same_constant(earlier.get(key, ABSENT), _mark(value))
            ):
                forget_value(name, key)


def is_own(value: object, state: State) -> bool:
    """Whether each process has its own, as it does of whatever cannot be pickled."""
    form = form_of(value)
    return form is Form.OWN or (form is Form.OPAQUE and state.digest is None)


def has_exact_identity(value: object, original: Original) -> bool:
    """Whether no other object can pass for it, or it does no harm if one does."""
    return (
        bool(original.serial) or is_own(value, original.state) or (kept is not None and original.id in kept)
    )


def parts_in_place(old: State, new: State) -> Iterator[Any]:
    """The parts that an object still has where it had them. Those cannot have been freed meanwhile."""
    for name, it in new.attributes.items():
        if type(mark := old.attributes.get(name)) is Id and mark == id(it):
            yield it
    if others := objects_among(chain(new.keys or (), new.items or (), new.fixed)):
        marks = {it for it in chain(old.keys or (), old.items or (), old.fixed) if type(it) is Id}
        yield from (it for it in others if id(it) in marks)


def _is_in_place(original: Original, found: dict[int, dict[int, Any]]) -> bool:
    """Whether its address still leads to its `id`. `found` has the parts of the holders that were read."""
    line = original.line()
    value: Any = roots.get(line[0].module)
    for holder, part in pairwise(line):
        if id(value) != holder.id:
            return False
        if holder.id not in found:
            found[holder.id] = {id(it): it for it in parts_in_place(holder.state, state_of(value))}
        value = found[holder.id].get(part.id)
    return id(value) == original.id


def _note_all(name: str, module: ModuleType) -> None:
    """Sure addresses come first."""
    global weight
    sure, unsure = deque[tuple[Any, Original | None, Step]]([(module, None, ("module", name))]), deque[Any]()
    found = dict[int, dict[int, Any]]()
    while sure or unsure:
        value, parent, step = (sure or unsure).popleft()
        known = None if parent is None else original_of(value)
        try:
            if known and (
                known.module == name or has_exact_identity(value, known) or _is_in_place(known, found)
            ):
                continue
            state = state_of(value)
        except Exception:  # Another thread is changing it. It will count as new.
            continue
        originals[id(value)] = original = Original(value, state, name, parent, step)
        settled.pop(id(value), None)
        if form_of(value) is Form.OWN and (position := position_of(value)) is not None:
            positions[id(value)] = position
        weight += state.weight()
        if kept is not None:
            kept[id(value)] = value
        for inner, it in _steps_from(type(value), state, step):
            if (found_before := originals.get(id(it))) is not None and found_before.module == name:
                continue
            if form_of(it) is not Form.CONSTANT:
                is_sure = original.is_sure and inner[0] not in ("item", "unordered")
                (sure if is_sure else unsure).append((it, original, inner))


def is_as_imported(module: str, name: str) -> bool:
    """Whether the variable has the object that the import gave it."""
    mark = originals[id(roots[module])].state.attributes.get(name) if module in roots else None
    return module not in roots or (type(mark) is Id and mark == id(vars(roots[module]).get(name)))


def forget_value(module: str, name: str) -> None:
    """The variable is known not to be what the import made, so it travels whole."""
    root = originals[id(roots[module])]
    known = original_of(vars(roots[module]).get(name))
    if known is not None and known.parent is root and known.kind in (dict, list, set):
        known.state = known.state._replace(keys=known.state.keys and (UNKNOWN,), items=(UNKNOWN,))
    else:
        root.state.attributes[name] = UNKNOWN
    doubted = {id(known)} if known is not None and known.parent is root else set()
    for it in originals.values() if doubted else ():
        if id(it.parent) in doubted:
            doubted.add(id(it))
            it.is_sure = False
    if known is not None and doubted and root.state.attributes.get(name) is UNKNOWN:
        known.is_sure = False


def is_same_constant(old: object, new: object) -> bool:
    if old is new or type(old) is not type(new):
        return old is new
    if type(old) is tuple:
        return repr(old) == repr(new)
    return type(old) in (str, int, bytes, Id) and old == new
