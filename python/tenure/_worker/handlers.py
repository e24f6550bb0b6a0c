"""A worker's `atexit` handlers and finalizers. **All of them run**, and the job's own are answered for.

Python keeps the list of handlers and runs them. Each is wrapped, so that it runs under `exit_guard`, and so
that the driver hears if one of the job's own fails.
"""

import atexit
import contextlib
import dataclasses
import itertools
import sys
import threading
import time
import traceback
import weakref
from collections.abc import Callable, Iterator
from types import FrameType, FunctionType, GeneratorType
from typing import Any

from tenure._api import session
from tenure._connectors import worker_exit
from tenure._inspection import declarations
from tenure._inspection.digests.scope import peek
from tenure._native import Client, Exiting, Signs, Worker
from tenure._state.surroundings import file_guard
from tenure._state.surroundings.file_guard import Repeat
from tenure._values.task_errors import without_arguments
from tenure._worker import exit_guard, open_files, threads

_SEARCH_EVERY_S, _SHARE_OF_SEARCHES = 1, 0.005
"""For the job's classes that have a `__del__`. A task that has imported a module causes a search too."""
_LONGEST_REPORT = 8000
_TIDYING = {
    "concurrent.futures.thread": ("ThreadPoolExecutor.shutdown",),
    "socket": ("socket.close",),
    "tempfile": ("TemporaryDirectory.cleanup",),
}


@dataclasses.dataclass
class _Ending:
    is_early: bool = False
    """Whether the worker is ending before its job."""
    is_cutting_task_short: bool = False
    """A library's handler might then wait for what that task has started, or for a lock that it holds."""
    has_failed: bool = False


ending = _Ending()
made_by_imports: set[str] = set()
"""The files and folders that repeated imports and set-ups have made. They are this worker's own."""
_client: Client


class _Handler:
    def __init__(self, function: Callable[..., object], caller: FrameType, *arguments: object) -> None:
        self.function, self.arguments, self.repeat = function, arguments, file_guard.under_way()
        self.is_the_jobs = threads.is_the_jobs(caller.f_code)
        self.finalizer: Any = None
        """The `weakref.finalize` that calls it, if it is not `atexit` that does."""
        self.only_tidies = _only_tidies(function)
        if self.is_the_jobs or self.repeat is not None:
            (_own if self.is_the_jobs else _of_imports)[id(self)] = self

    def __eq__(self, other: object) -> bool:  # For `atexit.unregister`.
        return self.function == other

    def __call__(self, /, *args: object, **kwargs: object) -> object:
        if self.finalizer is not None and not _is_called_at_exit():
            return self.function(*args, **kwargs)
        if self.is_the_jobs or not ending.is_cutting_task_short:
            with _running(self.repeat, self.is_the_jobs):
                return self.function(*args, **kwargs)
        return None


def _only_tidies(function: Any) -> bool:
    """Whether it can save nothing that a task has left. Python or PEP 249 says so of each of these."""
    if (name := getattr(function, "__name__", None)) in ("remove", "rmdir", "rmtree", "unlink"):
        return getattr(function, "__module__", "") in ("pathlib", "pathlib._local", "posix", "shutil")
    if (code := getattr(function, "__code__", None)) is not None and threads.is_the_jobs(code):
        return False
    kind = type(getattr(function, "__self__", None))
    is_a_connection = all(hasattr(kind, it) for it in ("commit", "cursor", "rollback"))
    return (name == "close" and is_a_connection) or f"{kind.__name__}.{name}" in _TIDYING.get(
        kind.__module__, ()
    )


def _is_called_at_exit() -> bool:
    """A `weakref.finalize` is also called when its object is freed."""
    at_exit = vars(weakref.finalize)["_exitfunc"].__func__.__code__
    return any(it.f_code is at_exit for it, _ in traceback.walk_stack(sys._getframe()))


_own: weakref.WeakValueDictionary[int, _Handler] = weakref.WeakValueDictionary()
_of_imports: weakref.WeakValueDictionary[int, _Handler] = weakref.WeakValueDictionary()
"""Those that libraries have registered for the job's imports and set-ups."""


@dataclasses.dataclass
class _Census:
    """Each instance refers to its class, so the class's reference count shows whether any is alive."""

    kind: weakref.ref[type]
    count_with_none: int = 0
    has_had_instance: bool = False


_own_classes: dict[int, _Census] = {}
"""The job's classes that have a `__del__`, by their ids."""
_next_search, _modules_at_search = 0.0, 0


def watch(client: Client, await_processes: Callable[[], None]) -> None:
    """That runs where Python would join them, which is after the handlers that may stop them."""
    global _client
    _client = client
    register: Callable[..., object] = atexit.register
    make: Callable[..., None] = weakref.finalize.__init__

    def register_wrapped(function: Callable[..., object], /, *args: object, **kwargs: object) -> object:
        caller = sys._getframe(1)
        module = str(caller.f_globals.get("__name__"))
        if module == "multiprocessing.util":  # Its handler would wait for processes with no limit.
            register(await_processes)
            register(_Handler(caller.f_globals["_run_finalizers"], caller), 0)
            register(_Handler(worker_exit.close_process_pools, caller))  # They use what those finalize.
        elif module == "weakref" or not callable(function):
            register(function, *args, **kwargs)
        elif not module.startswith("tenure."):
            register(_Handler(function, caller, args, kwargs), *args, **kwargs)
        return function

    def make_wrapped(self: Any, target: object, function: Any, /, *args: Any, **kwargs: Any) -> None:
        if threads.is_the_jobs((caller := sys._getframe(1)).f_code) or file_guard.under_way():
            (function := _Handler(function, caller)).finalizer = self
        make(self, target, function, *args, **kwargs)

    weakref.finalize.__init__ = make_wrapped  # type: ignore[method-assign]
    Worker.replace_built_in(atexit, "register", register_wrapped)
    for of_a_driver in session.EXIT_HANDLERS:
        atexit.unregister(of_a_driver)


def readers_of_variables() -> list[object] | None:
    """To undo a change to what these use might lose what they are to save. `None` if that may be anything."""
    if any(it.finalizer is None and not it.only_tidies for it in _alive(_of_imports)):
        return None
    if not has_any_of_the_jobs(counts_tidying=False):
        return []
    if any(it.finalizer for it in _alive(_own)) or any(map(_has_instances, list(_own_classes.values()))):
        return None
    return [(it.function, it.arguments) for it in _alive(_own) if not it.only_tidies]


def _alive(table: weakref.WeakValueDictionary[int, _Handler]) -> Iterator[_Handler]:
    """Another thread may be adding to it."""
    return (it for it in (reference() for reference in table.valuerefs()) if it is not None)


def has_any_of_the_jobs(counts_tidying: bool) -> bool:
    global _next_search, _modules_at_search
    if (began := time.monotonic()) > _next_search or len(sys.modules) != _modules_at_search:
        _find_own_classes()
        pause_s = max(_SEARCH_EVERY_S, (time.monotonic() - began) / _SHARE_OF_SEARCHES)
        _next_search, _modules_at_search = began + pause_s, len(sys.modules)
    due = (it for it in _alive(_own) if it.finalizer is None or it.finalizer.atexit) if _own else ()
    if any(counts_tidying or not it.only_tidies for it in due):
        return True
    return bool(_own_classes) and any(map(_has_instances, list(_own_classes.values())))


def note_signs(signs: Signs) -> None:
    """While those hold, the job has none, unless a search is due."""
    signs.add_length(sys.modules, _modules_at_search)
    signs.add_length(_own.data, 0)  # type: ignore[attr-defined]
    signs.add_length(_own_classes, 0)


def _find_own_classes() -> None:
    def note(key: int, kind: type) -> None:
        _own_classes[key] = _Census(weakref.ref(kind, lambda _: _own_classes.pop(key, None)))

    for kind in Exiting.with_finalizers(are_classes=True):
        finalizer = None if id(kind) in _own_classes else _finalizer_of(kind)
        if finalizer is not None and threads.is_the_jobs(finalizer.__code__):
            note(id(kind), kind)


def _has_instances(census: _Census) -> bool:
    if (kind := census.kind()) is None:
        return False
    if (count := sys.getrefcount(kind)) > census.count_with_none and not census.has_had_instance:
        instances = len(open_files.objects_of([kind]))
        census.count_with_none, census.has_had_instance = count - instances, instances > 0
    return count > census.count_with_none


def _finalizer_of(kind: type) -> FunctionType | None:
    """Its `__del__`, if that is written in Python. The interpreter's own end calls the others."""
    bodies = (peek(it, "__dict__") for it in peek(kind, "__mro__"))
    finalizer = next((it["__del__"] for it in bodies if "__del__" in it), None)
    return finalizer if type(finalizer) is FunctionType else None


def run_all() -> None:
    """`Py_FinalizeEx` would miss the objects that the runtime refers to, and could report no failure."""
    with exit_guard.guarding(None, ending.is_early, report):
        atexit._run_exitfuncs()
    # Python stops the other threads here. They run on in a worker, and may fail on what is finalized.
    threading.excepthook = lambda _: None
    for (is_the_jobs, module), group in itertools.groupby(_finalizable(), key=lambda it: it[:2]):
        if is_the_jobs or not (ending.is_cutting_task_short or module.startswith("tenure.")):
            # Nothing shows whether an import made an object, or whether it is a copy of one of the driver's.
            repeat = Repeat(module, f"{module}.__import__", made_by_imports)
            with _running(None if repeat.declaration in declarations.in_force.local else repeat, is_the_jobs):
                for *_, value in group:
                    Exiting.finalize(value)


def _finalizable() -> list[tuple[bool, str, object]]:
    """Each object, after whether its finalizer is the job's, and the module of that.

    The job's come first, since they use the libraries' objects.
    """
    found: list[tuple[bool, str, object]] = []
    in_archives = {id(layer()) for it in open_files.archives for layer in it.layers}
    for value in open_files.search_heap(lambda: Exiting.with_finalizers(are_classes=False)):
        if id(value) in in_archives:  # These are closed from the top, or buffered text would be lost.
            continue
        if (function := _finalizer_of(type(value))) is not None:
            found.append((threads.is_the_jobs(function.__code__), str(function.__module__), value))
        elif type(value) is GeneratorType and value.gi_suspended and threads.is_the_jobs(value.gi_code):
            # It may be inside a `with` or a `try`.
            found.append((True, str(value.gi_frame and value.gi_frame.f_globals.get("__name__")), value))
    return sorted(found, key=lambda it: not it[0])


@contextlib.contextmanager
def _running(repeat: Repeat | None, is_the_jobs: bool) -> Iterator[None]:
    """Python prints a handler's error, and goes on."""

    def report_and_print(unraisable: Any) -> None:
        if is_the_jobs and unraisable.exc_value is not None:
            report(unraisable.exc_value)
        print_unraisable(unraisable)

    print_unraisable, sys.unraisablehook = sys.unraisablehook, report_and_print
    try:
        with exit_guard.guarding(repeat, ending.is_early, report):
            yield
    except BaseException as error:
        if is_the_jobs:
            report(error)
        raise
    finally:
        sys.unraisablehook = print_unraisable
        if (kept := exit_guard.take_kept()) and is_the_jobs and repeat is None:
            others = f" and {len(kept) - 1} more" if len(kept) > 1 else ""
            print(
                f"tenure: warning: a worker is ending before its job, so an exit handler may not remove "
                f"{kept[0]}{others}. It went on without that. Remove it in the driver.",
                file=sys.stderr,
            )


def report(error: BaseException) -> None:
    ending.has_failed = True
    text = without_arguments("".join(traceback.format_exception(error)))[-_LONGEST_REPORT:]
    Exiting.report_failure(_client, text.encode("utf-8", "backslashreplace").decode().strip())
