"""Carries a task's exception to its readers, who get a `TaskError` that is also of the original class.

Neither direction can fail. Whatever part of an exception will not travel, its traceback still does.
"""

import contextlib
import copyreg
import io
import os
import pickle
import sys
import traceback
import types
from typing import Any, NamedTuple
from weakref import WeakValueDictionary

import cloudpickle
from tblib import Traceback

from tenure.exceptions import TaskError

_HEADLINE_LENGTH = 300
_FILE_NOT_SENT = (
    "That path is in the node's copy of the job's code, and the driver did not send such a file. Only files "
    "inside a package travel with it, unless git ignores them or they are too large. Send it with "
    "runtime_env['working_dir'], or give its content to the task."
)

# What the interpreter itself keeps in an exception. A subclass may hide either behind a property that raises.
_ARGS, _TRACEBACK = vars(BaseException)["args"], vars(BaseException)["__traceback__"]

_task_error_classes: WeakValueDictionary[type[BaseException], type[TaskError]] = WeakValueDictionary()


class _Report(NamedTuple):
    pid: int
    text: str
    frames: dict[str, Any] | None
    pickles: list[bytes]
    """The exception, then its parts with less and less detail. The first that loads is used."""


class _ErrorPickler(cloudpickle.Pickler):  # type: ignore[misc]
    def reducer_override(self, obj: object) -> Any:
        # Importing Dask registers tblib's reducer for every exception, and with it some lose their fields.
        registered = copyreg.dispatch_table.get(type(obj))
        if getattr(registered, "__module__", None) == "tblib.pickling_support":
            return obj.__reduce_ex__(pickle.HIGHEST_PROTOCOL)
        return super().reducer_override(obj)


def pack(error: BaseException) -> bytes:
    """The worker's side. The first line is plain text, for `tenure explain`."""
    text, trace = _format(error), _TRACEBACK.__get__(error)
    if isinstance(error, ModuleNotFoundError) and not isinstance(error, TaskError):
        text += f"\n{_missing_module(error)}"
    if isinstance(error, FileNotFoundError) and not isinstance(error, TaskError) and _is_in_sent_code(error):
        text += f"\n{_FILE_NOT_SENT}"
    frames = None
    with contextlib.suppress(Exception):
        frames = Traceback(trace).to_dict()
    # Its frames may be in a cycle with it, which would keep the task's arguments held.
    traceback.clear_frames(trace)
    # An error that passes down through nested tasks keeps the class that it began with.
    if isinstance(error, TaskError) and (cause := vars(error).get("cause")) is not None:
        error = cause
    kind = type(error)
    pickles = []
    forms: list[object] = [error, (kind, _ARGS.__get__(error), vars(error)), (kind, (_summary(error),), {})]
    for form in forms:
        with contextlib.suppress(Exception):
            _ErrorPickler(file := io.BytesIO()).dump(form)
            pickles.append(file.getvalue())
    headline = " ".join(f"{kind.__name__}: {_summary(error)}".split())[:_HEADLINE_LENGTH]
    return (
        headline.encode(errors="replace") + b"\n" + pickle.dumps(_Report(os.getpid(), text, frames, pickles))
    )


def unpack(packed: bytes, task: str, result: str, node: str) -> TaskError:
    """The reader's side."""
    report: _Report = pickle.loads(packed.partition(b"\n")[2])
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


def _format(error: BaseException) -> str:
    try:
        return "".join(traceback.format_exception(error))
    except Exception:  # It looks for notes and causes, in attributes that may raise.
        frames = "".join(traceback.format_tb(_TRACEBACK.__get__(error)))
        return f"Traceback (most recent call last):\n{frames}{type(error).__name__}: {_summary(error)}\n"


def _is_in_sent_code(error: FileNotFoundError) -> bool:
    folder, path = os.environ.get("TENURE_CODE_FOLDER"), vars(OSError)["filename"].__get__(error)
    return folder is not None and isinstance(path, str) and path.startswith(folder)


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
            form = pickle.loads(data)
            cause = form if isinstance(form, BaseException) else _assemble(*form)
            with contextlib.suppress(Exception):
                cause.__traceback__ = Traceback.from_dict(report.frames).as_traceback()
            return cause
    return None


def _assemble(kind: type[BaseException], args: tuple[Any, ...], attributes: dict[str, Any]) -> BaseException:
    """Makes an exception without its `__init__`, which need not accept its own `args`."""
    error = kind.__new__(kind, *args)
    _ARGS.__set__(error, args)
    vars(error).update(attributes)
    return error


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
        error: Any = kind.__new__(both, *args)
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
