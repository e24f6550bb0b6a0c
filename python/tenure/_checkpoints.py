"""An executor with `max_workers=1` is one process to its program, though its calls may meet several workers.

So each result comes with what the calls have changed so far: the global random generators, settings, the
environment, the directory, and the variables of the script and of the user's modules. A call that meets
another worker puts that in place first. If it cannot, it raises, as a standard pool without its worker does.
"""

import contextlib
import functools
import importlib
import os
import random
import sys
from collections.abc import Callable, Iterator
from concurrent.futures.process import BrokenProcessPool
from typing import Any, NamedTuple

from tenure import (
    _modules,
    _native,
    _pickling,
    _script_copy,
    _settings,
    _summaries,
    _surroundings,
    _unpicklable,
)
from tenure._results import put
from tenure._script_copy import Parcel, State, fingerprint
from tenure._surroundings import Changes
from tenure._writable import SMALL_BYTES, WritablePickler


class _Inside(NamedTuple):
    """Of a variable that cannot be pickled."""

    variable: Any


_Place = tuple[int | str | _Inside | None, Any]
"""A holder's key and a name, a module's name and a path, `None` and the number of a piece, or a variable's
inside and a position among what `_unpicklable` finds there."""


class _Unpicklable(NamedTuple):
    """In place of a fingerprint."""

    id: int
    summary: _summaries.Summary


class _Deleted:
    """The class itself stands for the value of a variable that a call has deleted."""


class _Process(NamedTuple):
    generators: tuple[Any, Any]
    settings: list[Callable[[], object]]
    environment: dict[str, str | None]
    """The variables that calls have set or deleted."""
    folder: Any
    """`None` unless a call has moved."""

    def restore(self) -> None:
        random.setstate(self.generators[0])
        if self.generators[1] is not None:
            importlib.import_module("numpy.random").set_state(self.generators[1])
        for make in self.settings:
            make()
        Changes(tuple(self.environment.items()), self.folder).apply()


class Checkpoint(NamedTuple):
    worker: bytes
    process: _Process
    version: str
    """Of the variables."""
    states: list[State]
    """What a worker must have loaded before it can be given the variables."""
    variables: Parcel | str | None
    """A string says why they cannot be pickled. `None` says that they are as in the last checkpoint."""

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
        self._seen: dict[_Place, tuple[object, object]] = {}
        """Each variable's value and fingerprint."""
        self._changed: set[_Place] = set()
        self._states: list[State] = []
        self._environment: set[str] = set()
        self._folder: object = None

    def resume(self, last: Checkpoint | None) -> None:
        if last is None or last.worker == self._worker:
            return
        try:
            self._restore(last)
            last.process.restore()
        except Exception as error:
            raise BrokenProcessPool(
                "This executor's call has met a new worker, which cannot be given what earlier calls changed "
                f"in the old one: {error}. Set that up in the initializer instead."
            ) from error
        self._environment, self._folder = set(last.process.environment), last.process.folder

    def _restore(self, last: Checkpoint) -> None:
        if isinstance(last.variables, str):
            raise TypeError(last.variables)
        if last.variables is not None:
            for state in last.states:
                _script_copy.current.update(state)
            values = _script_copy.current.load(last.variables)
            for place, value in values.items():
                _write(place, value)
            self._changed, self._states = set(values), last.states

    @contextlib.contextmanager
    def watching(self, state: State) -> Iterator[None]:
        """Notes what a call changes, also if it fails."""
        before, environment = _look(known=self._seen), dict(os.environ)
        folder = _surroundings.this_folder()
        try:
            yield
        finally:
            # An import adds this node's own folders to the path.
            differences = environment.items() ^ dict(os.environ).items()
            self._environment |= {name for name, _ in differences} - {"PYTHONPATH"}
            if _surroundings.this_folder() != folder:
                self._folder = _surroundings.this_folder()
            self._seen = _look(known={})
            changed = {
                place
                for place, (value, mark) in self._seen.items()
                if place in before and (before[place][0] is not value or before[place][1] != mark)
            }
            changed |= _made_by_the_call(set(filter(_is_variable, self._seen.keys() - before.keys())))
            changed |= {place for place in self._seen.keys() - before.keys() if place[0] is None}
            changed |= set(filter(_is_variable, before.keys() - self._seen.keys()))
            holders = {key for earlier in self._states for key in earlier.holders}
            if changed - self._changed or (changed and state.holders.keys() - holders):
                self._states = [*self._states, state]
            self._changed |= changed

    def checkpoint(self, last: Checkpoint | None) -> Checkpoint:
        changed = {place: it for place, it in self._seen.items() if place in self._changed}
        deleted = filter(_is_variable, self._changed - changed.keys())
        changed |= dict.fromkeys(deleted, (_Deleted, None))
        version = _native.checksum(repr([(place, mark) for place, (_, mark) in changed.items()]).encode())
        numpy = sys.modules.get("numpy.random")
        generators = random.getstate(), numpy and numpy.get_state(legacy=False)
        environment = {name: os.environ.get(name) for name in self._environment}
        process = _Process(
            generators, _settings.of_this_process(with_defaults=True), environment, self._folder
        )
        if last is not None and (last.worker, last.version) == (self._worker, version):
            return Checkpoint(self._worker, process, version, [], None)
        return Checkpoint(self._worker, process, version, self._states, _pack(changed))


@functools.cache
def tracker() -> _Tracker:
    """This worker's."""
    return _Tracker()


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
        new & {place for place, change in changes.items() if not change.is_by_imports}
    )


def _look(known: dict[_Place, tuple[object, object]]) -> dict[_Place, tuple[object, object]]:
    marks = {id(value): mark for (key, _), (value, mark) in known.items() if type(key) is not _Inside}
    variables = dict(_variables())
    for value in variables.values():
        if id(value) not in marks:
            marks[id(value)] = _fingerprint(value)
    found = {place: (value, marks[id(value)]) for place, value in variables.items()}
    insides: dict[int, list[object]] = {}
    for place, value in variables.items():
        if _is_variable(place) and type(marks[id(value)]) is _Unpicklable:
            if id(value) not in insides:  # Many modules may have imported it.
                insides[id(value)] = _unpicklable.found_in(value)
            for position, it in enumerate(insides[id(value)]):
                found[_Inside(place), position] = it, _unpicklable.mark_of(it)
    return found


def _fingerprint(value: object) -> object:
    with contextlib.suppress(Exception):
        return fingerprint(value)
    return _Unpicklable(id(value), _summaries.summary_of(value, _modules.records))


def _pack(changed: dict[_Place, tuple[object, object]]) -> Parcel | str:
    pieces = _script_copy.current.pieces()
    values = {place: value for place, (value, _) in changed.items()}
    values |= {(key, it): (values[key, it], pieces[it].objects) for key, it in changed if key is None}
    others = {
        id(each): (number, position)
        for number, piece in pieces.items()
        if (None, number) not in changed
        for position, each in enumerate(piece.objects)
    }
    try:
        values |= {it: _unpicklable.contents_of(values[it]) for it in changed if type(it[0]) is _Inside}
        data, buffers, handles = _pickling.dump_value(values, functools.partial(_Pickler, others))
    except Exception as error:
        return str(error)
    return Parcel((data, [bytes(buffer) for buffer in buffers]), handles, [], frozenset(), [])


class _Pickler(WritablePickler):
    """Refers to the holders and the unchanged pieces, of which the next worker has its own."""

    def __init__(self, others: dict[int, tuple[int, int]], *args: Any, **kwargs: Any) -> None:
        self.persistent_id = lambda obj: others.get(id(obj))
        super().__init__(*args, **kwargs)
        self._keys = _script_copy.current.keys_by_id()

    def reducer_override(self, obj: Any) -> Any:
        if id(obj) in self._keys:
            return _script_copy.find_holder, (self._keys[id(obj)],)
        return super().reducer_override(obj)


def _write(place: _Place, value: Any) -> None:
    key, name = place
    if key is None:
        if (piece := _script_copy.current.pieces().get(name)) is not None:
            piece.value, piece.objects = value
    elif isinstance(key, _Inside):
        if isinstance(key.variable[0], str):
            importlib.import_module(key.variable[0])
        _unpicklable.put_contents(_unpicklable.found_in(dict(_variables())[key.variable])[name], value)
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
