"""The pickle of a task's function, with all that a worker must load before it."""

import functools
import importlib
import io
import itertools
import math
import operator
import pickle
import weakref
from collections.abc import Iterable
from types import CodeType, FunctionType, ModuleType
from typing import Any, cast

from cloudpickle import cloudpickle

from tenure import _state
from tenure._code import sender
from tenure._functions import loaded
from tenure._interpreter import singletons
from tenure._native import ObjectRef
from tenure._script_globals import arguments as _arguments
from tenure._script_globals import attributes, cached_results, keys, namespaces, puts, slices, twins
from tenure._script_globals.contents import PickleWatch
from tenure._script_globals.data import objects_in
from tenure._script_globals.namespaces import Loads
from tenure._script_globals.watch import Watch, let_go_soon
from tenure._state import references, subclasses, surroundings
from tenure._state.digests import caches
from tenure._values import classes as _classes
from tenure._values import originals, wrappers
from tenure._values.pickling import FunctionPickler, Pickled, despite_threads, dump

_LARGE_BYTES = 32 << 10
"""A smaller pickle has no copy of a view of the store."""

numbers = itertools.count()

_PICKLED_NAN = pickle.dumps(math.nan, 1).removesuffix(pickle.STOP)


class _TaskPickler(FunctionPickler):
    """For the function of a task. It notes which of the script's code and values it has met."""

    skips_new = watches_torch = keeps_views = parts_frames = guards_maps = True

    def __init__(self, *args: Any, **kwargs: Any) -> None:
        super().__init__(*args, **kwargs)
        self.script_code: set[CodeType] = set()
        self.script_modules: set[str] = set()
        """The names by which that code refers to modules."""
        self.script_classes: list[type] = []
        self.script_values: list[object] = []
        self.globals_sent: list[tuple[dict[str, object], dict[str, object]]] = []
        """Each function's namespace, and the values that it was pickled with."""
        self.arrays: list[object] = []
        self.slices: slices.Slices = {}
        self.cached: list[object] = []
        self.lossy: list[object] = []
        """The objects whose copies may lack attributes."""
        self.by_identity: set[int] = set()
        self._is_by_identity = functools.cache(keys.is_found_only_by_identity)
        self._may_lose = functools.cache(attributes.may_lose_some)

    def reducer_override(self, obj: object) -> Any:
        if id(obj) in self.slices:
            return self.slices[id(obj)]
        kind: Any = type(obj)
        if kind is wrappers.Cached:
            caches.watch_clearings(obj)
            self.cached += [obj] * wrappers.is_wrapper(obj)
        elif kind.__name__ == "ndarray" and kind.__module__ == "numpy":
            self.arrays.append(obj)
        elif self._may_lose(kind):
            self.lossy.append(obj)
        elif self._is_by_identity(kind):
            self.by_identity.add(id(obj))
        reduced = singletons.reduce(obj) or super().reducer_override(obj)
        if type(reduced) is tuple and reduced[-1] is _classes.set_state:
            _classes.add_origin(cast(type, obj), reduced[2][2])
            self.script_classes.append(cast(type, obj))
        if type(obj) is not FunctionType or reduced is NotImplemented or wrappers.is_wrapper(obj):
            return reduced
        if references.module_of(obj) or references.place_of_decorated(obj):
            return reduced
        make, arguments, state, *rest = reduced
        self.globals_sent.append((obj.__globals__, state[1]["__globals__"]))
        state = state[0], state[1] | {"__globals__": namespaces.to_send(state[1]["__globals__"])}
        if namespaces.is_of_the_script(obj):
            self.script_code.add(obj.__code__)
            names = cloudpickle._extract_code_globals(obj.__code__)
            twins.mentioned.update(names)
            self.script_values += *map(obj.__globals__.get, names), *twins.kept_by(obj)
            self.script_modules.update(it for it in names if isinstance(obj.__globals__.get(it), ModuleType))
            return make, arguments, state, None, None, namespaces.set_state_of_copy
        return make, arguments, state, *rest


class _NanKeepingPickler(_TaskPickler):
    """Only `persistent_id` is shown floats. It is slow, so this is used only where there is a NaN."""

    is_past_the_steps = False
    """A step must not import NumPy, since the environment is yet to be set."""

    def persistent_id(self, obj: object) -> str | None:
        is_nan = type(obj) is float and obj != obj
        return originals.home_of_nan(obj) if is_nan and self.is_past_the_steps else None


class _NanUnpickler(pickle.Unpickler):
    def persistent_load(self, module: str) -> object:
        return importlib.import_module(module).nan


def _load_with_nans(pickled: bytes) -> object:
    return _NanUnpickler(io.BytesIO(pickled)).load()


class Sending:
    """A task's function on its way, with its caller's state. Pickling it fills in the rest."""

    def __init__(self, function: object, given: puts.Given = frozenset(), is_task: bool = True) -> None:
        self.function, self.given = function, given
        self.handles: list[int] = []
        """The hashes of the handles among its own variables."""
        self.names = frozenset[str]()
        """The script's globals that its code mentions."""
        self.classes = weakref.WeakSet[type]()
        self.keys: dict[int, str] = {}
        """By `id`, the objects that its globals find by identity. The watch keeps them alive."""
        self.checked = set[object]()
        """The keys of the calls with `put` values for which it has all that they need."""
        self.watch = Watch()
        self.has_state = is_task and not str(getattr(function, "__module__", "")).startswith("tenure.")
        """False for the function of a pool, whose calls carry the state of the pool's start."""
        self.number = next(numbers)
        """Its snapshot and its surroundings are newer than any lower number."""
        self.snapshot = _state.current() if self.has_state else None
        self.surroundings = surroundings.current() if self.has_state else None
        self.is_outdated = False
        self.may_be_reset = False
        """Whether the running task's own code changes a global that this function's code changes too."""
        self._bases: list[weakref.ref[type]] = []
        self._subclasses: list[weakref.ref[type]] = []

    @property
    def group(self) -> int:
        if self.snapshot is None or self.surroundings is None:
            return 0
        return self.snapshot.group ^ self.surroundings.group ^ subclasses.group_of(_alive(self._subclasses))

    def is_current(self, new_from: float = math.inf) -> bool:
        """The last check before a call is submitted. Each thread has its own surroundings.

        From the number `new_from` on, a snapshot was taken during this call. Another thread may change a
        module all the time, and the call must not wait for that to stop.
        """
        if not self.has_state:
            return True
        is_current = self.number >= new_from or _state.current() is self.snapshot
        is_current = is_current and surroundings.current() is self.surroundings
        if is_current and self._bases:
            is_current = subclasses.under(_alive(self._bases)) == _alive(self._subclasses)
        self.is_outdated |= not is_current
        return is_current

    def has_only_live_handles(self) -> bool:
        """Whether the function still leads to all the handles that its pickle has."""
        return not (self.snapshot and self.snapshot.handles) and not self.watch.has_surely_changed()

    def choose_subclasses(self, pickler: _TaskPickler) -> list[type]:
        bases = subclasses.roots(pickler.script_code, pickler.script_classes)
        found = subclasses.under(bases)
        self._bases, self._subclasses = list(map(weakref.ref, bases)), list(map(weakref.ref, found))
        return found


def _alive(classes: list[weakref.ref[type]]) -> list[type]:
    return [cls for it in classes if (cls := it()) is not None]


@despite_threads
def dump_function(sending: object) -> Pickled:
    """Its buffers stay inside the pickle, so the arrays that it closes over are writable, as they were."""
    if isinstance(sending, Sending):
        for _ in range(2):  # The first pickle of an object may itself change it, as by filling a cache.
            pickled = _dump(sending, is_watched=True)
            if not sending.watch.has_changed():
                return pickled
        sending.watch.spend()  # Another thread is at work, and may set back what the pickle has.
        return pickled
    return _dump(Sending(sending, is_task=False), is_watched=False)


def _dump(sending: Sending, is_watched: bool, extra: list[type] | None = None) -> Pickled:
    """`extra` are classes that are to be loaded though the function does not mention them."""
    pickler = _TaskPickler(file := io.BytesIO(), protocol=5)
    function, mention = sending.function, None
    if sending.given and sending.has_state:
        mention = puts.function_that_mentions(sending.given)
        function = Loads(operator.getitem, (Loads(puts.note_given, mention), function), 1)
    if extra:
        function = Loads(operator.getitem, (extra, function), 1)
    if is_watched:
        sending.watch = watch = PickleWatch(follows_code=True)
        watch.begin(sending.function, mention, *extra or ())
    handles = dump(pickler, function)
    _confirm_globals(pickler, sending.watch)
    sending.handles = list(map(hash, handles)) if sending.has_state else []
    sending.names = frozenset[str]().union(*map(cloudpickle._extract_code_globals, pickler.script_code))
    sending.classes = weakref.WeakSet(pickler.script_classes)
    if sending.has_state and pickler.by_identity:
        variables = {name: it for _, sent in pickler.globals_sent for name, it in sent.items()}
        sending.keys = keys.among(variables, pickler.by_identity)
    if extra is None and sending.has_state and (extra := sending.choose_subclasses(pickler)):
        return _dump(sending, is_watched, extra)
    if file.tell() > _LARGE_BYTES and _classes.running is None:
        let_go_soon(sending.watch, lambda: sender.current is not None)
    if sending.has_state and (own_code := loaded.code_of_running_task() - pickler.script_code):
        changed = set[str]().union(*map(_arguments.globals_changed_by, pickler.script_code))
        changed -= pickler.script_modules  # `np.append` changes nothing.
        sending.may_be_reset = any(not changed.isdisjoint(_globals_reset_by(it)) for it in own_code)
    # Only that first pickle shows what the function leads to.
    views = slices.among(pickler.script_values, pickler.arrays)
    for it in pickler.cached:
        sending.watch.add_probe(cached_results.Results(it).has_changed)
    if sending.has_state and pickler.lossy and (losses := _losses(pickler, sending.watch)):
        function = Loads(operator.getitem, (function, Loads(attributes.restore, losses)), 0)
        dump(pickler, losses)
    if views or sending.has_state:
        shared = _objects_of_modules(pickler) if sending.has_state else []
        has_nan = sending.has_state and _PICKLED_NAN in file.getvalue()
        pickler = (_NanKeepingPickler if has_nan else _TaskPickler)(file := io.BytesIO(), protocol=5)
        pickler.slices = views
        handles = _dump_with_state(sending, function, shared, pickler, file)
        if has_nan:
            file = io.BytesIO(pickle.dumps(Loads(_load_with_nans, file.getvalue()), protocol=5))
    if (code := sender.current) is not None:
        code.note_function()
    return file.getvalue(), [], handles


def _losses(pickler: _TaskPickler, watch: Watch) -> list[attributes.Lost]:
    """Of the objects that the script has itself. A library's reducer may have made the others."""
    own = objects_in(pickler.script_values)
    lossy = [it for it in pickler.lossy if id(it) in own]
    for it in lossy:
        watch.add_length(vars(it))
    if losses := list(filter(None, map(attributes.lost_by, lossy))):
        inner = PickleWatch(follows_code=True)
        for it in losses:
            inner.add_variables(vars(it.obj), it.values)
        inner.begin()
        watch.add_probe(inner.has_changed)
    return losses


def _confirm_globals(pickler: _TaskPickler, watch: Watch) -> None:
    """The watch would not see one that another thread has set, and set back, while it was pickled."""
    if any(now.get(name) is not it for now, sent in pickler.globals_sent for name, it in sent.items()):
        watch.spend()


def _globals_reset_by(code: CodeType) -> Iterable[str]:
    """Not those that it only reads, or each parent's child would load its tables again."""
    if {"vars", "__dict__", "delattr", "setattr"}.isdisjoint(code.co_names):
        return _arguments.globals_changed_by(code)
    return set(cloudpickle._extract_code_globals(code))


def _objects_of_modules(pickler: _TaskPickler) -> list[tuple[object, Loads]]:
    """Those that it has met inside other values, each with the step that loads the worker's own."""
    if not (homes := references.homes()):
        return []
    met = (it for key, (_, it) in pickler.memo.copy().items() if key in homes)
    return [(it, Loads(references.share, *place)) for it in met if (place := references.place_of(it))]


def _dump_with_state(
    sending: Sending,
    function: object,
    shared: list[tuple[object, Loads]],
    pickler: _TaskPickler,
    file: io.BytesIO,
) -> list[ObjectRef[Any]]:
    """Writes one pickle, which loads and discards each step, and then loads the function."""
    pickler.handles = {}
    steps = [Loads(loaded.receive, sending.surroundings, sending.snapshot)] if sending.has_state else []
    for step in (*steps, *(it for _, it in shared)):
        pickler.dump(step)
        file.seek(-len(pickle.STOP), io.SEEK_CUR)
        file.write(pickle.POP)
    # Wherever the function has one of these objects, it is to get what its step has returned.
    memo = pickler.memo.copy()
    for value, step in shared:
        memo[id(value)] = memo.pop(id(step))[0], value
    pickler.memo = memo
    if isinstance(pickler, _NanKeepingPickler):
        pickler.is_past_the_steps = True
    pickler.dump(function)
    _confirm_globals(pickler, sending.watch)
    return list(pickler.handles)
