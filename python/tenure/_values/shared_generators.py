"""Marks the random generators in the script's variables and in a task's function, as those are pickled.

All tasks start with the same copy of such a generator, so `draws` watches it in the worker. One in an
argument is not marked, since its caller has chosen it for that task.
"""

from collections.abc import Iterable
from typing import Any

from tenure._inspection import reach
from tenure._values import classes, streams

arrived: list[object] = []
"""Those that the running task has loaded, and that are not watched yet. They may still lack their states."""
on_arrival = list[Any]()
"""What to call once all of those are whole."""


def marking_globals(slots: Any, make: Any, arguments: Any, state: Any, set_state: Any) -> Any:
    """Completes the pickle of a function in a pool's call, whose globals are the script's."""
    if generators := _generators_in(slots["__globals__"].values()):
        state, set_state = (set_state, state, generators), _set_state
    return make, arguments, state, None, None, set_state


def note_variable(values: Iterable[object]) -> None:
    """A value has brought a variable of the script with these contents, and they are whole."""
    if generators := _generators_in(values):
        _note_whole(generators)


def marking(generator: Any, reduced: Any) -> Any:
    """`reduced` is what a pickler would write for it."""
    make, arguments, *rest = reduced if type(reduced) is tuple else generator.__reduce_ex__(5)
    if entropies := streams.entropies_among([generator]):
        return _make_unseeded, (entropies, make, *arguments), *rest
    return _make, (make, *arguments), *rest


def _generators_in(values: Iterable[object]) -> list[Any]:
    return streams.among(reach.objects_in(values).values())


def _set_state(definition: object, parts: Any) -> None:
    set_state, state, generators = parts
    set_state(definition, state)
    _note_whole(generators)


def _note_whole(generators: list[Any]) -> None:
    if classes.running is not None:
        arrived.extend(generators)
        for listener in on_arrival:
            listener()


def _make_unseeded(entropies: tuple[int, ...], make: Any, *arguments: object) -> object:
    streams.entropies.update(entropies)
    return _make(make, *arguments)


def _make(make: Any, *arguments: object) -> object:
    generator = make(*arguments)
    if classes.running is not None:
        arrived.append(generator)
    return generator
