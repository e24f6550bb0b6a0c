"""A disk that fails writes or hangs, where that meets doubted results."""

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


@pytest.mark.parametrize("device", ["fails", "control"])
def test_a_dropped_doubted_value_keeps_its_recipe_until_the_device_has_taken_it(site, device):
    """It is over a quarter of the driver's store, so it moves to the disk. A plain result's recipe needs it."""
    start = on_thin_volume(site)
    (node,) = site.cluster.add_nodes(1, cpus=1)
    site.cluster.wait_for_nodes()
    driver = site.start(f"""{start}
        from collections import defaultdict
        del views
        doubted = tenure.remote(lambda: defaultdict(int, data=bytes([7]) * 6_000_000)).remote()
        plain = tenure.remote(lambda table: table["data"]).remote(doubted)
        tenure.wait([plain], fetch_local=False)
        if {device == "fails"}:
            fill_pool()
        del doubted
        deadline = time.monotonic() + 8
        while os.fstat(spill.fileno()).st_size < 6_000_000 and time.monotonic() < deadline:
            time.sleep(0.1)
        write_back()
        if {device == "fails"}:
            mend_pool()
        drop_cache()
        time.sleep(8)
        drop_cache()
        report("parked")
        pause()
        report(outcome(lambda: tenure.get(plain, timeout=40) == bytes([7]) * 6_000_000))
        """)
    assert driver.read() == "parked", driver.output()
    node.kill()
    site.cluster.add_node(cpus=1)
    driver.go_on()
    assert driver.read() is True, driver.output()


@pytest.mark.parametrize("device", ["fails", "control"])
def test_second_copies_that_spill_to_a_failing_device_outlast_the_node_that_made_them(site, device):
    """They would differ if they were rebuilt. Another node has room for them."""
    start = on_thin_volume(site)
    (node,) = site.cluster.add_nodes(1, cpus=1)
    site.cluster.add_node(cpus=1)
    site.cluster.wait_for_nodes()
    driver = site.start(f"""{start}
        from collections import defaultdict
        del views
        make = tenure.remote(resources={{"n0": 1}})(lambda: defaultdict(int, data=os.urandom(4_000_000)))
        if {device == "fails"}:
            fill_pool()
        refs = [tenure.wait([make.remote()], fetch_local=False)[0][0] for _ in range(8)]
        write_back()
        time.sleep(4)
        if {device == "fails"}:
            mend_pool()
        drop_cache()
        report("ready")
        pause()
        report(outcome(lambda: [len(table["data"]) for table in tenure.get(refs, timeout=30)]))
        """)
    assert driver.read() == "ready", driver.output()
    node.kill()
    driver.go_on()
    assert driver.read() == [4_000_000] * 8, driver.output()


@pytest.mark.parametrize("disk", ["stalls", "control"])
def test_tasks_with_small_results_run_once_while_the_only_nodes_disk_stalls(site, disk):
    """Each of its two CPUs may have begun one task whose result it then refuses."""
    site.cluster.add_node(
        cpus=2, store_bytes=20 * MIB, prefix=["env", f"LD_PRELOAD={build(site, SICK_DISK)}"]
    )
    site.cluster.wait_for_nodes()
    driver = site.start(f"""
        import threading
        @tenure.remote(max_retries=0)
        def make(n):
            with open("{site.root}/runs", "a") as log:
                log.write("x")
            return bytes(20_000)
        if {disk == "stalls"}:
            open("{site.root}/hang", "w").close()
            threading.Timer(20, os.remove, ["{site.root}/hang"]).start()
        tenure.get([make.remote(n) for n in range(2000)], timeout=80)
        report(os.path.getsize("{site.root}/runs"))
        """)
    assert driver.read() <= 2002, driver.output()


@pytest.mark.parametrize("disk", ["hangs", "control"])
def test_doubted_results_get_second_copies_elsewhere_while_their_owners_disk_hangs(site, monkeypatch, disk):
    """They would differ if they were rebuilt, and are too many for the driver's memory. Another node has room for them."""
    (node,) = site.cluster.add_nodes(1, cpus=1)
    site.cluster.add_node(cpus=1)
    site.cluster.wait_for_nodes()
    monkeypatch.setenv("LD_PRELOAD", str(build(site, SICK_DISK)))
    driver = site.start(f"""
        from collections import defaultdict
        tenure.init(object_store_memory=20_000_000)
        make = tenure.remote(resources={{"n0": 1}})(lambda: defaultdict(int, data=os.urandom(4_000_000)))
        if {disk == "hangs"}:
            open("{site.root}/hang", "w").close()
        refs = [tenure.wait([make.remote()], fetch_local=False)[0][0] for _ in range(12)]
        time.sleep(5)
        report("ready")
        pause()
        if {disk == "hangs"}:
            os.remove("{site.root}/hang")
        report(outcome(lambda: [len(table["data"]) for table in tenure.get(refs, timeout=30)]))
        """)
    assert driver.read() == "ready", driver.output()
    node.kill()
    driver.go_on()
    assert driver.read() == [4_000_000] * 12, driver.output()
