"""A pytest plugin that selects and orders the cases, starts each when there is room, and records what it costs."""

import os
import sys
from collections.abc import Callable, Generator
from contextlib import AbstractContextManager, nullcontext
from pathlib import Path

import pytest

from runner import LOCK_FILE
from runner.admission import pinned_to_cores, sharing_cores
from runner.cpu_time import counting_cpu
from runner.durations import CPU_PROPERTY, function_of, read_record
from runner.selection import in_order, is_in_sample

QUICK_S = 3
UNRECORDED_S = 30
ALONE_CORES = 4
SAMPLE_PARTS = 3

CPU_COUNTER = pytest.StashKey[Callable[[], float]]()


def pytest_addoption(parser: pytest.Parser) -> None:
    parser.addoption("--quick", action="store_true", help=f"leave out tests that took {QUICK_S} s or more")
    parser.addoption(
        "--sample",
        choices=["none", "matrices", "all"],
        default="none",
        help="run only a fixed third of the cases of these tests, which is another on each version of Python",
    )
    parser.addoption("--list-failures", type=Path, help="add each case that fails to this file, at once")
    parser.addoption("--only", type=Path, help="run only the cases that this file lists")


def pytest_configure(config: pytest.Config) -> None:
    if not hasattr(config, "workerinput"):
        config.pluginmanager.register(FailureLog(config.getoption("list_failures")))


class FailureLog:
    """Shows each failure at once, since the summary may be many minutes away."""

    def __init__(self, listing: Path | None) -> None:
        self._listing = listing

    def pytest_runtest_logreport(self, report: pytest.TestReport | pytest.CollectReport) -> None:
        if not report.failed:
            return
        ending = "\n".join(report.longreprtext.splitlines()[-60:])
        print(f"\nFailed just now: {report.nodeid}\n{ending}\n", flush=True)
        if self._listing:
            self._listing.parent.mkdir(parents=True, exist_ok=True)
            with self._listing.open("a") as listing:
                print(report.nodeid, file=listing)

    def pytest_collectreport(self, report: pytest.CollectReport) -> None:
        self.pytest_runtest_logreport(report)


def listed_cases(config: pytest.Config) -> set[str] | None:
    """A file that could not be collected is listed by its path alone."""
    listing = config.getoption("only")
    return set(listing.read_text().splitlines()) if listing else None


def pytest_ignore_collect(collection_path: Path, config: pytest.Config) -> bool | None:
    if (listed := listed_cases(config)) is None or not collection_path.is_file():
        return None
    return collection_path not in {config.rootpath / case.partition("::")[0] for case in listed} or None


@pytest.hookimpl(trylast=True)
def pytest_collection_modifyitems(config: pytest.Config, items: list[pytest.Item]) -> None:
    longest_s = {name: cost.longest_s for name, cost in read_record().items()}
    left_out: set[pytest.Item] = set()
    if (listed := listed_cases(config)) is not None:
        left_out |= {case for case in items if listed.isdisjoint([case.nodeid, case.location[0]])}
    elif (sample := config.getoption("sample")) != "none":
        part = sys.version_info.minor % SAMPLE_PARTS
        sampled = [case for case in items if sample == "all" or case.get_closest_marker("matrix")]
        left_out |= {case for case in sampled if not is_in_sample(case, SAMPLE_PARTS, part)}
    if config.getoption("quick"):
        left_out |= {case for case in items if longest_s.get(function_of(case.name), 0) >= QUICK_S}
    config.hook.pytest_deselected(items=list(left_out))
    items[:] = [case for case in items if case not in left_out]
    if hasattr(config, "workerinput"):  # Without workers, the order gains nothing.
        workers = config.workerinput["workercount"]
        items[:] = in_order(items, lambda case: longest_s.get(function_of(case.name), UNRECORDED_S), workers)


# This is the outermost wrapper, so that the wait for cores does not count against the case's time limit.
@pytest.hookimpl(wrapper=True, tryfirst=True)
def pytest_runtest_protocol(item: pytest.Item) -> Generator[None, object, object]:
    LOCK_FILE.parent.mkdir(parents=True, exist_ok=True)
    cores = os.sched_getaffinity(0)
    needed = mark.args[0] if (mark := item.get_closest_marker("cores")) else 0
    admission: AbstractContextManager[None]
    if item.get_closest_marker("alone"):
        admission = pinned_to_cores(LOCK_FILE, cores, needed or ALONE_CORES)
    elif needed or hasattr(item.config, "workerinput"):
        admission = sharing_cores(LOCK_FILE, cores, needed)
    else:  # A session without workers would wait behind all the workers of the others, for each of its cases.
        admission = nullcontext()
    with admission, counting_cpu() as item.stash[CPU_COUNTER]:
        try:
            return (yield)
        finally:
            os.sched_setaffinity(0, cores)  # The case may have changed it.


@pytest.hookimpl(tryfirst=True)
def pytest_runtest_makereport(item: pytest.Item, call: pytest.CallInfo[None]) -> None:
    if call.when == "teardown":
        item.user_properties.append((CPU_PROPERTY, f"{item.stash[CPU_COUNTER]():.2f}"))
