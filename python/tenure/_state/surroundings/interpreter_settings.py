"""Puts back the standard streams and the interpreter's limits after a task whose own code has changed them.

A change stays if no later task would make it again, as in `logs`. These are not among the `settings`, since a
task that redirects its output would then lose its caches, and its worker if it imports a module meanwhile.
"""

import contextlib
import sys
from collections.abc import Callable
from types import CodeType
from typing import Any

from tenure._interpreter import bytecode, data_flow
from tenure._native import Signs
from tenure._state.surroundings import logs

_STREAMS = "stdin", "stdout", "stderr"
_LIMITS = {"setrecursionlimit": sys.getrecursionlimit, "set_int_max_str_digits": sys.get_int_max_str_digits}
"""By the name of its setter, what reads each limit."""

Values = dict[str, Any]


def read() -> Values:
    return {name: vars(sys).get(name) for name in _STREAMS} | {name: it() for name, it in _LIMITS.items()}


_expected = read()
_of_imports = set[str]()
"""Those that an import has changed after the running task did."""


def accept() -> None:
    """No task has run yet."""
    _expected.update(read())


def accept_changes_since(before: Values) -> None:
    """An import, a set-up or a builder has made them."""
    now = read()
    for name in _differences(before, now):
        if name in _differences(before, _expected):
            _of_imports.add(name)
        else:
            _expected[name] = now[name]


def _differences(old: Values, new: Values) -> list[str]:
    return [name for name, it in old.items() if (it != new[name] if name in _LIMITS else it is not new[name])]


def changes() -> list[str]:
    return _differences(_expected, read())


def note_signs(signs: Signs) -> None:
    """While those hold, there are no `changes`."""
    signs.add_variables(vars(sys), *_STREAMS)
    for name, reader in _LIMITS.items():
        signs.add_call(_expected[name], reader)
    if changes():
        signs.spend()


def may_change(code: CodeType, name: str) -> bool:
    def does(it: CodeType) -> bool:
        return name in it.co_names if name in _LIMITS else bytecode.assigns_attribute(it, name)

    return any(map(does, bytecode.with_inner(code)))


def may_run_once(code: CodeType, lasting: set[str]) -> bool:
    """A flag that it keeps on a library's module or object lasts too, as a `local` one does."""
    if logs.may_run_once(code, lasting) or "setattr" in code.co_names:
        return True
    if not (owners := data_flow.patched_by(code)):
        return False
    return bool(data_flow.words_tested_by(code) & data_flow.words_written_by(code) - {*owners, *_STREAMS})


def undo(is_made_again: Callable[[str], bool]) -> str | None:
    """Returns the dotted name of one that only a new process can have as it was."""
    now, stuck = read(), None
    for name in _differences(_expected, now):
        if name in _of_imports or not is_made_again(name):
            _expected[name] = now[name]
        elif name in _LIMITS:
            getattr(sys, name)(_expected[name])
        elif _can_be_dropped(now[name]) and _is_usable(_expected[name]):
            setattr(sys, name, _expected[name])
        else:
            stuck = f"sys.{name}"
    _of_imports.clear()
    return stuck


def _can_be_dropped(stream: Any) -> bool:
    """Not if that would close a standard descriptor, or if the next task would empty this process's file."""
    with contextlib.suppress(AttributeError, OSError, ValueError):  # It may be closed, or be no file.
        stream.flush()
        if type(stream.name) is int:
            return stream.name > 2
        return not logs.is_begun_by_this_process(stream)
    return True


def _is_usable(stream: Any) -> bool:
    try:
        return not getattr(stream, "closed", False)
    except ValueError:  # The task has detached its buffer.
        return False
