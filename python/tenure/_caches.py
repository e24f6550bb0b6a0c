"""When the driver calls `cache_clear` on a function that its tasks can reach, workers clear their copies too.

Only later clearings matter, since no worker has filled a cache before the first call that reaches it.
"""

import gc
import sys
import weakref
from typing import Any

from tenure import _classes
from tenure._wrappers import Cached

Name = tuple[str, str, int]
"""The module, qualified name and line of the function inside."""

clearings: dict[Name, int] = {}
"""How often the driver has cleared each."""


class _Clear:
    """Takes the place of the method, which is native and cannot be watched."""

    def __init__(self, cached: Any) -> None:
        self._cached = weakref.ref(cached)

    def __call__(self) -> None:
        if (cached := self._cached()) is not None:
            Cached.cache_clear(cached)
            clearings[_name_of(cached)] = clearings.get(_name_of(cached), 0) + 1

    def __reduce__(self) -> tuple[Any, ...]:
        return getattr, (self._cached(), "cache_clear")


def watch(cached: Any) -> None:
    if _classes.running is None:
        vars(cached).setdefault("cache_clear", _Clear(cached))


def _name_of(cached: Any) -> Name:
    code = getattr(vars(cached).get("__wrapped__"), "__code__", None)
    module, name = (str(vars(cached).get(it)) for it in ("__module__", "__qualname__"))
    return module, name, getattr(code, "co_firstlineno", 0)


# The worker's side


def repeat(drivers: dict[Name, int]) -> None:
    if new := {name: count for name, count in drivers.items() if count > clearings.get(name, 0)}:
        clearings.update(new)
        # The collector does not list what the fork server has loaded.
        named = [
            it for name in new for it in getattr(sys.modules.get(name[0]), "__dict__", {}).copy().values()
        ]
        for it in (*named, *gc.get_objects()):
            if type(it) is Cached and _name_of(it) in new:
                Cached.cache_clear(it)
