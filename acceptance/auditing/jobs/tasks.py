"""Tasks that record each attempt, and suffer whatever fault their node has in store.

A task is known by its salt, and the tasks of one graph share a batch. Values are those of `auditing.tasks`.
"""

import contextlib
import errno
import os
import signal
import time
from typing import NamedTuple

import tenure
from auditing.record import folder, note
from auditing.tasks import blend

STALL_S = 60


class Name(NamedTuple):
    job: str
    batch: int
    salt: int


def submit(function, *args, options=None, **kwargs):
    """With the default three retries, so that a sick node could use them up."""
    options = {"retry_exceptions": [OSError]} | (options or {})
    return tenure.remote(function).options(**options).remote(*args, **kwargs)


def step(name: Name, size: int, seconds: float, *inputs):
    with _attempt(name):
        _hang_if_told(name)
        return blend(name.salt, size, *inputs, seconds=seconds)


def price(name: Name, seconds: float, *blocks):
    with _attempt(name):
        _hang_if_told(name)
        return blend(name.salt, 2048, *blocks, seconds=seconds)


def endure(name: Name, seconds: float):
    with _attempt(name):
        return blend(name.salt, 64, seconds=seconds)


def make_block(name: Name, size: int):
    with _attempt(name):
        return blend(name.salt, size, seconds=0.05)


def fan_out(name: Name, size: int, children: int):
    with _attempt(name, waits=True):
        names = [name._replace(salt=name.salt + 1 + index) for index in range(children)]
        return blend(name.salt, size, *tenure.get([submit(step, it, size, 0.03) for it in names]))


def lend(name: Name, size: int):
    """Returns a handle that its worker owns, and says who that is."""
    with _attempt(name):
        return tenure.put(blend(name.salt, size)), _node(), os.getpid()


def overrun(name: Name, limit_s: float, how: str):
    _note("overran", name, limit_s=limit_s)
    (folder() / "watched" / str(os.getpid())).touch()
    if how == "stopped":
        os.kill(os.getpid(), signal.SIGSTOP)
    if how == "native":
        sum(range(1 << 60))
    time.sleep(STALL_S)


def poison(name: Name, how: str, depth: int):
    """Asks the nemesis to bring its node down, as only that can stop every process at once."""
    if depth:
        return tenure.get(submit(poison, name, how, depth - 1))
    _note("poisoned", name)
    (folder() / "poisoned" / f"{_node()} {os.getpid()} {how}").touch()
    while True:
        time.sleep(1)


@contextlib.contextmanager
def _attempt(name: Name, **traits):
    start = time.monotonic()
    _note("began", name)
    _fail_if_sick(name)
    yield
    _note("returned", name, start=start, **traits)


def _fail_if_sick(name: Name) -> None:
    if (folder() / "sick" / f"{_node()} stale_mount").exists():
        _note("failed", name, crashed=False)
        raise OSError(errno.ESTALE, os.strerror(errno.ESTALE))
    if (folder() / "sick" / f"{_node()} illegal_instruction").exists():
        _note("failed", name, crashed=True)
        os.kill(os.getpid(), signal.SIGILL)


def _hang_if_told(name: Name) -> None:
    for how in ("freeze_task", "stall_task"):
        try:
            os.unlink(folder() / "sick" / f"{_node()} {how}")
        except FileNotFoundError:
            continue
        _note("hung", name, how=how)
        if how == "freeze_task":
            os.kill(os.getpid(), signal.SIGSTOP)
        time.sleep(STALL_S)


def _node() -> str:
    return os.environ["ACCEPTANCE_NODE"]


def _note(kind: str, name: Name, **fields) -> None:
    note(kind, node=_node(), pid=os.getpid(), **name._asdict(), **fields)
