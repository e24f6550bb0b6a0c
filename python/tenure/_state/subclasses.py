"""The script's classes that a task may ask for with `__subclasses__()`, though nothing else refers to them.

They cost a pickle each, so they are sent only if some of the job's code has that name in it.
"""

import functools
import sys
import weakref
from collections.abc import Callable, Collection, Iterable
from types import CodeType, FunctionType
from typing import Any

from tenure._inspection import modules
from tenure._inspection.reach import module_name_of
from tenure._interpreter.main_module import script_globals
from tenure._native import Signs, checksum
from tenure._values import classes

_NAME = "__subclasses__"
_direct: Callable[[type], list[type]] = type.__subclasses__


def roots(script_code: Iterable[CodeType], script_classes: Iterable[type]) -> list[type]:
    """The classes whose subclasses to send with this code. It is empty for most programs."""
    if not any(map(_is_in_code, script_code)) and not _is_in_a_module(len(sys.modules), modules.version):
        return []
    job = modules.job_modules()
    values = ((name, it) for name, module in job.items() for _, it in modules.variables_of(module))
    own = [it for name, it in values if issubclass(type(it), type) and vars(it).get("__module__") == name]
    return [*own, *script_classes]


def under(classes: Iterable[type]) -> list[type]:
    """The script's, each after its bases and in the order in which `__subclasses__()` lists them."""
    found: dict[int, type] = {}
    pending = list(classes)
    for cls in pending:
        new = [it for it in _direct(cls) if module_name_of(it) == "__main__" and id(it) not in found]
        found.update((id(it), it) for it in new)
        pending += new
    return list(found.values())


def group_of(classes: list[type]) -> int:
    """A worker keeps a class that it has loaded, so calls that have other subclasses need other workers."""
    names = [(it.__qualname__, it.__base__ and it.__base__.__qualname__) for it in classes]
    return int(checksum(repr(names).encode())[:16], 16) if names else 0


def of_the_script() -> list[type]:
    """For a pool, whose workers may run any of the script's code."""
    values = list(script_globals().copy().values())
    classes = [it for it in values if issubclass(type(it), type) and module_name_of(it) == "__main__"]
    members = [
        getattr(it, "__func__", it)
        for cls in classes
        for it in vars(cls).values()
        if callable(it) or type(it) is classmethod
    ]
    return under(roots((it.__code__ for it in values + members if type(it) is FunctionType), classes))


# The worker's side

_known = weakref.WeakValueDictionary[int, type]()
"""By `id`, the job's classes that imports, set-ups and calls have brought, once any code may ask."""


def watch(definitions: Collection[Any]) -> None:
    """It follows the loading of modules, or of a function with these functions and classes of the script."""
    code = (it.__code__ for it in definitions if type(it) is FunctionType)
    if found := [*_known.values(), *roots(code, (it for it in definitions if issubclass(type(it), type)))]:
        for cls in found:
            _known[id(cls)] = cls
            found += (it for it in _direct(cls) if id(it) not in _known)


def note_signs(signs: Signs) -> None:
    signs.add_length(_known.data, len(_known.data))  # type: ignore[attr-defined]
    if _known:
        signs.add_call([], with_new_ones)


def with_new_ones() -> list[str]:
    """The classes of which the running task has defined a subclass. No undo can remove that."""
    for cls in [*classes.running.settled] if _known and classes.running else ():
        _known[id(cls)] = cls
    bases = (it for it in [*_known.values()] if any(id(each) not in _known for each in _direct(it)))
    return [f"{it.__module__}.{it.__qualname__}" for it in bases]


def _is_in_code(code: CodeType) -> bool:
    return _NAME in code.co_names or any(_is_in_code(it) for it in code.co_consts if type(it) is CodeType)


@functools.lru_cache(maxsize=1)
def _is_in_a_module(*stamp: int) -> bool:
    """The arguments only key the cache."""
    job = (it for name, it in sys.modules.copy().items() if modules.is_job(name))
    return any(_is_in_file(modules.namespace_of(it)["__spec__"].origin) for it in job)


@functools.cache
def _is_in_file(path: str) -> bool:
    try:
        with open(path, "rb") as file:
            return _NAME.encode() in file.read()
    except OSError:  # It is in an archive, or has been removed.
        return True
