"""A pytest plugin that starts long cases first, and lets a case start only when cores are free for it.

All the pytest sessions of one checkout draw on the same cores, so those of different Python versions
form one queue. Core N is taken by a lock on byte N + 1 of a file. The kernel releases such a lock when
its process dies, and child processes do not inherit it.
"""

import fcntl
import os
import time
import zlib
from collections.abc import Generator, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import IO

import pytest

from runner import RESULTS
from runner.durations import function_of, read_record

QUICK_S = 3
# Shorter cases use more CPU a second. They are shuffled together, so that they do not all come at the end.
LONG_S = 16
UNRECORDED_S = LONG_S

ALONE_CORES = 4
# A case uses half a core on average, but several at its peak. Fewer cores than this do not even that out.
MANY_CORES = 16


def pytest_addoption(parser: pytest.Parser) -> None:
    parser.addoption("--quick", action="store_true", help=f"leave out tests that took {QUICK_S} s or more")


@pytest.hookimpl(trylast=True)
def pytest_collection_modifyitems(config: pytest.Config, items: list[pytest.Item]) -> None:
    record = read_record()
    if config.getoption("quick"):
        slow = {it for it in items if record.get(function_of(it.name), 0) >= QUICK_S}
        config.hook.pytest_deselected(items=list(slow))
        items[:] = [it for it in items if it not in slow]
    if hasattr(config, "workerinput"):  # Without workers, the order gains nothing.
        items.sort(key=lambda it: position(it.nodeid, record.get(function_of(it.name), UNRECORDED_S)))


def position(case: str, seconds: int) -> tuple[int, int]:
    """Cases of about the same length are shuffled, so that the heavy ones of one file do not run together."""
    return -(seconds // LONG_S).bit_length(), zlib.crc32(case.encode())


# This is the outermost wrapper, so that the wait for cores does not count against the case's time limit.
@pytest.hookimpl(wrapper=True, tryfirst=True)
def pytest_runtest_protocol(item: pytest.Item) -> Generator[None, object, object]:
    available = os.sched_getaffinity(0)
    is_alone = item.get_closest_marker("alone") is not None
    if mark := item.get_closest_marker("cores"):
        count = mark.args[0]
    elif is_alone:
        count = ALONE_CORES
    else:
        count = 1 if len(available) >= MANY_CORES else 2
    RESULTS.mkdir(parents=True, exist_ok=True)
    with taking_cores(RESULTS / "cores.lock", available, count) as cores:
        if is_alone:
            os.sched_setaffinity(0, cores)
        try:
            return (yield)
        finally:
            os.sched_setaffinity(0, available)


@contextmanager
def taking_cores(path: Path, available: set[int], count: int) -> Iterator[set[int]]:
    """Waits for `count` of the available cores, or for all of them if there are fewer."""
    with path.open("ab") as file:
        # One process gathers cores at a time. Otherwise two could each hold a part, and wait for the rest.
        fcntl.lockf(file, fcntl.LOCK_EX, 1, 0)
        taken: set[int] = set()
        while len(taken) < min(count, len(available)):
            if (core := next((it for it in sorted(available - taken) if take(file, it)), None)) is None:
                time.sleep(0.01)
            else:
                taken.add(core)
        fcntl.lockf(file, fcntl.LOCK_UN, 1, 0)
        yield taken


def take(file: IO[bytes], core: int) -> bool:
    try:
        fcntl.lockf(file, fcntl.LOCK_EX | fcntl.LOCK_NB, 1, core + 1)
    except (BlockingIOError, PermissionError):
        return False
    return True


def pytest_runtest_logreport(report: pytest.TestReport) -> None:
    """Puts a failure in the log at once, since the summary may be a quarter of an hour away."""
    if report.failed and hasattr(report, "node"):  # Only the process that gathers the reports has that.
        ending = "\n".join(report.longreprtext.splitlines()[-40:])
        print(f"\nFailed just now: {report.nodeid}\n{ending}\n", flush=True)
