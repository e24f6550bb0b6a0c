"""A node's own disk fails writes behind the page cache (R16), or hangs (R72)."""

import shutil

import pytest

from support import MIB
from support.marks import REPRODUCTION
from support.scenes.sick_disks import SICK_DISK, build, on_thin_volume

pytestmark = [
    pytest.mark.trusts_local_users,
    *REPRODUCTION,
    pytest.mark.skipif(not shutil.which("gcc"), reason="needs gcc"),
]


# The thread that takes the file `hold` is kept from its wait for the device until the file `go` exists.
HELD_WAIT = """
    #define _GNU_SOURCE
    #include <dlfcn.h>
    #include <fcntl.h>
    #include <unistd.h>

    int sync_file_range(int fd, off64_t at, off64_t size, unsigned flags) {
        if (unlink(FOLDER "/hold") == 0) while (access(FOLDER "/go", F_OK) != 0) usleep(10000);
        return ((__typeof__(sync_file_range) *)dlsym(RTLD_NEXT, "sync_file_range"))(fd, at, size, flags);
    }
    """


@pytest.mark.parametrize("descriptors", ["plenty", "none"])
def test_a_put_hears_its_devices_error_though_another_has_heard_it_first(site, monkeypatch, descriptors):
    start = on_thin_volume(site)
    site.add_nodes()
    monkeypatch.setenv("LD_PRELOAD", str(build(site, HELD_WAIT)))
    driver = site.start(f"""{start}
        import resource
        values, writer = [bytes([n]) * 1_000_000 for n in (1, 2)], ThreadPoolExecutor(1)
        fill_pool()
        open("{site.root}/hold", "w").close()
        limits = resource.getrlimit(resource.RLIMIT_NOFILE)
        if {descriptors == "none"}:
            resource.setrlimit(resource.RLIMIT_NOFILE, (3, limits[1]))
        first = writer.submit(tenure.put, values[0])
        while os.path.exists("{site.root}/hold"):
            time.sleep(0.01)
        resource.setrlimit(resource.RLIMIT_NOFILE, limits)
        write_back()
        mend_pool()
        second = tenure.put(values[1])
        open("{site.root}/go", "w").close()
        refs = [first.result(), second]
        drop_cache()
        report(outcome(lambda: tenure.get(refs, timeout=10) == values))
        """)
    assert driver.read() is True, driver.output()


def test_a_kept_result_that_is_downloaded_to_a_failing_device_outlasts_the_node_that_made_it(site):
    start = on_thin_volume(site)
    (node,) = site.cluster.add_nodes(1, cpus=1)
    site.cluster.wait_for_nodes()
    driver = site.start(f"""{start}
        inner, data = tenure.put(1), bytes([7]) * 1_000_000
        fill_pool()
        mended = threading.Timer(4, lambda: (write_back(), mend_pool()))
        mended.start()
        # It has a handle inside, so its owner keeps it.
        ref = tenure.remote(lambda handles: (handles, bytes([7]) * 1_000_000)).remote([inner])
        tenure.wait([ref], fetch_local=False)
        mended.join()
        report("ready")
        pause()
        drop_cache()
        report(outcome(lambda: tenure.get(ref, timeout=10)[1] == data))
        """)
    assert driver.read() == "ready", driver.output()
    node.kill()
    driver.go_on()
    assert driver.read() is True, driver.output()


def start_beside_sick_node(site, make, then):
    """A driver that has 20 results of `make` on the first node, of which the earlier ones are on its disk. Two sound
    nodes join before it goes on. `runs()` counts the calls of `make`."""
    prefix = ["env", f"LD_PRELOAD={build(site, SICK_DISK)}"]
    site.cluster.add_node(cpus=2, store_bytes=20 * MIB, prefix=prefix)
    site.cluster.wait_for_nodes()
    driver = site.start(f"""
        @tenure.remote(max_retries=0)
        def make(n):
            with open("{site.root}/runs", "a") as log:
                log.write("x")
            return {make}
        runs = lambda: os.path.getsize("{site.root}/runs")
        begin = lambda trouble: open(f"{site.root}/{{trouble}}", "w").close()
        end = lambda trouble: os.remove(f"{site.root}/{{trouble}}")
        refs = [tenure.wait([make.remote(n)], fetch_local=False)[0][0] for n in range(20)]
        report("spilled")
        pause()
        {then}
        """)
    assert driver.read() == "spilled", driver.output()
    site.cluster.add_nodes(2, cpus=2, store_bytes=256 * MIB)
    site.cluster.wait_for_nodes()
    driver.go_on()
    return driver


def test_many_tasks_whose_inputs_are_on_a_hung_disk_finish_with_no_retry(site):
    then = """
        begin("hang")
        copy = tenure.remote(max_retries=0)(lambda data: data + b"!")
        first_byte = tenure.remote(max_retries=0)(lambda data: data[0])
        firsts = [first_byte.remote(copy.remote(ref)) for ref in refs * 3]
        report(outcome(lambda: tenure.get(firsts, timeout=100)))
    """
    driver = start_beside_sick_node(site, "bytes([n]) * 4_000_000", then)
    assert driver.read(130) == list(range(20)) * 3, driver.output()
    assert (site.root / "struck").exists()


def test_a_result_on_a_hung_disk_that_differs_when_rebuilt_is_waited_for(site):
    """A task reads it where it is, so it has been seen, and has no other copy."""
    then = """
        seen = run(lambda data: data[:16], refs[0], resources={"n0": 1})
        time.sleep(3)
        begin("hang")
        report(outcome(lambda: tenure.get(refs[0], timeout=25)[:16] == seen))
        report(runs() > 20)
        end("hang")
        report(outcome(lambda: tenure.get(refs[0], timeout=30)[:16] == seen))
    """
    driver = start_beside_sick_node(site, "os.urandom(4_000_000)", then)
    assert [driver.read(), driver.read(), driver.read()] == ["timeout", True, True], driver.output()


def test_a_disk_that_is_only_slow_has_nothing_rebuilt(site):
    then = """
        begin("slow")
        first_byte = tenure.remote(resources={"n0": 1})(lambda data: data[0])
        report([tenure.get([first_byte.remote(ref) for ref in refs[:2]]), runs()])
    """
    driver = start_beside_sick_node(site, "bytes([n]) * 4_000_000", then)
    assert driver.read(120) == [[0, 1], 20], driver.output()
    assert (site.root / "struck").exists()


def test_a_node_that_hangs_as_it_downloads_to_its_disk_hands_the_task_back(site):
    """The input is larger than its store. The second task is sent to it later, and has an input from the same source."""
    then = """
        large, small = tenure.put(bytes(30_000_000)), tenure.put(bytes(3_000_000))
        begin("hang-writes")
        size = tenure.remote(max_retries=0, scheduling_strategy="SPREAD")(len)
        report(outcome(lambda: tenure.get([size.remote(large) for _ in range(12)], timeout=60)))
        del refs
        report(outcome(lambda: tenure.get(size.options(resources={"n0": 1}).remote(small), timeout=40)))
    """
    driver = start_beside_sick_node(site, "bytes([n]) * 4_000_000", then)
    assert driver.read(90) == [30_000_000] * 12, driver.output()
    assert driver.read() == 3_000_000, driver.output()
    assert (site.root / "struck").exists()


def test_a_task_that_hangs_as_it_writes_its_result_to_the_disk_finishes_elsewhere(site):
    """Views fill its node's store, so the result goes straight to the disk. Its function has never returned before."""
    prefix = ["env", f"LD_PRELOAD={build(site, SICK_DISK)}"]
    site.cluster.add_node(cpus=1, store_bytes=20 * MIB, prefix=prefix)
    site.cluster.wait_for_nodes()
    driver = site.start(f"""
        import numpy as np
        @tenure.remote(max_retries=0)
        def make(*views):
            open("{site.root}/hang-writes", "w").close()
            return bytes([7]) * 8_000_000
        ref = make.remote(*[tenure.put(np.zeros(4_900_000, np.uint8)) for _ in range(4)])
        report(outcome(lambda: tenure.get(ref, timeout=70) == bytes([7]) * 8_000_000))
        os.remove("{site.root}/hang-writes")
        report(run(lambda: bytes(8_000_000), resources={{"n0": 1}}) == bytes(8_000_000))
        """)
    assert site.watch((site.root / "struck").exists, 30), driver.output()
    site.cluster.add_node(cpus=1, store_bytes=256 * MIB)
    assert [driver.read(), driver.read()] == [True, True], driver.output()


def test_puts_on_a_drivers_hung_disk_are_read_elsewhere_or_waited_for(site, monkeypatch):
    """The node has read the first, and so has a copy of it."""
    site.add_nodes()
    monkeypatch.setenv("LD_PRELOAD", str(build(site, SICK_DISK)))
    driver = site.start(f"""
        tenure.init(object_store_memory=20_000_000)
        values = [bytes([n]) * 4_000_000 for n in range(10)]
        refs = [tenure.put(value) for value in values]
        run(len, refs[0])
        del refs[2:]
        open("{site.root}/hang", "w").close()
        waiting = tenure.remote(max_retries=0)(lambda data: data[0]).remote(refs[1])
        report(outcome(lambda: tenure.get(refs[0], timeout=40) == values[0]))
        outcome(lambda: tenure.get(refs[1], timeout=5))
        os.remove("{site.root}/hang")
        report(outcome(lambda: tenure.get([*refs, waiting], timeout=40) == [*values[:2], 1]))
        """)
    assert [driver.read(), driver.read()] == [True, True], driver.output()
