"""The program's serializers, which are state like any other.

Each change is a set-up, which replaces the last one for its class. A task's own changes end with that task.
An actor that is older than a change is given it with each call.
"""

import sys
from collections.abc import Callable
from typing import Any, NamedTuple

from tenure._inspection import declarations, history, modules, refusal
from tenure._interpreter.reducers import SERIALIZERS
from tenure._native import Signs
from tenure._state import caller, draws
from tenure._state.surroundings import leftovers
from tenure._values import classes
from tenure._values.digests import ResultPickler
from tenure._values.pickling import ValuePickler
from tenure._values.stand_ins import Loads


class Serializer(NamedTuple):
    serialize: Callable[[Any], Any]
    deserialize: Callable[[Any], Any]

    def reduce(self, value: object) -> tuple[Any, ...]:
        return self.deserialize, (self.serialize(value),)


has_created_an_actor = False
for_actors: dict[type, Serializer | None] = {}
"""The changes that some actor may be older than."""
_before_task: dict[type, Serializer | None] = {}
"""For each class whose serializer the running task has changed, the one to put back."""


def change(cls: type, serializer: Serializer | None) -> None:
    if _is_of_a_task():
        _before_task.setdefault(cls, getattr(SERIALIZERS.get(cls), "__self__", None))
    caller.setup_in_place_of(cls, _apply, cls, serializer, has_created_an_actor)


def _is_of_a_task() -> bool:
    """An import, a set-up or a builder runs once for all later tasks, and so may a library's code."""
    if classes.running is None or history.is_repeated() or draws.is_loading() or leftovers.is_accepting():
        return False
    home = str(sys._getframe(3).f_globals.get("__name__"))
    return home == "__main__" or modules.is_job(home)


def _apply(cls: type, serializer: Serializer | None, is_after_an_actor: bool = False) -> None:
    SERIALIZERS.pop(cls, None)
    if serializer is not None:
        SERIALIZERS[cls] = serializer.reduce
    for pickler in ValuePickler, ResultPickler:
        pickler.library_reducers.pop(cls, None)
    if is_after_an_actor or cls in for_actors:
        for_actors[cls] = serializer


def steps_for_an_actor() -> list[Loads]:
    return [Loads(_apply, *it) for it in for_actors.copy().items()]


def note_signs_of_task(signs: Signs) -> None:
    signs.add_length(_before_task, 0)


def end_task() -> None:
    """Code that will not run again may have made the change. Then only a new worker is right."""
    if _before_task and (leftovers.has_filled_a_cache() or declarations.in_force.local):
        refusal.spoil_if_replaceable()
    while _before_task:
        _apply(*(last := _before_task.popitem()))
        caller.drop_set_ups_for(last[0])
