"""What a worker needs to run a function's tasks with none of the Python steps in `loaded`.

Most tasks change nothing, and those steps then only set a few variables and find that there is no work. So
after such a task, the worker lists those variables, and the signs that there is no work. **A step is skipped
only while its signs hold.** Once one fails, the steps in `loaded` finish the task as if they had begun it.

Whatever a step there reads must have a sign here.
"""

from collections.abc import Callable
from typing import Any, NamedTuple
from weakref import WeakSet

from tenure._native import Signs, Twister

Assignment = tuple[dict[str, Any], str, object]
"""A namespace, a name, and its value during a task. The earlier value is put back afterwards."""


class Streams(NamedTuple):
    """Stands for `draws.begin_task`, `draws.confirm_so_far` and `draws.end_task`."""

    signs: Signs
    seeds: list[tuple[dict[str, Any], str]]
    """The variables that are to have the task's seed."""
    twisters: list[tuple[Twister, int, object]]
    """Each with its salt, and its lock or `None`."""


class FastPath(NamedTuple):
    function: Callable[..., object]
    time: int
    """The latest that a template of this function may have."""
    assignments: tuple[list[Assignment], list[Assignment], list[Assignment]]
    """Those of `begin` and `enter`, of `before_inputs`, and of `start`."""
    lineage: tuple[dict[str, Any], str]
    start_time: tuple[dict[str, Any], str]
    first_step: Callable[[], object] | None
    """One that has work before every task."""
    runtime: Signs
    """For the runtime's own records. They are quick, and are checked before and after a task."""
    before_call: Signs
    """For the script. They are checked only if loading the arguments has run any code."""
    after_call: Signs
    """For the job's modules, the script and the settings."""
    umask: int | None
    streams: Streams


def note_attributes(signs: Signs, record: object, *but: str) -> None:
    """Its attributes keep their values, and those that are containers keep their lengths."""
    attributes = vars(record)
    signs.add_length(attributes, len(attributes))
    for value in signs.add_variables(attributes, *(it for it in attributes if it not in but)):
        table = value.data if isinstance(value, WeakSet) else value  # type: ignore[attr-defined]
        if isinstance(table, dict | list | set):
            signs.add_length(table, len(table))
