"""The attributes that a library's reducer leaves out of a copy, although the script or the job has set them.

A frame's pickle lacks `FRAME.unit`, and that of a subclass of a library's class may lack the subclass's own.
They are sent along. If one cannot be pickled, the task raises unless its copy has made one anew.
"""

import enum
import functools
from typing import Any, NamedTuple

from tenure._script_globals.data import is_of_the_job
from tenure._script_globals.namespaces import are_equal
from tenure._state import declarations, refusal
from tenure._state.digests.libraries import is_frame
from tenure._values.pickling import failure_to_pickle

_HOOKS = "__getstate__", "__reduce__", "__reduce_ex__", "__setstate__"


class Lost(NamedTuple):
    obj: Any
    values: dict[str, object]
    unpicklable: list[str]


def may_lose_some(kind: type) -> bool:
    """Not if one of the job's classes says how it is pickled, since that has chosen what to leave out."""
    if not kind.__dictoffset__ or issubclass(kind, type | enum.Enum):
        return False
    bases = [it for it in kind.__mro__[:-1] if any(name in vars(it) for name in _HOOKS)]
    return bool(bases) and (is_of_the_job(kind) or is_frame(kind)) and not any(map(is_of_the_job, bases))


def lost_by(obj: Any) -> Lost | None:
    kind, names = type(obj), _own_attributes(obj)
    if names and not is_frame(kind):
        names -= _names_in_state(obj.__reduce_ex__(5))
    lost = {it: vars(obj)[it] for it in sorted(names) if not declarations.is_local(_name_of(kind, it))}
    unpicklable = [name for name, it in lost.items() if failure_to_pickle(it)]
    values = {name: it for name, it in lost.items() if name not in unpicklable}
    return Lost(obj, values, unpicklable) if lost else None


def restore(losses: list[Lost]) -> None:
    """A worker has loaded these copies."""
    for obj, values, unpicklable in losses:
        # What the constructor has made anew stays if it is equal, since it may be a library's own sentinel.
        own = vars(obj)
        own.update(
            {name: it for name, it in values.items() if name not in own or not are_equal(own[name], it)}
        )
        for name in (it for it in unpicklable if it not in vars(obj)):
            dotted = _name_of(type(obj), name)
            refusal.refuse(
                f"The task's copy of a {type(obj).__name__} lacks its attribute {name}, which cannot be "
                f'pickled. Make that inside the task. If tasks do not need it, add tenure.local("{dotted}").',
                [dotted],
            )


def _own_attributes(obj: Any) -> set[str]:
    """The other private ones are the library's."""
    if is_frame(type(obj)):
        of_pandas: set[str] = {"_attrs", "_name", *obj._metadata, *obj._internal_names_set}
        return set[str](vars(obj)) - of_pandas
    members = (member for it in type(obj).__mro__ for member in vars(it).items())
    cached = {name for name, it in members if type(it) is functools.cached_property}
    return {it for it in vars(obj).copy() if it[:1] != "_"} - cached


def _names_in_state(reduced: Any) -> set[str]:
    state = reduced[2] if type(reduced) is tuple and len(reduced) > 2 else None
    parts = [state, *(state.values() if type(state) is dict else state if type(state) is tuple else ())]
    return {name for it in parts if type(it) is dict for name in it}


def _name_of(kind: type, attribute: str) -> str:
    return f"{kind.__module__}.{kind.__qualname__}.{attribute}"
