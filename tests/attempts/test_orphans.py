"""The descendants of a task that a fault has ended, and the cleanup of attempts that may not count."""

import gzip
import time

import psutil
import pytest
from cluster import Cluster, wait_until
from network import Network

from support.marks import REPRODUCTION
from support.scenes.descendants import MARKS, ROWS, unzipped, wait_for

pytestmark = REPRODUCTION

# Its first try crashes once `begun` is there. The second does nothing.
ROOT = """
        @tenure.remote(resources={"root": 1})
        def root():
            if is_first("tried"):
                child = region.remote()
                wait_for("begun")
                os._exit(1)
"""


@pytest.mark.parametrize("reader", ["after_the_job", "within_the_job"])
def test_the_grandchild_of_a_task_on_a_silent_node_leaves_a_finished_file_whole(site, reader):
    """The head is paused, so the job ends before any verdict."""
    (node,) = site.add_nodes(1, resources={"root": 1})
    site.add_nodes(1, cpus=2, resources={"work": 10})
    driver = site.start(f"""{MARKS}
        @tenure.remote(resources={{"work": 1}})
        def leaf():
            if is_late := is_first("begun"):
                wait_for("finished")
            else:
                time.sleep(2)
            with open(FOLDER / "part", "w") as part:
                if is_late:
                    is_first("reopened")
                    wait_for("read")
                    time.sleep(2)
                part.write("whole")

        @tenure.remote(resources={{"work": 1}})
        def region():
            tenure.get(leaf.remote())

        run(lambda: tenure.get(region.remote()), resources={{"root": 1}}, timeout=60)
        is_first("finished")
        wait_for("reopened", 30)
        report((FOLDER / "part").read_text())
        is_first("read")
        """)
    wait_for(driver, "begun")
    site.add_nodes(1, resources={"root": 1})
    time.sleep(2)  # The driver hears of that node with a heartbeat.
    site.cluster.head.pause()
    node.pause()
    within = driver.read()
    site.cluster.head.resume()
    driver.finish()
    assert (within if reader == "within_the_job" else (driver.folder / "part").read_text()) == "whole"


@pytest.mark.parametrize("how", ["has_it_open", "is_between_parts"])
def test_a_grandchild_of_a_crashed_task_is_dead_before_the_next_try_writes_its_file(site, how):
    site.add_nodes(1, resources={"root": 1})
    site.add_nodes(1, cpus=4, resources={"work": 10})
    driver = site.start(f"""{MARKS}
        import ctypes

        def go_on():
            if not (FOLDER / "begun").exists():
                (FOLDER / "pid").write_text(str(os.getpid()))
                is_first("begun")
                wait_for("finished")

        @tenure.remote(resources={{"work": 1}})
        def leaf():
            if {how == "has_it_open"}:
                with open(ctypes.CDLL(None).creat(bytes(FOLDER / "part"), 0o600), "w") as part:
                    go_on()
                    part.write("whole")
            else:
                (FOLDER / "part").write_text("wh")
                go_on()
                with open(FOLDER / "part", "a") as part:
                    part.write("ole")

        @tenure.remote(resources={{"work": 1}})
        def region():
            tenure.get(leaf.remote())

        def root():
            if is_first("tried"):
                child = region.remote()
                wait_for("begun")
                os._exit(1)
            has_overlapped = os.path.exists("/proc/" + (FOLDER / "pid").read_text())
            tenure.get(region.remote())
            return has_overlapped

        (FOLDER / "part").write_text("whole")
        report(run(root, resources={{"root": 1}}, timeout=60))
        is_first("finished")
        time.sleep(1)
        """)
    assert driver.read() is False
    driver.finish()
    assert (driver.folder / "part").read_text() == "whole"


def test_an_orphan_removes_no_file(site):
    site.add_nodes(1, resources={"root": 1})
    site.add_nodes(1, resources={"work": 1})
    driver = site.start(f"""{MARKS}
        @tenure.remote(resources={{"work": 1}})
        def region():
            try:
                is_first("begun")
                wait_for("never")
            finally:
                os.remove(FOLDER / "finished")
        {ROOT}
        (FOLDER / "finished").write_text("whole")
        worker = run(lambda: os.getpid(), resources={{"work": 1}})
        tenure.get(root.remote())
        report([os.path.exists(f"/proc/{{worker}}"), (FOLDER / "finished").exists()])
        """)
    assert driver.read() == [False, True]


def time_out_behind_a_cut():
    with Network() as network, Cluster("tenure", host=network.hub.address) as cluster:
        hosts = [network.add_host() for _ in range(3)]
        cluster.add_node(host=hosts[0].address, prefix=hosts[0].prefix)
        tenure, folder = cluster.connect(), cluster.folder

        def export(parts):
            is_first = not (folder / "begun").exists()
            try:
                with gzip.open(folder / "rows.gz", "wt") as file:
                    (folder / "begun").touch()
                    while is_first and not (folder / "finished").exists():
                        time.sleep(0.02)
                    file.writelines(tenure.get(parts, timeout=0.2 if is_first else None))
            except TimeoutError:
                (folder / "failed").touch()
                raise

        ref = tenure.remote(export).remote([tenure.put(f"{row}\n") for row in range(3)])
        wait_until((folder / "begun").exists, 60, "the first attempt")
        for host in hosts[1:]:
            cluster.add_node(host=host.address, prefix=host.prefix)
        cluster.wait_for_nodes()
        network.unplug(hosts[0])
        tenure.get(ref, timeout=60)
        (folder / "finished").touch()
        deadline = time.monotonic() + 3
        while not (folder / "failed").exists() and time.monotonic() < deadline:
            time.sleep(0.1)
        after = unzipped(folder / "rows.gz")
    assert after == ROWS, f"the finished file was spoiled: {after}"


def test_an_attempt_whose_read_times_out_behind_a_cut_leaves_a_finished_file_alone(sandboxed):
    sandboxed(time_out_behind_a_cut)


@pytest.mark.parametrize("killed", ["node", "worker"])
@pytest.mark.alone
def test_a_task_that_is_killed_does_not_fail_on_the_lock_of_an_orphan_in_native_code(site, killed):
    (node,) = site.add_nodes(1, resources={"root": 1})
    site.add_nodes(1, cpus=2, resources={"work": 10})
    driver = site.start(f"""{MARKS}
        import ctypes, fcntl, signal

        @tenure.remote(resources={{"work": 1}})
        def update():
            with open(FOLDER / "lock", "a") as lock:
                fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
                if not (FOLDER / "locked").exists():
                    signal.pthread_sigmask(signal.SIG_BLOCK, signal.valid_signals())
                    is_first("locked")
                    while True:
                        ctypes.CDLL(None).sleep(60)
            return 5

        def parent():
            if is_first("begun"):
                report(os.getpid())
            return tenure.get(update.remote())

        report(run(parent, resources={{"root": 1}}, timeout=60))
        """)
    worker = psutil.Process(driver.read())
    wait_for(driver, "locked")
    if killed == "node":
        node.kill()
        node.start()
    else:
        worker.kill()
    assert driver.read() == 5, driver.output()[-400:]


def test_a_task_whose_worker_is_replaced_does_not_fail_on_an_old_child_that_keeps_its_lock(site):
    site.add_nodes(1, cpus=3)
    driver = site.start(f"""{MARKS}
        import fcntl

        def update():
            with open(FOLDER / "lock", "a") as lock:
                fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
                if is_first("locked"):
                    wait_for("never", 45)
            return 5

        def parent():
            if is_first("begun"):
                report(os.getpid())
            return tenure.get(tenure.remote(update).remote())

        report(run(parent, timeout=90))
        """)
    worker = psutil.Process(driver.read())
    wait_for(driver, "locked")
    worker.suspend()
    assert driver.read() == 5, driver.output()[-400:]
