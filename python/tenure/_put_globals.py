"""The script's variables that the code in a `put` value mentions, such as a rate that a method reads.

The value has them as they were at the `put`. Once the script has changed one, a function that is given the
handle is pickled as if it mentioned that one too, so the task has it as it is at the call (`_arguments`).
The others still come with the value, since they may share objects with it, such as a sentinel or a key.
So does a changed one if a copy of it would be of no use (`_put_trial`).
"""

import builtins
import contextvars
import gc
import itertools
from collections.abc import Callable, Iterable
from types import CodeType, FunctionType
from typing import Any, NamedTuple

from cloudpickle import cloudpickle

from tenure import _classes, _globals, _put_members
from tenure._code import sender
from tenure._main_module import script_globals
from tenure._native import ObjectRef
from tenure._watch import Watch, let_go_soon

_FIRST_ENTRIES = 100
_DEEPEST = 3
_GIVEN = "__tenure_given__"
_TABLES = {dict, list, set, tuple}
_CONSTANTS = {bool, float, int, str}


class Mention(NamedTuple):
    name: str
    is_for_handles: bool
    version: int


Mentions = frozenset[Mention]
Names = frozenset[tuple[str, bool]]
"""Each with whether the code may expect handles in it."""

_NO_NAMES = Names()

by_handle: dict[int, Mentions] = {}
"""By the handle's hash, so that the value can be freed."""

_shared: dict[Mentions, Mentions] = {}
_watches: dict[str, tuple[int, Watch]] = {}
"""By name, the version that the latest `put` had, until the script is seen to have changed it."""
_versions = itertools.count()
_value = contextvars.ContextVar[object]("value")
_mentioned = contextvars.ContextVar[dict[tuple[str, bool], int] | None]("mentioned", default=None)


def put(store: Callable[[Any], ObjectRef[Any]], value: object) -> ObjectRef[Any]:
    found: dict[tuple[str, bool], int] = {}
    token, value_token = _mentioned.set(found), _value.set(value)
    try:
        handle = store(value)
    finally:
        _mentioned.reset(token)
        _value.reset(value_token)
    if found:
        mentions = Mentions(Mention(*it, version) for it, version in found.items())
        by_handle[hash(handle)] = _shared.setdefault(mentions, mentions)
    return handle


def note(code: CodeType, values: _globals.Namespace) -> _put_members.Members:
    """One of the script's functions is being pickled with these globals."""
    if (found := _mentioned.get()) is None or _classes.running is not None:
        return {}
    later = cloudpickle._extract_code_globals(code).keys() - values.keys() - vars(builtins).keys()
    new = {name: it for name, it in values.items() if (name, _is_for_handles(it)) not in found}
    _put_members.note_shared(new, _value.get())
    for name, value in (values | dict.fromkeys(later)).items():
        if not _globals.is_code(value) and (key := (name, _is_for_handles(value))) not in found:
            version = _watch(name)  # Before the value is pickled, since another thread may change it.
            found[key] = version if script_globals().get(name) is value else next(_versions)
    return _put_members.of_a_put(code, values, _value.get())


def _is_for_handles(value: object) -> bool:
    """Not an empty list. That may be for the results, and each call would carry those of all before it."""
    return value is None or (type(value) is dict and not value) or has_handles(value)


def has_handles(value: Any) -> bool:
    parts = value.values() if type(value) is dict else value if type(value) in (list, tuple) else [value]
    return ObjectRef in map(type, itertools.islice(parts, _FIRST_ENTRIES))


def _watch(name: str) -> int:
    """Returns the version of the variable's present value."""
    from tenure._contents import PickleWatch  # That module needs this one.

    if (version := _version_of(name)) is None:
        watch = PickleWatch(follows_code=False)
        watch.add_variables(script_globals(), [name])
        watch.begin()
        let_go_soon(watch, lambda: sender.current is not None)
        _watches[name] = (version := next(_versions)), watch
    return version


def _version_of(name: str) -> int | None:
    if (known := _watches.get(name)) is not None and not known[1].has_changed():
        return known[0]
    _watches.pop(name, None)
    return None


def among(values: Iterable[object]) -> Mentions:
    return Mentions().union(*(by_handle.get(hash(it), ()) for it in values if type(it) is ObjectRef))


def inside(values: Iterable[object]) -> list[Mentions]:
    """Of the handles in lists, tuples and dicts. Those of values that mention the same names are joined."""
    found = set[Mentions]()
    for _ in range(_DEEPEST):
        tables = [it for it in values if type(it) in _TABLES]
        if not (values := gc.get_referents(*tables)) or (kinds := set(map(type, values))) <= _CONSTANTS:
            break
        if ObjectRef in kinds:
            found.update(by_handle.get(hash(it), Mentions()) for it in values if type(it) is ObjectRef)
    by_names: dict[frozenset[str], set[Mention]] = {}
    for each in found:
        by_names.setdefault(frozenset(it.name for it in each), set()).update(each)
    return list(map(Mentions, by_names.values()))


def changed(mentions: Mentions, known: Names) -> Names:
    """Leaves out those that are `known`, since a function's own watch reads them."""
    others = [it for it in mentions if it[:2] not in known]
    versions = {name: _version_of(name) for name in {it.name for it in others}}
    return Names((it.name, it.is_for_handles) for it in others if it.version != versions[it.name])


def function_that_mentions(names: Names) -> Any:
    wanted = {name for name, _ in names if name.isidentifier()}
    return eval(f"lambda: [{', '.join(sorted(wanted))}]", callers_globals())


def callers_globals() -> _globals.Namespace:
    return script_globals() if _classes.running is None else _globals.of_the_running_task


def note_given(mention: FunctionType, names: list[tuple[str, bool]], members: _put_members.Members) -> None:
    """A worker is loading a function that was sent with these variables."""
    mention.__globals__.update({_GIVEN: Names(names), _put_members.OF_THE_FUNCTION: members})


def given_to_the_running_task() -> Names:
    """It passes them all on to its children, since only the driver knows which handle needs which."""
    return _globals.of_the_running_task.get(_GIVEN, _NO_NAMES)  # type: ignore[no-any-return]
