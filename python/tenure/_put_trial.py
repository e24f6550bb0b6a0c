"""Which of the variables in `_put_globals` can be sent apart from the `put` value.

The others stay as they were at the `put`. The task may well not call the method that mentions them.
"""

import io
from collections.abc import Collection, Iterable
from typing import Any

from tenure import _classes, _globals, _put_globals, _put_members
from tenure._main_module import script_globals
from tenure._native import ObjectRef
from tenure._pickling import FunctionPickler, despite_threads

_ATOMS = {bool, float, int, str}


def changed_inside(values: Iterable[object], known: _put_globals.Names) -> _put_globals.Names:
    """For the handles in lists, tuples and dicts. A task reads those itself, after it has started.

    That is too late to unite a value with its variables (`_put_members`). And a flag that says a connection
    is open must not travel without it. So a value's changed variables travel all together, or not at all.
    """
    found = _put_globals.Names()
    for mentions in _put_globals.inside(values):
        names = _put_globals.changed(mentions, known | found)
        if _put_members.shared.isdisjoint(name for name, _ in names) and that_can_travel(names) == names:
            found |= names
    return found


def that_can_travel(names: _put_globals.Names) -> _put_globals.Names:
    script = _put_globals.callers_globals()
    return _put_globals.Names(it for it in names if _can_travel(script.get(it[0]), is_for_handles=it[1]))


def _can_travel(value: object, is_for_handles: bool) -> bool:
    if _put_globals.has_handles(value) and not is_for_handles:
        return False  # After `MARKET = put(MARKET)`, the methods still want the value.
    try:
        _try_to_pickle(value)
    except Exception:
        return False
    return True


@despite_threads
def _try_to_pickle(value: object) -> None:
    _TrialPickler(io.BytesIO(), protocol=5, buffer_callback=lambda _: None).dump(value)


class _TrialPickler(FunctionPickler):
    """Also fails for a sentinel, or a key that equals only itself. The `put` value could not match a copy."""

    def persistent_id(self, obj: Any) -> int | None:
        if (kind := type(obj)) in _ATOMS:
            return None
        if (kind is object and _is_named(obj)) or (
            issubclass(kind, dict | set | frozenset) and _has_identity_keys(obj)
        ):
            raise TypeError("a copy would not be equal")
        return 0 if kind is ObjectRef or _globals.is_code(obj) else None


def _is_named(sentinel: object) -> bool:
    """A library's object may have one of its own, which the script never compares."""
    namespaces = script_globals(), *map(vars, _classes.modules_of_the_job())
    return any(it is sentinel for each in namespaces for it in each.copy().values())


def _has_identity_keys(keys: Collection[Any]) -> bool:
    kinds = set(map(type, keys))
    if tuple in kinds and any(_has_identity_keys(it) for it in keys if type(it) is tuple):
        return True
    homes = (str(it.__module__) for it in kinds - _ATOMS if it.__hash__ is vars(object)["__hash__"])
    return any(it == "__main__" or _classes.is_of_the_job(it) for it in homes)
