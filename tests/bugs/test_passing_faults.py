"""Disk errors that pass, and cost doubted results their copies. And a time limit whose clock hardly runs."""

import shutil

import pytest

from support import MIB

from .test_own_disk import build

needs_gcc = pytest.mark.skipif(not shutil.which("gcc"), reason="needs gcc")

# While the file `reads` or `writes` exists, those of a spill file fail. No byte is damaged.
FAILING_DISK = """
    #define _GNU_SOURCE
    #include <dlfcn.h>
    #include <errno.h>
    #include <fcntl.h>
    #include <stdio.h>
    #include <string.h>
    #include <unistd.h>

    static int fails(int fd, const char *mark) {
        char link[64], path[4096] = {0};
        snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
        if (access(mark, F_OK) || readlink(link, path, sizeof path - 1) < 0) return 0;
        if (!strstr(path, "tenure.spill")) return 0;
        close(creat(FOLDER "/struck", 0600));
        errno = EIO;
        return 1;
    }

    ssize_t pread64(int fd, void *data, size_t size, off64_t at) {
        if (fails(fd, FOLDER "/reads")) return -1;
        return ((__typeof__(pread64) *)dlsym(RTLD_NEXT, "pread64"))(fd, data, size, at);
    }

    ssize_t pwrite64(int fd, const void *data, size_t size, off64_t at) {
        if (fails(fd, FOLDER "/writes")) return -1;
        return ((__typeof__(pwrite64) *)dlsym(RTLD_NEXT, "pwrite64"))(fd, data, size, at);
    }
    """

# `make` is deterministic, but its input has `verify=False`. So its result is doubted, and no rebuild would match it.
PROGRAM = """
        import threading, zlib

        noise = tenure.remote(verify=False)(lambda: os.urandom(2_000_000))
        reverse = tenure.remote(lambda data: data[::-1])
        make = lambda: reverse.remote(noise.remote())
        checksums = lambda refs: [run(lambda data: zlib.crc32(data), ref) for ref in refs]
        put = lambda count: [tenure.put(bytes(2_000_000)) for _ in range(count)]

        def during_fault(kind, call):
            '''The fault lasts until the call has returned, and for no more than 3 s from its first error.'''
            has_returned = threading.Event()

            def mend():
                while not os.path.exists(ROOT + "/struck") and not has_returned.wait(0.01):
                    pass
                has_returned.wait(3)
                os.remove(f"{ROOT}/{kind}")

            open(f"{ROOT}/{kind}", "w").close()
            (mender := threading.Thread(target=mend)).start()
            answer = outcome(call)
            has_returned.set()
            mender.join()
            return answer

        tenure.init(object_store_memory=16 << 20)
"""


def start(site, monkeypatch, script, is_disk_shared=False):
    """One node, and a driver whose disk may fail."""
    library = str(build(site, FAILING_DISK))
    prefix = ["env", f"LD_PRELOAD={library}"] if is_disk_shared else []
    node = site.cluster.add_node(store_bytes=16 * MIB, prefix=prefix)
    site.cluster.wait_for_nodes()
    with monkeypatch.context() as patch:
        patch.setenv("LD_PRELOAD", library)
        return node, site.start(f"\n        ROOT = {str(site.root)!r}{PROGRAM}{script}")


def replace(site, node):
    site.cluster.add_node(store_bytes=16 * MIB)
    site.cluster.wait_for_nodes()
    node.kill()


@needs_gcc
@pytest.mark.parametrize("case", ["doubted", "control_puts", "control_only_the_drivers_disk"])
def test_a_read_error_that_passes_loses_no_result_on_a_disk_that_a_node_and_its_driver_share(
    site, monkeypatch, case
):
    script = f"""
        refs = put(16) if {case == "control_puts"} else [make() for _ in range(16)]
        report(checksums(refs))
        during_fault("reads", lambda: [outcome(lambda: len(tenure.get(ref, timeout=30))) for ref in refs])
        report(checksums(refs))
        """
    _, driver = start(site, monkeypatch, script, is_disk_shared=case != "control_only_the_drivers_disk")
    before, after = driver.read(), driver.read()
    assert after == before, driver.output()[-400:]


@needs_gcc
@pytest.mark.parametrize("fault", ["writes", "control"])
@pytest.mark.parametrize("doubted", ["held", "dropped_input"])
def test_a_result_that_is_made_after_a_write_error_has_passed_outlives_its_node(
    site, monkeypatch, doubted, fault
):
    """The driver's disk is sound again, and nearly empty, before the first task is submitted."""
    script = f"""
        kept = put(8) + during_fault("{fault}", lambda: put(1))
        kept += put(8)  # These show that the disk takes writes again.
        # It is larger than the room that a spill leaves in memory.
        refs = [tenure.remote(lambda data: data * 3).remote(noise.remote())]
        if {doubted == "dropped_input"}:
            refs = [reverse.remote(ref) for ref in refs]
        report(checksums(refs))
        pause()
        report(checksums(refs))
        """
    node, driver = start(site, monkeypatch, script)
    before = driver.read()
    replace(site, node)
    driver.go_on()
    assert driver.read() == before, driver.output()[-400:]


@needs_gcc
@pytest.mark.parametrize("fault", ["writes", "control"])
def test_a_put_waits_for_a_write_error_to_pass_and_takes_no_results_second_copy(site, monkeypatch, fault):
    script = f"""
        refs = [make() for _ in range(7)]
        before = checksums(refs)
        kept = during_fault("{fault}", lambda: put(5))
        report(before)
        pause()
        report(checksums(refs))
        """
    node, driver = start(site, monkeypatch, script)
    before = driver.read()
    replace(site, node)
    driver.go_on()
    assert driver.read() == before, driver.output()[-400:]


@pytest.mark.parametrize("case", ["reads", "control"])
def test_a_time_limit_ends_an_endless_loop_over_finished_results(site, case):
    """The parts do not all fit in the node's store, so each round fetches them again."""
    site.cluster.add_node(store_bytes=64 * MIB)
    site.cluster.wait_for_nodes()
    driver = site.start(f"""
        import numpy as np

        @tenure.remote(timeout=1, max_retries=0)
        def never_converges(parts):
            while True:
                for part in parts:
                    tenure.get(part)[0]
                    if {case == "control"}:
                        time.sleep(0.5)

        parts = [tenure.put(np.ones(2_500_000)) for _ in range(8)]
        tenure.get(tenure.remote(np.ones).remote(1))  # The worker has started.
        try:
            tenure.get(never_converges.remote(parts), timeout=15)
        except tenure.exceptions.TenureError as error:
            report(type(error).__name__)
        """)
    assert driver.read() == "TaskTimeoutError"
