"""Keeps a repeated import from the worker's other threads, until its modules are as the caller has them.

A module's own code is not all that makes it. Its plugins, its assigned values and the comparison come after.
So threads take turns at such imports, and **another thread waits at its first use of a new module until the
turn has ended.** A thread that the import starts takes part in the turn, as the import may wait for it.
"""

import contextlib
import gc
import os
import sys
import threading
import time
import traceback
from types import FrameType, ModuleType
from typing import Any

from tenure._inspection import history, modules, refusal
from tenure._native import Signs
from tenure.exceptions import StateError

_POLL_S = 0.1
_PASS_AFTER_S = 5
"""An import that stands still may be waiting for the thread that waits for it."""
_REFUSE_AFTER_S = 60

_NEVER_ASSIGNED = frozenset({"__class__", "__file__", "__loader__", "__name__", "__path__"})
_OWN_THREADS = "tenure-calls", "tenure-code", "tenure-credit", "tenure-notices", "tenure-watch"
"""They never run the job's code."""


class Turn:
    def __init__(self, wanted: str) -> None:
        self.wanted, self.threads = wanted, {threading.current_thread()}
        self.guests: set[threading.Thread] = set()
        """Those that have joined it for one import, since it stood still."""
        self.is_alone = False
        """Whether no other thread can run the job's code until it ends."""
        self.is_quiet = False
        """Whether none can unless the import wakes it."""
        self.holds_calls = False
        """Whether it is changing modules that other threads have. No call of an actor starts or answers."""
        self.is_incomplete = False
        """Whether one of its modules gets more from the caller than the module's own code gives it."""
        self._ident = threading.get_ident()
        self._clock = time.pthread_getcpuclockid(self._ident)
        self._last_progress: tuple[object, float] = None, 0
        self._ended = threading.Event()
        self._undo = contextlib.ExitStack()
        self._guarded: set[type] = set()

    def hold(self, module: ModuleType) -> None:
        """It comes before the module is in `sys.modules`."""
        modules.held[id(module)] = self.threads
        self._undo.callback(lambda: modules.held.pop(id(module)))
        if type(module) is ModuleType:
            module.__class__ = history.Watched
        self.guard(type(module))

    def guard(self, kind: Any) -> None:
        """Only for the turn, since it slows every use of such a module."""
        if kind in self._guarded or kind is ModuleType:
            return
        self._guarded.add(kind)
        look_up = kind.__getattribute__

        def look_up_in_turn(module: ModuleType, name: str) -> Any:
            if name not in _NEVER_ASSIGNED and not self._ended.is_set():
                if modules.is_held(module):
                    self.wait(modules.namespace_of(module)["__name__"])
                elif (earlier := history.earlier()) and (found := earlier.read((module.__name__, name))):
                    if found[0] is modules.ABSENT:
                        raise AttributeError(f"module {module.__name__!r} has no attribute {name!r}")
                    return found[0]
            return look_up(module, name)

        modules.covered[id(kind)] = {"__getattribute__": vars(kind).get("__getattribute__", modules.ABSENT)}
        self._undo.callback(modules.covered.pop, id(kind))
        if "__getattribute__" in vars(kind):
            self._undo.callback(setattr, kind, "__getattribute__", look_up)
        else:
            self._undo.callback(delattr, kind, "__getattribute__")
        kind.__getattribute__ = look_up_in_turn

    def wait(self, needed: str) -> None:
        """Returns early only if the turn stands still, and the thread works for it or can miss nothing."""
        while needed == self.wanted and not self._ended.wait(_POLL_S) and not self._awaits_an_import():
            pass  # Python itself would wait for that module, however long it took.
        while not self._ended.is_set() and not self._may_pass():
            self.wait_briefly()

    def wait_briefly(self) -> None:
        if not self._ended.wait(_POLL_S) and self._still_for_s() > _REFUSE_AFTER_S:
            refusal.refuse(
                f"The import of {self.wanted} has stood still for {_REFUSE_AFTER_S} s. It may be waiting "
                "for another thread, which cannot have the caller's variables until that import ends. "
                f"Import {self.wanted} before starting threads, or in the actor's constructor.",
                [self.wanted],
            )

    def end(self) -> None:
        while self.guests:
            time.sleep(_POLL_S)
        self._undo.close()
        modules.note_import(self.wanted)
        _taken.clear()
        self._ended.set()

    def _may_pass(self) -> bool:
        is_harmless = self.is_quiet or not (self.is_incomplete or self.holds_calls)
        return is_harmless and self._still_for_s() > _PASS_AFTER_S

    def _awaits_an_import(self) -> bool:
        top = sys._current_frames().get(self._ident)
        return top is None or top.f_code.co_qualname == "_ModuleLock.acquire"

    def _still_for_s(self) -> float:
        progress: object = ()
        with contextlib.suppress(KeyError, OSError):  # The thread has ended, or was left behind by a fork.
            top = sys._current_frames()[self._ident]
            progress = top.f_code, top.f_lasti, int(time.clock_gettime(self._clock))
        if progress != self._last_progress[0]:
            self._last_progress = progress, time.monotonic()
        return time.monotonic() - self._last_progress[1]


_taken: dict[None, Turn] = {}
"""One `setdefault` takes the turn or finds who has it, which a lock could not."""

between = threading.RLock()
"""No turn begins while a thread has this."""

_resting: set[threading.Thread] = set()


class taking:
    """It is a class, so that tracebacks show no frame of it."""

    def __init__(self, wanted: str) -> None:
        self._new, self._leave = Turn(wanted), contextlib.ExitStack()

    def __enter__(self) -> Turn | None:
        """Returns `None` if this thread has joined another's turn."""
        thread = threading.current_thread()
        while (turn := _taken.setdefault(None, self._new)) is not self._new:
            if thread in turn.threads:
                return None
            turn.wait(self._new.wanted)
            if turn is _taken.get(None):
                turn.threads.add(thread)
                turn.guests.add(thread)
                self._leave.callback(turn.guests.discard, thread)
                self._leave.callback(turn.threads.discard, thread)
        self._leave.callback(turn.end)
        with between:
            return turn

    def __exit__(self, *_: object) -> None:
        self._leave.close()


def is_taken() -> bool:
    return bool(_taken)


def note_signs(signs: Signs) -> None:
    """While those hold, no turn is taken."""
    signs.add_length(_taken, 0)


def own() -> Turn | None:
    """The one in which this thread takes part."""
    turn = _taken.get(None)
    return turn if turn is not None and threading.current_thread() in turn.threads else None


def may_set_back(module: str | None = None) -> bool:
    """Whether only this thread's import would see that module's variables change, or else any module's."""
    turn = own()
    return turn is None or turn.is_quiet or id(sys.modules.get(module or "")) in modules.held


def other_threads() -> set[int | None]:
    """Those that may run the job's code at any time. One that is starting has no identifier yet."""
    threads = threading.enumerate()
    harmless = [it for it in threads if it in _resting or it.name.startswith(_OWN_THREADS)]
    found = {*sys._current_frames(), *(it.ident for it in threads if it not in harmless)}
    return found - {threading.get_ident(), *(it.ident or 0 for it in (*harmless, *_resting))}


def runs_job_code(top: FrameType) -> bool:
    homes = {str(it.f_globals.get("__name__")) for it, _ in traceback.walk_stack(top)}
    return any(it == "__main__" or modules.is_job(it) for it in homes)


def are_idle_in_pools(threads: set[int | None]) -> bool:
    """If so, only the import can give them work. A thread that has work, or is about to, has a work item."""
    if (pools := sys.modules.get("concurrent.futures.thread")) is None or not hasattr(pools, "_worker"):
        return False
    tops = sys._current_frames()
    of_pools = {it.ident for it in threading.enumerate() if vars(it).get("_target") is pools._worker}
    frames = (each for it in tops.keys() & threads for each, _ in traceback.walk_stack(tops[it]))
    packages = {str(it.f_globals.get("__name__")).partition(".")[0] for it in frames}
    if not threads <= of_pools or not packages <= {"concurrent", "tenure", "threading"}:
        return False
    futures = (getattr(it, "future", None) for it in gc.get_objects() if type(it) is pools._WorkItem)
    return all(it and it.done() and not it._done_callbacks for it in futures)


def rest(thread: threading.Thread) -> None:
    """For an actor's thread, which will run none of the job's code until it calls `wake`."""
    _resting.add(thread)


def wake(thread: threading.Thread) -> None:
    _resting.discard(thread)
    with contextlib.suppress(StateError):  # The refusal stands, so the call will fail with it.
        wait_for_changes()


def wait_for_changes() -> None:
    while (turn := _taken.get(None)) is not None and turn.holds_calls and turn is not own():
        turn.wait_briefly()


def note_new_thread(thread: threading.Thread) -> None:
    if (turn := own()) is not None:
        turn.threads.add(thread)


os.register_at_fork(after_in_child=between._at_fork_reinit)  # type: ignore[attr-defined]
