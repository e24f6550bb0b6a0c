"""How the objects of the job's modules differ from what their imports made. Nothing is left out unless asked.

An original that can be changed in place at a sure address gets an *edit*. Any other that has changed is
*replaced*: a copy travels, and every holder of the original is edited to have that copy.
"""

import contextlib
import copyreg
import functools
import gc
import operator
import threading
import time
from collections import defaultdict
from collections.abc import Collection, Iterable, Iterator
from itertools import chain
from types import FunctionType, ModuleType
from typing import Any, NamedTuple

from tenure import _heap, _watch
from tenure._heap import ABSENT, Form, Id, Objects, State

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


class Heap:
    """All that some modules lead to, as it is now."""

    def __init__(self, modules: Iterable[ModuleType]) -> None:
        self.modules = list(modules)
        self.objects: Objects = _heap.read(self.modules)

    def parts_of(self, value: object, left: Left) -> Iterable[Any]:
        if id(value) in left.objects or (known := self.objects.get(id(value))) is None:
            return ()
        state = known[1]
        if left.places and state.attributes:
            own = {name: it for name, it in state.attributes.items() if (id(value), name) not in left.places}
            state = state._replace(attributes=own)
        return state.parts()

    def led_to(self, start: Iterable[Any], left: Left = Left()) -> dict[int, Any]:  # noqa: B008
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
    def functions(self) -> list[FunctionType]:
        return [it for it, _ in self.objects.values() if type(it) is FunctionType]


class Difference:
    def __init__(self, heap: Heap, left: Left = Left(), refused: Collection[int] = ()) -> None:  # noqa: B008
        """Whoever has one of the `refused` objects is edited, as if it had been replaced."""
        self._heap, self._left = heap, left
        self._objects = heap.without(Left(left.objects | frozenset(refused), left.places))
        self.edits: dict[int, Edit] = {}
        self.replaced = set(refused)
        self._carried = set(refused)
        waiting: Iterable[int] = self._objects
        while waiting:
            new = {key for key in waiting if key in self._objects and not self._compare(key)}
            new |= self._copied(chain(new, (it for it in waiting if it in self.edits)))
            new -= self.replaced
            self.replaced |= new
            for key in new:
                self.edits.pop(key, None)
            waiting = {holder for key in new for holder in heap.holders.get(key, ())}
        self.edits = {key: self.edits[key] for key in self._objects if key in self.edits}

    def _compare(self, key: int) -> bool:
        """False if it has to be replaced."""
        value, new = self._objects[key]
        if key in self.replaced or (original := _heap.original_of(value)) is None:
            return True
        old = _heap.settled.get(key) or original.state
        if not self._are_same(old.fixed, new.fixed):
            return False
        edit = self._edit_of(value, old, new)
        if edit is None or edit.is_empty():
            return edit is not None
        if original.module in _heap.unwatched and not is_definition(value):
            if len(line := original.line()) > 2 and not is_definition(
                self._objects.get(_id_of(line[1]), [0])[0]
            ):
                return False
            edit = self._edit_of(value, _unknown(old), new) or edit
        self.edits[key] = edit
        return original.is_sure

    def _is_same(self, old: object, new: object) -> bool:
        if type(old) is not Id:
            return old is new or _heap.is_same_constant(old, new)
        return old == id(new) and old not in self.replaced and _heap.original_of(new) is not None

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
                return None if _heap.is_data_of(_heap.module_of(type(value)), ()) else edit
            contents = contents_of(value)
            return None if contents is None else edit._replace(contents=contents)
        if are_same and self._are_same(old.keys or (), new.keys or ()):
            return edit
        assert new.items is not None
        if new.keys is None:
            return edit._replace(items=list(new.items))
        if not all(map(_heap.is_plain_key, chain(old.keys or (), new.keys))) or _heap.UNKNOWN in map(
            _if_id, old.items or ()
        ):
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
        """The originals that have no sure address, and so travel as copies along with these."""
        waiting, found = list[Any](), set[int]()
        for key in keys:
            waiting += self._values_in(key) if key in self.edits else [self._objects[key][0]]
        waiting = _heap.objects_among(waiting)
        while waiting:
            if (key := id(value := waiting.pop())) in self._carried or self.is_sent_by_address(value):
                continue
            self._carried.add(key)
            if key in self._objects:
                waiting += _heap.objects_among(self._objects[key][1].parts())
                found.update([key] if _heap.original_of(value) else [])
        return found

    def _values_in(self, key: int) -> Iterator[Any]:
        edit, state = self.edits[key], self._objects[key][1]
        yield from chain(edit.attributes.values(), edit.entries.values())
        if edit.items is not None or edit.contents is not None:
            yield from chain(state.keys or (), state.items or ())

    def is_sent_by_address(self, value: object) -> bool:
        """What each process has for itself is found by its position, if there is no better way."""
        if (original := _heap.original_of(value)) is None or id(value) in self.replaced:
            return False
        if original.is_sure:
            return True
        form = _heap.form_of(value)
        is_own = form is Form.OWN or (form is Form.OPAQUE and original.state.digest is None)
        return is_own and original.line()[0].step[0] == "module"


def _if_id(mark: object) -> object:
    return mark if type(mark) is Id else None


def _id_of(variable: _heap.Original) -> int:
    assert variable.parent is not None
    mark = variable.parent.state.attributes.get(variable.step[1])
    return mark if type(mark) is Id else 0


def _unknown(state: State) -> State:
    """Of a module that was imported before tenure, whose objects may have been changed before they were noted."""
    items = None if state.items is None else (_heap.UNKNOWN,)
    return state._replace(attributes=dict.fromkeys(state.attributes, _heap.UNKNOWN), items=items)


def is_definition(value: object) -> bool:
    return issubclass(type(value), ModuleType | type | FunctionType)


def contents_of(value: Any) -> tuple[Any] | None:
    """`None` unless a pickle would make an empty object, and then give it a state."""
    if _heap.form_of(value) is Form.ARRAY:
        array = next(
            it for it in type(value).__mro__ if it.__module__ == "numpy" and it.__name__ == "ndarray"
        )
        return (array.view(value, array),)  # type: ignore[attr-defined]
    with contextlib.suppress(Exception):
        make, arguments, state, *rest = value.__reduce_ex__(5)
        is_empty = make is vars(copyreg)["__newobj__"] and len(arguments) == 1 and not any(rest)
        has_setter = hasattr(type(value), "__setstate__") or type(state) is dict
        if is_empty and has_setter and type(value) not in copyreg.dispatch_table:
            return (state.copy() if type(state) is dict else state,)
    return None


class Watch:
    """Tells, far sooner than a new `Heap` would, whether anything in one has changed. It keeps all that alive."""

    def __init__(self, heap: Heap, left: Left, logs: list[Any]) -> None:
        self._version, self._variables = _heap.version, _watch.Watch()
        for log in logs:
            self._variables.add_length(log)
        self._digests: list[tuple[object, object]] = []
        self._holders: list[object] = []
        self._is_spent = False
        partly = {key for key, _ in left.places}
        objects = heap.without(left)
        for key, (value, state) in objects.items():
            if state.digest is not None or _heap.form_of(value) is Form.ARRAY:
                self._digests.append((value, _heap.marked(state)[3:]))
            if not issubclass(type(value), ModuleType) and _heap.form_of(value) in (Form.OWN, Form.OPAQUE):
                continue
            if type(value) is FunctionType and value.__globals__.get("__name__") == "__main__":
                self._variables.add_function(value)
            self._holders.append(value)
            if (namespace := _heap.namespace_of(value)) is not None and key in partly:
                self._variables.add_variables(
                    namespace, (it for it in list(namespace) if (key, it) not in left.places)
                )
                self._variables.add_length(namespace)
                self._holders.pop()
            elif namespace is not None:
                self._holders.append(namespace)
        self._dicts: list[Any] = [it for it in self._holders if type(it) is dict]
        self._parts = self._parts_now()
        # Another thread may have changed something between the two readings.
        is_alone = len([it for it in threading.enumerate() if not it.name.startswith("tenure-")]) == 1
        self._is_spent = not is_alone and any(
            not _has_parts(value, state) for key, (value, state) in objects.items() if key not in partly
        )

    def _parts_now(self) -> list[object]:
        return [*gc.get_referents(*self._holders), *chain.from_iterable(self._dicts)]

    def has_changed(self) -> bool:
        start_s = time.perf_counter()
        try:
            parts = self._parts_now()
        except RuntimeError:  # Another thread is changing a dict.
            return True
        is_changed = (
            self._is_spent
            or self._version != _heap.version
            or len(parts) != len(self._parts)
            or any(map(operator.is_not, parts, self._parts))
            or self._variables.has_changed()
            or any(_heap.marked(_heap.state_of(it))[3:] != known for it, known in self._digests)
        )
        _watch._note_cost(time.perf_counter() - start_s)
        return is_changed


def _has_parts(value: object, state: State) -> bool:
    if state.digest is not None or (not is_definition(value) and _heap.form_of(value) is not Form.OPEN):
        return True
    old, new = list(state.parts()), list(_heap.state_of(value).parts())
    return len(old) == len(new) and all(map(_heap.is_same_constant, old, new))
