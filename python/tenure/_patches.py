"""The edits to one variable of a module, pickled. They refer to the unchanged originals by address.

A change that cannot be pickled is not dropped: the worker gets a stand-in that raises when it is used. Only
what each process makes for itself on first use, such as a connection, stays the worker's.
"""

import contextlib
import inspect
import io
import math
import os
import pickle
import re
import sys
import threading
from collections.abc import Callable, Iterator, Mapping
from itertools import dropwhile
from pathlib import PosixPath
from types import CellType, FunctionType, ModuleType
from typing import Any, NamedTuple, NoReturn

from cloudpickle import cloudpickle

from tenure import _edits, _globals, _heap, _loaders, _pickling, _quoted, _wrappers, _writable
from tenure._edits import Difference, Edit, Heap, Left
from tenure._native import ObjectRef, checksum
from tenure._reach import uses_in
from tenure._summaries import Sink
from tenure._wrappers import Cached

Name = tuple[str, str]
"""A module and one of its variables."""
Address = tuple[tuple[Any, ...], ...]

_LONGEST_NAME = 300
_LOCKS = {id(type(make())): make for make in (threading.Lock, threading.RLock)}


class Patch(NamedTuple):
    name: Name
    key: str
    """It is the same for equal patches."""
    data: bytes
    handles: list[ObjectRef[Any]]
    needs: tuple["Patch", ...]
    """Those that bring the new objects which it shares with them."""
    callers_file: str
    modules: frozenset[str] = frozenset()
    """Those of the job's whose objects it refers to."""
    variables: frozenset[Name] = frozenset()
    """Those that its addresses lead through, and those of its `needs`."""


class _Unusable:
    """Stands for a value that could not be sent. Calls that do not use it still work."""

    def __init__(self, name: str, why: str) -> None:
        vars(self)["_message"] = (
            f"The program has changed {name}, and the new value cannot be sent to this worker: {why}. "
            "Make that change in the task, or in the pool's initializer."
        )

    def __setstate__(self, state: dict[str, str]) -> None:
        """A pool's worker passes it on, to its own workers and in its checkpoints."""
        vars(self).update(state)

    def _refuse(self, *args: object, **kwargs: object) -> NoReturn:
        raise RuntimeError(vars(self)["_message"])

    __getattr__ = __setattr__ = __getitem__ = __setitem__ = __call__ = __enter__ = __exit__ = _refuse
    __bool__ = __len__ = __iter__ = __next__ = __eq__ = __str__ = _refuse
    __hash__ = object.__hash__


class Refused(_Unusable):
    """A task may still add to it and take its own objects out, as it would with a log or a list of users."""

    def _ignore(self, item: object) -> None:
        pass

    add = append = discard = remove = _ignore

    def __iadd__(self, amount: object) -> "Refused":
        return self


class Refusal(NamedTuple):
    name: str
    why: str

    def __reduce__(self) -> tuple[Any, ...]:
        return Refused, (self.name, self.why)


class _CannotBeSentError(Exception):
    """An object must be refused as a whole."""

    def __init__(self, key: int, refusal: Refusal) -> None:
        self.key, self.refusal = key, refusal


class _TooLargeError(BaseException):
    """It passes the handlers of what cannot be pickled."""


class _File(io.BytesIO):
    room = math.inf

    def write(self, data: Any) -> int:
        if self.tell() + memoryview(data).nbytes > self.room:
            raise _TooLargeError
        return super().write(data)


def patches_of(
    heap: Heap,
    left: Left,
    refused: dict[int | _edits.Place, Refusal],
    room_for: Callable[[Name, list[int]], float],
    refuse: Callable[[Name, int, list[str]], None] | None,
    depth: int,
) -> dict[Name, Patch]:
    """It adds to `refused` the objects that cannot be sent.

    Args:
        room_for: How many bytes a variable may take, given the objects that have changed in it.
        refuse: Adds to `refused` the attributes of an object that had no room. Without it the patch is empty.
        depth: Tells these from the equal patches of an outer caller.
    """
    excused = set[Name]()
    while True:
        objects = [it for it in refused if isinstance(it, int)]
        difference = Difference(heap, left, objects) if objects or any(left) else heap.difference
        edited = dict[Name, list[tuple[int, Edit]]]()
        for name, key, edit in _by_variable(difference.edits):
            edited.setdefault(name, []).append((key, edit))
        writer, patches, count = _Writer(heap, difference, refused, depth), {}, len(refused) + len(excused)
        for name, edits in edited.items():
            is_refusal = any(id(it) in refused for _, edit in edits for it in edit.attributes.values())
            writer.room = (
                math.inf if name in excused or is_refusal else room_for(name, [key for key, _ in edits])
            )
            try:
                patches[name] = writer.write(name, edits)
            except _CannotBeSentError as error:
                if error.key in refused:
                    raise
                refused[error.key] = error.refusal
            except _TooLargeError:
                patches[name] = Patch(name, "", b"", [], (), "")
                for key, edit in edits if refuse else ():
                    refuse(name, key, list(edit.attributes))  # type: ignore[misc]
                    excused.add(name)
        if len(refused) + len(excused) == count:
            return {name: it for name, it in patches.items() if it is not None}


def own_places_in_copies(heap: Heap) -> Iterator[_edits.Place]:
    """An item of a list that has only made its connection has not changed, and needs no copy."""
    difference, new = heap.difference, heap.objects.keys() - heap.originals.keys()
    if difference.replaced and any(_heap.is_own(*heap.objects[key]) for key in new):
        writer = _Writer(heap, difference, {})
        for key in difference.replaced & difference.seen.keys():
            edit = difference.seen[key]
            sent = writer.with_sendable_parts(("", ""), key, edit).attributes
            yield from ((key, name) for name in edit.attributes if name not in sent)


def adding_keys(name: tuple[str, ...], entries: dict[Any, object]) -> Patch:
    """For a dict, which keeps the entries that it has."""
    module, variable = name
    data = pickle.dumps(_Keys((module, variable), entries))
    return Patch((module, variable), checksum(data), data, [], (), "")


class _Keys(NamedTuple):
    name: Name
    entries: dict[Any, object]

    def __reduce__(self) -> tuple[Any, ...]:
        return _steps_to_add_keys, tuple(self)


def _steps_to_add_keys(name: Name, entries: dict[Any, object]) -> list[tuple[Any, ...]]:
    steps = []
    waiting: list[tuple[Any, Any]] = [(vars(sys.modules[name[0]]).get(name[1]), entries)]
    for own, sent in waiting:
        if type(own) is dict and type(sent) is dict:
            steps.append((own, *Edit({}, [], {key: it for key, it in sent.items() if key not in own}, [])))
            waiting += ((own[key], it) for key, it in sent.items() if key in own and own[key] is not own)
    return steps


def _by_variable(edits: dict[int, Edit]) -> Iterator[tuple[Name, int, Edit]]:
    for key, edit in edits.items():
        line = _heap.originals[key].line()
        if len(line) > 1:
            yield (line[0].module, line[1].step[1]), key, edit
            continue
        for name, it in edit.attributes.items():
            yield (line[0].module, name), key, Edit({name: it}, [], {}, [])
        for name in edit.deleted:
            yield (line[0].module, name), key, Edit({}, [name], {}, [])


def _address_of(original: _heap.Original) -> Address:
    return tuple(
        (*it.step, it.label()) if it.step[0] in ("item", "unordered") else it.step for it in original.line()
    )


class _Writer:
    def __init__(
        self, heap: Heap, difference: Difference, refused: Mapping[Any, Refusal], depth: int = 0
    ) -> None:
        self.heap, self.difference, self.refused, self._depth = heap, difference, refused, depth
        self.room = math.inf
        self.copied: set[int] = set()
        """The ids of originals that are not to be sent by their addresses."""
        self.shared: dict[int, tuple[Patch, int, object]] = {}
        """By `id`, the new objects that a patch has, with their places in its pickle's memo."""

    def write(self, name: Name, edits: list[tuple[int, Edit]]) -> Patch | None:
        edits = [(key, self._without_own(key, edit)) for key, edit in edits]
        try:
            return self._dump(name, edits)
        except Exception:
            return self._dump(name, [(key, self._sendable(name, key, edit)) for key, edit in edits])

    def _dump(self, name: Name, edits: list[tuple[int, Edit]]) -> Patch | None:
        steps = [(self.heap.objects[key][0], *edit) for key, edit in edits if not edit.is_empty()]
        if not steps:
            return None
        key, edit = edits[0]
        is_variable = len(edits) == 1 and name[1] in edit.attributes and _is_a_module(steps[0][0])
        pickler = _Pickler(self, file := _File(), is_variable and not self._is_assigned(key, name[1]))
        file.room = self.room
        handles, data = _pickling.dump(pickler, steps), file.getvalue()
        names = name, self._depth, checksum(data), [it.hex() for it in handles], list(pickler.needs)
        needs = tuple(pickler.needs.values())
        file_name, modules = _globals.file_of(name[0]), frozenset(pickler.modules)
        variables = frozenset(pickler.variables).union(*(it.variables for it in needs))
        patch = Patch(
            name, checksum(repr(names).encode()), data, handles, needs, file_name, modules, variables
        )
        for number, it in pickler.memo.copy().values():
            if id(it) in self.heap.objects and not issubclass(type(it), type | tuple | frozenset):
                self.shared.setdefault(id(it), (patch, number, it))
        return patch

    def _without_own(self, key: int, edit: Edit) -> Edit:
        """With copies of one generator, all workers would draw the same numbers."""
        attributes = {
            name: self.refused.get((key, name), it)
            for name, it in edit.attributes.items()
            if not self._is_own(key, name, it, is_entry=False)
        }
        entries = {name: it for name, it in edit.entries.items() if not self._is_own(key, name, it, True)}
        return edit._replace(attributes=attributes, entries=entries)

    def _is_own(self, key: int, name: Any, value: object, is_entry: bool) -> bool:
        if _pickling.is_generator(value) and not self.heap.is_for_a_fork:
            return not self.difference.is_sent_by_address(value)
        if _is_a_wrapper(value) and type(name) is str and not self.difference.is_sent_by_address(value):
            return self._is_named_by_a_cached_function(name)
        is_local = _has_this_process_id(value) or (
            _heap.form_of(value) is _heap.Form.OWN and _loaders.is_output_or_input(value)
        )
        return is_local and not self.heap.is_for_a_pool and self._is_made_on_first_use(key, name, is_entry)

    def _is_named_by_a_cached_function(self, name: str) -> bool:
        """A worker's cache is empty, so it runs that set-up again, and would have two wrappers."""
        values = [
            *(it for it, _ in self.heap.objects.values()),
            *vars(sys.modules["__main__"]).copy().values(),
        ]
        functions = (vars(it).get("__wrapped__") for it in values if type(it) is Cached)
        return any(
            type(it) is FunctionType and name in it.__code__.co_names and not it.__code__.co_argcount
            for it in functions
        )

    def _error_of(self, value: object) -> str | None:
        if id(type(value)) in _heap._SIMPLE:
            return None
        try:
            _pickling.dump(_Pickler(self, Sink(), False), value)
        except Exception as error:
            return str(error).rstrip(".") or type(error).__name__
        return None

    def with_sendable_parts(self, variable: Name, key: int, edit: Edit) -> Edit:
        label, left = ".".join(variable), set[str]()
        attributes, entries = edit.attributes.copy(), edit.entries.copy()
        for values in (attributes, entries):
            for name, it in list(values.items()):
                if (why := self._error_of(it)) is None:
                    continue
                if self._is_made_on_first_use(key, name, values is entries, it) or _is_a_wrapper(it):
                    del values[name]
                    left.add(name)
                else:
                    values[name] = Refusal(label if name == variable[1] else f"{label}[{name!r}]", why)
        # A flag that says "connected" must stay behind with the connection.
        uses = (uses_in(it.__code__).attributes for it in self._functions_naming(left))
        for name in set[str]().union(*(it for it in uses if not left.isdisjoint(it))):
            if type(attributes.get(name)) is bool:
                del attributes[name]
        return edit._replace(attributes=attributes, entries=entries)

    def _sendable(self, variable: Name, key: int, edit: Edit) -> Edit:
        edit = self.with_sendable_parts(variable, key, edit)
        if (why := self._error_of((self.heap.objects[key][0], edit.items, edit.contents))) is None:
            return edit
        if edit.items is not None and self._has_only_own_additions(key):
            return edit._replace(items=None)
        raise _CannotBeSentError(key, Refusal(".".join(variable), why))

    def _has_only_own_additions(self, key: int) -> bool:
        """As a list of idle connections has, or a dict of them by class."""
        old, new = _heap.noted_state(self.heap.originals[key]), self.heap.objects[key][1]
        before, now = old.items or (), new.items or ()
        is_kept = self.difference._are_same(before, now[: len(before)])
        added = now[len(before) :]
        is_filled = all(map(is_of_a_process, added)) or self._is_filled(key)
        return is_kept and is_filled and all(map(self._error_of, added))

    def _functions_naming(self, names: set[Any]) -> Iterator[FunctionType]:
        for it in self.heap.functions if names else ():
            may_run_there = self.heap.is_for_a_pool or it.__globals__.get("__name__") != "__main__"
            if may_run_there and it.__name__ != "__init__" and not names.isdisjoint(it.__code__.co_names):
                yield it

    def _is_assigned(self, key: int, name: str) -> bool:
        """By a function of the modules' that a task may call, unlike a setter that the script calls."""
        holder = self.heap.objects[key][0]
        inherited = inspect.getattr_static(type(holder), name, None)
        is_lazy = hasattr(type(inherited), "__get__") and not hasattr(type(inherited), "__set__")
        if type(holder) is CellType or (is_lazy and type(inherited) is not FunctionType):
            return True
        for function in self._functions_naming({name}):
            uses, code = uses_in(function.__code__), function.__code__
            is_setter = name not in uses.read and code.co_argcount > len(function.__defaults__ or ())
            if name in uses.attributes or (name in uses.assigned and not is_setter):
                return True
        return False

    def _is_filled(self, key: int) -> bool:
        """By a function of the modules'. Only a function can have filled its own closure or default."""
        steps = [it.step for it in _heap.originals[key].line()[1:]]
        names = {name for how, name in steps if how == "attribute"}
        uses = (uses_in(it.__code__) for it in self._functions_naming(names))
        is_private = not names.isdisjoint(("cell_contents", "__defaults__", "__kwdefaults__"))
        return is_private or any(not names.isdisjoint(it.filled | it.attributes) for it in uses)

    def _is_made_on_first_use(self, key: int, name: Any, is_entry: bool, value: object = None) -> bool:
        old = _heap.noted_state(self.heap.originals[key])
        parts = dict(zip(old.keys or (), old.items or (), strict=False)) if is_entry else old.attributes
        before = parts.get(name, _heap.ABSENT)
        known = _heap.originals.get(before) if type(before) is _heap.Id else None
        is_renewed = (
            _heap.form_of(value) is _heap.Form.OWN and known is not None and known.kind is type(value)
        )
        if not (before is None or before is _heap.ABSENT or is_renewed or (known and known.kind is object)):
            return False
        if (before is None or (before is _heap.ABSENT and not is_entry)) and is_of_a_process(value):
            return True
        return self._is_filled(key) if is_entry else self._is_assigned(key, name)


def is_of_a_process(value: object) -> bool:
    return _heap.form_of(value) is not _heap.Form.CONSTANT and _heap.is_own(value, _heap.state_of(value))


def is_a_lock(value: object) -> bool:
    return id(type(value)) in _LOCKS


def _has_this_process_id(value: object) -> bool:
    if type(value) is int:
        return value == os.getpid()
    is_name = (type(value) is str and len(value) < _LONGEST_NAME) or type(value) is PosixPath
    return is_name and str(os.getpid()) in re.findall(r"\d+", str(value))


def _is_a_module(value: object) -> bool:
    return issubclass(type(value), ModuleType)


def _home_of(function: FunctionType) -> str | None:
    """The module of the job's in which a pickle would look it up by its name."""
    with contextlib.suppress(Exception):
        if (home := cloudpickle._lookup_module_and_qualname(function)) and home[0].__name__ in _heap.roots:
            return str(home[0].__name__)
    return None


def _name_in_an_unfinished_import(value: object) -> Name | None:
    """It has no address yet."""
    if issubclass(type(value), type | FunctionType):
        with contextlib.suppress(Exception):
            module, name = cloudpickle._lookup_module_and_qualname(value)
            if module.__name__ in _heap.job_modules and module.__name__ not in _heap.roots:
                return module.__name__, name
    return None


def _is_a_wrapper(value: object) -> bool:
    """It has taken the name and the place of a module's function, as `functools.wraps` lets it."""
    return type(value) is FunctionType and _home_of(value) is not None


class _Pickler(_pickling._PicklerWithoutGenerators):
    def __init__(self, writer: _Writer, file: object, has_generators: bool) -> None:
        super().__init__(file, protocol=5)
        self._writer, self._has_generators = writer, has_generators or writer.heap.is_for_a_fork
        self._script = _globals.Borrowing()
        self.needs: dict[str, Patch] = {}
        self.modules: set[str] = set()
        self.variables: set[Name] = set()

    def persistent_id(self, obj: Any) -> bytes | None:
        if id(type(obj)) in _heap._SIMPLE:
            return None
        reference: object = None
        if (refusal := self._writer.refused.get(id(obj))) is not None:
            reference = "refused", refusal
        elif self._writer.difference.is_sent_by_address(obj) and id(obj) not in self._writer.copied:
            self.note_model(obj)
            reference = "original", (address := _address_of(_heap.originals[id(obj)]))
            self.modules.add(address[0][1])
            self.variables.update((address[0][1], step[1]) for step in address[1:2])
        elif (name := _name_in_an_unfinished_import(obj)) is not None:
            reference = "named", name
            self.modules.add(name[0])
        elif type(obj) is dict and _is_namespace(obj):
            reference = "namespace", obj["__name__"]
        elif (shared := self._writer.shared.get(id(obj))) is not None:
            self.needs[shared[0].key] = shared[0]
            reference = "new", (shared[0].key, shared[1])
        elif (stand_in := self._writer.heap.stand_in_for(obj)) is not None:
            reference = "refused", stand_in
        return None if reference is None else pickle.dumps(reference)

    def reducer_override(self, obj: Any) -> Any:
        kind = type(obj)
        if id(kind) in _LOCKS:
            return _LOCKS[id(kind)], ()
        own = ("threading",) if self._writer.heap.is_for_a_pool else ("tempfile", "threading")
        if _heap.module_of(kind).partition(".")[0] in own or kind is io.TextIOWrapper:
            raise pickle.PicklingError(f"each process has its own {kind.__name__}")
        if _writable.writes_to_shared_memory(obj):  # A task's writes to a copy would miss the file.
            (view := obj.view()).flags.writeable = False
            self._writer.heap.mapped.add(id(obj))
            return _writable.read_only, (view,)
        if (mock := sys.modules.get("unittest.mock")) is not None:
            # A mock claims the class of its spec, and a recorded call answers to `__setstate__`.
            if issubclass(kind, mock.NonCallableMock) and obj.__class__ is not kind:
                return object.__new__, (kind,), vars(obj), None, None, _fill_mock
            if kind is type(mock.call):
                return tuple.__new__, (kind, obj[:]), vars(obj), None, None, _fill_mock
        if kind is CellType:
            contents = _heap.state_of(obj).attributes
            return cloudpickle._make_empty_cell, (), contents or None, None, None, _fill_cell
        if kind is FunctionType and (reduced := self._reduce_function(obj)) is not None:
            return reduced
        if self._has_generators:
            return _pickling.FunctionPickler.reducer_override(self, obj)
        return super().reducer_override(obj)

    def _reduce_function(self, function: FunctionType) -> Any:
        """By value, since its name may lead to another function in the worker."""
        is_of_a_module, is_scripts = _is_namespace(function.__globals__), _globals.is_of_the_script(function)
        if not (is_of_a_module or is_scripts or _home_of(function)) or _wrappers.is_wrapper(function):
            return None
        _quoted.note(function)
        make, arguments, state, *rest = self._dynamic_function_reduce(function)
        if is_of_a_module:
            make, arguments = _make_function, (function.__code__, function.__globals__, function.__closure__)
            state[1].update(__globals__={}, __closure__=None)
        elif is_scripts and (bare := self._writer.heap.stand_in_for(_without_values(function))) is not None:
            make, arguments = _with_closure, (bare, function.__closure__)
            state[1].update(__globals__={}, __closure__=None)
        elif is_scripts:
            self._script.update(arguments[1])
            arguments = arguments[0], self._script, *arguments[2:]
        if _pickling.reach is not None:
            _pickling.reach.note(function, is_by_value=True)
        return make, arguments, state, *rest


def has_values(function: FunctionType) -> bool:
    """In its closure, defaults or attributes."""
    cells = (_heap.state_of(it).attributes for it in function.__closure__ or ())
    return any((*cells, function.__defaults__, function.__kwdefaults__, vars(function)))


def _without_values(function: FunctionType) -> FunctionType:
    return _with_closure(function, tuple(CellType() for _ in function.__closure__ or ()))


def _with_closure(function: FunctionType, cells: tuple[CellType, ...] | None) -> FunctionType:
    return FunctionType(function.__code__, function.__globals__, None, None, cells)


def _is_namespace(value: dict[Any, Any]) -> bool:
    name = value.get("__name__")
    return type(name) is str and name in _heap.roots and vars(_heap.roots[name]) is value


def _make_function(code: Any, namespace: dict[str, Any], closure: Any) -> FunctionType:
    return FunctionType(code, namespace, None, None, closure)


def _fill_cell(cell: CellType, state: dict[str, object]) -> None:
    cell.cell_contents = state["cell_contents"]


def _fill_mock(mock: object, state: dict[str, object]) -> None:
    object.__getattribute__(mock, "__dict__").update(state)


def size_of(heap: Heap, module: str, value: object) -> float:
    """Of a variable's own pickle. It is infinite if there is none."""
    writer, later = _Writer(heap, heap.difference, {}), set(dropwhile(module.__ne__, _heap.roots.copy()))
    # A later import has only taken what a loader made, which must not hide a connection in that.
    parts = heap.led_to([value]).keys() & heap.originals.keys()
    writer.copied = {
        it
        for it in parts
        if heap.originals[it].module in later - {module} and not _edits.is_definition(heap.objects[it][0])
    }
    writer.copied |= set() if _heap.form_of(value) is _heap.Form.OWN else {id(value)}
    with contextlib.suppress(Exception):
        _pickling.dump(_Pickler(writer, sink := Sink(), False), value)
        return math.inf if _loaders.is_output_or_input(value) else sink.size
    return math.inf
