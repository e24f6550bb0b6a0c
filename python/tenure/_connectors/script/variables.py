"""Which of a script's objects are holders, and the variables that code can reach through each."""

import contextlib
import enum
import functools
from collections.abc import Iterator
from types import CellType, CodeType, FunctionType
from typing import Any

from cloudpickle import cloudpickle

from tenure._inspection import reach
from tenure._inspection.reach import ATOMS
from tenure._interpreter import lazy_annotations
from tenure._interpreter.bytecode import names_in
from tenure._values import classes, exported_classes, pickling, quoted, references, wrappers
from tenure._values.checksums import checksum_of
from tenure._values.writable import CallPickler

DEFINITIONS = (type, FunctionType, reach.Cached)

_FUNCTION_SLOTS = ("__defaults__", "__kwdefaults__", "__annotations__")
_WAYS_TO_ALL_GLOBALS = {
    "__globals__",
    "__main__",
    "__subclasses__",
    "f_globals",
    "get_type_hints",
    "getmodule",
}
_WAYS_TO_A_MODULE = {"__import__", "import_module", "modules"}


def variables_of(holder: Any) -> Iterator[tuple[object, str, object]]:
    """Those that code can reach through it. A namespace leads to none, since most of its names are unused."""
    if wrappers.is_wrapper(holder):
        yield from ((holder, name, value) for name, value in wrappers.attributes_of(holder).items())
        if type(holder) is FunctionType:  # It is under `singledispatch`.
            yield holder, "registry", vars(holder)["registry"]
    elif isinstance(holder, FunctionType):
        yield from ((holder.__globals__, name, holder.__globals__[name]) for name in globals_of(holder))
        yield holder, "__code__", holder.__code__
        readable = lazy_annotations.readable(holder)
        yield from ((holder, name, value) for name in _FUNCTION_SLOTS if (value := getattr(readable, name)))
        yield from ((holder, name, value) for name, value in vars(holder).items())
    elif isinstance(holder, CellType):
        with contextlib.suppress(ValueError):  # It is empty.
            yield holder, "cell_contents", holder.cell_contents
    elif isinstance(holder, type):
        if issubclass(holder, enum.Enum):  # First, since a method may lead to a dict that hashes them.
            yield from _variables_of_members(holder)
        attributes = classes.reduce(holder)[2][1]
        # Constants, special methods and private helpers sort before the methods that may lead to an instance.
        yield from (
            (holder, name, attributes[name]) for name in sorted(attributes) if name != "__slotnames__"
        )


def _variables_of_members(cls: type[enum.Enum]) -> Iterator[tuple[object, str, object]]:
    """A member is a holder only if it has more than what it is made from."""
    for name, content in classes.contents_of(cls).items():
        own = classes.own_attributes(member := classes.member_of(cls, name))
        is_hashable = type(member._value_).__hash__ is not None  # Otherwise it may be changed in place.
        if is_hashable and (content is member._value_ or content == member._value_):
            del own["_value_"]
        yield from ((member, key, it) for key, it in own.items() if _can_be_pickled(it))


def _can_be_pickled(value: object) -> bool:
    """A member may have a lock that no call uses. Unlike `_can_be_sent`, this does not go into classes."""
    if type(value) is FunctionType:
        return _can_be_sent(value)
    with contextlib.suppress(Exception):
        return type(value) in ATOMS or checksum_of(value) is not None
    return False


def globals_of(function: FunctionType) -> list[str]:
    """Those to send with it. A closure of a job's module has the globals of the worker's own module."""
    if references.module_of(function) is not None:
        return []
    quoted.note(function)
    namespace, names = function.__globals__, list(cloudpickle._extract_code_globals(function.__code__))
    if namespace.get("__name__") == "__main__" and _looks_names_up(function.__code__):
        others = [name for name in namespace.copy() if not name.startswith("__") and name not in names]
        names += [name for name in others if _can_be_sent(namespace.get(name))]
    return [name for name in names if name in namespace]


@functools.lru_cache(maxsize=4096)
def may_read(code: CodeType, name: str) -> bool:
    return name in names_in(code) or _looks_names_up(code)


def _looks_names_up(code: CodeType) -> bool:
    """Whether it may use globals that it does not mention, as in `globals().get(f"price_{kind}")`."""
    if {"globals", "eval", "exec"}.intersection(cloudpickle._extract_code_globals(code)):
        return True
    names, texts = set(code.co_names), [it for it in code.co_consts if isinstance(it, str)]
    if names & _WAYS_TO_ALL_GLOBALS or (names & _WAYS_TO_A_MODULE and "__main__" in texts):
        return True
    if names & _WAYS_TO_A_MODULE and "__name__" in cloudpickle._extract_code_globals(code):
        return True
    if names & {"eval", "query"} and any("@" in text for text in texts):  # As pandas names a variable.
        return True
    return any(_looks_names_up(it) for it in code.co_consts if isinstance(it, CodeType))


def _can_be_sent(value: object) -> bool:
    """A script has much that no call could use, such as the pool itself."""
    with contextlib.suppress(Exception):
        pickling.dump_value(value, CallPickler)
        return True
    return False


def is_by_value(obj: object) -> bool:
    if isinstance(obj, type):
        reduced = exported_classes.reduce(obj) or classes.reduce(obj)
        return isinstance(reduced, tuple) and len(reduced) > 2 and not classes.is_of_a_module(obj)
    if isinstance(obj, FunctionType):
        is_by_name = cloudpickle._should_pickle_by_reference(obj) or references.place_of_decorated(obj)
        return not is_by_name
    return wrappers.is_wrapper(obj)
