"""The objects that a function's globals share with the code in its arguments.

That code may keep a global, or a part of one, in a default, a closure, a class or another global. Function
and arguments are separate pickles, so it would arrive twice, and a change to one copy would miss the other.

So the function's pickle lists such objects as its *anchors*, and the arguments refer to those. The caller
finds them by identity. A function has no anchors until a call needs one, and is then sent again.
"""

import functools
import gc
import itertools
import sys
import weakref
from collections.abc import Callable, Collection, Container, Hashable
from types import FunctionType

from cloudpickle import cloudpickle

from tenure import _native
from tenure._inspection import reach
from tenure._inspection.digests.libraries import Memory
from tenure._inspection.digests.scope import module_of, namespace_of
from tenure._inspection.mapped_files import bounds_of
from tenure._interpreter import expiry
from tenure._interpreter.bytecode import globals_changed_by
from tenure._script_globals import namespaces
from tenure._values.pickling import failure_to_pickle
from tenure._values.stand_ins import Loads

Anchors = dict[Hashable, object]
"""Those for arguments have numbers. Those for `put` values have a number and a digest."""
StandIns = list[tuple[object, Loads]]
Wanted = set[str | int | tuple[str]]
"""The globals whose objects are to be anchors, and the `id`s of the objects that have lacked one.
A name in a tuple is of a global that the function is to bring, since its arrays overlap the function's."""
Links = dict[str, list[str]]
"""For a global that a function does not mention, those of its own that share an object or memory with it."""

_METHOD_WRAPPERS = classmethod, property, staticmethod


class Globals:
    """The script's data that one pickle of a function has. It keeps none of that alive."""

    def __init__(self, wanted: Wanted) -> None:
        """It adds to `wanted`, which the function's next pickle is given too."""
        self.namespace, self.names = namespaces.Namespace(), frozenset[str]()
        self._wanted, self._anchored = wanted, frozenset(wanted)
        self._numbers: dict[int, int] = {}
        self._put_count = _of_puts.count

    @functools.cached_property
    def holders(self) -> dict[int, str]:
        """By the `id` of each mutable object, a global that leads to it."""
        found: dict[int, str] = {}
        for name in sorted(self.names):
            objects = reach.mutable_among(reach.objects_in([self.namespace.get(name)], found))
            found |= dict.fromkeys([it for it in objects if it not in found], name)
        return found

    def add_those_of(self, function: FunctionType) -> None:
        if function.__globals__ is (namespace := namespaces.of_the_caller()):
            names = cloudpickle._extract_code_globals(function.__code__).keys() & namespace.keys()
            self.namespace = namespace
            self.names |= {it for it in names if not namespaces.is_code(namespace[it])}

    @property
    def overlapping(self) -> set[str]:
        return {it[0] for it in self._anchored if type(it) is tuple}

    @functools.cached_property
    def _spans(self) -> dict[int, list[tuple[int, int]]]:
        """The addresses of its arrays, by their memory."""
        found: dict[int, list[tuple[int, int]]] = {}
        for it in _arrays_among(reach.objects_in(map(self.namespace.get, self.names))):
            found.setdefault(Memory(it).key, []).append(bounds_of(it))
        return found

    def overlaps(self, objects: reach.Objects) -> bool:
        """Whether any is an array that it has not got, and that lies in the memory of one that it has."""
        others = [it for it in _arrays_among(objects) if id(it) not in self.holders]
        pairs = ((bounds_of(it), own) for it in others for own in self._spans.get(Memory(it).key, ()))
        return any(one[0] < other[1] and other[0] < one[1] for one, other in pairs)

    def anchors(self, pickled: Callable[[], Collection[int]]) -> Anchors:
        """`pickled` gives the `id`s of what the function's pickle has, which a `__getstate__` may limit."""
        if not self._anchored and not _of_puts.objects and not of_the_running_task:
            return {}
        values = {name: self.namespace.get(name) for name in sorted(self.names)}
        present = {*pickled(), *map(id, values.values())}
        objects = reach.mutable_among(reach.objects_in(values[it] for it in values if it in self._anchored))
        # A part of a module's object is not in the pickle until it is an anchor.
        present.update(key for key in objects.keys() & self._anchored if not failure_to_pickle(objects[key]))
        self._numbers = {key: number for number, key in enumerate(objects) if key in present}
        found: Anchors = {number: objects[key] for key, number in self._numbers.items()}
        # A child may be given the same `put` value as its parent.
        inherited = {key: it for key, it in of_the_running_task.items() if type(key) is not int}
        return found | {key: it for key, it in inherited.items() if id(it) in present} | _of_puts.among(self)

    def to_send(self, anchors: Anchors) -> Anchors:
        """A global that is a module's object is not copied, and nor is its anchor."""
        values = {name: self.namespace.get(name) for name in self.names}
        sent = {id(values[name]): it for name, it in namespaces.to_send(values).items()}
        return {key: sent.get(id(it), it) for key, it in anchors.items()}

    def lacks_anchors(self) -> bool:
        if self._put_count != (count := _of_puts.count):
            if not self.holders.keys().isdisjoint(_of_puts.added_since(self._put_count)):
                return True
            self._put_count = count
        return len(self._wanted) > len(self._anchored)

    def note_signs(self, signs: _native.Signs) -> None:
        if self.names:
            signs.add_variables(vars(_of_puts), "count")
            signs.add_length(self._wanted, len(self._anchored))

    def stand_ins(self, kept: list[object], arguments: object) -> StandIns:
        """For what the arguments' code keeps. An argument itself is a copy, and so are all its parts."""
        if not reach.mutable_among(reach.objects_in(kept)):
            return []
        if self.overlaps(objects := reach.objects_in(kept, self.holders)):
            ids, variables = set(map(id, kept)), self.namespace.copy().items()
            found = [
                name for name, it in variables if id(it) in ids and self.overlaps(reach.objects_in([it]))
            ]
            self._wanted.update((it,) for it in found)
        shared = {key: it for key, it in objects.items() if key in self.holders}
        own = reach.objects_in([arguments]) if shared else {}
        keys = [it for it in shared if it not in own]
        lacking = [it for it in keys if it not in self._numbers]
        self._wanted.update(lacking, map(self.holders.__getitem__, lacking))
        return [(shared[it], Loads(_find, self._numbers[it])) for it in keys if it in self._numbers]


def _arrays_among(objects: reach.Objects) -> list[object]:
    array = getattr(sys.modules.get("numpy"), "ndarray", None)
    return [it for it in objects.values() if type(it) is array]


def other_names(
    functions: list[FunctionType], pickled: Callable[[], Container[int]]
) -> tuple[set[str], Links]:
    """The other globals that the script's methods mention, and that share something with these functions'.

    A result may have such a method, and its globals are matched with the task's only by their names. So the
    functions are to bring those that are parts of their own, or that share what they visibly change. The
    rest may be far larger than the functions, and only their names are sent.
    """
    namespace = namespaces.of_the_caller()
    code = [it.__code__ for it in functions if it.__globals__ is namespace]
    own = set[str]().union(*map(cloudpickle._extract_code_globals, code))
    if not reach.mutable_among({id(it): it for it in map(namespace.get, own)}):
        return set(), {}
    values = {it: namespace.get(it) for it in _mentioned_by_methods(namespace) - own}
    parts = {name: found for name, it in values.items() if (found := _parts_and_memory_of(it))}
    own_parts = {name: _parts_and_memory_of(namespace.get(name)) for name in sorted(own) if parts}
    links = {
        name: [at for at, it in own_parts.items() if not it.isdisjoint(parts[name])] for name in sorted(parts)
    }
    present, changed = pickled() if parts else (), set[str]().union(*map(globals_changed_by, code))
    brought = {
        name
        for name in parts
        if (id(values[name]) in parts[name] and id(values[name]) in present)
        or not (changed.isdisjoint(links[name]) or failure_to_pickle(values[name]))
    }
    return brought, {name: it for name, it in links.items() if it}


def _parts_and_memory_of(value: object) -> set[int]:
    objects = reach.mutable_among(reach.objects_in([value]))
    return {*objects, *(Memory(it).key for it in _arrays_among(objects))}


def _mentioned_by_methods(namespace: namespaces.Namespace) -> set[str]:
    classes = (
        it for it in namespace.copy().values() if issubclass(type(it), type) and module_of(it) == "__main__"
    )
    members = [it for cls in classes for it in namespace_of(cls).values()]
    members += gc.get_referents(*(it for it in members if issubclass(type(it), _METHOD_WRAPPERS)))
    names = set[str]()
    for it in members:
        if type(it) is FunctionType and it.__globals__ is namespace:
            new = cloudpickle._extract_code_globals(it.__code__).keys() - names
            names |= new
            members += map(namespace.get, new)
    return names


class _OfPuts:
    """The objects that the functions in `put` values keep, and that a global may have too.

    A `put` does not know which tasks will read it, so it has a copy of each. A task has the anchor in its
    place if its function has the very same object, with the same contents as at the `put`.
    """

    def __init__(self) -> None:
        self.objects: dict[int, tuple[int, Callable[[], object]]] = {}
        """By `id`, each one's number, and what returns it. The newest comes last."""
        self.count = 0
        self._numbers = itertools.count(1)

    def stand_in_for(self, obj: object) -> Loads:
        if id(obj) not in self.objects or self.objects[id(obj)][1]() is not obj:
            get = weakref.ref(obj) if type(obj).__weakrefoffset__ else lambda: obj
            self.objects.pop(id(obj), None)
            self.objects[id(obj)] = (number := next(self._numbers)), get
            self.count = number
            expiry.expire_soon(self)
        return Loads(_find_or, (self.objects[id(obj)][0], _native.digest(obj)), obj)

    def among(self, brought: Globals) -> Anchors:
        entries = [
            (number, get()) for key, (number, get) in self.objects.copy().items() if key in brought.holders
        ]
        alive = [(number, it) for number, it in entries if it is not None and not failure_to_pickle(it)]
        return {(number, _native.digest(it)): it for number, it in alive}

    def added_since(self, count: int) -> list[int]:
        return list(itertools.islice(reversed(self.objects), self.count - count))

    def expire(self) -> bool:
        for key, (_, get) in self.objects.copy().items():
            # A list or a dict has no weak references. Only `get` and this call may be left with it.
            if get() is None or (type(get) is not weakref.ref and sys.getrefcount(get()) <= 2):
                del self.objects[key]
        return bool(self.objects)


_of_puts = _OfPuts()


def stand_ins_for_a_put(kept: list[object], own: Container[int]) -> list[StandIns]:
    """In levels, the innermost first, so that a copy of a container has the anchors in it.

    `own` are the parts of the value itself, which are copies.
    """
    shared = {id(it) for it in reach.held_elsewhere(kept) if id(it) not in own}
    levels: list[StandIns] = []
    while level := [it for key, it in reach.objects_in(kept, shared).items() if key in shared]:
        levels.insert(0, [(it, _of_puts.stand_in_for(it)) for it in level if not failure_to_pickle(it)])
        shared, kept = shared - set(map(id, level)), gc.get_referents(*level)
    return levels


# The worker's side

of_the_running_task: Anchors = {}


def receive(anchors: Anchors) -> None:
    global of_the_running_task
    of_the_running_task = anchors


def _find(number: int) -> object:
    return of_the_running_task[number]


def _find_or(key: Hashable, copy: object) -> object:
    return of_the_running_task.get(key, copy)
