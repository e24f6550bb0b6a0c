"""The globals that a driver assigns between two calls of an actor that it has created.

After `rng = default_rng(1)`, an argument's code is to have that generator, though it equals the one that the
actor began with and has since drawn from. Only the driver can tell, so its next call says so.
"""

import weakref
from collections.abc import Iterable

from tenure._actors import own_globals
from tenure._interpreter.main_module import script_globals
from tenure._native import ObjectRef
from tenure._values import classes
from tenure._values.stand_ins import Loads

ids: dict[bytes, dict[str, int]] = {}
"""For each life, those of its globals' objects at the last call. One may hold the handle, so none is kept."""


def note_creation(handle: object, life: ObjectRef[None], names: Iterable[str]) -> None:
    if classes.running is None and (common := script_globals().keys() & names):
        ids[life.binary()] = {it: id(script_globals().get(it)) for it in common}
        weakref.finalize(handle, ids.pop, life.binary())


def with_notice(
    life: ObjectRef[None], args: tuple[object, ...], kwargs: dict[str, object]
) -> tuple[tuple[object, ...], dict[str, object]]:
    """A call whose arguments are all handles has no place for it."""
    known, namespace = ids.get(life.binary(), {}), script_globals()
    if not (new := {name: now for name, it in known.items() if (now := id(namespace.get(name))) != it}):
        return args, kwargs
    known.update(new)
    values = [*args, *kwargs.values()]
    if (at := next((at for at, it in enumerate(values) if type(it) is not ObjectRef), None)) is not None:
        values[at] = Loads(own_globals.note_assigned, sorted(new), values[at])
    return tuple(values[: len(args)]), dict(zip(kwargs, values[len(args) :], strict=True))
