"""The caller's side: the handle, and the value behind it."""

import inspect
from collections.abc import Callable
from typing import Any, TypeVar

from tenure._api import session
from tenure._api.remote import TaskFunction, check_signature
from tenure._api.results import put
from tenure._native import ObjectRef
from tenure._script_globals import puts

T = TypeVar("T")

Call = tuple[Callable[..., Any], tuple[Any, ...], dict[str, Any]]


class Recipe:
    """Every task that is given the handle loads this, so the builder and its arguments are stored apart."""

    def __init__(self, name: str, call: ObjectRef[Call]) -> None:
        self._name, self._call = name, call

    def __reduce__(self) -> tuple[Any, ...]:
        return Recipe, (self._name, self._call)

    def __getattr__(self, attribute: str) -> Any:
        raise AttributeError(
            f"{self!r} has no attribute {attribute!r}. The object is built only for a task that is given "
            "the handle itself as an argument."
        )

    def __repr__(self) -> str:
        return f"<unbuilt tenure.per_worker({self._name})>"


def per_worker(builder: Callable[..., T], /, *args: Any, **kwargs: Any) -> ObjectRef[T]:
    """Returns a handle that arrives in a task as `builder(*args, **kwargs)`, which each worker calls once.

    The object is never pickled, and a task's changes to it are undone. Handles among the arguments arrive as
    their values. Workers drop the object once the handle is freed.
    """
    if isinstance(builder, TaskFunction) or not callable(builder) or inspect.iscoroutinefunction(builder):
        raise TypeError(f"per_worker() takes an ordinary function or a class, not {builder!r}.")
    name = getattr(builder, "__name__", type(builder).__name__)
    check_signature(builder, name, args, kwargs)
    # The recipe is put as if it were the inner handle, so calls follow the globals that the builder uses.
    handle = puts.put(lambda call: session.client().put(Recipe(name, call)), put((builder, args, kwargs)))
    handle._mark_as_recipe()
    puts.note_recipe(handle)
    return handle
