"""The store: rebuilds within memory, full and slow disks, large reads, draining, and views."""

import os
import subprocess
import time

import pytest
from cluster import MIB, Cluster, wait_until
from network import Network

from support.marks import REPRODUCTION
from support.scenes.stores import add_node, members

pytestmark = REPRODUCTION


def test_rebuild_of_a_chain_needs_no_more_room_than_its_first_run(site):
    """Each of 40 steps reads an input of its own, and the first run never holds more than three values. The
    rebuild makes all 40 inputs at once, fills the store and the disk, and raises ObjectStoreFullError on
    every read."""
    node = add_node(site, store_mib=64, disk_mib=128, cpus=2)
    driver = site.start("""
        import numpy as np
        scenario = tenure.remote(lambda n: np.full(1 << 20, n))

        @tenure.remote
        def step(scenario, state):
            time.sleep(0.25)
            return state + scenario

        state = 0
        for n in range(40):
            state = step.remote(scenario.remote(n), state)
            tenure.wait([state], fetch_local=False)
        report("made")
        pause()
        report(outcome(lambda: int(tenure.get(state, timeout=70)[-1])))
        """)
    assert driver.read() == "made"
    assert sum(member["spilled_bytes_total"] for member in members(site)) == 0
    node.kill()
    node.start()
    driver.go_on()
    assert driver.read() == sum(range(40)), driver.output()[-500:]


def test_get_of_half_a_million_small_results_returns(site):
    """200,000 results of 1 KiB are read in 5 s, but 500,000 are not read in minutes: the driver's node spends
    nearly all its time going through the list of its downloads, and ends only a few of them between two
    passes."""
    add_node(site, store_mib=1024, cpus=2)
    driver = site.start("""
        tenure.init(object_store_memory=2 << 30)
        make = tenure.remote(lambda n: [n.to_bytes(8) * 130] * 100).options(num_returns=100)
        refs = [ref for n in range(5000) for ref in make.remote(n)]
        tenure.wait(refs, num_returns=len(refs), fetch_local=False)
        report(outcome(lambda: len(tenure.get(refs, timeout=60))))
        """)
    assert driver.read(110) == 500_000


def test_copies_that_a_node_has_finished_reading_give_way_on_its_disk(site):
    """Inputs that overflow the store are downloaded to disk, and stay there although another node has them.
    After three tasks of 64 MiB each the disk is full of such copies, and the fourth fails with
    ObjectStoreFullError."""
    add_node(site, store_mib=1024)
    add_node(site, store_mib=32, disk_mib=128)
    driver = site.start("""
        import numpy as np
        make = tenure.remote(lambda n: np.full(1 << 20, n)).options(resources={"n0": 1})
        refs = [make.remote(n) for n in range(64)]
        total = lambda *arrays: int(sum(array[-1] for array in arrays))
        for start in range(0, 64, 8):
            report(run(total, *refs[start : start + 8], resources={"n1": 1}, timeout=60))
        """)
    for start in range(0, 64, 8):
        assert driver.read() == sum(range(start, start + 8)), driver.output()[-500:]


def wait_then_put():
    import numpy as np

    import tenure

    with Cluster("tenure") as cluster:
        cluster.add_node(store_bytes=1024 * MIB)
        os.environ["TMPDIR"] = disk = str(cluster.folder / "disk")
        os.mkdir(disk)
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=128m", "disk", disk], check=True)
        tenure.init(address=cluster.address, object_store_memory=32 * MIB)
        make = tenure.remote(lambda n: np.full(1 << 20, n))
        refs = [make.remote(n) for n in range(48)]
        tenure.wait(refs, num_returns=48, fetch_local=False)
        subprocess.run(
            [
                "tc",
                "qdisc",
                "add",
                "dev",
                "lo",
                "root",
                "tbf",
                "rate",
                "400mbit",
                "burst",
                "1m",
                "latency",
                "20ms",
            ],
            check=True,
        )
        tenure.wait(refs, num_returns=48)
        time.sleep(5)
        puts = [tenure.put(np.full(1 << 20, n)) for n in range(8)]
        assert [tenure.get(ref)[-1] for ref in puts] == list(range(8))


def test_waiting_for_results_leaves_a_driver_room_for_its_own_values(sandboxed):
    """One plain `wait` fills the driver's disk with copies of results that a node has, and nothing drops
    them. Then `put` of 64 MiB in all raises ObjectStoreFullError, on a driver with 32 MiB of store and 128
    MiB of disk."""
    sandboxed(wait_then_put, seconds=100)


def test_get_of_many_small_results_does_not_freeze_a_node_whose_store_is_in_use(site):
    """A task reads 200,000 results of 2 KiB, of which the first 20,000 are on its own node and fill the
    store. The node's loop then spins for up to a minute and answers nobody. Mostly it is declared dead, with
    its workers."""
    add_node(site, store_mib=1024)
    add_node(site, store_mib=32)
    driver = site.start("""
        import numpy as np
        make = tenure.remote(lambda n: np.full(256, n))
        far, near = make.options(resources={"n0": 1}), make.options(resources={"n1": 1})
        refs = [(near if n < 20_000 else far).remote(n) for n in range(200_000)]
        tenure.wait(refs, num_returns=len(refs), fetch_local=False)
        [bystander] = run(lambda: [tenure.put("alive")], resources={"n1": 1})

        @tenure.remote(resources={"n1": 1})
        def count(refs):
            return sum(int(array[0] == n) for n, array in enumerate(tenure.get(refs)))

        counted = count.remote(refs)
        answer = "alive"
        while answer == "alive" and not tenure.wait([counted], timeout=0.5)[0]:
            answer = outcome(lambda: tenure.get(bystander, timeout=12))
        report(answer)
        report(tenure.get(counted))
        """)
    assert driver.read(110) == "alive", driver.output()[-500:]
    assert driver.read() == 200_000


def drain_over_a_slow_link():
    import numpy as np

    with Network() as network, Cluster("tenure", host=network.hub.address) as cluster:
        host = network.add_host()
        leaving = cluster.add_node(host=host.address, prefix=host.prefix)
        cluster.add_nodes(8)
        tenure = cluster.connect()
        make = tenure.remote(lambda n: np.full(1 << 20, n)).options(**leaving.pin)
        refs = [make.remote(n) for n in range(17)]
        tenure.wait(refs, num_returns=17, fetch_local=False)
        throttle = "tc qdisc add dev eth0 root tbf rate 100mbit burst 256k latency 20ms"
        subprocess.run([*host.prefix, *throttle.split()], check=True)
        leaving.process.terminate()
        seconds = wait_until(lambda: leaving.process.poll() is not None, 60, "the node to leave")
        time.sleep(3)
        stored = cluster.usage().store_bytes // MIB
        assert seconds < 25 and stored < 200, (
            f"136 MiB took {seconds:.0f} s to hand over, and became {stored} MiB"
        )
        # Only the node that has left could rebuild them.
        assert [array[-1] for array in tenure.get(refs, timeout=20)] == list(range(17))


def test_draining_node_hands_each_result_over_once(sandboxed):
    """Its results need 12 s of its link. Every 2 s each goes to one more node, so it sends them several times
    over, is still not empty at the 30 s limit, and leaves duplicates in the other stores."""
    sandboxed(drain_over_a_slow_link, seconds=110)


SLOW_DISK = """
    #define _GNU_SOURCE
    #include <dlfcn.h>
    #include <unistd.h>

    /* 20 MB/s */
    ssize_t pwrite64(int fd, const void *data, size_t size, off64_t at) {
        usleep(size / 20);
        return ((__typeof__(pwrite64) *)dlsym(RTLD_NEXT, "pwrite64"))(fd, data, size, at);
    }
    """


def test_arguments_that_only_recipes_need_are_written_to_a_slow_disk_once(site, monkeypatch):
    """The disk needs 15 s for them. Each is queued again every 3 s until its turn comes, and stays in shared
    memory until its last duplicate is written. So three times the bytes are written, and promise 3's 30 s are
    missed."""
    library = site.root / "slow.so"
    subprocess.run(["gcc", "-shared", "-fPIC", site.write("slow.c", SLOW_DISK), "-o", library], check=True)
    add_node(site, store_mib=1024, cpus=2)
    monkeypatch.setenv("LD_PRELOAD", str(library))
    driver = site.start("""
        import numpy as np
        tenure.init(object_store_memory=1 << 30)
        double = tenure.remote(lambda array: array * 2)
        refs = [double.remote(np.full(500_000, n)) for n in range(75)]
        tenure.wait(refs, num_returns=len(refs), fetch_local=False)
        time.sleep(1)
        report("finished")
        pause()
        """)
    assert driver.read() == "finished"

    def in_memory():
        return sum(member["store_bytes"] for member in members(site) if member["cpus"] == 0)

    assert in_memory() > 0
    assert site.watch(lambda: in_memory() == 0, 30), (
        f"the driver still has {in_memory() // MIB} MiB in memory"
    )


def test_driver_can_init_again_however_many_sessions_it_keeps_arrays_from(site):
    """A view keeps 6 TiB of its session's address space. So a loop of init, get and shutdown that collects
    its 8 KB results fails in round 24, with "cannot make the store: Cannot allocate memory"."""
    add_node(site, store_mib=64)
    driver = site.start("""
        import numpy as np
        results = []
        for n in range(40):
            if outcome(tenure.init) == "error":
                break
            results.append(run(np.full, 1000, n))
            tenure.shutdown()
        report([int(array[-1]) for array in results])
        """)
    assert driver.read() == list(range(40)), driver.output()[-500:]


@pytest.mark.parametrize("reader", ["tenure.get(refs * 40)", "refs * 40"], ids=["get", "arguments"])
def test_value_on_disk_is_loaded_once_however_often_it_is_listed(site, reader):
    """Four results of 16 MiB, of which two overflow the store, are each listed 40 times. The reader loads a
    private copy for every mention, and grows by 1.3 GB."""
    add_node(site, store_mib=512)
    add_node(site, store_mib=40)
    driver = site.start(f"""
        import numpy as np, psutil
        tenure.init(object_store_memory=40 << 20)
        make = tenure.remote(lambda n: np.full(2 << 20, n)).options(resources={{"n0": 1}})
        refs = [make.remote(n) for n in range(4)]

        def measure(*arrays):
            assert [array[-1] for array in arrays] == [0, 1, 2, 3] * 40
            return psutil.Process().memory_info().rss >> 20

        listed = {reader}
        report(run(measure, *listed, resources={{"n1": 1}}) if listed[0] is refs[0] else measure(*listed))
        """)
    assert driver.read() < 500


def committed_bytes(node):
    """What the system has given to the node's shared memory."""
    descriptors = [entry.path for entry in os.scandir(f"/proc/{node.process.pid}/fd")]
    stores = [path for path in descriptors if os.path.exists(path) and "memfd:" in os.readlink(path)]
    return sum(os.stat(path).st_blocks * 512 for path in stores)


def test_store_stays_near_its_size_when_small_results_are_thinned_out(site):
    """A job keeps every third of its 1 KiB results, and then makes large ones. The gaps are counted as free,
    though their pages cannot go back to the system, so a store of 128 MiB takes 1.6 times that for as long as
    the results are held."""
    node = add_node(site, store_mib=128)
    driver = site.start("""
        import numpy as np
        small = tenure.remote(lambda: [np.zeros(150)] * 1000).options(num_returns=1000)
        refs = [ref for _ in range(100) for ref in small.remote()]
        tenure.wait(refs, num_returns=len(refs), fetch_local=False)
        refs = refs[::3]
        time.sleep(1)
        refs += [tenure.remote(np.ones).remote(1 << 17) for _ in range(80)]
        tenure.wait(refs, num_returns=len(refs), fetch_local=False)
        report("made")
        pause()
        """)
    assert driver.read() == "made"
    assert site.watch(lambda: committed_bytes(node) < 1.25 * 128 * MIB, 15), (
        f"{committed_bytes(node) // MIB} MiB"
    )
