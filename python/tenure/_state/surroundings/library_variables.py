"""The plain variables of installed modules, as their imports left them.

Libraries fill their caches all the time, so a change alone means nothing. The variables are compared only
where something else suggests that a worker would differ.
"""

import dis
import operator
import os
import sys
from collections.abc import Iterable, Iterator
from types import FunctionType, ModuleType
from typing import Any

from tenure._inspection import declarations, modules
from tenure._native import checksum

Checksums = dict[str, str]
"""By variable."""

OF_OTHER_RULES = {"__main__", "decimal", "os", "sys", "tenure", "warnings"}
_CONTAINERS = {dict, list, set}
_KEPT = frozenset(map(id, (*_CONTAINERS, bool, bytes, float, int, str, tuple)))
_LONGEST = 10_000

_as_imported: dict[str, dict[str, Any]] = {}


def note_import(module: str) -> None:
    variables = modules.namespace_of(sys.modules.get(module)).copy().items()
    kept = ((name, it) for name, it in variables if id(type(it)) in _KEPT and str(name)[:2] != "__")
    _as_imported[module] = {name: it.copy() if type(it) in _CONTAINERS else it for name, it in kept}


def as_imported(module: str) -> Checksums:
    return _checksums(_as_imported.get(module, {}))


def now(module: str) -> Checksums:
    return _checksums(modules.namespace_of(sys.modules.get(module)).copy())


def _checksums(variables: dict[str, Any]) -> Checksums:
    """A library that keeps its process's id does so to notice a fork."""
    pid = str(os.getpid())
    plain = ((name, it) for name, it in variables.items() if str(name)[:2] != "__" and is_plain(it))
    return {name: checksum(_text_of(name, it).encode()) for name, it in plain if ascii(it) != pid}


def _text_of(name: str, value: Any) -> str:
    """A private list is often made from a set, whose order differs between processes."""
    return ascii(sorted(map(ascii, value)) if str(name)[:1] == "_" and type(value) is list else value)


def is_plain(value: Any, depth: int = 3) -> bool:
    """Large values are left out, since a driver reads these again for each worker that has preloaded."""
    if type(value) in (list, tuple, dict):
        parts = [*value, *value.values()] if type(value) is dict else value
        return depth > 0 and len(parts) <= _LONGEST and all(is_plain(it, depth - 1) for it in parts)
    if type(value) in (str, bytes, int):
        return (value.bit_length() if type(value) is int else len(value)) <= _LONGEST
    return type(value) in (bool, float, type(None), getattr(sys.modules.get("decimal"), "Decimal", None))


# A set-up whose flag is the script's


def changed_beside_flags(functions: Iterable[FunctionType]) -> dict[modules.Place, str]:
    """What has changed in the libraries named by those of the script's functions that may keep a flag.

    The flag travels, so a worker would skip the set-up that has made the change.
    """
    found: dict[modules.Place, str] = {}
    for module in {name for it in functions for name in _libraries_of(it) if _may_keep_a_flag(it)}:
        if names := [name for name, it in _as_imported[module].items() if _has_changed(module, name, it)]:
            found |= {(module, name): it for name, it in now(module).items() if name in names}
    return {place: it for place, it in found.items() if not declarations.is_local(".".join(place))}


def _libraries_of(function: FunctionType) -> Iterator[str]:
    for name in function.__code__.co_names:
        value = function.__globals__.get(name)
        module = value.__name__ if type(value) is ModuleType else name  # It may import the library itself.
        if module in _as_imported and module not in OF_OTHER_RULES and not modules.is_job(module):
            yield module


def _may_keep_a_flag(function: FunctionType) -> bool:
    operations = function.__code__.co_code[::2]
    marks_itself = dis.opmap["STORE_ATTR"] in operations and function.__name__ in function.__code__.co_names
    return marks_itself or dis.opmap["STORE_GLOBAL"] in operations


def _has_changed(module: str, name: str, then: Any) -> bool:
    if name.startswith("_") or (value := modules.read((module, name))) is then:
        return False
    if type(value) is not type(then) or type(then) not in _CONTAINERS or len(value) != len(then):
        return True
    pairs = (value.values(), then.values()) if type(then) is dict else (value, then)
    return any(map(operator.is_not, *pairs))


expected: dict[modules.Place, str] = {}


def expect(callers: dict[modules.Place, str]) -> None:
    """A step in the pickle of such a function."""
    expected.update(callers)


def skipped_set_ups() -> Iterator[tuple[str, str]]:
    """It is asked after the task, which may have filled a library's cache as the caller did."""
    while expected:
        (module, variable), callers = expected.popitem()
        if now(module).get(variable) != callers:
            explanation = (
                f"The caller has changed {module}.{variable}, and the worker's differs. If a set-up of the "
                "script changes it, its flag has travelled with the task, so the worker has skipped it. Call "
                "it with tenure.setup(function, ...). If tasks do not need the change, add "
                f'tenure.local("{module}").'
            )
            yield f"{module}.{variable}", explanation


# Imports that came before tenure's


def numbers_of(module: str) -> str | None:
    """A checksum of the numbers that its import computed. Its strings may be one machine's paths."""
    variables = modules.namespace_of(sys.modules.get(module)).copy().items()
    public = (it for name, it in variables if str(name)[:1] != "_" and is_plain(it))
    numbers = sorted(ascii(number) for it in public for number in _numbers_in(it))
    return checksum(ascii(numbers).encode())[:8] if numbers else None


def _numbers_in(value: Any) -> Iterator[object]:
    if type(value) in (list, tuple, dict):
        for part in value.values() if type(value) is dict else value:
            yield from _numbers_in(part)
    elif type(value) not in (str, bytes, bool, type(None)):
        yield value
