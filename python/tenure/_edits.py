"""How the objects of the job's modules differ from what their imports made. Nothing is left out unless asked.

An original that can be changed in place at a sure address gets an *edit*. Any other that has changed is
*replaced*: a copy travels, and every holder of the original is edited to have that copy.
"""

import contextlib
import copyreg
import errno
import functools
import gc
import operator
import os
import sys
import threading
import time
import weakref
from collections import defaultdict
from collections.abc import Callable, Collection, Iterable, Iterator
from itertools import chain, repeat
from types import FunctionType, MemberDescriptorType, ModuleType
from typing import Any, NamedTuple

from tenure import _heap, _modules, _watch
from tenure._heap import ABSENT, Form, Id, Objects, State
from tenure._native import Parts, hash_pieces
from tenure._summaries import is_data_of

_MOST_HOLDERS = 1000
"""A library's object that has more is compared by its digest."""

Place = tuple[int, str]
"""The `id` of an object, and one of its attributes."""


class Edit(NamedTuple):
    """What to do to one object."""

    attributes: dict[str, Any]
    deleted: list[str]
    entries: dict[Any, Any]
    """Of a dict."""
    deleted_keys: list[Any]
    order: list[Any] | None = None
    """All the keys, if their order has changed."""
    items: list[Any] | None = None
    """All that a collection is to have. For a dict they are pairs."""
    contents: Any = None
    """In a tuple, the numbers of an array, or the state of a library's object."""

    def is_empty(self) -> bool:
        has_parts = self.attributes or self.deleted or self.entries or self.deleted_keys
        return not has_parts and self.order is None and self.items is None and self.contents is None


class Left(NamedTuple):
    """What is not compared."""

    objects: frozenset[int] = frozenset()
    places: frozenset[Place] = frozenset()


NOTHING = Left()


class Heap:
    """All that some modules lead to, as it is now."""

    def __init__(self, modules: Iterable[ModuleType]) -> None:
        self.modules = list(modules)
        self.objects: Objects = _heap.read(self.modules)
        self.originals: dict[int, _heap.Original] = {}
        """Those of the objects that the imports made."""
        self.mapped: set[int] = set()
        """The arrays over mapped files that have been pickled. Their states do not show their numbers."""
        self.is_for_a_pool = False
        self.is_for_a_fork = False
        self.stand_in_for: Callable[[Any], object] = lambda _: None
        """What is pickled in place of an object that travels by other means."""
        known = {key: found for key, (it, _) in self.objects.items() if (found := _heap.original_of(it))}
        self._add_originals(list(map(id, self.modules)), known)
        rest = (key for key in known if key not in self.originals)
        self._add_originals(
            [it for it in rest if _heap.has_exact_identity(self.objects[it][0], known[it])], known
        )

    def _add_originals(self, waiting: list[int], known: dict[int, _heap.Original]) -> None:
        while waiting:
            if (key := waiting.pop()) in known and key not in self.originals:
                self.originals[key] = known[key]
                waiting += map(id, _heap.parts_in_place(_heap.noted_state(known[key]), self.objects[key][1]))

    def serve_a_pool(self, is_fork: bool = True) -> bool:
        """A fork gets the generators that have been drawn from. True if the patches may differ."""
        own = [key for key, (it, _) in self.objects.items() if _heap.form_of(it) is Form.OWN]
        for key in own if is_fork else ():
            if _heap.position_of(self.objects[key][0]) not in (None, _heap.positions.get(key)):
                self.originals.pop(key, None)
        vars(self).pop("difference", None)
        # One of the script's functions may be the initializer, and connect only if a module has not.
        self.functions += (it for _, it in _modules.variables_of("__main__") if type(it) is FunctionType)
        self.is_for_a_pool, self.is_for_a_fork = True, is_fork
        return not all(it in self.originals for it in own)

    def original_of(self, value: object) -> _heap.Original | None:
        """A library's object may also hold one."""
        if id(value) in self.objects:
            return self.originals.get(id(value))
        known = _heap.original_of(value)
        return known if known is not None and _heap.has_exact_identity(value, known) else None

    def parts_of(self, value: object, left: Left) -> Iterable[Any]:
        if id(value) in left.objects or (known := self.objects.get(id(value))) is None:
            return ()
        return _parts_outside(value, known[1], left)

    def led_to(self, start: Iterable[Any], left: Left = NOTHING) -> dict[int, Any]:
        return _heap.walk(start, lambda it: self.parts_of(it, left))

    def without(self, left: Left) -> Objects:
        if not any(left):
            return self.objects
        found = self.led_to(self.modules, left)
        return {key: self.objects[key] for key in found if key in self.objects and key not in left.objects}

    @functools.cached_property
    def holders(self) -> dict[int, list[int]]:
        found = defaultdict[int, list[int]](list)
        for key, (_, state) in self.objects.items():
            for it in _heap.objects_among(state.parts()):
                found[id(it)].append(key)
        return found

    @functools.cached_property
    def difference(self) -> "Difference":
        return Difference(self)

    @functools.cached_property
    def functions(self) -> list[FunctionType]:
        return [it for it, _ in self.objects.values() if type(it) is FunctionType]


class Difference:
    def __init__(self, heap: Heap, left: Left = NOTHING, refused: Collection[int] = ()) -> None:
        """Whoever has one of the `refused` objects is edited, as if it had been replaced."""
        self._left = left
        self._heap: Heap = weakref.proxy(heap)  # A cycle would keep the values alive.
        self._objects = heap.without(Left(left.objects | frozenset(refused), left.places))
        self.edits: dict[int, Edit] = {}
        self.seen: dict[int, Edit] = {}
        """The edits, and those that the replaced objects would have had."""
        self.replaced = set(refused)
        self._carried = set(refused)
        self._used_by = functools.cache(_modules._all_used_by)
        waiting: Iterable[int] = self._objects
        first = None
        while waiting:
            new = {key for key in waiting if key in self._objects and not self._compare(key)}
            new |= self._copied(chain(new, (it for it in waiting if it in self.edits)))
            new -= self.replaced
            first = list(self.edits) if first is None else first
            self.replaced |= new
            for key in new:
                self.edits.pop(key, None)
            waiting = {holder for key in new for holder in heap.holders.get(key, ())}
        # A copy belongs in the patch of the variable that has changed, not of one that merely has it too.
        self.edits = {key: self.edits[key] for key in chain(first or (), self._objects) if key in self.edits}

    def _compare(self, key: int) -> bool:
        """False if it has to be replaced."""
        value, new = self._objects[key]
        if key in self.replaced or (original := self._heap.originals.get(key)) is None:
            return True
        old = _heap.noted_state(original)
        if not self._are_same(old.fixed, new.fixed):
            return False
        if new.items is None and _are_identical(old.attributes, new.attributes):  # Most objects end here.
            return old.digest is None or self._edit_of(value, old, new) is not None
        edit = self._edit_of(value, old, new)
        if edit is None or edit.is_empty():
            return edit is not None
        if original.module in _heap.unwatched and not is_definition(value):
            line = original.line()
            if len(line) > 2 and not issubclass(line[1].kind, type | FunctionType):
                return False
            edit = self._edit_of(value, _unknown(old), new) or edit
        self.edits[key] = edit
        self.seen.setdefault(key, edit)
        return original.is_sure

    def _is_same(self, old: object, new: object) -> bool:
        if type(old) is not Id:
            return old is new or _heap.is_same_constant(old, new)
        return old == id(new) and old not in self.replaced and old in self._heap.originals

    def _are_same(self, old: tuple[Any, ...], new: tuple[Any, ...]) -> bool:
        return len(old) == len(new) and (
            all(map(operator.is_, old, new)) or all(map(self._is_same, old, new))
        )

    def _edit_of(self, value: Any, old: State, new: State) -> Edit | None:
        attributes = {
            name: it
            for name, it in new.attributes.items()
            if not self._is_same(old.attributes.get(name, ABSENT), it)
            if (id(value), name) not in self._left.places
        }
        gone = (name for name in old.attributes if name not in new.attributes)
        edit = Edit(attributes, [name for name in gone if (id(value), name) not in self._left.places], {}, [])
        if old.digest is None and new.digest is None and (old.items is None or new.items is None):
            return edit
        are_same = self._are_same(old.items or (), new.items or ())
        if old.digest is not None or new.digest is not None:
            if old.digest is None or (old.digest == new.digest and are_same):
                return edit
            if new.digest is None:  # It has made a connection, or the program has put something into it.
                return None if is_data_of(_heap.module_of(type(value)), ()) else edit
            contents = contents_of(value)
            return None if contents is None else edit._replace(contents=contents)
        if are_same and self._are_same(old.keys or (), new.keys or ()):
            return edit
        assert new.items is not None
        if new.keys is None:
            return edit._replace(items=list(new.items))
        is_known = not any(it is _heap.UNKNOWN for it in old.items or ())
        if not (is_known and all(map(_heap.is_plain_key, chain(old.keys or (), new.keys)))):
            return edit._replace(items=list(zip(new.keys, new.items, strict=True)))
        before = dict(zip(old.keys or (), old.items or (), strict=True))
        now = dict(zip(new.keys, new.items, strict=True))
        order = [*(key for key in before if key in now), *(key for key in now if key not in before)]
        return edit._replace(
            entries={key: it for key, it in now.items() if not self._is_same(before.get(key, ABSENT), it)},
            deleted_keys=[key for key in before if key not in now],
            order=None if order == list(now) else list(now),
        )

    def _copied(self, keys: Iterable[int]) -> set[int]:
        """The originals that travel as copies along with these."""
        waiting, found = list[tuple[Any, str]](), set[int]()
        for key in keys:
            values = self._values_in(key) if key in self.edits else [self._objects[key][0]]
            waiting += zip(_heap.objects_among(values), repeat(self._heap.originals[key].module))
        while waiting:
            value, home = waiting.pop()
            if (key := id(value)) in self._carried or key not in self._objects:
                continue
            if not self.is_sent_by_address(value) or self._is_foreign(value, home):
                self._carried.add(key)
                waiting += zip(_heap.objects_among(self._objects[key][1].parts()), repeat(home))
                found.update([key] if key in self._heap.originals else [])
        return found

    def _is_foreign(self, value: Any, home: str) -> bool:
        """Its address would have a worker import another module, which perhaps only a driver can."""
        module = self._heap.originals[id(value)].module
        if (
            module == home
            or module in self._used_by(home)
            or _heap.is_own(value, self._objects[id(value)][1])
        ):
            return False
        if issubclass(type(value), type):
            return False
        attributes = self._objects[id(value)][1].attributes
        maker = value.__module__ if type(value) is FunctionType else attributes.get("__module__")
        return module not in (maker, _heap.module_of(type(value)))

    def _values_in(self, key: int) -> Iterator[Any]:
        edit, state = self.edits[key], self._objects[key][1]
        yield from chain(edit.attributes.values(), edit.entries.values())
        if edit.items is not None or edit.contents is not None:
            yield from chain(state.keys or (), state.items or ())

    def is_sent_by_address(self, value: object) -> bool:
        """What each process has for itself is found by its position, if there is no better way."""
        if (original := self._heap.original_of(value)) is None or id(value) in self.replaced:
            return False
        if original.is_sure:
            return True
        return _heap.is_own(value, original.state) and original.line()[0].step[0] == "module"


def _are_identical(old: dict[str, Any], new: dict[str, Any]) -> bool:
    return len(old) == len(new) and all(map(operator.is_, chain(old, old.values()), chain(new, new.values())))


def _unknown(state: State) -> State:
    """The objects of a module that was imported before tenure may have changed before they were noted."""
    items = None if state.items is None else (_heap.UNKNOWN,)
    return state._replace(attributes=dict.fromkeys(state.attributes, _heap.UNKNOWN), items=items)


def is_definition(value: object) -> bool:
    return issubclass(type(value), ModuleType | type | FunctionType)


def contents_of(value: Any) -> tuple[Any] | None:
    """`None` unless a pickle would make an empty object, and then give it a state."""
    if _heap.form_of(value) is Form.ARRAY:
        array = sys.modules["numpy"].ndarray
        is_writable = (flags := array.flags.__get__(value)).writeable or flags.owndata
        return (array.view(value, array),) if is_writable else None
    with contextlib.suppress(Exception):
        make, arguments, state, *rest = value.__reduce_ex__(5)
        is_empty = make is vars(copyreg)["__newobj__"] and len(arguments) == 1 and not any(rest)
        has_setter = hasattr(type(value), "__setstate__") or type(state) is dict
        if is_empty and has_setter and type(value) not in copyreg.dispatch_table:
            return (state.copy() if type(state) is dict else state,)
    return None


class Watch:
    """Tells, far sooner than a new `Heap` would, whether anything in one has changed. It keeps that alive."""

    def __init__(self, heap: Heap, left: Left, logs: list[Any]) -> None:
        self._version, self._variables = _heap.version, _watch.Watch()
        self._digests: list[tuple[object, object]] = []
        self._arrays: list[tuple[object, object]] = []
        self._holders: list[object] = []
        self._taken_apart: list[tuple[object, object]] = []
        """The libraries' objects that are watched by their parts, and their digests."""
        for log in logs:
            self._variables.add_length(log)
        objects, partly = heap.without(left), {key for key, _ in left.places}
        for key, (value, state) in objects.items():
            self._add(value, state, left.places if key in partly else frozenset())
        self._mapped = [
            (objects[it][0], _mapped_numbers_of(objects[it][0])) for it in heap.mapped & objects.keys()
        ]
        self._parts = Parts(tuple(self._holders))
        self._slots = [slot for it in self._holders for slot in _set_beside_unset(it)]
        """The collector skips an unset slot, so it shows no move from one slot to the next."""
        # Another thread may have changed something between the two readings.
        is_alone = sum(not it.name.startswith("tenure-") for it in threading.enumerate()) == 1
        self._is_spent = not is_alone and not (
            all(_has_parts(*it, left) for it in objects.values())
            and all(_heap.state_of(it).digest == known for it, known in self._taken_apart)
        )

    def _add(self, value: Any, state: State, left: frozenset[Place]) -> None:
        form = _heap.form_of(value)
        if form is Form.OPAQUE and state.digest and (holders := _plain_holders_in(value, state)) is not None:
            self._holders += holders
            self._taken_apart.append((value, state.digest))
        elif (
            state.digest and (numbers := _numbers_of(value)) and _heap.state_of(value).digest == state.digest
        ):
            self._arrays.append((value, numbers))
        elif state.digest is not None or form is Form.ARRAY:
            self._digests.append((value, _heap.marked(state)[2:]))
        if form in (Form.OWN, Form.OPAQUE):
            return
        if type(value) is FunctionType and value.__globals__.get("__name__") == "__main__":
            self._variables.add_function(value)
        self._holders.append(value)
        if (namespace := _heap.namespace_of(value)) is not None and left:
            self._variables.add_variables(
                namespace, [it for it in list(namespace) if (id(value), it) not in left]
            )
            self._variables.add_length(namespace)
        elif namespace is not None:
            self._holders.append(namespace)

    def has_other_parts(self) -> bool:
        """It runs nobody's code, so any thread may ask."""
        is_stale = self._is_spent or self._version != _heap.version
        if is_stale or self._parts.have_changed() or self._variables.has_changed():
            return True
        try:
            for slot, holder in self._slots:
                slot.__get__(holder)
        except AttributeError:
            return True
        return False

    def has_changed(self) -> bool:
        start_s = time.perf_counter()
        is_changed = (
            self.has_other_parts()
            or any(_numbers_of(it) != known for it, known in self._arrays)
            or any(_mapped_numbers_of(it) not in (known, None) for it, known in self._mapped)
            or any(_heap.marked(_heap.state_of(it))[2:] != known for it, known in self._digests)
        )
        if (seconds := time.perf_counter() - start_s) > _watch._QUICK_S:
            _watch._note_cost(seconds)
        return is_changed


def _set_beside_unset(holder: object) -> list[tuple[MemberDescriptorType, object]]:
    slots, found = [it for it in _heap.slots_of(holder).values() if type(it) is MemberDescriptorType], []
    for slot in slots:
        with contextlib.suppress(AttributeError):
            slot.__get__(holder)
            found.append((slot, holder))
    return found if len(found) < len(slots) else []


def _numbers_of(value: Any) -> object:
    """All that can change in a plain array or dtype, or else `None`."""
    if (numpy := sys.modules.get("numpy")) is None:
        return None
    if issubclass(type(value), numpy.dtype):
        fields = value.fields.values() if value.names else ()
        is_flat = (
            value.metadata is None and not value.subdtype and all(it[0].kind in "biufcSU" for it in fields)
        )
        return (value.names,) if is_flat and value.itemsize and not value.hasobject else None
    if (
        type(value) is not numpy.ndarray
        or not value.flags.c_contiguous
        or not (names := _numbers_of(value.dtype))
    ):
        return None
    return value.dtype, names, value.shape, value.strides, hash_pieces([value.ravel().view("u1")])


def _mapped_numbers_of(array: Any) -> object:
    """`None` once its map is closed or its file has been cut short, since to read it would then crash."""
    memory, numpy = array, sys.modules["numpy"]
    while getattr(memory, "base", None) is not None:
        memory = memory.base
    if getattr(memory, "closed", False) or array.dtype.hasobject or _is_cut_short(numpy.asarray(array)):
        return None
    return _numbers_of(numpy.ascontiguousarray(array))


def _is_cut_short(array: Any) -> bool:
    """A map does not tell its offset, so the kernel reads its last byte, which fails with no signal."""
    corner = array[(*(slice(-1, None) if it > 0 else slice(1) for it in array.strides), ...)]
    try:
        reader, writer = os.pipe()
        with open(reader, "rb", 0), open(writer, "wb", 0) as pipe:
            pipe.write(corner.reshape(-1).view("u1")[-1:])
    except OSError as error:
        return error.errno == errno.EFAULT
    return False


def _plain_holders_in(value: object, state: State) -> list[object] | None:
    """The objects that a library's is made of, if it cannot change unless one of those gets another part."""
    apart, found, waiting = set(map(id, state.items or ())), dict[int, object](), [value]
    while waiting:
        if id(it := waiting.pop()) in found or id(it) in apart or _heap.form_of(it) is Form.CONSTANT:
            continue
        if not _heap.shows_all_its_parts(type(it)) or len(found) > _MOST_HOLDERS:
            return None
        found[id(it)] = it
        _heap.namespace_of(it)  # Its attributes may have no dict of their own until it is asked for.
        waiting += gc.get_referents(it)
    # Another thread may have changed it since it was read.
    return [*found.values()] if _heap.state_of(value).digest == state.digest else None


def _has_parts(value: object, state: State, left: Left) -> bool:
    if _heap.form_of(value) not in (Form.OPEN, Form.CONSTANT):
        return True
    old, new = (list(_parts_outside(value, it, left)) for it in (state, _heap.state_of(value)))
    return len(old) == len(new) and all(map(_heap.is_same_constant, old, new))


def _parts_outside(value: object, state: State, left: Left) -> Iterator[Any]:
    if left.places and state.attributes:
        own = {name: it for name, it in state.attributes.items() if (id(value), name) not in left.places}
        state = state._replace(attributes=own)
    return state.parts()
