"""Which of the variables in `_put_globals` can be sent apart from the `put` value.

Others, and the attributes of classes, may go as `_put_updates`. The rest stay as they were at the `put`.
The task may well not call the method that mentions them.
"""

import functools
import io
import sys
from collections.abc import Collection
from types import FunctionType
from typing import Any

from cloudpickle import cloudpickle

from tenure import _classes, _globals, _put_globals, _put_updates
from tenure._native import ObjectRef
from tenure._pickling import FunctionPickler, despite_threads
from tenure._put_updates import GLOBALS, Place, Record, Updates

_ATOMS = {bool, float, int, str}


def that_can_travel(names: _put_globals.Names) -> _put_globals.Names:
    script = vars(sys.modules["__main__"]) if names else {}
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
    modules = sys.modules["__main__"], *_classes.modules_of_the_job()
    return any(it is sentinel for module in modules for it in vars(module).copy().values())


def _has_identity_keys(keys: Collection[Any]) -> bool:
    kinds = set(map(type, keys))
    if tuple in kinds and any(_has_identity_keys(it) for it in keys if type(it) is tuple):
        return True
    homes = (str(it.__module__) for it in kinds - _ATOMS if it.__hash__ is vars(object)["__hash__"])
    return any(it == "__main__" or _classes.is_of_the_job(it) for it in homes)


_ABSENT = object()


def updates_for(records: set[Record], known: Updates, own: set[str], read: set[str]) -> Updates:
    """None if any change must stay behind, since the others may make sense only with it.

    But what the value's own code writes, such as a cache or a list of instances, holds back only flags.
    `own` are the globals that the function has anyway, and `read` those that this call has compared already.
    """

    @functools.cache
    def variables_of(holder: str) -> dict[str, object]:
        cls = _classes._BY_ID.get(holder)
        if holder == GLOBALS:
            return vars(sys.modules["__main__"])
        return {} if cls is None else _put_updates.attributes_of(cls)

    @functools.cache
    def mark(place: Place, is_fixed: bool = False) -> object:
        if (value := variables_of(place[0]).get(place[1], _ABSENT)) is _ABSENT:
            return "absent"
        if place[0] == GLOBALS:
            return _put_globals.version_now(place[1], place[1] in read)
        return _put_updates.mark_of(value, is_fixed)

    needs, stuck = dict[Place, list[Record]](), set[Place]()
    for record in records:
        marks = {place: it for place, it in record.marks if place[0] != GLOBALS or place[1] not in own}
        added = {(key, name) for key in record.classes for name in variables_of(key)} - marks.keys()
        changed = {place for place, it in marks.items() if mark(place, place in record.fixed) != it}
        stuck.update(changed & record.fixed, (it for it in added if it[1] in record.written))
        for place in added | changed:
            if place[0] == GLOBALS or place[0] in _classes._BY_ID:  # Or the script has dropped the class.
                needs.setdefault(place, []).append(record)
    written = set[str]().union(*(it.written for it in records if stuck))
    needs = {place: it for place, it in needs.items() if place[1] not in written}
    has_flag = any(type(variables_of(holder).get(name)) is bool for holder, name in needs)
    if stuck and (has_flag or any(name not in written for _, name in stuck)):
        return {}
    updates = {place: it for place, it in known.items() if place[1] not in written and it.mark == mark(place)}
    for place, wanting in needs.items():
        if place not in updates:
            try:
                updates[place] = _update_of(place, variables_of(place[0]).get(place[1], _ABSENT), mark(place))
            except Exception:
                return {}
        if not all(updates[place].tokens <= it.tokens for it in wanting):
            return {}
    return updates


@despite_threads
def _update_of(place: Place, value: object, mark: object) -> _put_updates.Update:
    if value is _ABSENT and place[0] != GLOBALS:
        return _put_updates.Update(mark, None, frozenset())
    if value is _ABSENT or _put_updates.is_definition(value):
        raise TypeError("it is not data")
    pickler = _UpdatePickler(file := io.BytesIO(), protocol=5)
    pickler.keys, pickler.tokens = {id(it): key for key, it in _put_updates.keys_of(value).items()}, set()
    pickler.dump(value)
    return _put_updates.Update(mark, file.getvalue(), frozenset(pickler.tokens))


class _UpdatePickler(FunctionPickler):
    """It refers to the `put` value's own classes, sentinels and keys."""

    keys: dict[int, object]
    tokens: set[object]

    def persistent_id(self, obj: Any) -> object:
        if (kind := type(obj)) in _ATOMS:
            return None
        token = _put_updates.token_of_sentinel(obj) if kind is object else self.keys.get(id(obj))
        is_code = kind is FunctionType or issubclass(kind, type)
        if is_code and not cloudpickle._should_pickle_by_reference(obj) and obj.__module__ != "builtins":
            token = _classes._IDS[obj]
        if kind is ObjectRef:
            raise TypeError("the methods expect no handle")
        self.tokens.update(() if token is None else [token])
        return token
