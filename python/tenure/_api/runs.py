"""What a session needs to know of `tenure._resume`, which is built on this package."""

import os
from collections.abc import Callable, Mapping, Sequence
from typing import Protocol, TypeVar

from tenure._code.runtime_env import RuntimeEnv
from tenure._native import Client

T = TypeVar("T")

Resume = str | os.PathLike[str] | bool | None


class Launch(Protocol):
    is_resumed: bool
    puts: set[int]
    """The hashes of the handles that `put` has returned."""

    def checkpoint(
        self, name: str, function: Callable[..., T], args: tuple[object, ...], kwargs: Mapping[str, object]
    ) -> T: ...

    def note_wait(self, handles: object) -> None: ...

    def finish(self) -> None: ...

    def close(self) -> None: ...


launch: Launch | None = None
"""Only a driver with a run has one."""

begin: Callable[[Client, RuntimeEnv, Resume, Sequence[str]], Launch | None]
"""`tenure._resume` sets it as it is imported."""


def note_wait(handles: object = None) -> None:
    """The program is about to read these results, or to wait for them. `None` stands for any."""
    if (current := launch) is not None:
        current.note_wait(handles)


def end() -> None:
    global launch
    leaving, launch = launch, None
    if leaving is not None:
        leaving.close()
