"""A worker's verdict that it cannot give a task its caller's state, and the `StateError` that says so.

**The verdict stands even if the task catches the error**, and the worker runs no other task after it. One
that has run other tasks hands this one to a fresh worker, since the difference may be in a module that only
they use. It never does so once the task has had an effect: see `call_record`.
"""

import textwrap
import traceback
from collections.abc import Callable, Iterable, Mapping
from types import TracebackType
from typing import TYPE_CHECKING, NamedTuple, NoReturn

from tenure._inspection import sightings
from tenure._inspection.modules import Place, prefixes
from tenure._native import Signs, take_no_more_tasks
from tenure.exceptions import StateError

if TYPE_CHECKING:
    from tenure._inspection.digests import Difference

_WIDTH = 100


class Circumstances(NamedTuple):
    sent: frozenset[str]
    """The names that the caller has declared as sent."""
    failures: Mapping[Place, str]
    """Why a value that was to travel did not."""
    authors: Mapping[Place, str | None]
    """The modules whose assignments were withheld, since this worker has loaded them."""


class _Finding(NamedTuple):
    how: str
    can_be_sent: bool


_findings: dict[str, _Finding] = {}
_others: dict[str, tuple[str, ...]] = {}
"""Refusals that come with their own remedy, each with the variables that it names."""

_must_report = False

has_a_generator: Callable[[str], bool] = lambda _: False  # noqa: E731
"""It is given a variable's name. To send that would give every task the same random numbers."""

has_begun_a_task = False
"""A process that has not, such as a driver, has no verdict to give."""


def note(
    differences: Iterable["Difference"], circumstances: Circumstances | None = None, *, spoils: bool = True
) -> None:
    """Without `spoils` the worker stays, so that it can refuse the same function's other calls."""
    for each in differences:
        finding = _Finding(each.how, can_be_sent=each.kind not in ("cache", "unreadable"))
        finding = finding if circumstances is None else _explained(each.name, finding, circumstances)
        if sightings.folder is None:
            _findings[each.name] = finding
            if spoils:
                spoil()
        elif each.kind == "unreadable":
            sightings.record("unreadable", each.name, finding.how)
        else:
            sightings.record("differs" if finding.can_be_sent else "cannot be sent", each.name, finding.how)


def note_failed_import(module: str, why: str) -> None:
    note_other(
        f"The caller has imported {module}, which has added to a module that this task uses, and a worker "
        f"cannot import it: {why}",
        [module],
    )


def note_import_without(module: str, variables: list[str]) -> None:
    note_other(
        f"A worker cannot import {module}. The script assigned {' and '.join(variables)}, imported "
        f"{module}, and then changed or replaced that value, so the worker's import lacks it. Make the first "
        "assignment in a function that you call with tenure.setup.",
        variables,
    )


def refuse(text: str, variables: Iterable[str] = ()) -> NoReturn:
    note_other(text, variables)
    raise _error()


def note_other(text: str, variables: Iterable[str]) -> None:
    """Refuses the task without raising yet. `text` includes the remedy."""
    _others[text] = tuple(variables)
    spoil()


def spoil() -> None:
    """This worker's modules are not fit for any later task."""
    take_no_more_tasks()


def spoil_if_replaceable() -> None:
    if not _must_report:
        spoil()


def has_differences() -> bool:
    return bool(_findings)


def raise_if_refused() -> None:
    if _findings or _others:
        raise _error()


def note_signs(signs: Signs) -> None:
    signs.add_length(_findings, 0)
    signs.add_length(_others, 0)


def report_here() -> None:
    """No other worker can run this one's tasks, so it is to report a refusal whatever it has run before."""
    global _must_report
    _must_report = True


def outcome_of(error: BaseException, must_report: bool) -> BaseException | None:
    """What a task that has raised `error` is to fail with, or `None` if a fresh worker is to run it."""
    is_refused = bool(_findings or _others)
    if (is_refused or isinstance(error, StateError)) and not must_report and not _must_report:
        spoil()
        return None
    if not is_refused:
        return error
    for text, variables in _others.items():
        sightings.record("refused", next(iter(variables), ""), text)
    verdict = _error()
    # An error that the task raised instead may well follow from the difference.
    verdict.__context__ = error.__context__ if isinstance(error, StateError) else error
    return verdict.with_traceback(
        _users_frames(error.__traceback__) if isinstance(error, StateError) else None
    )


def _users_frames(trace: TracebackType | None) -> TracebackType | None:
    """They show which import it was. The runtime's own would only push the message down."""
    kept = None
    for frame, line in reversed(list(traceback.walk_tb(trace))):
        if not str(frame.f_globals.get("__name__")).startswith(("tenure.", "importlib")):
            kept = TracebackType(kept, frame, -1, line)
    return kept


def _explained(name: str, finding: _Finding, circumstances: Circumstances) -> _Finding:
    def about(table: Mapping[Place, str | None]) -> str | None:
        return next((it for place, it in table.items() if name in prefixes(".".join(place))), None)

    if failure := about(circumstances.failures):
        return _Finding(f"{finding.how}. It cannot be sent ({failure})", can_be_sent=False)
    if author := about(circumstances.authors):
        why = f"{author} assigned it, and this task loads {author} too, so it may be a set-up's flag"
        return finding._replace(how=f"{finding.how}. {why}")
    if not circumstances.sent.isdisjoint(prefixes(name)):
        return _Finding(f"{finding.how}. It was sent, but its copy is not the same", can_be_sent=False)
    return finding


def _error() -> StateError:
    paragraphs = [*([_differences()] if _findings else []), *_others]
    error = StateError("\n\n".join(paragraphs))
    error.variables = sorted({*_findings, *(name for names in _others.values() for name in names)})
    return error


def _differences() -> str:
    names = sorted(_findings)
    listed = f"{', '.join(names[:-1])} and {names[-1]}" if names[1:] else names[0]
    lines = [f"A worker's own import does not give the caller's {listed}.", ""]
    lines += (f"  {name} {_findings[name].how}." for name in names)
    subject = "each" if names[1:] else "it"
    lines += ["", "`tenure adopt --write SCRIPT` finds and writes the lines that a program needs."]
    lines += [f"Or say what {subject} is, with one of these lines before the call:", ""]
    lines += [
        "  # A function fills it, or sets up a library. Call that function like this, and workers will too."
    ]
    lines += ["  tenure.setup(function, *args)", ""]
    if sendable := [it for it in names if _findings[it].can_be_sent and not has_a_generator(it)]:
        lines += ["  # It is data that the program changes, and tasks need it as it is at each call."]
        lines += [_call("send", sendable), ""]
    lines += [
        "  # It is a cache, a counter, a connection, a generator, or a flag that says that a set-up has run."
    ]
    lines += [_call("local", names), ""]
    lines += [
        "Try setup first, since only that choice is checked. Choose local only if a task is right with what a"
    ]
    lines += ["fresh import gives."]
    return "\n".join(lines)


def _call(function: str, names: list[str]) -> str:
    quoted = [f'"{it}"' for it in names]
    if len(line := f"  tenure.{function}({', '.join(quoted)})") <= _WIDTH:
        return line
    return f"  tenure.{function}(\n" + textwrap.indent("".join(f"{it},\n" for it in quoted), " " * 6) + "  )"
