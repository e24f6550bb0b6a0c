"""Shared memory and the disk behind it: views, spilling, and damage."""

import gc
import os
import re
import signal
import threading
from pathlib import Path

import numpy as np
import pyarrow as pa
import pytest

import tenure
from support import MIB, RECLAIM_LIMIT_S
from support.clusters import disk_bytes, files_under
from support.privileges import with_mount
from support.scenes.stores import permissions
from support.tasks import digest, digest_of, echo, finish, get, make, noise
from support.trace import eventually
from tenure.exceptions import ObjectLostError, ObjectStoreFullError

STORE_BYTES, RESULT_BYTES, RESULTS = 16 * MIB, 2 * MIB, 24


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


@pytest.mark.parametrize("has_parity", [True, False])
def test_a_damaged_put_is_mended_or_an_error_and_never_a_wrong_value(tmp_path, has_parity):
    tenure.init(num_cpus=1, object_store_memory=STORE_BYTES)
    handles = [tenure.put(noise(seed, RESULT_BYTES)) for seed in range(RESULTS)]
    flip_a_bit(spill_file(tmp_path))
    if not has_parity:
        os.truncate(spill_file(tmp_path).with_suffix(".parity"), 0)
    lost = 0
    for seed, handle in enumerate(handles):
        try:
            assert digest(get(handle)) == digest(noise(seed, RESULT_BYTES))
        except ObjectLostError:
            lost += 1
    assert lost == (0 if has_parity else 1)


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


def test_put_of_an_array_that_another_thread_is_changing_is_not_lost(site):
    """The checksum must be that of the stored copy. Any mixture of old and new elements will do, and `put`
    may refuse."""
    site.add_nodes()
    driver = site.start("""
        import threading, numpy as np
        prices, stop = np.zeros(2_000_000), threading.Event()
        def feed():
            while not stop.is_set(): np.add(prices, 1, out=prices)
        tenure.init()
        threading.Thread(target=feed, daemon=True).start()
        refs = [outcome(lambda: tenure.put(prices)) for _ in range(20)]
        stop.set()
        report([run(len, ref) for ref in refs if isinstance(ref, tenure.ObjectRef)])
        """)
    assert set(driver.read()) <= {2_000_000}, driver.output()[:500]


def test_a_result_that_another_thread_is_changing_is_not_lost(cluster, pair):
    @tenure.remote(**pair[0].pin)
    def snapshot(order):
        prices = np.zeros((1000, 1000), order=order)
        feed = threading.Thread(target=lambda: [np.add(prices, 1, out=prices) for _ in range(200)])
        feed.start()
        return prices if order == "F" else {"prices": prices}

    count = tenure.remote(**pair[1].pin, max_retries=0)(len)
    assert get([count.remote(snapshot.remote(order)) for order in "CF" * 3]) == [1, 1000] * 3


WRITERS = """
    import numpy as np, scipy.linalg, tenure
    from concurrent.futures import ThreadPoolExecutor

    def add(array):
        np.add.at(array, (0, 0), 1)

    def factorise(array):
        scipy.linalg.lu_factor(array.T, overwrite_a=True)

    def add_from_threads(array):
        with ThreadPoolExecutor(4) as pool:
            list(pool.map(lambda row: np.add.at(row, np.arange(len(row)), 1), array))

    def matrix(size, seed=0):
        return np.random.default_rng(seed).random((size, size))

    def check(array, seed=0):
        assert np.array_equal(array, matrix(len(array), seed))

    tenure.init(num_cpus=1, object_store_memory=16 << 20)
    for size in (600, 40, 4):
        for handle in (tenure.put(matrix(size)), tenure.remote(matrix).remote(size)):
            written = tenure.get(handle)
            WRITE(written)
            tenure.get(tenure.remote(WRITE).options(max_retries=0).remote(handle))
            check(tenure.get(handle))
            tenure.get(tenure.remote(check).remote(handle))

    # These use the same memory again, and the first of them are spilled.
    handles = [tenure.put(matrix(600, seed)) for seed in range(12)]
    for seed, handle in enumerate(handles):
        WRITE(tenure.get(handle))
        check(tenure.get(handle), seed)
        tenure.get(tenure.remote(check).remote(handle, seed))
"""


@pytest.mark.parametrize("write", ["add", "factorise", "add_from_threads"])
def test_native_code_that_ignores_the_read_only_flag_changes_no_later_read(script, write):
    driver = script(WRITERS.replace("WRITE", write))
    driver.succeed()
    assert "wrote to a read-only array" in driver.output


@pytest.mark.parametrize("faulthandler", ["", "1"])
def test_any_other_bad_access_still_crashes(script, faulthandler):
    source = """
        import mmap, numpy as np, tenure
        tenure.init(num_cpus=1)
        view = tenure.get(tenure.put(np.zeros(1 << 20)))
        np.add.at(np.frombuffer(mmap.mmap(-1, 4096, prot=mmap.PROT_READ)), 0, 1)
    """
    driver = script(source, PYTHONFAULTHANDLER=faulthandler)
    assert driver.exit_code() == -signal.SIGSEGV
    assert ("Segmentation fault" in driver.output) == bool(faulthandler)


def test_a_stray_write_to_the_stores_descriptor_changes_no_value(local):
    @tenure.remote
    def scribble():
        refused = 0
        for name in os.listdir("/proc/self/fd"):
            if "tenure-store" in os.path.realpath(f"/proc/self/fd/{name}"):
                with pytest.raises(PermissionError):
                    os.write(int(name), bytes(MIB))
                refused += 1
        return refused

    handle = tenure.put(noise(1))
    assert get(scribble.remote()) > 0
    assert digest(get(handle)) == digest(noise(1))
