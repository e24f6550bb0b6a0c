"""The script's classes of an actor's code and of its constructor's arguments, which become its own.

An argument of such a class would have the caller's state in one process. So the call may use no attribute
that the caller has changed since, and no method that reads a global which the caller has changed.
"""

from collections.abc import Iterator
from types import FunctionType

from cloudpickle import cloudpickle

from tenure._actors import own_globals, uses
from tenure._actors.call_classes import assigned_by_constructors
from tenure._inspection import reach
from tenure._inspection.modules import ABSENT
from tenure._interpreter.bytecode import globals_changed_by
from tenure._values import classes

_REMEDY = "Keep the value in the object, pass it in the call, or create the actor after the change."

_at_creation: dict[type, dict[str, object]] = {}
_globals: dict[type, dict[str, own_globals.Variable]] = {}
"""Those that each one's methods mention."""


def note_creation(own: list[type]) -> None:
    for cls in own:
        body = _compared(cls, dict(vars(cls)))
        _at_creation[cls] = {name: _digest_of(it) for name, it in body.items()}
        _globals[cls] = {
            name: own_globals.variable(function.__globals__, name)
            for function in _functions_behind([*body.values()])
            for name in _globals_of(function)
            if name[:2] != "__" and not own_globals.is_exempt(name)
        }


def note_pickle(cls: type, body: classes.Attributes, newer_by: float) -> None:
    use = uses.current.get()
    if use is None or cls not in _at_creation:
        return
    if use.stage == uses.OWN_ARGUMENTS or (use.stage == uses.INPUTS and newer_by > 0):
        use.after_loading.append(lambda: _compare(use, cls, _compared(cls, body)))
    elif use.stage == uses.RUNNING and newer_by > 0:
        _compare(use, cls, _compared(cls, body))


def _compared(cls: type, body: classes.Attributes) -> classes.Attributes:
    """Python and its libraries keep their own notes under names with underscores at both ends."""
    left_out = {"_abc_impl", "__annotate__", "__annotate_func__", *assigned_by_constructors(body)}
    return {
        name: it
        for name, it in body.items()
        if name not in left_out
        and (not name[0] == name[-1] == "_" or type(it) is FunctionType)
        and not own_globals.is_exempt(f"{cls.__qualname__}.{name}")
    }


def _digest_of(attribute: object) -> object:
    return attribute.__code__ if type(attribute) is FunctionType else own_globals.digest_of(attribute)


def _compare(use: uses.Use, cls: type, body: classes.Attributes) -> None:
    functions = {name: list(_functions_behind(it)) for name, it in body.items()}
    every = {it for each in functions.values() for it in each}
    read = {name: it.__globals__.get(name) for it in every for name in _globals_of(it)}
    caches = set[str]().union(*(globals_changed_by(it.__code__) for it in every))
    own = _globals[cls]
    stale = {name for name in own.keys() & read.keys() - caches if own[name].lacks_change(read[name])}
    for name, value in body.items():
        changed = [each for it in functions[name] for each in _globals_of(it) if each in stale]
        is_new = (digest := _digest_of(value)) != _at_creation[cls].get(name)
        if is_new and digest != _digest_of(uses.unguarded(vars(cls).get(name, ABSENT))):
            changed.append(f"{cls.__qualname__}.{name}")
        if changed:
            text = (
                f"This call has used {cls.__qualname__}.{name}, and its caller has changed {changed[0]} "
                "since the actor's creation. The actor's own code uses that class, so it has the old value. "
                f"{_REMEDY}"
            )
            use.forbid(cls, name, text, f"__main__.{changed[0]}")


def _globals_of(function: FunctionType) -> set[str]:
    is_of_the_script = function.__globals__.get("__name__") == "__main__"
    names = cloudpickle._extract_code_globals(function.__code__) if is_of_the_script else ()
    return function.__globals__.keys() & names


def _functions_behind(attribute: object) -> Iterator[FunctionType]:
    seen, waiting = set[FunctionType](), [attribute]
    while new := set(reach.functions_among(reach.with_closures(waiting))) - seen:
        seen |= new
        yield from new
        waiting = [it.__globals__.get(name) for it in new for name in _globals_of(it)]
        waiting += [it.__wrapped__ for it in waiting if type(it) is reach.Cached]
