"""The descendants and the cleanup of attempts that were given up, and what counts against a time limit."""

import gzip
import time

import psutil
import pytest
from cluster import Cluster, wait_until
from network import Network

from support.marks import REPRODUCTION
from support.scenes.descendants import MARKS, ROWS, unzipped, wait_for

pytestmark = REPRODUCTION


@pytest.mark.parametrize("levels", ["three_levels", "control_two_levels"])
def test_a_job_that_ends_well_has_whole_files_after_its_roots_node_was_killed(site, levels):
    """The first try's leaf is still computing when the second try's has written the file."""
    (node,) = site.add_nodes(1, resources={"root": 1})
    site.add_nodes(1, cpus=2, resources={"work": 10})
    driver = site.start(f"""{MARKS}
        @tenure.remote(resources={{"work": 1}})
        def leaf():
            is_late = is_first("begun")
            if is_late:
                wait_for("finished")
            with open(FOLDER / "part", "w") as part:
                part.write("first half, ")
                part.flush()
                if is_late:
                    is_first("reopened")
                    time.sleep(3)
                part.write("second half")

        @tenure.remote(resources={{"work": 1}})
        def region():
            tenure.get(leaf.remote())

        @tenure.remote(resources={{"root": 1}})
        def root():
            tenure.get({"region" if levels == "three_levels" else "leaf"}.remote())

        tenure.get(root.remote())
        is_first("finished")
        wait_for("reopened", 5)
        """)
    wait_for(driver, "begun")
    node.kill()
    node.start()
    driver.finish()
    part = driver.folder / "part"
    site.watch(lambda: part.read_text() == "first half, second half", 6)
    assert part.read_text() == "first half, second half"


@pytest.mark.parametrize("first_try", ["crashes", "control_raises"])
def test_cancel_stops_the_grandchild_of_an_earlier_try(site, first_try):
    site.add_nodes(1, cpus=3)
    driver = site.start(f"""{MARKS}
        @tenure.remote
        def leaf():
            (FOLDER / "pid").write_text(str(os.getpid()))
            try:
                is_first("begun")
                wait_for("never")
            finally:
                is_first("stopped")

        @tenure.remote
        def region():
            tenure.get(leaf.remote())

        @tenure.remote(retry_exceptions=True)
        def root():
            if is_first("tried"):
                child = region.remote()
                wait_for("begun")
                {"os._exit(1)" if first_try == "crashes" else "raise ValueError"}
            is_first("retried")
            wait_for("never")

        ref = root.remote()
        wait_for("retried")
        was_killed = not os.path.exists("/proc/" + (FOLDER / "pid").read_text())
        tenure.cancel(ref)
        report(was_killed if {first_try == "crashes"} else wait_for("stopped", 10))
        """)
    assert driver.read()


@pytest.mark.parametrize("holder", ["its_child", "control_itself"])
def test_a_task_whose_stopped_worker_is_replaced_does_not_fail_on_its_first_trys_lock(site, holder):
    site.add_nodes(1, cpus=3)
    driver = site.start(f"""{MARKS}
        import fcntl

        def update():
            with open(FOLDER / "lock", "a") as lock:
                try:
                    fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
                except BlockingIOError:
                    is_first("refused")
                    raise
                if is_first("locked"):
                    wait_for("refused", 20)
                    time.sleep(2)
            return 5

        def parent():
            if is_first("begun"):
                report(os.getpid())
            return {"tenure.get(tenure.remote(update).remote())" if holder == "its_child" else "update()"}

        report(run(parent, timeout=60))
        """)
    worker = psutil.Process(driver.read())
    wait_for(driver, "locked")
    worker.suspend()
    assert driver.read() == 5, driver.output()[-400:]


@pytest.mark.parametrize("cleanup", ["closes_its_archive", "removes_its_file", "control_is_killed_instead"])
def test_the_child_of_a_lost_parent_leaves_a_finished_file_alone(site, cleanup):
    """The runtime holds the first child up at its subprocess. The head is paused so that the verdict comes last."""
    (node,) = site.add_nodes(1, resources={"root": 1})
    site.add_nodes(1, cpus=2, resources={"work": 10})
    driver = site.start(f"""{MARKS}
        @tenure.remote(resources={{"work": 1}})
        def export():
            try:
                with gzip.open(FOLDER / "rows.gz", "wt") as rows:
                    if is_first("begun"):
                        report(os.getpid())
                        wait_for("paused")
                    for row in range(3):
                        rows.write(subprocess.check_output(["echo", str(row)], text=True))
            except BaseException:
                if {cleanup == "removes_its_file"}:
                    os.remove(FOLDER / "rows.gz")
                raise
            finally:
                is_first(f"ended{{os.getpid()}}")

        report(run(lambda: tenure.get(export.remote()), resources={{"root": 1}}, timeout=60))
        pause()
        """)
    first_child = psutil.Process(driver.read())
    site.add_nodes(1, resources={"root": 1})
    time.sleep(2)  # The driver hears of that node with a heartbeat.
    site.cluster.head.pause()
    node.pause()
    (driver.folder / "paused").touch()
    outcome = driver.read()
    when_ready = unzipped(driver.folder / "rows.gz")
    if cleanup == "control_is_killed_instead":
        first_child.kill()
    node.kill()
    site.cluster.head.resume()
    ended = driver.folder / f"ended{first_child.pid}"
    wait_until(lambda: ended.exists() or not first_child.is_running(), 60, "the first child's end")
    assert (outcome, when_ready, unzipped(driver.folder / "rows.gz")) == (None, ROWS, ROWS)


def export_behind_a_cut(reads):
    with Network() as network, Cluster("tenure", host=network.hub.address) as cluster:
        hosts = [network.add_host() for _ in range(3)]
        cluster.add_node(host=hosts[0].address, prefix=hosts[0].prefix)
        tenure, folder = cluster.connect(), cluster.folder

        def export(parts):
            def read():
                (folder / "begun").touch()
                while not (folder / "cut").exists():
                    time.sleep(0.02)
                return tenure.get(parts)

            try:
                rows = read() if reads == "control_before_opening" else None
                with gzip.open(folder / "rows.gz", "wt") as file:
                    file.writelines(rows or read())
            except tenure.exceptions.OwnerLostError:
                (folder / "failed").touch()
                raise

        ref = tenure.remote(export).remote([tenure.put(f"{row}\n") for row in range(3)])
        wait_until((folder / "begun").exists, 60, "the first attempt")
        for host in hosts[1:]:
            cluster.add_node(host=host.address, prefix=host.prefix)
        cluster.wait_for_nodes()
        network.unplug(hosts[0])
        (folder / "cut").touch()
        tenure.get(ref, timeout=60)
        deadline = time.monotonic() + 20
        while not (folder / "failed").exists() and time.monotonic() < deadline:
            time.sleep(0.1)
        after = unzipped(folder / "rows.gz")
    assert after == ROWS, f"the finished file was spoiled: {after}"


@pytest.mark.parametrize("reads", ["with_its_file_open", "control_before_opening"])
def test_an_attempt_whose_read_fails_behind_a_cut_leaves_a_finished_file_alone(sandboxed, reads):
    sandboxed(export_behind_a_cut, reads)


@pytest.mark.parametrize("argument", ["by_value", "by_handle", "control_the_function_mentions_it"])
def test_the_imports_of_a_tasks_arguments_do_not_count_against_its_time_limit(site, argument):
    site.add_nodes(1)
    site.write("home/job/models.py", "import time\ntime.sleep(3)\nclass Model:\n    rate = 5\n")
    driver = site.start(f"""
        import models

        @tenure.remote(timeout=2, max_retries=1)
        def rate_of(model):
            return {"models.Model" if argument.startswith("control") else "model"}.rate

        model = {"tenure.put(models.Model())" if argument == "by_handle" else "models.Model()"}
        report(outcome(lambda: tenure.get(rate_of.remote(model), timeout=60)))
        """)
    assert driver.read() == 5, driver.output()[-400:]


@pytest.mark.parametrize("driver_is", ["paused", "in_native_code", "control_in_native_code_without_the_lock"])
def test_the_wait_for_the_drivers_code_does_not_count_against_a_time_limit(site, driver_is):
    site.add_nodes(1)
    site.write("home/job/rates.py", "RATE = 5\n")
    stop, go_on = (f"kill -{it} $PPID;" if driver_is == "paused" else "" for it in ("STOP", "CONT"))
    driver = site.start(f"""{MARKS}
        import ctypes

        @tenure.remote(timeout=3, max_retries=0)
        def rate():
            is_first("begun")
            wait_for("busy")
            import rates
            return rates.RATE

        ref = rate.remote()
        wait_for("begun")
        library = ctypes.{"PyDLL" if driver_is == "in_native_code" else "CDLL"}(None)
        library.system(f"{stop} touch {{FOLDER}}/busy; sleep 6; {go_on}".encode())
        report(outcome(lambda: tenure.get(ref, timeout=60)))
        """)
    assert driver.read() == 5, driver.output()[-400:]


@pytest.mark.parametrize("owner", ["a_worker", "control_the_driver"])
def test_the_pause_of_a_finished_values_owner_does_not_count_against_a_time_limit(site, owner):
    (node,) = site.add_nodes(1, resources={"owner": 1})
    site.add_nodes(1, resources={"reader": 1})
    driver = site.start(f"""{MARKS}
        @tenure.remote(timeout=3, max_retries=0, resources={{"reader": 1}})
        def read(refs):
            is_first("begun")
            wait_for("paused")
            return tenure.get(refs[0])

        make = lambda: [tenure.put(5)]
        refs = {'run(make, resources={"owner": 1})' if owner == "a_worker" else "make()"}
        report(outcome(lambda: tenure.get(read.remote(refs), timeout=60)))
        """)
    wait_for(driver, "begun")
    paused = node if owner == "a_worker" else driver
    paused.pause()
    (driver.folder / "paused").touch()
    time.sleep(4)  # Longer than the limit, and too short for a verdict.
    paused.resume()
    assert driver.read() == 5, driver.output()[-400:]
