"""The environment variables in which a function notes that it has run, as in `if "READY" not in os.environ`.

Such a variable may reach a worker where the function has not run. **There that one test finds it missing**,
until the function has set it again. All other code sees the caller's value, and the function can only set the
same one, since it is a constant.
"""

import dis
import functools
import os
import sys
from collections.abc import Container
from types import CodeType
from typing import Any, NamedTuple


class Mark(NamedTuple):
    value: bytes
    test: tuple[str, str, int | None]
    """Its module, function and line."""


_data: dict[bytes, bytes] = vars(os.environ)["_data"]
_marks: dict[bytes, Mark] = {}
_to_run: set[bytes] = set()
"""The variables whose set-ups have run only in a caller."""


def _user_of_environment() -> Any:
    frame: Any = sys._getframe(1)
    while frame.f_back and _module_of(frame).partition(".")[0] in ("collections", "os", "tenure"):
        frame = frame.f_back
    return frame


def _module_of(frame: Any) -> str:
    return str(frame.f_globals.get("__name__"))


def note(name: bytes, was_missing: bool) -> None:
    """The variable has just been assigned."""
    if (not was_missing and name not in _to_run) or (value := _data.get(name)) is None:
        return
    frame = _user_of_environment()
    if os.fsdecode(value) in (it for it in frame.f_code.co_consts if type(it) is str) and (
        line := _line_of_test(frame.f_code, frame.f_lasti, os.fsdecode(name))
    ):
        _marks[name] = Mark(value, (_module_of(frame), frame.f_code.co_qualname, line))
        _to_run.discard(name)


@functools.lru_cache(maxsize=256)
def _line_of_test(code: CodeType, assignment: int, name: str) -> int | None:
    """`None` unless a test of the variable is the last thing that decides whether it is assigned."""
    found = mention = None
    for step in (it for it in dis.get_instructions(code) if it.offset < assignment):
        line = step.positions and step.positions.lineno
        if step.opname == "LOAD_CONST" and type(step.argval) is str and step.argval == name:
            mention = line
        elif step.opname.startswith("STORE_") and line != mention:
            mention = None
        elif step.opname.startswith("POP_JUMP"):
            found, mention = mention or (None if step.argval > assignment else found), None
    return found


def among(names: Container[bytes]) -> dict[bytes, Mark]:
    """Not that of a function which is still running. It may tell its children not to start any."""
    found = {name: it for name, it in _marks.copy().items() if name in names and _data.get(name) == it.value}
    for top in sys._current_frames().values() if found else ():
        frame: Any = top
        while frame is not None:
            place = _module_of(frame), frame.f_code.co_qualname
            found, frame = {name: it for name, it in found.items() if it.test[:2] != place}, frame.f_back
    return found


# The worker's side


def expect(marks: dict[bytes, Mark]) -> None:
    new = {name: it for name, it in marks.items() if _marks.get(name) != it}
    _marks.update(new)
    _to_run.update(new)
    _watch_lookups()


@functools.cache
def _watch_lookups() -> None:
    kind: Any = type(os.environ)
    look_up = kind.__getitem__

    def look_up_unless_hidden(environment: Any, key: Any) -> Any:
        value = look_up(environment, key)
        if _to_run and (name := os.fsencode(key)) in _to_run:
            frame = _user_of_environment()
            test = _module_of(frame), frame.f_code.co_qualname, frame.f_lineno
            if _marks[name] == (os.fsencode(value), test):
                raise KeyError(key)
        return value

    kind.__getitem__ = look_up_unless_hidden
