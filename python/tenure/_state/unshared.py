"""A module's objects that forked processes would share, and of which each worker's import has made its own.

Such a lock would exclude nobody, and a write to such a file or memory would reach no other process. So
**a task that uses one raises.** Most are never used by a task, so it is no error to have one.
"""

import functools
import sys
from collections.abc import Iterable
from typing import Any

from tenure._inspection import declarations, modules, reach, refusal
from tenure._inspection.digests import built_in_declarations
from tenure._inspection.digests.layouts import name_of_class
from tenure._inspection.digests.ledger import Change
from tenure._state import draws
from tenure._values import classes, shared_memory

stands_for_forks = True
"""False in a worker of a pool that stands for spawned processes, which would have their own too."""


def guard(objects: Iterable[Any]) -> None:
    """They are in the modules that the caller has imported too."""
    for each in objects if stands_for_forks else ():
        if "_tenure_guards" not in vars(type(each)):
            each.__class__ = _guarding(each.__class__)


@functools.cache
def _guarding(kind: Any) -> type:
    what = next(
        filter(None, (built_in_declarations.OF_ALL_FORKS.get(name_of_class(it)) for it in kind.__mro__))
    )

    def look_up(self: object, name: str) -> object:
        is_a_use = name[:1] != "_" or name == "_semlock"
        if is_a_use and _is_for_a_task(sys._getframe(1).f_globals) and (variable := _holder_of(self)):
            _refuse(f"used the {what} in {variable}", variable)
        return object.__getattribute__(self, name)

    members = {"__getattribute__": look_up, "__module__": kind.__module__, "_tenure_guards": True}
    return type(kind.__name__, (kind,), members)


def _is_for_a_task(user: dict[str, Any]) -> bool:
    is_running = classes.running is not None and classes.running.has_started and not draws.is_loading()
    return is_running and not draws.is_one_process and not str(user.get("__name__")).startswith("tenure.")


def _holder_of(value: object) -> str | None:
    """`None` if it has been declared local since."""
    for module_name, module in modules.job_modules().items():
        for path, variable in modules.variables_of(module):
            name = f"{module_name}.{path}"
            if id(value) in reach.with_closures([variable]):
                return None if declarations.is_local(name) else name
    return None


def confirm(changes: Iterable[Change]) -> None:
    """Raises if the running task has written to an array over shared memory, which would be undone."""
    for change in changes if stands_for_forks else ():
        is_in_place = change.old is change.new and type(change.new).__name__ == "ndarray"
        if is_in_place and shared_memory.writes_to_shared_memory(change.new):
            _refuse(f"written to the shared memory in {change.name}", change.name)


def _refuse(use: str, name: str) -> None:
    refusal.refuse(
        f"This task has {use}. Forked processes would share that, but each worker's import makes its own. "
        "Keep what tasks share in an actor or a named file, or return it. If each process may have its own, "
        f'or the import opens one that exists already, add tenure.local("{name}").',
        [name],
    )
