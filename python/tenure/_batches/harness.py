"""How a task comes to call its function many times."""

from collections.abc import Callable
from typing import Any, NamedTuple


class Harness(NamedTuple):
    """As a call's first argument, it has the worker call `caller(function, settings, *the_other_arguments)`.

    The task's function is thus the user's own, and is sent and checked exactly as for `f.remote`.
    """

    caller: Callable[..., object]
    settings: Any

    def run(
        self, function: Callable[..., object], args: tuple[Any, ...], kwargs: dict[str, Any] | None
    ) -> object:
        return self.caller(function, self.settings, *args, **kwargs or {})
