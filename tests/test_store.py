"""Shared memory and the disk behind it: views, spilling, and damage."""

import gc
import os
import re
import signal
from pathlib import Path

import numpy as np
import pyarrow as pa
import pytest

import tenure
from support import MIB, RECLAIM_LIMIT_S
from support.clusters import disk_bytes, files_under
from support.privileges import with_mount
from support.tasks import digest, digest_of, echo, finish, get, make, noise
from support.trace import eventually
from tenure.exceptions import ObjectLostError, ObjectStoreFullError

STORE_BYTES, RESULT_BYTES, RESULTS = 16 * MIB, 2 * MIB, 24


def permissions(address: int) -> str:
    """How this process has the address mapped: `r--s` is shared and read-only."""
    for line in Path("/proc/self/maps").read_text().splitlines():
        span, allowed, *_ = line.split()
        start, end = (int(bound, 16) for bound in span.split("-"))
        if start <= address < end:
            return allowed
    raise LookupError(address)


BUFFERS = {
    "numpy": (lambda: np.arange(MIB), lambda value: value.ctypes.data),
    "fortran": (lambda: np.ones((512, 512), order="F"), lambda value: value.ctypes.data),
    "nested": (lambda: {"a": [b"x", np.arange(MIB)]}, lambda value: value["a"][1].ctypes.data),
    "arrow array": (lambda: pa.array(np.arange(MIB)), lambda value: value.buffers()[1].address),
    "arrow table": (
        lambda: pa.table({"x": np.arange(MIB)}),
        lambda value: value["x"].chunk(0).buffers()[1].address,
    ),
}


@pytest.mark.parametrize("kind", BUFFERS)
def test_buffers_are_read_only_views_of_shared_memory(pair, kind):
    build, address = BUFFERS[kind]
    look = tenure.remote(lambda value: permissions(address(value)))
    for handle in (tenure.put(build()), tenure.remote(build).remote()):
        first, second = get(handle), get(handle)
        assert address(first) == address(second)
        assert address(first) % 64 == 0
        assert permissions(address(first)) == "r--s"
        assert get([look.options(**node.pin).remote(handle) for node in pair]) == ["r--s"] * 2


@pytest.mark.parametrize("length", [4, MIB])
def test_an_array_cannot_be_written_whatever_its_size(local, length):
    handle = echo.remote(np.zeros(length))
    with pytest.raises(ValueError, match="read-only"):
        get(handle)[0] = 1
    with pytest.raises(ValueError, match="WRITEABLE"):
        get(handle).flags.writeable = True
    with pytest.raises(ValueError, match="read-only"):
        get(tenure.remote(lambda array: array.fill(1)).remote(handle))


def test_arrays_that_cannot_be_viewed_still_arrive(local):
    arrays = [np.arange(MIB)[::3], np.array([{"a": 1}, None]), np.empty((0, 3)), np.arange(9).astype("M8[D]")]
    for sent, received in zip(arrays, get(echo.remote(arrays)), strict=True):
        np.testing.assert_array_equal(received, sent, strict=True)


def test_a_view_outlives_its_handle_the_stores_churn_and_shutdown():
    tenure.init(num_cpus=1, object_store_memory=STORE_BYTES)
    view = get(tenure.remote(noise).remote(0, RESULT_BYTES))[8:]
    gc.collect()
    held = [tenure.put(noise(seed, RESULT_BYTES)) for seed in range(1, RESULTS)]
    get([digest_of.remote(handle) for handle in held])
    assert digest(view) == digest(noise(0, RESULT_BYTES)[8:])
    tenure.shutdown()
    assert digest(view) == digest(noise(0, RESULT_BYTES)[8:])


def store_bytes_of_this_process() -> int:
    """The memory and disk behind every store that it has open."""
    files = [path for path in Path("/proc/self/fd").iterdir() if path.exists()]
    stores = [path for path in files if re.search(r"memfd:tenure-store|/tenure\.spill", str(path.readlink()))]
    return sum(512 * path.stat().st_blocks for path in stores)


def test_what_outlives_shutdown_keeps_only_the_bytes_that_are_viewed():
    gc.collect()
    before = store_bytes_of_this_process()
    tenure.init(num_cpus=1, object_store_memory=STORE_BYTES)
    executor = tenure.Executor()
    held = [tenure.put(noise(seed, RESULT_BYTES)) for seed in range(RESULTS)]
    views = get(held)
    first, last = views[0], views[-1]
    assert store_bytes_of_this_process() - before >= RESULTS * RESULT_BYTES
    del views
    tenure.shutdown()
    assert store_bytes_of_this_process() - before < 3 * RESULT_BYTES
    assert [digest(first), digest(last)] == [digest(noise(seed, RESULT_BYTES)) for seed in (0, RESULTS - 1)]
    executor.shutdown()


def test_memory_goes_with_the_last_view(cluster, pair):
    view = get(tenure.put(noise(1)))
    cluster.wait_until_stored()
    del view
    cluster.wait_until_empty()


def read_in_a_child_after_the_parent_lets_go() -> bool:
    """`Process.start` drops its arguments, so this is what passing a view to a new process comes to."""
    view, (reader, writer) = get(tenure.put(noise(1))), os.pipe()
    if (child := os.fork()) == 0:
        os.read(reader, 1)
        os._exit(digest(view) != digest(noise(1)))
    del view
    for seed in range(2, 20):
        get(tenure.put(noise(seed)))
    os.write(writer, b"!")
    for end in (reader, writer):
        os.close(end)
    return os.waitpid(child, 0)[1] == 0


@pytest.mark.parametrize("parent", ["driver", "worker"])
def test_a_view_stays_valid_in_a_forked_child_and_goes_with_it(cluster, pair, parent):
    read = read_in_a_child_after_the_parent_lets_go
    assert read() if parent == "driver" else get(tenure.remote(read).remote())
    cluster.wait_until_empty()


def overfill(cluster, trace):
    """A node that holds three times its store in results, and their handles."""
    [node] = cluster.start(store_bytes=STORE_BYTES)
    handles = [make.remote(trace, seed, RESULT_BYTES) for seed in range(RESULTS)]
    finish(*handles)
    excess = RESULTS * RESULT_BYTES - STORE_BYTES
    eventually(lambda: cluster.total("spilled_bytes_total") >= excess, "the excess to be spilled")
    assert disk_bytes(node.folder) >= excess
    return node, handles


def assert_all_read_right(handles, reader):
    for seed, handle in enumerate(handles):
        read = digest(get(handle)) if reader == "driver" else get(digest_of.remote(handle))
        assert read == digest(noise(seed, RESULT_BYTES))


@pytest.mark.parametrize("reader", ["driver", "task"])
def test_what_does_not_fit_is_spilled_and_read_back_without_a_rebuild(cluster, trace, reader):
    node, handles = overfill(cluster, trace)
    assert cluster.total("store_bytes") <= STORE_BYTES
    assert_all_read_right(handles, reader)
    assert trace.count("make") == RESULTS
    spilled = cluster.total("spilled_bytes_total")
    handles.clear()
    cluster.wait_until_empty()
    eventually(lambda: disk_bytes(node.folder) < RESULT_BYTES, "the disk to be given back", RECLAIM_LIMIT_S)
    assert cluster.total("spilled_bytes_total") >= spilled


def test_results_that_are_dropped_in_time_are_never_spilled(cluster, trace):
    cluster.start(store_bytes=STORE_BYTES)
    link = make.remote(trace, 0, RESULT_BYTES)
    for _ in range(RESULTS * 4):
        link = echo.remote(link)
    assert digest(get(link)) == digest(noise(0, RESULT_BYTES))
    cluster.wait_until_stored(2 * RESULT_BYTES)
    assert cluster.total("spilled_bytes_total") == 0


def test_a_driver_reads_more_at_once_than_its_store_holds():
    tenure.init(num_cpus=2, object_store_memory=STORE_BYTES)
    values = get([tenure.remote(noise).remote(seed, RESULT_BYTES) for seed in range(RESULTS)])
    assert list(map(digest, values)) == [digest(noise(seed, RESULT_BYTES)) for seed in range(RESULTS)]


def spill_file(folder: Path) -> Path:
    return max(files_under(folder), key=lambda path: path.stat().st_blocks)


def flip_a_bit(path: Path) -> None:
    """One bit, in the middle of the first value."""
    with path.open("r+b", buffering=0) as file:
        offset = file.seek(0, os.SEEK_DATA) + RESULT_BYTES // 2
        [byte] = os.pread(file.fileno(), 1, offset)
        os.pwrite(file.fileno(), bytes([byte ^ 0x10]), offset)


def truncate(path: Path) -> None:
    """In the middle of the second value."""
    os.truncate(path, RESULT_BYTES * 3 // 2)


@pytest.mark.parametrize("reader", ["driver", "task"])
@pytest.mark.parametrize("damage", [flip_a_bit, truncate])
def test_a_damaged_spill_file_is_detected_and_the_result_rebuilt(cluster, trace, damage, reader):
    node, handles = overfill(cluster, trace)
    damage(spill_file(node.folder))
    assert_all_read_right(handles, reader)
    rebuilt = trace.count("make") - RESULTS
    assert rebuilt == 1 if damage is flip_a_bit else rebuilt > 1
    node.check_running()


def test_a_damaged_put_is_an_error_and_never_a_wrong_value(tmp_path):
    tenure.init(num_cpus=1, object_store_memory=STORE_BYTES)
    handles = [tenure.put(noise(seed, RESULT_BYTES)) for seed in range(RESULTS)]
    flip_a_bit(spill_file(tmp_path))
    lost = 0
    for seed, handle in enumerate(handles):
        try:
            assert digest(get(handle)) == digest(noise(seed, RESULT_BYTES))
        except ObjectLostError:
            lost += 1
    assert lost == 1


@pytest.mark.privileged
def test_a_full_store_and_a_full_disk_are_an_error_that_loses_nothing_held(cluster, trace):
    small_disk = with_mount("-t", "tmpfs", "-o", "size=16m", "disk", cluster.folder / "n0")
    cluster.start(store_bytes=STORE_BYTES, prefix=small_disk)
    held = []
    with pytest.raises(ObjectStoreFullError):
        for seed in range(RESULTS):
            handle = make.remote(trace, seed, RESULT_BYTES)
            finish(handle)
            get(digest_of.remote(handle))
            held.append(handle)
    assert len(held) > STORE_BYTES // RESULT_BYTES
    assert_all_read_right(held, "driver")
    held.clear()
    cluster.wait_until_empty()
    assert_all_read_right([make.remote(trace, 0, RESULT_BYTES)], "task")


def test_a_worker_killed_while_it_writes_a_result_leaves_no_trace(cluster, trace):
    size = 512 * MIB

    @tenure.remote
    def large():
        value = noise(1, size)
        trace.note("returning")
        return value

    def written_by(pid: int) -> int:
        """The shared memory that a process has touched."""
        return 1024 * int(Path(f"/proc/{pid}/status").read_text().partition("RssShmem:")[2].split()[0])

    cluster.start(cpus=1, store_bytes=size + MIB)
    handle = large.remote()
    worker = trace.wait_for("returning").pid
    while written_by(worker) < 8 * MIB:
        pass
    os.kill(worker, signal.SIGSTOP)
    assert written_by(worker) < size, "it finished writing before it could be stopped"
    os.kill(worker, signal.SIGKILL)

    # The store has room for one copy only, so the retry shows that the first was given back.
    assert get(digest_of.remote(handle)) == digest(noise(1, size))
    assert trace.count("returning") == 2
    cluster.wait_until_stored(size)
    assert (cluster.total("store_objects"), cluster.total("spilled_bytes_total")) == (1, 0)
    del handle
    cluster.wait_until_empty()
