"""`site` runs real processes on loopback. `sandboxed` gives them a network that can be cut."""

import os
import tempfile
import traceback
from pathlib import Path
from typing import NamedTuple

import pytest
from harness import sandbox

HERE = Path(__file__).parent


class BugShown(Exception):
    """A case of an open bug has come as far as its own comparison, and that has failed."""


class OpenCase(NamedTuple):
    bug: str
    may_pass: bool
    text: str


def read_open_cases() -> dict[str, OpenCase]:
    cases = {}
    for line in (HERE / "open.txt").read_text().splitlines():
        if line and not line.startswith("#"):
            bug, rest = line.split(" ", 1)
            case, _, text = rest.partition(" | ")
            cases[case] = OpenCase(bug.rstrip("?"), bug.endswith("?"), text)
    return cases


OPEN_CASES = read_open_cases()


def open_case(item) -> OpenCase | None:
    return OPEN_CASES.get(f"{item.path.name}::{item.name}") if item.path.parent == HERE else None


def pytest_collection_modifyitems(items):
    for item in items:
        if case := open_case(item):
            item.add_marker(pytest.mark.xfail(reason=case.bug, raises=BugShown, strict=not case.may_pass))
        if item.path.parent == HERE:
            item.add_marker(pytest.mark.privileged)
            item.add_marker(pytest.mark.timeout(600))  # Each test has a shorter limit of its own.


@pytest.hookimpl(wrapper=True)
def pytest_runtest_call(item):
    """A driver that crashes or a cluster that does not start fails inside `support`, and shows no bug."""
    try:
        return (yield)
    except AssertionError as error:
        place, case = Path(traceback.extract_tb(error.__traceback__)[-1].filename), open_case(item)
        is_comparison = place.parent == HERE and place.name.startswith("test_")
        if case and (case.text in str(error) if case.text else is_comparison):
            raise BugShown(case.bug) from error
        raise


@pytest.fixture
def short_temporary_folder(private_machine):
    """`multiprocessing` makes sockets there, whose paths may have 107 bytes. The test's own folder may be too deep."""
    with tempfile.TemporaryDirectory(dir="/tmp", ignore_cleanup_errors=True) as folder:
        os.environ["TMPDIR"] = folder
        yield


@pytest.fixture
def sandboxed():
    """Calls a module-level function in a process with its own network, process table and /dev/shm.

    The function fails by raising. It may use `Network` and `Cluster`, and be the driver itself.
    """
    os.environ["ACCEPTANCE_ISOLATED"] = "1"

    def play(function, *arguments, seconds=170):
        target = f"{function.__module__}:{function.__name__}"
        passed, detail = sandbox.run(target, list(arguments), "tenure", seconds)
        assert passed, detail

    return play
