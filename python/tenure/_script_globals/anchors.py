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

from tenure import _native
from tenure._inspection import reach
from tenure._interpreter import expiry
from tenure._script_globals import namespaces
from tenure._values.pickling import failure_to_pickle
from tenure._values.stand_ins import Loads

Anchors = dict[Hashable, object]
"""Those for arguments have numbers. Those for `put` values have a number and a digest."""
StandIns = list[tuple[object, Loads]]
Wanted = set[str | int]
"""The globals whose objects are to be anchors, and the `id`s of the objects that have lacked one."""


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
        shared = {key: it for key, it in reach.objects_in(kept, self.holders).items() if key in self.holders}
        own = reach.objects_in([arguments]) if shared else {}
        keys = [it for it in shared if it not in own]
        lacking = [it for it in keys if it not in self._numbers]
        self._wanted.update(lacking, map(self.holders.__getitem__, lacking))
        return [(shared[it], Loads(_find, self._numbers[it])) for it in keys if it in self._numbers]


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
