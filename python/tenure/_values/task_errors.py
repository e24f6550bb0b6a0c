"""Carries a task's exception to its readers, who get a `TaskError` that is also of the original class.

Neither direction can fail. Whatever part of an exception will not travel, its traceback still does.

A small report rides in the task's failure. One that is large, or has handles inside, is a value in the store,
and the failure has an abridged one, for readers that cannot get that value.
"""

import abc
import contextlib
import errno
import gc
import io
import os
import pickle
import re
import sys
import traceback
import types
from collections import deque
from typing import Any, NamedTuple
from weakref import WeakValueDictionary

from tenure._code import cache
from tenure._inspection.reach import ATOMS
from tenure._native import ObjectRef, is_disrupted, note_disrupted_task, unpickle
from tenure._values import cell_lines, classes, exception_values
from tenure._values.exception_values import ARGS, blank, fields_of, members_of
from tenure._values.pickling import ValuePickler
from tenure.exceptions import StateError, TaskError

ATTACHED = "_tenure_report"
"""The attribute in which an Executor's call sends its report."""

_HEADLINE_LENGTH = 300
_READ_ONLY = (
    "The arrays and frames in a task's arguments, and in what `tenure.get` returns, are read-only views of "
    "shared memory. Call `.copy()` on such a value before changing it."
)
_FILE_NOT_SENT = (
    "That path is in the node's copy of the job's code, and the driver did not send such a file. Only files "
    "inside a package travel with it, unless git ignores them. Send it with runtime_env['working_dir'], "
    "or give its content to the task."
)

# An owner keeps each failure in its private memory, which no store's budget limits.
_SUMMARY_BYTES = 8192

# Frames are nested, so pickling them recurses. The text of the traceback has all of them.
_INNERMOST_FRAMES = 64

# A subclass may hide it behind a property that raises.
_TRACEBACK = vars(BaseException)["__traceback__"]

_OF_A_TASK_ERROR = {
    *("cause", "function_name", "traceback_str"),
    *("_tenure_given", "_tenure_message", "_tenure_origin"),
}

_WITH_ANY_ARGUMENTS = {AssertionError, Exception, IndexError, KeyError, RuntimeError, TypeError, ValueError}
_WITH_ANY_ARGUMENTS |= {FloatingPointError, NotImplementedError, OverflowError, ZeroDivisionError}

_task_error_classes: WeakValueDictionary[type[BaseException], type[TaskError]] = WeakValueDictionary()


class _Report(NamedTuple):
    pid: int
    text: str
    frames: dict[str, Any] | None
    pickles: list[bytes]
    """The exception, then its parts with less and less detail. The first that loads is used."""
    handles: list[ObjectRef[Any]]
    """Those that the pickles mention."""
    is_after_a_fault: bool


def pack(error: BaseException) -> tuple[bytes, _Report | None]:
    """The worker's side: the summary, and the whole report unless the summary has it.

    The summary's first line is plain text, for `tenure explain`.
    """
    text, trace = _format(error), _TRACEBACK.__get__(error)
    if isinstance(error, ModuleNotFoundError) and not isinstance(error, TaskError):
        text += f"\n{_missing_module(error)}"
    if isinstance(error, OSError) and not isinstance(error, TaskError) and _is_about_unsent_file(error):
        text += f"\n{_FILE_NOT_SENT}"
    if type(error) is ValueError and "read-only" in _summary(error):
        text += f"\n{_READ_ONLY}"
    frames = _innermost_frames(trace)
    # Its frames may be in a cycle with it, which would keep the task's arguments held.
    _clear_finished_frames(trace)
    # An error that passes down through nested tasks keeps the class that it began with.
    if isinstance(error, TaskError) and (cause := vars(error).get("cause")) is not None:
        with contextlib.suppress(Exception):  # This task may have added to it.
            exception_values.set_state(cause, _state_of(error))
        error = cause
    kind, message = type(error), _summary(error)[:_HEADLINE_LENGTH]
    bare = _Assembled(kind, (), ((message,), {}, {}))
    handles: dict[ObjectRef[Any], int] = {}
    whole_error, left_out = _pickle_whole(error, handles), list[str]()
    # Every reader can load such an exception with only numbers and strings, so it needs no fallback.
    is_plain = kind in _WITH_ANY_ARGUMENTS and ATOMS.issuperset(
        map(type, (*error.args, *vars(error).values()))
    )
    parts, needs_more = None, whole_error is None or not is_plain
    with contextlib.suppress(Exception):  # Its groups may be nested too deeply.
        parts = _pickle(_parts_that_travel(error, left_out), handles) if needs_more else None
    if left_out and whole_error is None:
        text += (
            f"\nThese parts of the exception could not be pickled, and are left out: {', '.join(left_out)}."
        )
    pickles = [*filter(None, (whole_error, parts, _pickle(bare, handles) if needs_more else None))]
    report = _Report(os.getpid(), text, frames, pickles, list(handles), is_disrupted())
    # The dashboard's key can read this. Later lines, and a `StateError`, may quote the job's values.
    first_line = without_arguments(message).strip().partition("\n")[0]
    shown = "its reader gets the details" if isinstance(error, StateError) else first_line
    headline = " ".join(f"{kind.__name__}: {shown}".split()).encode(errors="replace") + b"\n"
    if not report.handles and len(whole := pickle.dumps(report)) <= _SUMMARY_BYTES:
        return headline + whole, None
    return headline + pickle.dumps(_abridge(report, bare)), report


def unpack(packed: bytes | _Report, task: str, result: str, node: str, call: str = "") -> TaskError:
    """The reader's side, from a summary or a whole report. `node` is an id, perhaps followed by a host."""
    report: _Report = pickle.loads(packed.partition(b"\n")[2]) if isinstance(packed, bytes) else packed
    if report.is_after_a_fault:
        note_disrupted_task()
    cause, text = _load_cause(report), cell_lines.added_to(report.text)
    error = TaskError() if cause is None else _imitate(cause)
    message = (
        f"Task {task} (result {result}) raised an exception on node {node}, in process {report.pid}."
        f"{call}\n\n{text.rstrip()}"
    )
    if cause is None:
        message += "\n\nThe exception could not be unpickled here. Make its class importable to catch it."
    # The original's class may be frozen, or have a property of one of these names.
    vars(error).update(_tenure_given=vars(error).copy(), function_name=task, traceback_str=text, cause=cause)
    vars(error).update(_tenure_origin=_Origin((packed, task, result, node, call)), _tenure_message=message)
    if issubclass(type(error), SyntaxError):  # Python prints one from its fields, and not with `__str__`.
        vars(BaseException)["__cause__"].__set__(error, RemoteTraceback(message))
    return error


def without_arguments(message: str) -> str:
    """For text that the dashboard shows, since its key is no licence to read a task's arguments."""
    return re.sub(r"(\n[ |]*|\\n)Its arguments: .*", "", message)


class _Origin(tuple[Any, ...]):
    """The arguments of the `unpack` that made an error."""

    __slots__ = ()

    def reduce(self, error: TaskError) -> tuple[Any, ...]:
        """These facts, and the attributes that its reader has given it."""
        given, attributes = vars(error)["_tenure_given"], _state_of(error)[1].items()
        # A note is added to the list that both have.
        added = {
            name: it for name, it in attributes if name == "__notes__" or given.get(name, given) is not it
        }
        return unpack, tuple(self), added or None


def _state_of(error: TaskError) -> tuple[tuple[object, ...], dict[str, object], dict[str, object]]:
    """That of the exception that it imitates. A plain `TaskError` has no arguments of that one's."""
    attributes = {name: it for name, it in vars(error).items() if name not in _OF_A_TASK_ERROR}
    cause = vars(error)["cause"]
    source = error if cause is None or isinstance(error, type(cause)) else cause
    return ARGS.__get__(source), attributes, fields_of(source)


class RemoteTraceback(Exception):
    """Shows where in a worker an exception was raised."""


def as_raised(error: BaseException) -> BaseException:
    """The task's own exception, as a process pool gives it: with the remote traceback for its cause."""
    cause: BaseException | None = vars(error).get("cause") if isinstance(error, TaskError) else None
    if cause is None:
        return error
    vars(BaseException)["__cause__"].__set__(cause, RemoteTraceback(str(error)))
    return cause


def node_of(error: BaseException) -> int | None:
    """Where a task has raised it."""
    origin = vars(error).get("_tenure_origin")
    return None if origin is None else int(origin[3].split()[0], 16)


def _clear_finished_frames(trace: types.TracebackType | None) -> None:
    """Clearing the frame of a suspended generator or coroutine would close it."""
    for frame, _ in traceback.walk_tb(trace):
        if gc.is_tracked(frame):  # A frame owns its variables, and is tracked, only once it has finished.
            frame.clear()


def _innermost_frames(trace: types.TracebackType | None) -> dict[str, Any] | None:
    links: deque[types.TracebackType] = deque(maxlen=_INNERMOST_FRAMES)
    while trace is not None:
        links.append(trace)
        trace = trace.tb_next
    with contextlib.suppress(Exception):
        from tblib import Traceback  # It is slow to import, and most programs need none.

        frames: dict[str, Any] = Traceback(links[0]).to_dict()
        return frames
    return None


class _PicklerOfKnownClasses(ValuePickler):
    """A class brings its methods' globals along, and in a worker such an exception may be a connection."""

    def reducer_override(self, obj: Any) -> Any:
        reduced = classes.reduce_to_id(obj) if issubclass(type(obj), type) else NotImplemented
        return super().reducer_override(obj) if reduced is NotImplemented else reduced


def _pickle(form: object, handles: dict[ObjectRef[Any], int]) -> bytes | None:
    """`None` if it cannot be pickled. It adds the handles that it mentions."""
    for kind in (ValuePickler, _PicklerOfKnownClasses):
        with contextlib.suppress(Exception):
            pickler = kind(file := io.BytesIO())
            pickler.handles = handles.copy()
            pickler.dump(form)
            handles.update(pickler.handles)
            return file.getvalue()
    return None


def _pickle_whole(error: BaseException, handles: dict[ObjectRef[Any], int]) -> bytes | None:
    """What the runtime has attached goes beside it, since its own reducer may read all its attributes."""
    if (attached := vars(error).pop(ATTACHED, None)) is None:
        return _pickle(error, handles)
    try:
        return _pickle(_WithAttachment(error, attached), handles)
    finally:
        vars(error)[ATTACHED] = attached


class _WithAttachment(NamedTuple):
    error: BaseException
    attached: object

    def __reduce__(self) -> tuple[Any, ...]:
        return _attach, tuple(self)


def _attach(error: BaseException, attached: object) -> BaseException:
    vars(error)[ATTACHED] = attached
    return error


class _Assembled(NamedTuple):
    """Is loaded as an exception with these parts."""

    kind: type[BaseException]
    members: tuple[Any, ...]
    state: tuple[Any, ...]

    def __reduce__(self) -> tuple[Any, ...]:
        arguments = self.kind, self.kind, self.members, self.state[0]
        return _new, arguments, self.state, None, None, exception_values.set_state


def _new(cls: type[BaseException], kind: Any, members: tuple[Any, ...], args: tuple[Any, ...]) -> Any:
    """An instance of `cls`, which is `kind` or derives from it."""
    try:
        return blank(cls, members)
    except TypeError:  # An extension's class has a `__new__` of its own.
        return kind.__new__(cls, *args)


def _parts_that_travel(error: BaseException, left_out: list[str]) -> _Assembled:
    """One part that cannot be pickled must not take the others with it. It adds the names of such parts."""

    def travels(name: str, part: object) -> bool:
        if _pickle(part, {}) is None:
            left_out.append(name)
            return False
        return True

    members: Any = members_of(error)
    args = ARGS.__get__(error)
    if members:
        args = members = members[0], [_member_that_travels(it, left_out) for it in members[1]]
    elif not travels("args", args):
        args = (_summary(error)[:_HEADLINE_LENGTH],)
    named = (
        {name: it for name, it in each.items() if travels(name, it)}
        for each in (vars(error), fields_of(error))
    )
    return _Assembled(type(error), members, (args, *named))


def _member_that_travels(error: BaseException, left_out: list[str]) -> object:
    return error if isinstance(error, TaskError) else _parts_that_travel(error, left_out)


def _abridge(report: _Report, bare: object) -> _Report:
    """Keeps the exception's class, the start of its message, and both ends of its traceback."""
    text, end_length = report.text, _SUMMARY_BYTES // 4
    if len(text) > 2 * end_length:
        text = f"{text[:end_length]}\n...\n{text[-end_length:]}"
    text = f"{text.rstrip()}\n\nThis is abridged: the exception's arguments and attributes are not available."
    handles: dict[ObjectRef[Any], int] = {}
    data = _pickle(bare, handles)
    pickles = [data] if data and len(data) <= _SUMMARY_BYTES and not handles else []
    return report._replace(text=text, frames=None, pickles=pickles, handles=[])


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
            cause = unpickle(data, None, report.handles)
            if not isinstance(cause, BaseException):  # Its `__reduce__` made something else.
                continue
            with contextlib.suppress(Exception):
                _TRACEBACK.__set__(cause, _detached_traceback(report.frames))
            return cause
    return None


def _detached_traceback(frames: dict[str, Any] | None) -> types.TracebackType | None:
    """Rebuilds a traceback, whose frames refer to the stack that they were made on.

    A suspended generator has no caller. Otherwise the exception would be in a cycle with its reader's stack,
    and every handle there would be held until the collector ran, which in an idle process is never.
    """
    from tblib import Traceback  # It is slow to import, and most programs need none.

    maker = (Traceback.from_dict(it).as_traceback() for it in [frames])
    trace: types.TracebackType | None = next(maker)
    # Closing it may give it a caller again, as in Python 3.12. So it stays suspended while the frames live.
    for frame, _ in traceback.walk_tb(trace):
        frame.f_globals["__tenure_maker__"] = maker
    return trace


class TaskErrorBase(TaskError):
    """As a first base, it keeps a class from the `__init_subclass__` of the others, which may register it."""

    def __init_subclass__(cls) -> None:
        pass


def _class_for(kind: type[BaseException]) -> type[TaskError]:
    """It is made without the code of a metaclass of the program's, which may register it too."""
    if (both := _task_error_classes.get(kind)) is None:
        maker: Any = abc.ABCMeta if isinstance(kind, abc.ABCMeta) else type
        name = f"TaskError({kind.__name__})"
        # `type(error)(...)` makes an error of the caller's own, which no task has raised.
        body = {
            "__module__": TaskError.__module__,
            "__new__": lambda _, /, *args, **named: kind(*args, **named),
        }
        both = _task_error_classes[kind] = maker.__new__(type(kind), name, (TaskErrorBase, kind), body)
    return both


def _imitate(cause: BaseException) -> TaskError:
    """A `TaskError` with the class and the attributes of `cause`, or a plain one if that class refuses."""
    kind, args = type(cause), ARGS.__get__(cause)
    try:
        error: TaskError = _new(_class_for(kind), kind, members_of(cause), args)
        exception_values.set_state(error, (args, vars(cause), fields_of(cause)))
    except Exception:
        return TaskError()
    return error
