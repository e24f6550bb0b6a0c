"""The `atexit` handlers that a worker runs: those that may have something of its tasks' to save.

The caller runs its own copy of a handler that an import or a set-up has registered. So a worker runs such a
handler only if tasks may have changed what it refers to, and it may then spoil no existing file.
Those of installed packages' imports are not run. Until the job's end, no handler may remove others' files.
"""

import atexit
import contextlib
import dataclasses
import functools
import sys
import threading
import traceback
import weakref
from collections.abc import Callable, Iterator
from types import FunctionType
from typing import Any

from tenure._inspection.digests.scope import peek
from tenure._native import Exiting, Worker
from tenure._state.surroundings import file_guard
from tenure._worker import early_removals, threads
from tenure._worker.handler_state import is_installed, state_of, used_by


@dataclasses.dataclass(eq=False)
class _Handler:
    call: functools.partial[object]
    is_a_librarys: bool
    module: str | None
    """The job's module whose import or set-up registered it."""
    first_state: bytes | None = None

    def state(self) -> bytes | None:
        if self.call.func is _finalize:
            function, reference = self.call.args
            return state_of(functools.partial(function, used_by(function, reference())))
        return state_of(self.call)

    def is_due(self) -> bool:
        return self.first_state is None or self.first_state != self.state()


class _Repeat(threading.local):
    module: str | None = None


_repeat = _Repeat()
_finalizable: weakref.WeakValueDictionary[int, object] = weakref.WeakValueDictionary()
handlers: list[_Handler] = []
unused: list[_Handler] = []
"""Those of imports and set-ups after which no task has run yet."""


def watch() -> None:
    """Python has no way to list its handlers, or to run only some."""
    register: Callable[..., object] = atexit.register
    unregister = atexit.unregister

    def register_and_note(function: Callable[..., object], /, *args: object, **kwargs: object) -> object:
        register(function, *args, **kwargs)
        caller = sys._getframe(1)
        package = str(caller.f_globals.get("__name__")).partition(".")[0]
        is_of_runtime = package == "tenure" or package in sys.stdlib_module_names
        is_a_librarys = is_installed(caller.f_code.co_filename)
        if not is_of_runtime and (_repeat.module or not (is_a_librarys and threads.is_importing(caller))):
            handlers.append(
                _Handler(functools.partial(function, *args, **kwargs), is_a_librarys, _repeat.module)
            )
        return function

    def unregister_and_forget(function: Callable[..., object], /) -> None:
        unregister(function)
        handlers[:] = [it for it in handlers if it.call.func != functools.partial(function).func]

    make: Callable[..., None] = weakref.finalize.__init__

    def make_and_note(self: Any, target: object, function: Any, /, *args: Any, **kwargs: Any) -> None:
        make(self, target, function, *args, **kwargs)
        if _is_of_job(getattr(function, "__func__", function)):
            call: Any = functools.partial(_run_finalizer, self)
            handlers.append(_Handler(call, False, _repeat.module))

    weakref.finalize.__init__ = make_and_note  # type: ignore[method-assign]
    Worker.replace_built_in(atexit, "register", register_and_note)
    Worker.replace_built_in(atexit, "unregister", unregister_and_forget)


@contextlib.contextmanager
def repeating(module: str | None) -> Iterator[None]:
    outer, _repeat.module, earlier = _repeat.module, module, set(handlers)
    try:
        yield
    finally:
        _repeat.module = outer
        if module:
            _note_finalizers(module)
        for handler in [it for it in handlers if it.module and it not in earlier]:
            handler.first_state = handler.state()
            unused.append(handler)


def _is_of_job(function: object) -> bool:
    return isinstance(function, FunctionType) and not is_installed(function.__code__.co_filename)


def _run_finalizer(finalizer: Any) -> None:
    if finalizer.atexit:
        finalizer()


def note_end_of_task() -> None:
    unused.clear()
    if spent := {it for it in handlers if it.call.func is _run_finalizer and not it.call.args[0].alive}:
        handlers[:] = [it for it in handlers if it not in spent]


def _note_finalizers(module: str) -> None:
    """A script's exit calls the `__del__` of its modules' objects, after its handlers."""
    for value in [*getattr(sys.modules.get(module), "__dict__", {}).values()]:
        bodies = (peek(it, "__dict__") for it in peek(type(value), "__mro__"))
        function = next((it["__del__"] for it in bodies if "__del__" in it), None)
        if _is_of_job(function) and id(value) not in _finalizable and type(value).__weakrefoffset__:
            _finalizable[id(value)] = value
            call: Any = functools.partial(_finalize, function, weakref.ref(value))
            handlers.insert(0, _Handler(call, False, module))


def _finalize(function: Any, reference: weakref.ref[object]) -> None:
    if (value := reference()) is not None:
        function(value)


def note_start_of_task() -> None:
    """The caller's values have been put in place since the imports, and are no work of a task's."""
    for handler in set(unused):
        handler.first_state = handler.state()


def run(*, of_libraries: bool) -> None:
    while handlers:
        handler = handlers.pop()
        try:
            if (of_libraries or not handler.is_a_librarys) and handler.is_due():
                with contextlib.ExitStack() as guards:
                    if not Exiting.is_job_ending():
                        name = getattr(handler.call.func, "__qualname__", type(handler.call.func).__name__)
                        guards.enter_context(early_removals.preventing(name))
                    guards.enter_context(file_guard.guarding(handler.module, None))
                    handler.call()
        except BaseException:
            traceback.print_exc()
