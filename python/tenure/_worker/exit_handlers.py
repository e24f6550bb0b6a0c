"""The `atexit` handlers that a worker runs: those that may have something of its tasks' to save.

The caller runs its own copy of a handler that an import or a set-up has registered. So a worker runs such a
handler only if tasks may have changed what it refers to, and it may then spoil no existing file.
Those of installed packages' imports are not run.
"""

import atexit
import contextlib
import dataclasses
import functools
import hashlib
import io
import logging
import os
import pickle
import sys
import threading
import traceback
from collections.abc import Callable, Iterator
from types import CodeType, FunctionType, MethodType, ModuleType, SimpleNamespace
from typing import Any

from tenure._native import Worker
from tenure._state.surroundings import file_guard
from tenure._worker import threads

_STATELESS = (type, ModuleType, logging.Logger, type(threading.Lock()), type(threading.RLock()))


@dataclasses.dataclass(eq=False)
class _Handler:
    call: functools.partial[object]
    is_a_librarys: bool
    module: str | None
    """The job's module whose import or set-up registered it."""
    first_state: bytes | None = None

    def is_due(self) -> bool:
        return self.first_state is None or self.first_state != _state_of(self.call)


class _Repeat(threading.local):
    module: str | None = None


_repeat = _Repeat()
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
        is_a_librarys = _is_installed(caller.f_code)
        if not is_of_runtime and (_repeat.module or not (is_a_librarys and threads.is_importing(caller))):
            handlers.append(
                _Handler(functools.partial(function, *args, **kwargs), is_a_librarys, _repeat.module)
            )
        return function

    def unregister_and_forget(function: Callable[..., object], /) -> None:
        unregister(function)
        handlers[:] = [it for it in handlers if it.call.func != functools.partial(function).func]

    Worker.replace_built_in(atexit, "register", register_and_note)
    Worker.replace_built_in(atexit, "unregister", unregister_and_forget)


@contextlib.contextmanager
def repeating(module: str | None) -> Iterator[None]:
    outer, _repeat.module, earlier = _repeat.module, module, set(handlers)
    try:
        yield
    finally:
        _repeat.module = outer
        for handler in [it for it in handlers if it.module and it not in earlier]:
            handler.first_state = _state_of(handler.call)
            unused.append(handler)


def note_start_of_task() -> None:
    """The caller's values have been put in place since the imports, and are no work of a task's."""
    for handler in set(unused):
        handler.first_state = _state_of(handler.call)


def run(*, of_libraries: bool) -> None:
    while handlers:
        handler = handlers.pop()
        try:
            if (of_libraries or not handler.is_a_librarys) and handler.is_due():
                with file_guard.guarding(handler.module, None):
                    handler.call()
        except BaseException:
            traceback.print_exc()


def _is_installed(code: CodeType) -> bool:
    return "-packages/" in code.co_filename or code.co_filename.startswith(
        (os.path.dirname(os.__file__), "<frozen")
    )


def _state_of(call: functools.partial[object]) -> bytes | None:
    """A digest of the data that it refers to. `None` if some of that is hidden, as a connection's is."""
    digest = hashlib.sha256()
    try:
        _StatePickler(SimpleNamespace(write=digest.update), pickle.HIGHEST_PROTOCOL).dump(call)
    except Exception:
        return None
    return digest.digest()


class _StatePickler(pickle.Pickler):
    def persistent_id(self, value: object) -> int | None:
        if isinstance(value, io.IOBase) and not isinstance(value, io.StringIO | io.BytesIO):
            with contextlib.suppress(OSError, ValueError):
                return os.lseek(value.fileno(), 0, os.SEEK_CUR)
            return 0
        # To pickle a handle would give it a name.
        is_own = str(type(value).__module__).partition(".")[0] == "tenure"
        return 0 if is_own or isinstance(value, _STATELESS) else None

    def reducer_override(self, value: Any) -> Any:
        if isinstance(value, MethodType):
            return list, (), [value.__self__, value.__func__]
        if not isinstance(value, FunctionType):
            return NotImplemented
        cells = [it.cell_contents for it in value.__closure__ or ()]
        names = [] if _is_installed(value.__code__) else list(_names_in(value.__code__))
        named = [value.__globals__.get(it) for it in names]
        holders = [vars(it) for it in named if isinstance(it, type | ModuleType)]
        members = [it.get(name) for it in holders for name in names]
        data = [it for it in members if isinstance(it, list | dict | set | int | float | FunctionType)]
        return list, (), [cells, named, data, value.__defaults__]


def _names_in(code: CodeType) -> Iterator[str]:
    yield from code.co_names
    for constant in code.co_consts:
        if isinstance(constant, CodeType):
            yield from _names_in(constant)
