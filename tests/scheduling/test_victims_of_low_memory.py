"""Who is killed when a node's memory runs low. The tests need root and a memory controller of version 1."""

import os
import re
import time
from pathlib import Path

import pytest

import tenure
from support import MIB
from support.trace import eventually
from tenure.exceptions import ActorDiedError, OutOfMemoryError
from tenure.util.queue import Queue

MB = 1_000_000


@pytest.fixture
def container():
    """The prefix of a command that runs in a control group of 2,000 MiB, beneath this process's own."""
    own = re.search(r":memory:/(.*)", Path("/proc/self/cgroup").read_text())
    if own is None or os.geteuid() or not os.access(parent := Path("/sys/fs/cgroup/memory", own[1]), os.W_OK):
        pytest.skip("it needs root, and a writable memory controller of version 1")
    (group := parent / f"tenure-test-{os.getpid()}").mkdir()
    (group / "memory.limit_in_bytes").write_text(str(2000 * MIB))
    yield ["sh", "-c", f'echo $$ > {group}/cgroup.procs && exec "$@"', "sh"]
    eventually(lambda: not (group / "cgroup.procs").read_text(), "the group to empty")
    group.rmdir()


def join(cluster, container, priority=0, store_bytes=64 * MIB):
    cluster.add_node(cpus=4, store_bytes=store_bytes, prefix=container)
    tenure.init(address=cluster.address, priority=priority)
    cluster.rt = tenure
    cluster.wait_for_nodes()
    os.environ["TENURE_ADDRESS"] = cluster.address


def grow(megabytes):
    """It is slow enough for the node to act before the kernel does."""
    blocks = []
    for _ in range(megabytes // 10):
        blocks.append(b"x" * (10 * MB))
        time.sleep(0.03)
    return blocks


def hold(trace, megabytes):
    blocks = grow(megabytes)
    trace.stop_at("holding")
    return len(blocks)


LEAK = """
    import os, time, tenure

    @tenure.remote
    def leak(puts):
        blocks = [tenure.put(bytes(200_000))] if puts else []
        time.sleep(2)
        while True:
            blocks.append(b"x" * 10_000_000)
            time.sleep(0.03)

    tenure.init(priority=0)
    tenure.wait([leak.remote(os.environ["PUTS"] == "True")])
    """


@pytest.mark.parametrize("puts", [False, True], ids=["control", "put"])
def test_a_small_task_outlasts_another_jobs_leak(container, cluster, script, trace, puts):
    join(cluster, container, priority=10)
    answer = tenure.remote(hold).remote(trace, 300)
    trace.wait_for("holding")
    script(LEAK, PUTS=str(puts)).succeed(100)
    trace.open("holding")
    try:
        assert tenure.get(answer, timeout=30) == 30
    except OutOfMemoryError as error:
        raise AssertionError(f"it has failed after {trace.count('holding')} runs") from error


@pytest.mark.parametrize("declares", [False, True], ids=["control", "declared"])
def test_a_queue_outlasts_tasks_that_fill_the_memory(container, cluster, declares):
    join(cluster, container, store_bytes=500 * MIB)
    (queue := Queue()).put("row")
    _stored = [tenure.remote(lambda: b"x" * (125 * MB)).remote() for _ in range(4)]
    tenure.wait(_stored, num_returns=4, fetch_local=False)
    memory = int(tenure.cluster_resources()["memory"]) // 2

    @tenure.remote(memory=memory if declares else None)
    def work():
        blocks = grow(int(memory / MB) - 60)
        time.sleep(3)
        return len(blocks)

    tenure.wait([work.remote(), work.remote()], num_returns=2, timeout=100)  # Either may be killed.
    try:
        assert queue.get(timeout=5) == "row"
    except ActorDiedError as error:
        raise AssertionError("the queue has died") from error


@pytest.mark.parametrize("declares", [False, True], ids=["control", "declared"])
def test_an_actor_outlasts_a_task_that_fills_the_memory(container, cluster, declares):
    join(cluster, container)

    @tenure.remote
    class Book:
        def __init__(self):
            self.rows = grow(500)

        def size(self):
            return len(self.rows)

    book = Book.remote()
    assert tenure.get(book.size.remote()) == 50
    leak = tenure.remote(memory=1200 * MB if declares else None)(lambda: len(grow(5000)))
    with pytest.raises(OutOfMemoryError):
        tenure.get(leak.remote(), timeout=100)
    try:
        assert tenure.get(book.size.remote()) == 50
    except ActorDiedError as error:
        raise AssertionError("the actor has died") from error


@pytest.mark.parametrize("parent_mb", [0, 1200], ids=["control", "parent"])
def test_a_child_that_never_fits_gets_its_error_within_a_minute(container, cluster, parent_mb):
    join(cluster, container)
    child = tenure.remote(lambda: len(grow(2200 - parent_mb)))

    @tenure.remote(max_retries=0)
    def parent():
        blocks = grow(parent_mb)
        return tenure.get(child.remote()) + len(blocks)

    answer = parent.remote()
    assert tenure.wait([answer], timeout=60)[0], "it has neither a value nor an error"
    with pytest.raises(OutOfMemoryError):
        tenure.get(answer)


OPEN_CASES = {"test_a_child_that_never_fits_gets_its_error_within_a_minute[parent]": "throttle-4"}
