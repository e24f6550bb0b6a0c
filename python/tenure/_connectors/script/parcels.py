"""The form in which the script's state travels, and the fingerprints that tell either side of a change."""

from types import FunctionType
from typing import Any, NamedTuple

from tenure._native import ObjectRef
from tenure._state.held_functions import Held
from tenure._state.parts import Part

CLEARINGS = "cache clearings"
"""The variable that counts how often the caller has cleared a function's cache."""


class Parcel(NamedTuple):
    """What a worker needs to load a piece."""

    pickled: Any
    """The pickle and its buffers, or a handle to them."""
    handles: list[ObjectRef[Any]]
    needs: list[int]
    """The pieces that it refers to."""
    origins: frozenset[int]
    """The first pieces to have had its objects: itself, or those that the caller's changes made stale."""
    slices: tuple[int, ...] = ()
    """The positions of the objects that are copies of slices, since their arrays were not sent."""
    copies: tuple[tuple[tuple[str, str], tuple[int, ...]], ...] = ()
    """The variables of modules that have some of its objects too, with the positions of those."""


class State(NamedTuple):
    """What a call can reach. Holders are named by their `id` in the caller, and pieces by number."""

    pieces: dict[int, Parcel]
    holders: dict[int, int]
    """The piece that makes each."""
    classes: list[int]
    """The holders to make first, while no base has an `__init_subclass__` to run a second time."""
    variables: list[tuple[int, str, int, int]]
    """Holder, name, piece, and how often the caller has assigned to it. In the order to set them in."""
    orders: dict[int, list[str]]
    """The order that each class's attributes are to have once they are set."""
    deleted: tuple[tuple[int, str], ...] = ()
    """Those of its holders' variables that earlier calls had, and that the caller has no longer."""
    modules: tuple[str, ...] = ()
    """The job's modules that the call seems to use. A fork has them all, so a worker imports these before
    the initializer can change what their imports read. If one is missed, the check says so."""
    held: tuple[tuple[int, Held], ...] = ()
    """Those of its holders that the job's modules have too, and where."""


class ModulesObject(NamedTuple):
    """Stands for an object that a job's module has too, as after `from market import RATES`.

    A worker uses its own module's, or what the script and the module do to it would be lost on each other.
    """

    module: str
    path: str


class ModulesPart(NamedTuple):
    """The same for an object inside a module's variable, as after `usd = market.CURVES["usd"]`."""

    part: Part
    digest: int
    """The initializer or an earlier call may have put another object in its place."""


def name_of(holder: Any, name: str) -> str | None:
    """As `tenure.local` would be given it. A closure's variable has none."""
    if isinstance(holder, dict):
        return f"{holder.get('__name__')}.{name}"
    is_named = isinstance(holder, type | FunctionType) and "<" not in holder.__qualname__
    return f"{holder.__module__}.{holder.__qualname__}.{name}" if is_named else None
