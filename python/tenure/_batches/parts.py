"""The value of a part's task: its items' values, among which there may be failures."""

import contextlib
from collections.abc import Callable
from typing import Any

from tenure._api import session
from tenure._native import note_item_error
from tenure._values import task_errors
from tenure._values.digests import Uncompared
from tenure.exceptions import GetTimeoutError, ObjectStoreFullError, OwnerLostError, StateError, TaskError

ERRORS_OF_THE_TASK = (
    *(GetTimeoutError, ObjectStoreFullError, OwnerLostError, StateError),
    *(KeyboardInterrupt, SystemExit),
)
"""The runtime must see these, since it may run the task again or retire the worker."""


class Timing:
    """How long a part's items took. A rebuild takes another time, so this is no part of the digest."""

    def __init__(self, seconds: float) -> None:
        self.seconds = seconds

    def __reduce__(self) -> tuple[Any, ...]:
        return Timing, (Uncompared(self.seconds),)


class Failure:
    """Stands in the place of an item that has raised. A rebuild must fail there too, in whatever words."""

    def __init__(self, origin: tuple[Any, str, str, str]) -> None:
        self._origin = origin

    @classmethod
    def of(cls, error: BaseException) -> "Failure":
        client = session.client()
        running = client.running_task()
        assert running is not None
        note_item_error()
        summary, report = task_errors.pack(error)
        return cls((report or summary, running[1], running[0], f"{client.session_key[0]:016x}"))

    def error(self) -> TaskError:
        return task_errors.unpack(*self._origin)

    def __reduce__(self) -> tuple[Any, ...]:
        return Failure, (Uncompared(self._origin),)


Part = tuple[list[Any], bool, Timing | None]
"""The values, whether any of them is a `Failure`, and how long they took if that is known."""


def name_item(error: BaseException, name: str, index: int) -> None:
    with contextlib.suppress(Exception):  # Its class may be frozen, so `add_note` might not work.
        notes = getattr(error, "__notes__", ())
        vars(error)["__notes__"] = [*notes, f"It was raised by item {index} of {name}."]


def checked(part: Part) -> list[Any]:
    """Its values. It raises the error of the first item that has failed."""
    values, has_failures, _ = part
    for value in values if has_failures else ():
        if type(value) is Failure:
            raise value.error()
    return values


def pick(_function: Callable[..., object], offset: int, part: Part) -> object:
    """Runs in the task behind an item's handle."""
    return checked(([part[0][offset]], True, None))[0]


def cut(_function: Callable[..., object], items: slice, part: Part) -> Part:
    """Runs in the task behind a piece of a part."""
    values = part[0][items]
    return values, part[1] and Failure in map(type, values), None
