"""An executor with `max_workers=1` is one process to its program, so its calls wait for their worker's node.

That worker may still be lost. So each result comes with what the calls have changed so far: the global
random generators, settings, the environment, the directory, and the variables of the script and of the user's
modules, with all other variables that share an object with those. A new worker puts that in place first.

**If calls have changed or shared anything else that `_survey` can see, the new worker raises**, as a standard
pool without its worker does. So it does if they have left work in the background (`_background`), or if the
initializer does not do the same again (`_initializer_effects`).
"""

import contextlib
import functools
import importlib
import os
import random
import sys
from collections.abc import Callable, Container, Iterable, Iterator
from concurrent.futures.process import BrokenProcessPool
from types import FunctionType
from typing import Any, NamedTuple

from tenure import (
    _background,
    _cache_entries,
    _initializer_effects,
    _modules,
    _native,
    _pickling,
    _script_copy,
    _session,
    _settings,
    _surroundings,
    _survey,
    _unpicklable,
    _wrappers,
)
from tenure._initializer_effects import Effects
from tenure._results import put
from tenure._script_copy import Parcel, State
from tenure._surroundings import Changes
from tenure._writable import SMALL_BYTES, WritablePickler, writes_to_shared_memory

_MOST_EXTRA_BYTES = 32 << 20
"""Of caches, and of what changed variables only share. All of it is sent again after each change."""


class _Inside(NamedTuple):
    """Of a variable that cannot be pickled, or that is a cached function."""

    variable: Any


_Place = tuple[int | str | _Inside | None, Any]
"""A holder's key and a name, a module's name and a path, `None` and the number of a piece, or a variable's
inside and a position among what `_unpicklable` finds there."""


_Seen = dict[_Place, tuple[object, _survey.Survey]]
"""Each variable's value, and what was in it."""

_Hidden = dict[int, tuple[str, object]]
"""By `id`, what each opaque object is, and a mark of what is behind it."""


class _Deleted:
    """The class itself stands for the value of a variable that a call has deleted."""


class _Process(NamedTuple):
    generators: tuple[Any, Any]
    settings: list[Callable[[], object]]
    environment: dict[str, str | None]
    """The variables that calls have set or deleted."""
    folder: Any
    """`None` unless a call has moved."""
    of_initializer: Effects | None

    def restore(self) -> None:
        random.setstate(self.generators[0])
        if self.generators[1] is not None:
            importlib.import_module("numpy.random").set_state(self.generators[1])
        for make in self.settings:
            make()
        Changes(tuple(self.environment.items()), self.folder).apply()


class Checkpoint(NamedTuple):
    worker: bytes
    node: int | None
    turn: int
    """The number of the call that it follows."""
    process: _Process | None
    """`None` if that call's own checkpoint has not arrived. Then only its worker can go on."""
    version: str
    """Of the variables."""
    states: list[State]
    """What a worker must have loaded before it can be given the variables."""
    variables: Parcel | str | None
    """A string says why they cannot be pickled. `None` says that they are as in the last checkpoint."""

    @staticmethod
    def missing(last: "Checkpoint | None", turn: int, node: int | None, why: str) -> "Checkpoint":
        """`node` is where that call has run, if that is known."""
        if last is not None and node in (None, last.node):
            return Checkpoint(last.worker, last.node, turn, None, "", [], why)
        return Checkpoint(b"", node, turn, None, "", [], why)

    def following(self, last: "Checkpoint | None") -> "Checkpoint":
        """The form in which the caller keeps it."""
        parcel = self.variables
        if parcel is None and last is not None:
            return self._replace(states=last.states, variables=last.variables)
        if (
            isinstance(parcel, Parcel)
            and sum(map(len, [parcel.pickled[0], *parcel.pickled[1]])) > SMALL_BYTES
        ):
            return self._replace(variables=parcel._replace(pickled=put(parcel.pickled)))
        return self


class _Tracker:
    def __init__(self) -> None:
        self._worker = os.urandom(16)
        self._owned = put(None)
        """A node asks no owner to retire. A call that came before the refusal would start another worker."""
        self._turn: int | None = None
        """That of the last call that has run here."""
        self._has_returned = False
        self._seen: _Seen = {}
        self._hidden: _Hidden = {}
        self._changed: set[_Place] = set()
        self._unmovable: str | None = None
        """Says what calls have changed behind an opaque object."""
        self._states: list[State] = []
        self._environment: set[str] = set()
        self._last_environment: dict[str, str] = {}
        self._folder: object = None
        self._of_initializer: Effects | None = None
        self._first_finalizers: Container[object] = ()
        """Those that were there before any call, and so are in the next worker too."""
        self._thread: str | None = None
        """The name of one of the program's that was running as the last call returned."""

    @contextlib.contextmanager
    def resuming(
        self, last: Checkpoint | None, turn: int, retries_exceptions: bool
    ) -> Iterator[Callable[[], contextlib.AbstractContextManager[None]]]:
        """The worker is prepared inside it, and its initializer runs inside what it yields."""
        is_current = last is None or last.worker == self._worker
        is_current |= last is not None and last.process is None and last.turn == self._turn
        # Only a retry that the program has asked for may start from what the failed attempt has left.
        is_repeat = turn == self._turn and (self._has_returned or not retries_exceptions)
        if self._turn is not None and (not is_current or is_repeat):
            # It has run a call that does not count, which cannot be undone. A new worker will get this one.
            os._exit(1)
        moved = None if is_current else last
        if moved is not None and (isinstance(moved.variables, str) or moved.process is None):
            raise _broken(moved.variables)  # Before any import or initializer can destroy what calls wrote.
        earlier = moved.process.of_initializer if moved and moved.process else None
        yield functools.partial(self._watching_initializer, earlier)
        if self._turn is None:
            self._first_finalizers = set(_background.finalizers())
        if moved is not None:
            try:
                self._restore(moved)
            except Exception as error:
                raise _broken(error) from error

    @contextlib.contextmanager
    def _watching_initializer(self, earlier: Effects | None) -> Iterator[None]:
        before, environment, folder = _look(known={})[0], dict(os.environ), _surroundings.this_folder()
        with _initializer_effects.watching_files(earlier.files if earlier else None) as files:
            yield
        if (thread := _programs_thread()) is not None:
            self._unmovable = f"the initializer has started the thread {thread!r}, and would start it again"
        after = _look(known={})[0]
        changed = (it for it in _changes(before, after) & after.keys() if type(it[0]) is not _Inside)
        self._of_initializer = Effects(
            {place: _initializer_effects.mark_of(after[place][0]) for place in changed},
            {name: os.environ.get(name) for name in _changed_since(environment)},
            None if _surroundings.this_folder() == folder else _surroundings.this_folder(),
            files,
        )

    def _check_initializer(self, process: _Process, moved: Container[_Place]) -> None:
        """What the checkpoint does not replace must be as it was in the last worker."""
        if (old := process.of_initializer) is None or (new := self._of_initializer) is None:
            return
        names = [it[1] for it, _ in old.variables.items() ^ new.variables.items() if it not in moved]
        kept = old.environment.keys() - process.environment.keys()
        names += [it for it in kept if old.environment[it] != os.environ.get(it)]
        names += ["the directory"] if process.folder is None and old.folder != new.folder else []
        if names:
            what = next((it for it in names if type(it) is not int), "one of its arguments")
            raise TypeError(f"the initializer has run again, and has given {what!r} another value")

    def has_run(self, turn: int) -> bool:
        return self._turn == turn

    def _restore(self, last: Checkpoint) -> None:
        assert not isinstance(last.variables, str) and last.process is not None
        values = {}
        if last.variables is not None:
            held = []  # A piece lasts only while it is referred to.
            for state in last.states:
                _script_copy.current.update(state)
                held.append(_script_copy.current.pieces())
            values = _script_copy.current.load(last.variables)
            for place in sorted(values, key=lambda it: type(it[0]) is _Inside):  # Those need their variables.
                _write(place, values[place])
            self._changed, self._states = set(values), last.states
        self._check_initializer(last.process, values)
        if (thread := _programs_thread()) is not None:
            raise TypeError(f"an import or the initializer has started the thread {thread!r} again")
        last.process.restore()
        self._environment, self._folder = set(last.process.environment), last.process.folder

    @contextlib.contextmanager
    def watching(self, state: State, turn: int) -> Iterator[None]:
        """Notes what a call changes, also if it fails."""
        before, hidden = _look(known=self._seen)
        hidden, environment = hidden | self._hidden, dict(os.environ)
        folder = _surroundings.this_folder()
        self._turn, self._has_returned = turn, False
        try:
            yield
            self._has_returned = True
        finally:
            # First, since a thread that ends after the look could have changed what that has seen.
            had_thread, self._thread = self._thread is not None, _programs_thread()
            self._environment |= _changed_since(self._last_environment if had_thread else environment)
            self._last_environment = dict(os.environ)
            if _surroundings.this_folder() != folder:
                self._folder = _surroundings.this_folder()
            earlier, (self._seen, self._hidden) = self._seen, _look(known={})
            self._changed |= _changes_by_threads(earlier, self._seen) if had_thread else set()
            self._changed |= _changes(before, self._seen)
            self._states = _still_needed([*self._states, state])
            for key in hidden.keys() & self._hidden.keys():
                if hidden[key][1] != self._hidden[key][1]:
                    self._unmovable = f"a call has changed what {hidden[key][0]} holds"

    def _left_in_background(self) -> str | None:
        if self._thread is not None:
            return f"the thread {self._thread!r} was still running"
        if finalizers := _background.finalizers():
            are_own = (
                _background.is_workers_own(it, key in self._first_finalizers)
                for key, it in finalizers.items()
            )
            changed = (value for place, (value, _) in self._seen.items() if place in self._changed)
            if not all(are_own) or _background.reaches(list(finalizers.values()), _ids_in(changed)):
                return "it had a finalizer, which may or may not have run"
        return None

    def checkpoint(self, last: Checkpoint | None) -> Checkpoint:
        assert self._turn is not None
        states = self._states if self._changed else []
        marks = [(place, it.mark) for place, (_, it) in self._seen.items() if place in self._changed]
        deleted = set(filter(_is_variable, self._changed - self._seen.keys()))
        given = {it[:2]: it for state in states for it in state.variables}
        unmovable = self._unmovable or self._left_in_background()
        version = _native.checksum(
            repr((marks, deleted, sorted(given.values()), unmovable)).encode(errors="replace")
        )
        numpy = sys.modules.get("numpy.random")
        generators = random.getstate(), numpy and numpy.get_state(legacy=False)
        environment = {name: os.environ.get(name) for name in self._environment}
        settings = _settings.of_this_process(with_defaults=True)
        process = _Process(generators, settings, environment, self._folder, self._of_initializer)
        node = int(_session.client().node_id, 16)
        unchanged = Checkpoint(self._worker, node, self._turn, process, version, [], None)
        if last is not None and (last.worker, last.version) == (self._worker, version):
            return unchanged
        own = (it for at, (_, it) in self._seen.items() if at in self._changed and type(at[0]) is not _Inside)
        try:
            variables = unmovable or _pack(
                _values_to_move(self._seen, self._changed) | dict.fromkeys(deleted, _Deleted),
                _MOST_EXTRA_BYTES + sum(it.size_bytes for it in own),
            )
        except Exception as error:
            variables = str(error)
        return unchanged._replace(states=states, variables=variables)


@functools.cache
def tracker() -> _Tracker:
    """This worker's."""
    return _Tracker()


def _broken(why: object) -> BrokenProcessPool:
    return BrokenProcessPool(
        "This executor's worker was lost, and the new one cannot be given what earlier calls "
        f"changed in it: {why}. Keep what must last in plain data."
    )


def _changed_since(environment: dict[str, str]) -> set[str]:
    """An import adds this node's own folders to the path."""
    return {name for name, _ in environment.items() ^ dict(os.environ).items()} - {"PYTHONPATH"}


def _programs_thread() -> str | None:
    return _background.programs_thread(functools.cache(lambda: _ids_in(it for _, it in _variables())))


def _ids_in(values: Iterable[object]) -> set[int]:
    """Of the objects in them that can change."""
    return set[int]().union(
        *(_survey.Parts(it).with_identity for it in {id(it): it for it in values}.values())
    )


def _changes_by_threads(earlier: _Seen, now: _Seen) -> set[_Place]:
    """A look before a call does not tell what a thread has assigned since the last from what was there."""
    holders = {key for key, _ in earlier}
    return {
        (key, name)
        for key, name in _changes(earlier, now)
        if isinstance(key, str)
        or (type(key) is int and key in holders and not _script_copy.current.is_callers(key, name))
    }


def _variables() -> Iterator[tuple[_Place, object]]:
    copy = _script_copy.current
    yield from (((key, name), value) for key, name, value in copy.variables())
    yield from (((None, number), piece.value) for number, piece in copy.pieces().items() if piece.objects)
    for module in list(_modules.records):
        yield from (((module, path), value) for path, value in _modules.variables_of(module))


def _is_variable(place: _Place) -> bool:
    return isinstance(place[0], int | str)


def _made_by_the_call(new: set[_Place]) -> set[_Place]:
    """Leaves out those that are as a module's import has made them."""
    modules = {key for key, _ in new if isinstance(key, str)}
    _modules.look(modules, is_thorough=True)
    changes = {(name, path): it for name in modules for path, it in _modules.records[name].changes.items()}
    return {place for place in new if place[0] not in modules} | (
        new & {place for place, is_by_imports in changes.items() if not is_by_imports}
    )


def _look(known: _Seen) -> tuple[_Seen, _Hidden]:
    """Only the values that are not `known` are looked into."""
    surveys = {id(value): it for (key, _), (value, it) in known.items() if type(key) is not _Inside}
    variables, opaque = dict(_variables()), _survey.Objects()
    for value in variables.values():
        if id(value) not in surveys:
            surveys[id(value)] = _survey.of(value, opaque)
    found = {place: (value, surveys[id(value)]) for place, value in variables.items()}
    insides: dict[int, list[object]] = {}
    for place, value in variables.items():
        if _is_variable(place) and not surveys[id(value)].can_be_pickled:
            if id(value) not in insides:  # Many modules may have imported it.
                insides[id(value)] = _unpicklable.found_in(value)
            for position, it in enumerate(insides[id(value)]):
                found[_Inside(place), position] = it, _survey.Survey(_unpicklable.mark_of(it))
        elif _is_variable(place) and _survey.is_jobs_cache(value) and _cache_entries.are_known(value):
            entries = known.get((_Inside(place), 0), (None, None))
            survey = entries[1] if entries[0] is value else None
            found[_Inside(place), 0] = value, survey or _survey.of(_inside_of(value), opaque)
    hidden = _survey.behind(opaque, _with_places(found))
    return found, {id(obj): (_describe(obj), mark) for obj, _, mark in hidden}


def _with_places(seen: _Seen) -> set[int]:
    """The opaque objects whose contents are followed as variables are."""
    return {id(value) for (key, _), (value, _) in seen.items() if type(key) is _Inside}


def _inside_of(obj: Any) -> object:
    return (obj.__wrapped__, _cache_entries.of(obj)) if type(obj) is _wrappers.Cached else None


def _changes(before: _Seen, after: _Seen) -> set[_Place]:
    new, gone = after.keys() - before.keys(), before.keys() - after.keys()
    changed = {
        place
        for place, (value, survey) in after.items()
        if place in before and (before[place][0] is not value or before[place][1].mark != survey.mark)
    }
    changed |= _made_by_the_call(set(filter(_is_variable, new)))
    # The call may have imported a module and filled one of its caches.
    changed |= {place for place in new if type(place[0]) is _Inside and _has_entries(after[place][0])}
    return changed | {place for place in new if place[0] is None} | set(filter(_is_variable, gone))


def _has_entries(obj: Any) -> bool:
    return type(obj) is _wrappers.Cached and obj.cache_info().currsize > 0


def _values_to_move(seen: _Seen, changed: set[_Place]) -> dict[_Place, object]:
    """The changed variables, and all that share an object with one. They are pickled together."""
    known: dict[tuple[int, bool], _survey.Parts] = {}

    def parts_of(place: _Place) -> _survey.Parts:
        value, is_inside = seen[place][0], type(place[0]) is _Inside
        if (key := (id(value), is_inside)) not in known:  # Many modules may have imported it.
            known[key] = _survey.Parts(_inside_of(value) if is_inside else value)
        return known[key]

    moving, count, shared = changed & seen.keys(), 0, set[int]()
    while len(moving) > count:
        count, shared = len(moving), set[int]().union(*(parts_of(it).with_identity for it in moving))
        shared -= _objects_of_pieces(besides=moving).keys()
        moving |= {it for it in seen if shared and parts_of(it).include_any(shared)}
    opaque = {key: it for parts in known.values() for key, it in parts.opaque.items()} if shared else {}
    for obj, hidden, _ in _survey.behind(opaque, _with_places(seen)):
        if _survey.Parts(hidden).include_any(shared):
            raise TypeError(f"a changed variable shares an object with {_describe(obj)}")
    return {place: value for place, (value, _) in seen.items() if place in moving}


def _still_needed(states: list[State]) -> list[State]:
    """Each that is the latest to bring some variable, holder or piece that this worker has."""
    pieces, latest = _script_copy.current.pieces().keys(), dict[object, int]()
    for position, state in enumerate(states):
        brought = *(it[:2] for it in state.variables), *state.holders, *(state.pieces.keys() & pieces)
        latest |= dict.fromkeys(brought, position)
    return [states[position] for position in sorted(set(latest.values()))]


def _describe(obj: Any) -> str:
    if type(obj) in (FunctionType, _wrappers.Cached):
        return f"the function {getattr(obj, '__qualname__', 'of a cache')}"
    return type.__repr__(obj) if issubclass(type(obj), type) else f"an object of {type.__repr__(type(obj))}"


def _objects_of_pieces(besides: Container[_Place]) -> dict[int, tuple[int, int]]:
    """By `id`, the number of each one's piece and its position there."""
    pieces = (it for it in _script_copy.current.pieces().items() if (None, it[0]) not in besides)
    return {id(it): (number, at) for number, piece in pieces for at, it in enumerate(piece.objects)}


def _pack(values: dict[_Place, object], most_bytes: int) -> Parcel:
    pieces, others = _script_copy.current.pieces(), _objects_of_pieces(besides=values)
    # The garbage collector may have freed a piece since the look at the variables.
    values = {it: value for it, value in values.items() if it[0] is not None or it[1] in pieces}
    values |= {it: (values[it], pieces[it[1]].objects) for it in values if it[0] is None}
    values |= {it: _contents_of(values[it]) for it in values if type(it[0]) is _Inside}
    data, buffers, handles = _pickling.dump_value(values, functools.partial(_Pickler, others))
    if len(data) + sum(map(len, buffers)) > most_bytes:
        raise TypeError(f"over {_MOST_EXTRA_BYTES >> 20} MiB is cached, or shared with a changed variable")
    return Parcel((data, [bytes(buffer) for buffer in buffers]), handles, [], frozenset(), [])


def _contents_of(obj: object) -> object:
    return _cache_entries.of(obj) if type(obj) is _wrappers.Cached else _unpicklable.contents_of(obj)


class _Pickler(WritablePickler):
    """Refers to the holders and the unchanged pieces, of which the next worker has its own."""

    def __init__(self, others: dict[int, tuple[int, int]], *args: Any, **kwargs: Any) -> None:
        self.persistent_id = lambda obj: others.get(id(obj))
        super().__init__(*args, **kwargs)
        self._keys = _script_copy.current.keys_by_id()

    def reducer_override(self, obj: Any) -> Any:
        if id(obj) in self._keys:
            return _script_copy.find_holder, (self._keys[id(obj)],)
        if writes_to_shared_memory(obj):
            raise TypeError("a copy of an array over shared memory would not write to that")
        if (base := _survey.base_of(obj)) is not None and _can_stay_a_view(obj, base):
            return type(obj), (obj.shape, obj.dtype, base, obj.ctypes.data - base.ctypes.data, obj.strides)
        reduced = super().reducer_override(obj)
        if type(obj) is FunctionType and reduced is not NotImplemented and not _wrappers.is_wrapper(obj):
            return self._with_its_own_globals(obj, *reduced)
        return reduced

    def _with_its_own_globals(self, function: FunctionType, make: object, args: Any, *rest: Any) -> Any:
        """A lambda would otherwise get copies of them."""
        name = function.__globals__.get("__name__")
        if (key := self._keys.get(id(function.__globals__))) is not None:
            namespace = _Made(_script_copy.find_holder, key)
        elif name in _modules.records and vars(sys.modules[name]) is function.__globals__:
            namespace = _Made(vars, sys.modules[name])
        else:
            return make, args, *rest
        (attributes, slots), *setter = rest
        return make, (args[0], namespace, *args[2:]), (attributes, {**slots, "__globals__": {}}), *setter


class _Made(NamedTuple):
    """Is loaded as the result of a call."""

    function: Callable[[Any], object]
    argument: object

    def __reduce__(self) -> tuple[Any, ...]:
        return self.function, (self.argument,)


def _can_stay_a_view(view: Any, base: Any) -> bool:
    is_plain = type(view) is type(base) is sys.modules["numpy"].ndarray and not base.dtype.hasobject
    is_own_pickle = base.dtype.kind in "mM" and view.dtype.kind == "i"  # Dates are pickled as such a view.
    return is_plain and bool(view.size) and base.flags.forc and not is_own_pickle


def _write(place: _Place, value: Any) -> None:
    key, name = place
    if key is None:
        if (piece := _script_copy.current.pieces().get(name)) is not None:
            piece.value, piece.objects = value
    elif isinstance(key, _Inside):
        if isinstance(key.variable[0], str):
            importlib.import_module(key.variable[0])
        if type(own := dict(_variables())[key.variable]) is _wrappers.Cached:
            _cache_entries.fill(own, value)
        else:
            _unpicklable.put_contents(_unpicklable.found_in(own)[name], value)
    elif isinstance(key, str):
        holder = functools.reduce(getattr, name[:-1], importlib.import_module(key))
        _delete(holder, name[-1]) if value is _Deleted else setattr(holder, name[-1], value)
    elif value is _Deleted:
        _delete(_script_copy.current.holder(key), name)
    else:
        _script_copy.current.assign(key, name, value)


def _delete(holder: object, name: str) -> None:
    with contextlib.suppress(AttributeError, KeyError):  # This worker has never had it.
        holder.pop(name) if isinstance(holder, dict) else delattr(holder, name)
