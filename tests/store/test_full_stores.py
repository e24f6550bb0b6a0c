"""Neighbours of the bugs in `test_store.py`: disks that are full or failing, and reads of very many results."""

import subprocess

import pytest

from support.marks import REPRODUCTION
from support.scenes.stores import add_node

pytestmark = REPRODUCTION


def test_outputs_take_the_disk_from_inputs_that_have_been_read(site):
    """The inputs fill the disk. The outputs that follow are small enough to be stored without waiting for room."""
    add_node(site, store_mib=256)
    add_node(site, store_mib=16, disk_mib=64)
    driver = site.start("""
        import numpy as np
        make = tenure.remote(lambda n: np.full(1 << 17, n)).options(resources={"n0": 1})
        inputs = [make.remote(n) for n in range(72)]
        report(run(lambda *arrays: len(arrays), *inputs, resources={"n1": 1}, timeout=60))
        small = tenure.remote(lambda n: np.full(6000, n)).options(resources={"n1": 1}, max_retries=0)
        outputs = [small.remote(n) for n in range(1000)]
        report(outcome(lambda: sum(int(array[-1]) for array in tenure.get(outputs, timeout=60))))
        """)
    assert driver.read() == 72
    assert driver.read() == sum(range(1000)), driver.output()[-500:]


def test_outputs_that_their_owner_keeps_give_way_on_the_node_that_made_them(site):
    """They have a handle inside, so each is fetched to the driver. Together they exceed the node's store and disk."""
    add_node(site, store_mib=16, disk_mib=24)
    driver = site.start("""
        import numpy as np
        [inner] = run(lambda: [tenure.put(1)])
        make = tenure.remote(lambda handles, n: (handles, np.full(1 << 17, n)))
        report(outcome(lambda: [int(tenure.get(ref)[1][0]) for ref in [make.remote([inner], n) for n in range(60)]]))
        """)
    assert driver.read() == list(range(60)), driver.output()[-500:]


def test_results_that_were_rebuilt_during_a_pause_give_way_on_the_node_that_returns(site):
    first = add_node(site, store_mib=16, disk_mib=24)
    driver = site.start("""
        import numpy as np
        make = tenure.remote(lambda n: np.full(1 << 17, n))
        refs = [make.remote(n) for n in range(30)]
        tenure.wait(refs, num_returns=30, fetch_local=False)
        report("made")
        pause()
        report(run(lambda *arrays: len(arrays), *refs, resources={"n1": 1}, timeout=60))
        pause()
        more = [make.options(resources={"n0": 1}).remote(n) for n in range(25)]
        report(outcome(lambda: [int(array[0]) for array in tenure.get(refs + more, timeout=60)]))
        """)
    assert driver.read() == "made"
    add_node(site, store_mib=256)
    first.pause()
    driver.go_on()
    assert driver.read() == 30
    first.resume()
    driver.go_on()
    assert driver.read(80) == [*range(30), *range(25)], driver.output()[-500:]


def test_small_copies_that_are_in_use_hide_no_spare_one(site):
    """A task keeps views of 10,000 results, and then reads the rest in batches: three times its node's disk."""
    add_node(site, store_mib=256)
    add_node(site, store_mib=16, disk_mib=24)
    driver = site.start("""
        import numpy as np
        make = tenure.remote(lambda n: [np.full(256, n)] * 100).options(num_returns=100, resources={"n0": 1})
        refs = [ref for n in range(450) for ref in make.remote(n)]

        def total(refs):
            kept = tenure.get(refs[:10_000])
            batches = (tenure.get(refs[start : start + 5000]) for start in range(10_000, len(refs), 5000))
            return sum(int(array[-1]) for batch in batches for array in batch) + sum(int(it[-1]) for it in kept)

        report(run(total, refs, resources={"n1": 1}, timeout=90))
        """)
    assert driver.read(100) == 100 * sum(range(450)), driver.output()[-500:]


def test_get_that_exceeds_the_store_and_the_disk_fails_and_leaves_them_usable(site):
    add_node(site, store_mib=256)
    add_node(site, store_mib=16, disk_mib=32)
    driver = site.start("""
        import numpy as np
        make = tenure.remote(lambda n: np.full(1 << 17, n)).options(resources={"n0": 1})
        refs = [make.remote(n) for n in range(100)]

        def read(refs):
            try:
                return len(tenure.get(refs))
            except tenure.exceptions.ObjectStoreFullError:
                return ["full", len(tenure.get(refs[60:]))]

        report(run(read, refs, resources={"n1": 1}, timeout=60))
        """)
    assert driver.read() == ["full", 40], driver.output()[-500:]


@pytest.mark.parametrize("place", ["driver", "task"])
def test_long_reads_exceed_the_store_and_keep_their_meaning(site, place):
    """100,000 results are more than a read looks at in one step, or fetches at once."""
    add_node(site, store_mib=256, cpus=2)
    add_node(site, store_mib=16)
    driver = site.start(f"""
        tenure.init(object_store_memory=16 << 20)
        make = tenure.remote(lambda n: [n.to_bytes(8) * 130] * 100).options(num_returns=100, resources={{"n0": 1}})
        refs = [ref for n in range(1000) for ref in make.remote(n)]
        never = tenure.remote(resources={{"absent": 1}})(lambda: 0).remote()
        failed = tenure.remote(max_retries=0)(lambda: 1 / 0).remote()
        tenure.wait(refs, num_returns=len(refs), fetch_local=False)
        report(len(tenure.wait([never, *refs], num_returns=len(refs) + 1, timeout=0, fetch_local=False)[0]))

        def read(refs, never, failed):
            try:
                tenure.get([*never, *refs, *failed])
            except ZeroDivisionError:
                ready, rest = tenure.wait([*never, *refs], num_returns=len(refs))
                values = tenure.get(ready)
                return [rest == never, all(it[:8] == (n // 100).to_bytes(8) for n, it in enumerate(values))]

        lists = refs, [never], [failed]
        report(read(*lists) if {place!r} == "driver" else run(read, *lists, resources={{"n1": 1}}, timeout=150))
        tenure.cancel(never)
        """)
    assert driver.read() == 100_000
    assert driver.read(160) == [True, True], driver.output()[-500:]


def test_long_wait_that_is_repeated_with_a_timeout_ends_though_it_exceeds_the_store(site):
    """No single call has the time to fetch what does not fit in memory."""
    add_node(site, store_mib=512, cpus=2)
    driver = site.start("""
        tenure.init(object_store_memory=64 << 20)
        make = tenure.remote(lambda n: [n.to_bytes(8) * 130] * 100).options(num_returns=100)
        refs = [ref for n in range(2000) for ref in make.remote(n)]
        tenure.wait(refs, num_returns=len(refs), fetch_local=False)
        while tenure.wait(refs, num_returns=len(refs), timeout=0.1)[1]:
            time.sleep(0.1)
        report("ready")
        """)
    assert driver.read(150) == "ready"


FAILING_DISK = """
    #define _GNU_SOURCE
    #include <dlfcn.h>
    #include <errno.h>
    #include <stdlib.h>
    #include <unistd.h>

    /* Blocks can be reserved, but not written while the file exists. */
    ssize_t pwrite64(int fd, const void *data, size_t size, off64_t at) {
        if (access(getenv("DISK_FAILS"), F_OK) == 0) {
            errno = EIO;
            return -1;
        }
        return ((__typeof__(pwrite64) *)dlsym(RTLD_NEXT, "pwrite64"))(fd, data, size, at);
    }
    """


def test_download_to_a_failing_disk_waits_and_works_once_the_disk_does(site, monkeypatch):
    library, fails = site.root / "failing.so", site.write("fails", "")
    subprocess.run(
        ["gcc", "-shared", "-fPIC", site.write("failing.c", FAILING_DISK), "-o", library], check=True
    )
    add_node(site, store_mib=256)
    monkeypatch.setenv("LD_PRELOAD", str(library))
    monkeypatch.setenv("DISK_FAILS", str(fails))
    driver = site.start("""
        import threading, numpy as np
        tenure.init(object_store_memory=16 << 20)
        refs = [tenure.remote(np.full).remote(1 << 20, n) for n in range(8)]
        try:
            tenure.get(refs, timeout=8)
        except Exception as error:
            report(type(error).__name__)
        threading.Timer(5, os.remove, [os.environ["DISK_FAILS"]]).start()
        report([int(array[-1]) for array in tenure.get(refs, timeout=30)])
        """)
    assert driver.read() == "GetTimeoutError"
    assert driver.read() == list(range(8)), driver.output()[-500:]
