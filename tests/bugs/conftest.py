"""`site` runs real processes on loopback. `sandboxed` gives them a network that can be cut."""

import os
import tempfile
from pathlib import Path

import pytest
from harness import sandbox

HERE = Path(__file__).parent


def pytest_collection_modifyitems(items):
    for item in items:
        if item.path.parent == HERE:
            item.add_marker(pytest.mark.privileged)
            item.add_marker(pytest.mark.timeout(600))  # Each test has a shorter limit of its own.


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
