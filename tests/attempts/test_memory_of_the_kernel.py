"""The kernel's caches do not count as a task's memory."""

import os
import re
import time
from pathlib import Path

import pytest

import tenure
from support import MIB
from support.tasks import get
from support.trace import eventually

# The kernel's cache of names, in a container


@pytest.fixture
def container():
    """A prefix that runs a node in a control group of 400 MiB, beneath this process's own."""
    own = re.search(r":memory:/(.*)", Path("/proc/self/cgroup").read_text())
    if own is None or os.geteuid() or not os.access(parent := Path("/sys/fs/cgroup/memory", own[1]), os.W_OK):
        pytest.skip("it needs root, and a writable memory controller of version 1")
    (group := parent / f"tenure-test-{os.getpid()}").mkdir()
    (group / "memory.limit_in_bytes").write_text(str(400 * MIB))
    yield ["sh", "-c", f'echo $$ > {group}/cgroup.procs && exec "$@"', "sh"]
    eventually(lambda: not (group / "cgroup.procs").read_text(), "the group to empty")
    group.rmdir()


def count_cached(folder, batch):
    time.sleep(0.25)
    names = (f"scenario-{batch:06}-path-{path:06}-of-the-nightly-run.parquet" for path in range(10_000))
    return sum(os.path.exists(f"{folder}/{name}") for name in names)


def look_for_cached_files(container, cluster, folder, batches):
    """The folder must be on a disk, since tmpfs does not remember the names that it lacks."""
    cluster.start(store_bytes=32 * MIB, prefix=container)
    assert set(get([tenure.remote(count_cached).remote(str(folder), it) for it in batches])) == {0}


def test_tasks_that_only_look_for_files_are_not_killed_for_memory(container, cluster, tmp_path):
    look_for_cached_files(container, cluster, tmp_path, range(150))


def test_control_tasks_that_look_for_the_same_files_are_not_killed(container, cluster, tmp_path):
    look_for_cached_files(container, cluster, tmp_path, [0] * 150)
