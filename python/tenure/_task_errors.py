"""Carries a task's exception to its readers, who get a `TaskError` that is also of the original class.

Neither direction can fail. Whatever part of an exception will not travel, its traceback still does.

A small report rides in the task's failure. One that is large, or has handles inside, is a value in the store,
and the failure has an abridged one, for readers that cannot get that value.
"""

import contextlib
import errno
import io
import os
import pickle
import sys
import traceback
import types
from collections import deque
from collections.abc import Iterator
from typing import Any, NamedTuple
from weakref import WeakValueDictionary

from tblib import Traceback

from tenure._code import cache
from tenure._native import ObjectRef, unpickle
from tenure._pickling import ValuePickler
from tenure.exceptions import TaskError

_HEADLINE_LENGTH = 300
_FILE_NOT_SENT = (
    "That path is in the node's copy of the job's code, and the driver did not send such a file. Only files "
    "inside a package travel with it, unless git ignores them. Send it with runtime_env['working_dir'], "
    "or give its content to the task."
)

# An owner keeps each failure in its private memory, which no store's budget limits.
_SUMMARY_BYTES = 8192

# Frames are nested, so pickling them recurses. The text of the traceback has all of them.
_INNERMOST_FRAMES = 64

# What the interpreter itself keeps in an exception. A subclass may hide either behind a property that raises.
_ARGS, _TRACEBACK = vars(BaseException)["args"], vars(BaseException)["__traceback__"]

_task_error_classes: WeakValueDictionary[type[BaseException], type[TaskError]] = WeakValueDictionary()


class _Report(NamedTuple):
    pid: int
    text: str
    frames: dict[str, Any] | None
    pickles: list[bytes]
    """The exception, then its parts with less and less detail. The first that loads is used."""
    handles: list[ObjectRef[Any]]
    """Those that the pickles mention."""


def pack(error: BaseException) -> tuple[bytes, _Report | None]:
    """The worker's side: the summary, and the whole report unless the summary has it.

    The summary's first line is plain text, for `tenure explain`.
    """
    text, trace = _format(error), _TRACEBACK.__get__(error)
    if isinstance(error, ModuleNotFoundError) and not isinstance(error, TaskError):
        text += f"\n{_missing_module(error)}"
    if isinstance(error, OSError) and not isinstance(error, TaskError) and _is_about_unsent_file(error):
        text += f"\n{_FILE_NOT_SENT}"
    frames = _innermost_frames(trace)
    # Its frames may be in a cycle with it, which would keep the task's arguments held.
    traceback.clear_frames(trace)
    # An error that passes down through nested tasks keeps the class that it began with.
    if isinstance(error, TaskError) and (cause := vars(error).get("cause")) is not None:
        error = cause
    kind, message = type(error), _summary(error)[:_HEADLINE_LENGTH]
    bare: object = (kind, (message,), {})
    forms = [error, (kind, _ARGS.__get__(error), vars(error)), bare]
    report = _Report(os.getpid(), text, frames, *_pickle_each(forms))
    headline = " ".join(f"{kind.__name__}: {message}".split()).encode(errors="replace") + b"\n"
    if not report.handles and len(whole := pickle.dumps(report)) <= _SUMMARY_BYTES:
        return headline + whole, None
    return headline + pickle.dumps(_abridge(report, bare)), report


def unpack(packed: bytes | _Report, task: str, result: str, node: str) -> TaskError:
    """The reader's side, from a summary or a whole report."""
    report: _Report = pickle.loads(packed.partition(b"\n")[2]) if isinstance(packed, bytes) else packed
    cause = _load_cause(report)
    error = TaskError() if cause is None else _imitate(cause)
    message = (
        f"Task {task} (result {result}) raised an exception on node {node}, in process {report.pid}.\n\n"
        + report.text.rstrip()
    )
    if cause is None:
        message += "\n\nThe exception could not be unpickled here. Make its class importable to catch it."
    # The original's class may be frozen, or have a property of one of these names.
    vars(error).update(function_name=task, traceback_str=report.text, cause=cause)
    vars(error).update(_origin=(packed, task, result, node), _message=message)
    return error


class RemoteTraceback(Exception):
    """Shows where in a worker an exception was raised."""


def as_raised(error: BaseException) -> BaseException:
    """The task's own exception, as a process pool gives it: with the remote traceback for its cause."""
    cause: BaseException | None = vars(error).get("cause") if isinstance(error, TaskError) else None
    if cause is None:
        return error
    vars(BaseException)["__cause__"].__set__(cause, RemoteTraceback(str(error)))
    return cause


def _innermost_frames(trace: types.TracebackType | None) -> dict[str, Any] | None:
    links: deque[types.TracebackType] = deque(maxlen=_INNERMOST_FRAMES)
    while trace is not None:
        links.append(trace)
        trace = trace.tb_next
    with contextlib.suppress(Exception):
        frames: dict[str, Any] = Traceback(links[0]).to_dict()
        return frames
    return None


def _pickle_each(forms: list[object]) -> tuple[list[bytes], list[ObjectRef[Any]]]:
    """The pickles of those that can be pickled, and the handles that they mention."""
    pickles: list[bytes] = []
    handles: dict[ObjectRef[Any], int] = {}
    for form in forms:
        with contextlib.suppress(Exception):
            pickler = ValuePickler(file := io.BytesIO())
            pickler.handles = handles
            pickler.dump(form)
            pickles.append(file.getvalue())
    return pickles, list(handles)


def _abridge(report: _Report, bare: object) -> _Report:
    """Keeps the exception's class, the start of its message, and both ends of its traceback."""
    text, end_length = report.text, _SUMMARY_BYTES // 4
    if len(text) > 2 * end_length:
        text = f"{text[:end_length]}\n...\n{text[-end_length:]}"
    text = f"{text.rstrip()}\n\nThis is abridged: the exception's arguments and attributes are not available."
    pickles, handles = _pickle_each([bare])
    is_small = not handles and sum(map(len, pickles)) <= _SUMMARY_BYTES
    return _Report(report.pid, text, None, pickles if is_small else [], [])


def _format(error: BaseException) -> str:
    try:
        return "".join(traceback.format_exception(error))
    except Exception:  # It looks for notes and causes, in attributes that may raise.
        frames = "".join(traceback.format_tb(_TRACEBACK.__get__(error)))
        return f"Traceback (most recent call last):\n{frames}{type(error).__name__}: {_summary(error)}\n"


def _is_about_unsent_file(error: OSError) -> bool:
    # The second is what opening the placeholder of a withheld file gives.
    if vars(OSError)["errno"].__get__(error) not in (errno.ENOENT, errno.ENXIO):
        return False
    path = vars(OSError)["filename"].__get__(error)
    return isinstance(path, str) and path.startswith(cache.roots())


def _missing_module(error: ModuleNotFoundError) -> str:
    module = "the module" if error.name is None else repr(error.name)
    return (
        f"The node on {os.uname().nodename} runs {sys.executable}, which cannot import {module}. "
        "Only a job's own modules travel by themselves: install the package there, or add it to "
        "runtime_env['py_modules']."
    )


def _summary(error: BaseException) -> str:
    try:
        return str(error)
    except Exception:
        return type(error).__name__


def _load_cause(report: _Report) -> BaseException | None:
    for data in report.pickles:
        with contextlib.suppress(Exception):
            form = unpickle(data, None, report.handles)
            cause = form if isinstance(form, BaseException) else _assemble(*form)
            with contextlib.suppress(Exception):
                cause.__traceback__ = next(_detached_traceback(report.frames))
            return cause
    return None


def _detached_traceback(frames: dict[str, Any] | None) -> Iterator[types.TracebackType | None]:
    """Rebuilds a traceback, whose frames refer to the stack that they were made on.

    A suspended generator has no caller. Otherwise the exception would be in a cycle with its reader's stack,
    and every handle there would be held until the collector ran, which in an idle process is never.
    """
    yield Traceback.from_dict(frames).as_traceback()


def _assemble(kind: type[BaseException], args: tuple[Any, ...], attributes: dict[str, Any]) -> BaseException:
    """Makes an exception without its `__init__`, which need not accept its own `args`."""
    error = kind.__new__(kind, *args)
    _ARGS.__set__(error, args)
    vars(error).update(attributes)
    return error


def _new(kind: type[BaseException], both: type[TaskError], args: tuple[Any, ...]) -> Any:
    if issubclass(kind, MemoryError):  # Its `__new__` refuses a class whose first base is another.
        with contextlib.suppress(TypeError):  # It has a base with fields of its own, such as `OSError`.
            return BaseException.__new__(both)
    return kind.__new__(both, *args)


def _imitate(cause: BaseException) -> TaskError:
    """A `TaskError` with the class and the attributes of `cause`, or a plain one if that class refuses."""
    kind, args = type(cause), _ARGS.__get__(cause)
    try:
        both = _task_error_classes.get(kind)
        if both is None:
            both = type(
                f"TaskError({kind.__name__})", (TaskError, kind), {"__module__": TaskError.__module__}
            )
            _task_error_classes[kind] = both
        error: Any = _new(kind, both, args)
        _ARGS.__set__(error, args)
    except Exception:
        return TaskError()
    vars(error).update(vars(cause))
    # Attributes such as `errno` live in slots.
    for base in kind.__mro__:
        for name, member in vars(base).items():
            if isinstance(member, types.MemberDescriptorType):
                with contextlib.suppress(AttributeError, TypeError):
                    setattr(error, name, getattr(cause, name))
    assert isinstance(error, TaskError)
    return error
