"""Whatever a disk does, no reader sees wrong bytes, and a passing fault loses nothing."""

import contextlib
import shutil
import subprocess

import pytest

from support import MIB
from support.scenes.stores import add_node

needs_gcc = pytest.mark.skipif(not shutil.which("gcc"), reason="needs gcc")


def test_task_is_never_given_an_input_that_the_disk_has_damaged(site):
    """Values that tasks have just read are damaged on disk, and read again at once. There are ten rounds."""
    site.cluster.add_nodes(4, cpus=2, store_bytes=32 << 20)
    site.cluster.wait_for_nodes()
    driver = site.start(f"""
        import glob, numpy as np
        spread = tenure.remote(scheduling_strategy="SPREAD")
        ones = spread(lambda n: np.ones(3_000_000, np.uint8))
        double = spread(lambda values: values * 2)
        total = spread(lambda values: int(values.sum()))
        def slowly(refs):
            return [time.sleep(0.01) or ref for ref in refs]
        for _ in range(10):
            inputs = slowly(ones.remote(n) for n in range(100))
            outputs = slowly(double.remote(ref) for ref in inputs)
            tenure.wait(outputs, num_returns=100, fetch_local=False)
            for path in glob.glob("{site.cluster.folder}/n*/*.spill"):
                with open(path, "r+b") as file:
                    for place in range(1_000_003, os.path.getsize(path), 2_500_000):
                        os.pwrite(file.fileno(), b"!", place)
            totals = [total.remote(double.remote(ref)) for ref in inputs[::2]]
            report(list({{outcome(lambda: tenure.get(ref, timeout=30)) for ref in totals}}))
            del inputs, outputs
        """)
    for _ in range(10):
        assert driver.read() == [6_000_000], driver.output()[:500]


DAMAGE = """
        import glob, numpy as np
        def overwrite(path):
            with open(path, "r+b") as file:
                file.write(b"!" * os.path.getsize(path))
                os.fsync(file.fileno())
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        def truncate(path):
            os.truncate(path, 0)
        def spill_file():
            links = (os.path.realpath(link) for link in glob.glob("/proc/self/fd/*"))
            return next(link for link in links if link.endswith("tenure.spill"))
"""


@pytest.mark.parametrize("damage", ["overwrite", "truncate"])
def test_views_that_a_driver_keeps_outlast_damage_to_its_disk(site, damage):
    driver = site.start(f"""{DAMAGE}
        tenure.init(object_store_memory=20_000_000)
        refs = [tenure.put(np.full(4_000_000, n, np.uint8)) for n in range(20)]
        views = tenure.get(refs) + tenure.get(refs)
        {damage}(spill_file())
        report([[int(view.min()), int(view.max())] for view in views])
        """)
    assert driver.read() == [[n, n] for n in range(20)] * 2


@pytest.mark.parametrize("damage", ["overwrite", "truncate"])
def test_inputs_of_a_running_task_outlast_damage_to_its_disk(site, damage):
    """Its inputs are four times the store, and it has no retries."""
    site.cluster.add_nodes(1, cpus=1, store_bytes=20 * MIB)
    driver = site.start(f"""{DAMAGE}
        def extremes(*inputs):
            {damage}(spill_file())
            return [[int(each.min()), int(each.max())] for each in inputs]
        inputs = [tenure.remote(lambda n: np.full(4_000_000, n, np.uint8)).remote(n) for n in range(20)]
        report(run(extremes, *inputs, max_retries=0))
        """)
    assert driver.read() == [[n, n] for n in range(20)], driver.output()[:500]


def test_spilled_input_of_many_tasks_returns_to_shared_memory(site):
    """Otherwise each of them would pay for a private copy."""
    site.cluster.add_nodes(1, cpus=2, store_bytes=20 * MIB)
    driver = site.start("""
        import numpy as np
        def is_shared(array):
            spans = (line.split()[:2] for line in open("/proc/self/maps"))
            bounds = (([int(bound, 16) for bound in span.split("-")], mode) for span, mode in spans)
            return next(mode for (start, end), mode in bounds if start <= array.ctypes.data < end) == "r--s"
        make = tenure.remote(lambda n: np.full(4_000_000, n, np.uint8))
        inputs = [tenure.wait([make.remote(n)], fetch_local=False)[0][0] for n in range(20)]
        report(tenure.get([tenure.remote(is_shared).remote(inputs[0]) for _ in range(50)]).count(False))
        """)
    assert driver.read() == 1


FAIL_ONCE = """
    #define _GNU_SOURCE
    #include <dlfcn.h>
    #include <errno.h>
    #include <stdlib.h>
    #include <unistd.h>

    ssize_t pread64(int fd, void *data, size_t size, off64_t at) {
        if (unlink(getenv("FAIL_IF_PRESENT")) == 0) return errno = EIO, -1;
        return ((__typeof__(pread64) *)dlsym(RTLD_NEXT, "pread64"))(fd, data, size, at);
    }
    """


@needs_gcc
def test_spilled_put_outlasts_one_failed_read_of_the_disk(site, monkeypatch):
    """Its bytes are whole, so a single EIO must not lose it. The read that meets the error may fail."""
    library, trigger = site.root / "fail.so", site.root / "trigger"
    subprocess.run(["gcc", "-shared", "-fPIC", site.write("fail.c", FAIL_ONCE), "-o", library], check=True)
    site.add_nodes()
    monkeypatch.setenv("LD_PRELOAD", str(library))
    monkeypatch.setenv("FAIL_IF_PRESENT", str(trigger))
    driver = site.start(f"""
        tenure.init(object_store_memory=20_000_000)
        refs = [tenure.put(bytes([n]) * 4_000_000) for n in range(20)]
        open("{trigger}", "w").close()
        outcome(lambda: tenure.get(refs[0], timeout=20))
        report(os.path.exists("{trigger}"))
        time.sleep(11)
        report([outcome(lambda: tenure.get(ref, timeout=20)[0]) for ref in refs])
        """)
    assert driver.read() is False, "no read of the disk has failed"
    assert driver.read() == list(range(20)), driver.output()[:500]


FAULTY_DISK = """
    #define _GNU_SOURCE
    #include <dlfcn.h>
    #include <errno.h>
    #include <stdio.h>
    #include <stdlib.h>
    #include <unistd.h>

    /* A fault is on while the file of its name exists, which is empty until it strikes.
       `NAME-once` strikes one call. */
    static int strikes(const char *name) {
        char path[4096];
        snprintf(path, sizeof path, "%s/%s-once", getenv("FAULTS"), name);
        if (unlink(path) == 0) return 1;
        snprintf(path, sizeof path, "%s/%s", getenv("FAULTS"), name);
        return truncate(path, 1) == 0;
    }

    ssize_t pread64(int fd, void *data, size_t size, off64_t at) {
        if (strikes("read-error")) return errno = EIO, -1;
        if (strikes("interrupted")) return errno = EINTR, -1;
        if (strikes("early-end")) return 0;
        if (strikes("short")) size = size / 2 + 1;
        ssize_t count = ((__typeof__(pread64) *)dlsym(RTLD_NEXT, "pread64"))(fd, data, size, at);
        if (count > 0 && strikes("wrong-bytes")) ((char *)data)[count / 2] ^= 1;
        return count;
    }

    ssize_t pwrite64(int fd, const void *data, size_t size, off64_t at) {
        if (strikes("write-error")) return errno = EIO, -1;
        if (strikes("no-space")) return errno = ENOSPC, -1;
        if (strikes("short")) size = size / 2 + 1;
        return ((__typeof__(pwrite64) *)dlsym(RTLD_NEXT, "pwrite64"))(fd, data, size, at);
    }
    """

# A fault that is not `-once` lasts for 5 s from the first call that it strikes.
STRIKE = """
        import threading
        def strike(fault):
            open(path := os.environ["FAULTS"] + "/" + fault, "w").close()
            def end():
                while not os.path.getsize(path):
                    time.sleep(0.01)
                time.sleep(5)
                os.unlink(path)
            if not fault.endswith("-once"):
                threading.Thread(target=end, daemon=True).start()
"""


def build_faulty_disk(site):
    """The library to preload, and the folder in which to name its faults."""
    library, faults = site.root / "faulty.so", site.root / "faults"
    subprocess.run(
        ["gcc", "-shared", "-fPIC", site.write("faulty.c", FAULTY_DISK), "-o", library], check=True
    )
    faults.mkdir()
    return library, faults


@pytest.fixture
def faulty_driver(site, monkeypatch):
    """Starts a driver whose disk has the faults that it asks for with `strike`. No node has mirrors."""
    library, faults = build_faulty_disk(site)

    def start(script):
        with monkeypatch.context() as patch:
            patch.setenv("LD_PRELOAD", str(library))
            patch.setenv("FAULTS", str(faults))
            return site.start(STRIKE + script)

    yield start
    for fault in faults.iterdir():
        with contextlib.suppress(FileNotFoundError):
            assert fault.stat().st_size, "the fault never struck"


READERS = {
    "get": "tenure.get(refs[n], timeout=30)",
    "future": "refs[n].future().result(30)",
    "task": "run(bytes, refs[n])",
}


@needs_gcc
@pytest.mark.parametrize("reader", ["get", "future", pytest.param("task", marks=pytest.mark.privileged)])
@pytest.mark.parametrize(
    "fault", ["read-error", "wrong-bytes-once", "early-end-once", "interrupted-once", "short"]
)
def test_spilled_put_is_read_right_through_a_passing_fault(site, faulty_driver, fault, reader):
    """The task's node has too small a disk for a mirror, so only the reader can meet the fault."""
    if reader == "task":
        add_node(site, store_mib=512, disk_mib=8)
    driver = faulty_driver(f"""
        tenure.init(object_store_memory=20_000_000)
        refs = [tenure.put(bytes([n]) * 4_000_000) for n in range(20)]
        strike("{fault}")
        report(outcome(lambda: all({READERS[reader]} == bytes([n]) * 4_000_000 for n in range(20))))
        """)
    assert driver.read() is True, driver.output()[:500]


@needs_gcc
@pytest.mark.parametrize("fault", ["write-error", "write-error-once", "no-space", "short"])
def test_put_that_has_room_only_on_disk_outlasts_a_passing_fault(faulty_driver, fault):
    driver = faulty_driver(f"""
        import numpy as np
        tenure.init(object_store_memory=20_000_000)
        views = [tenure.get(tenure.put(np.zeros(4_900_000, np.uint8))) for _ in range(4)]
        strike("{fault}")
        report(outcome(lambda: tenure.get(tenure.put(b"x" * 4_000_000)) == b"x" * 4_000_000))
        """)
    assert driver.read() is True, driver.output()[:500]


@needs_gcc
@pytest.mark.parametrize("fault", ["read-error", "wrong-bytes-once"])
def test_input_of_a_task_with_no_retries_is_made_again_when_its_disk_fails(site, fault):
    library, faults = build_faulty_disk(site)
    prefix = ["env", f"LD_PRELOAD={library}", f"FAULTS={faults}"]
    site.cluster.add_node(store_bytes=20 * MIB, prefix=prefix)
    driver = site.start(f"""
        make = tenure.remote(lambda n: bytes([n]) * 4_000_000)
        inputs = [tenure.wait([make.remote(n)], fetch_local=False)[0][0] for n in range(20)]
        open("{faults / fault}", "w").close()
        report([run(lambda data: list(set(data)), ref, max_retries=0) for ref in inputs])
        """)
    assert driver.read() == [[n] for n in range(20)], driver.output()[:500]
    assert not list(faults.glob("*-once")), "the fault never struck"


def test_small_values_from_disk_do_not_each_take_a_memory_mapping(site):
    """A process may have only 65,530, by default."""
    driver = site.start("""
        import numpy as np
        tenure.init(object_store_memory=2 << 20)
        views = tenure.get([tenure.put(np.zeros(2000, np.uint8)) for _ in range(20_000)])
        del views[::2]
        report([len(open("/proc/self/maps").readlines()), {view.ctypes.data % 64 for view in views} == {0}])
        """)
    mappings, are_aligned = driver.read()
    assert mappings < 2000 and are_aligned


HUNG_READS = """
    #define _GNU_SOURCE
    #include <dlfcn.h>
    #include <stdlib.h>
    #include <unistd.h>

    ssize_t pread64(int fd, void *data, size_t size, off64_t at) {
        while (size > 65536 && access(getenv("HANG_IF_PRESENT"), F_OK) == 0) usleep(100000);
        return ((__typeof__(pread64) *)dlsym(RTLD_NEXT, "pread64"))(fd, data, size, at);
    }
    """


@needs_gcc
def test_hung_disk_holds_up_no_transfer_from_memory(site):
    library, trigger = site.root / "hang.so", site.root / "trigger"
    subprocess.run(["gcc", "-shared", "-fPIC", site.write("hang.c", HUNG_READS), "-o", library], check=True)
    prefix = ["env", f"LD_PRELOAD={library}", f"HANG_IF_PRESENT={trigger}"]
    site.cluster.add_nodes(1, cpus=1, store_bytes=64 * MIB, prefix=prefix)
    driver = site.start(f"""
        spilled = run(lambda: [tenure.put(bytes([n]) * 20_000_000) for n in range(8)])
        (small,) = run(lambda: [tenure.put(bytes(200_000))])
        open("{trigger}", "w").close()
        report(outcome(lambda: len(tenure.get(spilled[0], timeout=2))))
        report(outcome(lambda: len(tenure.get(small, timeout=20))))
        os.unlink("{trigger}")
        """)
    assert driver.read() == "timeout", "no read of the disk has hung"
    assert driver.read() == 200_000, driver.output()
