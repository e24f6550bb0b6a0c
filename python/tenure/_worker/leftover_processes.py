"""The processes that are still running as a worker ends. Its node is about to kill them all.

**A command that reads from this worker gets to finish**, as it would once a script had exited.
**The processes of a task that is cut short die first**, or they would go on beside its next attempt.
"""

import _thread
import collections
import contextlib
import functools
import os
import signal
import subprocess
import sys
import time
import traceback
from collections.abc import Callable, Iterator
from typing import Any, NamedTuple

from tenure._native import Client, Exiting, Worker, add_audit_hook
from tenure._worker import threads
from tenure.exceptions import StateError

_MOST_ROUNDS_OF_KILLS = 100
_PATIENCE_WITH_SERVERS_S = 1
_POLL_S = 0.05

fed: dict[subprocess.Popen[Any], bool] = {}
"""The commands whose input is a pipe from this worker, until they are known to have ended.

Each comes with whether it is a *sink*: the job's own code has started it, and it does not answer on a pipe.
Any other may be a server, which has nothing to save and may ignore the end of its input.
"""
_first_start: tuple[int | None, int] = None, 0
"""The last turn that has started a process, and when it started its first, in the kernel's ticks."""
_latest_commands = collections.deque[tuple[int, int | None]](maxlen=64)
"""Their ids and turns. A finished task may have started some within the same tick."""
_guarded_turn: int | None = None


class Process(NamedTuple):
    pid: int
    parent: int
    started_ticks: int


def watch(client: Client) -> None:
    make: Callable[..., None] = subprocess.Popen.__init__

    @functools.wraps(make)
    def make_and_note(process: subprocess.Popen[Any], /, *args: Any, **kwargs: Any) -> None:
        make(process, *args, **kwargs)
        _latest_commands.append((process.pid, Worker.turn_of_thread()))
        if process.stdin is not None:
            frames = (it for it, _ in traceback.walk_stack(sys._getframe(1)))
            caller = next(
                (it for it in frames if it.f_globals.get("__name__") not in ("os", "subprocess")), None
            )
            fed[process] = process.stdout is None and bool(caller and threads.is_the_jobs(caller.f_code))

    subprocess.Popen.__init__ = make_and_note  # type: ignore[method-assign,assignment]
    add_audit_hook(["subprocess.Popen", "os.fork", "os.forkpty", "os.posix_spawn", "os.system"], _note_start)
    add_audit_hook(["os.system"], lambda *_: _guard_system(client))


def _note_start(_event: str, _args: tuple[Any, ...]) -> None:
    global _first_start
    if (turn := Worker.turn_of_thread()) is not None and turn > (_first_start[0] or -1):
        _first_start = turn, int(time.clock_gettime(time.CLOCK_BOOTTIME) * os.sysconf("SC_CLK_TCK"))


def _guard_system(client: Client) -> None:
    """`os.system` lets no signal's handler run until its command ends, so another thread must kill that."""
    global _guarded_turn
    if (turn := Worker.turn_of_thread()) is None or turn == _guarded_turn:
        return
    task, _guarded_turn = client.running_task(), turn

    def guard() -> None:
        Worker.set_turn_of_thread(turn)
        while True:
            time.sleep(_POLL_S)
            must_wind_up = Exiting.must_wind_up()
            if client.running_task() != task:
                return
            if must_wind_up:
                return kill_those_of_the_task()

    with contextlib.suppress(RuntimeError):  # No thread can be started.
        _thread.start_new_thread(guard, ()) if task else None


def live() -> Iterator[Process]:
    """This worker's children, and the rest of its process group.

    It reaps none, since a task may yet ask how one has ended. The two helpers of `multiprocessing` only wait
    for this process to exit, and the fork server's children are in the group.
    """
    pid = os.getpid()
    tracker, server = (sys.modules.get(f"multiprocessing.{it}") for it in ("resource_tracker", "forkserver"))
    idle = (pid, tracker and tracker._resource_tracker._pid, server and server._forkserver._forkserver_pid)
    for process in filter(str.isdigit, os.listdir("/proc")):
        with contextlib.suppress(OSError, ValueError), open(f"/proc/{process}/stat", "rb") as status:
            name, _, rest = status.read().rpartition(b")")
            state, parent, group, *fields = rest.split()
            if name.endswith(b"(tenure-keeper"):  # It only shares pages, for the check of state.
                continue
            if int(process) not in idle and pid in (int(parent), int(group)) and state != b"Z":
                yield Process(int(process), int(parent), int(fields[16]))


def kill_those_of_the_task() -> None:
    """Older ones and their children may be needed by exit handlers, or have the rows of finished tasks."""
    turn, since = _first_start
    for _ in range(_MOST_ROUNDS_OF_KILLS if turn is not None and turn == Worker.turn_of_thread() else 0):
        if not (doomed := _started_by(turn, since)):
            return
        for pid in doomed:
            with contextlib.suppress(OSError):
                os.kill(pid, signal.SIGKILL)


def _started_by(turn: int | None, since: int) -> list[int]:
    """The processes that are not older than the turn's first, and that descend from no older one."""
    young = {it.pid: it for it in live()}
    of_others = {pid for pid, its_turn in _latest_commands.copy() if its_turn != turn}
    spared = {pid for pid, it in young.items() if it.started_ticks < since + (pid in of_others)}
    while spared:
        young = {pid: it for pid, it in young.items() if pid not in spared}
        spared = {pid for pid, it in young.items() if it.parent in spared}
    return [*young]


def sinks() -> set[subprocess.Popen[Any]]:
    return {it for it in _running() if fed.get(it)}


def _running() -> set[subprocess.Popen[Any]]:
    """It reaps none, since `asyncio` or the program may be about to ask the kernel how one has ended."""
    for process in fed.copy():
        with contextlib.suppress(ChildProcessError):
            if os.waitid(os.P_PID, process.pid, os.WEXITED | os.WNOHANG | os.WNOWAIT) is None:
                continue
        fed.pop(process, None)
    return set(fed.copy())


def finish_fed(patience_s: int) -> None:
    """Ends their input, and waits for the sinks."""
    for process in _running():
        with contextlib.suppress(OSError, ValueError):  # It has ended meanwhile.
            assert process.stdin is not None
            process.stdin.close()
    threads.wait_for(_running, _PATIENCE_WITH_SERVERS_S)
    if running := threads.wait_for(sinks, patience_s):
        names = ", ".join(sorted(str(it.args) for it in running))
        raise StateError(
            f"A task has left a command that reads from its worker, and that has not ended within "
            f"{patience_s} s of the end of its input: {names}. Its work is lost. Wait for it in the task or "
            "in an exit handler. If it needs no input, give it stdin=subprocess.DEVNULL."
        )
