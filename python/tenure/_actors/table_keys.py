"""An argument that is a key of one of an actor's tables, and equals only itself. Its copy would not be found.

The actor's creator knows those objects. Any other caller has copies, and knows only their classes.
"""

import weakref
from collections.abc import Mapping, Sequence

from tenure._inspection import reach
from tenure._native import ObjectRef
from tenure._script_globals.scripts import callers_namespace
from tenure._state import caller

_created: dict[bytes, tuple[dict[int, str], list[object]]] = {}
"""For each life, the keys' variables by the keys' `id`, and the keys, so that no `id` is used again."""


def note(life: ObjectRef[None], variables: dict[int, str]) -> dict[str, str]:
    """Returns the variables by the names of the keys' classes."""
    objects = reach.objects_in(map(callers_namespace().get, set(variables.values())))
    found = [objects[it] for it in variables if it in objects]
    _created[life.binary()] = variables, found
    return {type(it).__qualname__: variables[id(it)] for it in found}


def forget_with(handle: object, life: ObjectRef[None]) -> None:
    weakref.finalize(handle, _created.pop, life.binary())


def check(life: ObjectRef[None], by_class: Mapping[str, str], arguments: Sequence[object]) -> None:
    if (known := _created.get(life.binary()) if _created else None) is not None:
        variables = known[0]
    else:
        objects = reach.objects_in(arguments).items() if by_class else ()
        variables = {
            key: by_class[name] for key, it in objects if (name := type(it).__qualname__) in by_class
        }
    if variables or caller.reader.keys:
        caller.check_keys(variables, arguments)
