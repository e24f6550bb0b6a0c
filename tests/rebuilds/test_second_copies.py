"""The copies that an owner makes of doubted results must not take its program's room, or cost finished work."""

import subprocess
import time

import pytest
from cluster import Cluster, wait_until
from network import Network

from support.marks import REPRODUCTION

pytestmark = REPRODUCTION

# `load` returns 2 MB, which is doubted if it is sparse.
PROGRAM = """
        import resource
        import numpy as np, scipy.sparse

        @tenure.remote
        def load(n, is_sparse):
            row = np.full((1, 170_000), n + 1.0)
            return scipy.sparse.csr_array(row) if is_sparse else np.hstack([row, row[:, :85_000]])

        def init_with_small_disk():
            tenure.init(object_store_memory=20_000_000)
            resource.setrlimit(resource.RLIMIT_FSIZE, (40_000_000,) * 2)

        def finished(ref):
            assert tenure.wait([ref], fetch_local=False, timeout=60)[0]
            return ref

        def features(n, is_sparse, length):
            extract = tenure.remote(lambda row, length: np.full(length, row[0, 0]))
            return extract.remote(load.remote(n, is_sparse), length)

        def put_32_mb():
            return outcome(lambda: len([tenure.put(np.zeros(500_000)) for _ in range(8)]))
"""

sparse_or_dense = pytest.mark.parametrize("is_sparse", [True, False], ids=["sparse", "control"])


@sparse_or_dense
def test_summaries_of_dropped_matrices_leave_the_driver_room_to_get(site, is_sparse):
    site.add_nodes(2)
    driver = site.start(f"""{PROGRAM}
        init_with_small_disk()
        refs = [features(n, {is_sparse}, 100_000) for n in range(150)]
        refs = [finished(ref) for ref in refs]
        time.sleep(4)
        report(outcome(lambda: len(tenure.get(tenure.remote(np.ones).remote(2_000_000), timeout=60))))
        """)
    assert driver.read() == 2_000_000, driver.output()[-400:]


@sparse_or_dense
def test_dropped_matrices_leave_the_driver_room_to_put(site, is_sparse):
    site.add_nodes(2)
    driver = site.start(f"""{PROGRAM}
        init_with_small_disk()
        refs = []
        for _ in range(3):
            refs += [finished(features(n, {is_sparse}, 200_000)) for n in range(8)]
            time.sleep(6)  # Dropped values go to the disk meanwhile.
        report(put_32_mb())
        """)
    assert driver.read() == 8, driver.output()[-400:]


@sparse_or_dense
@pytest.mark.parametrize("how", ["drain", "kill"])
def test_lost_node_leaves_the_driver_room_to_put(site, how, is_sparse):
    (old,) = site.add_nodes(1)
    driver = site.start(f"""{PROGRAM}
        init_with_small_disk()
        refs = [finished(load.remote(n, {is_sparse})) for n in range(24)]
        report(None)
        pause()
        while sum(node["Alive"] for node in tenure.nodes()) > 2:
            time.sleep(0.1)
        time.sleep(2)
        report([put_32_mb(), [run(lambda row: int(row[0, 0]), ref) for ref in refs]])
        """)
    driver.read()
    site.add_nodes(2)
    if how == "kill":
        old.kill()
    else:
        old.process.terminate()
        old.process.wait(40)
    driver.go_on()
    assert driver.read() == [8, list(range(1, 25))], driver.output()[-400:]


@sparse_or_dense
def test_spare_copies_leave_room_for_the_programs_own_files(site, tmp_path, is_sparse):
    site.add_nodes(2)
    (disk := tmp_path / "disk").mkdir()
    driver = site.start(f"""
        import ctypes, tempfile
        CLONE_NEWNS = 0x20000
        assert ctypes.CDLL(None).unshare(CLONE_NEWNS) == 0
        assert os.system("mount --make-rprivate / && mount -t tmpfs -o size=60m none {disk}") == 0
        tenure.local("tempfile.tempdir")
        os.environ["TMPDIR"], tempfile.tempdir = "{disk}", None
        {PROGRAM}
        def save_checkpoint():
            with tempfile.TemporaryFile() as file:
                file.write(bytes(8_000_000))

        tenure.init(object_store_memory=20_000_000)
        refs, outcomes = [], []
        for n in range(60):
            refs.append(finished(load.remote(n, {is_sparse})))
            outcomes.append(outcome(save_checkpoint))
        report(outcomes.count("error"))
        """)
    assert driver.read() == 0, driver.output()[-400:]


def stall_behind_a_slow_link(is_sparse):
    import numpy as np
    import scipy.sparse

    import tenure

    with Network() as network, Cluster("tenure", network.hub.address) as cluster:
        host, runs = network.add_host(), cluster.folder / "runs"
        node = cluster.add_node(cpus=2, host=host.address, prefix=host.prefix)
        throttle = "tc qdisc add dev eth0 root tbf rate 100mbit burst 256k latency 20ms"
        subprocess.run([*host.prefix, *throttle.split()], check=True)
        cluster.connect()
        runs.touch()

        @tenure.remote
        def load():
            row = np.ones((1, 500_000))
            with runs.open("a") as file:
                file.write("x")
            return scipy.sparse.csr_array(row) if is_sparse else row

        refs = [load.remote() for _ in range(10)]
        wait_until(lambda: len(runs.read_text()) == 10, 60, "the tasks")
        time.sleep(1)
        node.pause()
        time.sleep(2.2)
        node.resume()
        tenure.get(refs, timeout=90)
        assert len(runs.read_text()) == 10


@sparse_or_dense
def test_short_stall_of_a_node_runs_no_finished_task_again(sandboxed, is_sparse):
    sandboxed(stall_behind_a_slow_link, is_sparse)
