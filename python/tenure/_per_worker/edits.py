"""Changes to variables, dicts, sets and lists that can be taken back and made again.

They are found by comparing shallow copies, so they may be incomplete. `ties` checks them against the pickle.
"""

import collections
import dataclasses
import operator
from collections.abc import Iterator
from typing import Any

from tenure._inspection import reach

ABSENT = object()
_TABLES = dict, collections.Counter, collections.defaultdict


@dataclasses.dataclass
class Entry:
    """A key of a dict, a member of a set or an attribute of a class."""

    holder: Any
    key: Any
    present: object
    other: object

    def flip(self) -> bool:
        """Takes the change back, or makes it again. It fails if a task has changed the same place since."""
        holder, key = self.holder, self.key
        if type(holder) is set:
            if (key in holder) == (self.present is ABSENT):
                return False
            holder ^= {key}
        elif (vars(holder) if isinstance(holder, type) else holder).get(key, ABSENT) is not self.present:
            return False
        elif self.other is ABSENT:
            (type.__delattr__ if isinstance(holder, type) else operator.delitem)(holder, key)
        else:
            (type.__setattr__ if isinstance(holder, type) else operator.setitem)(holder, key, self.other)
        self.present, self.other = self.other, self.present
        return True


@dataclasses.dataclass
class Tail:
    """A list's items from `start` on. Those that tasks have appended since then stay."""

    holder: list[object]
    start: int
    present: list[object]
    other: list[object]

    def flip(self) -> bool:
        span = slice(self.start, self.start + len(self.present))
        if len(self.holder) < span.stop or any(map(operator.is_not, self.holder[span], self.present)):
            return False
        self.holder[span] = self.other
        self.present, self.other = self.other, self.present
        return True


Edit = Entry | Tail


def holders_among(objects: reach.Objects) -> reach.Objects:
    """The containers, and the attributes of the job's instances."""
    kinds = {it for it in set(map(type, objects.values())) if it.__dictoffset__ and reach.is_jobs(it)}
    attributes = [object.__getattribute__(it, "__dict__") for it in objects.values() if type(it) in kinds]
    return {id(it): it for it in (*objects.values(), *attributes) if type(it) in (list, set, *_TABLES)}


def contents_of(holder: Any) -> Any:
    if isinstance(holder, type):
        return {name: it for name, it in vars(holder).items() if name != "__slotnames__"}  # Pickle's cache.
    return holder.copy() if type(holder) is list else (dict.fromkeys if type(holder) is set else dict)(holder)


def between(holder: Any, before: Any, after: Any) -> Iterator[Edit]:
    """`before` and `after` are its contents."""
    if type(holder) is list:
        shorter = min(len(before), len(after))
        start = next((at for at in range(shorter) if before[at] is not after[at]), shorter)
        if start < max(len(before), len(after)):
            yield Tail(holder, start, after[start:], before[start:])
        return
    for key in before | after:
        if (new := after.get(key, ABSENT)) is not (old := before.get(key, ABSENT)):
            yield Entry(holder, key, new, old)
