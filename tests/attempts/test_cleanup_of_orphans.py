"""What it costs that an orphan is killed, and that it costs a task nothing to have a file open."""

import pytest

from support.marks import REPRODUCTION
from support.scenes.descendants import MARKS, wait_for

pytestmark = REPRODUCTION

DATABASE = f"""{MARKS}
        import sqlite3, threading

        def connect():
            database = sqlite3.connect(FOLDER / "database", isolation_level=None)
            database.execute("create table if not exists rows(value)")
            return database
"""


@pytest.mark.parametrize("opened", ["database", "control_log"])
def test_a_tasks_read_times_out_while_its_driver_is_paused(site, opened):
    site.add_nodes(1, cpus=2)
    driver = site.start(f"""{DATABASE}
        def poll():
            child = tenure.remote(wait_for).remote("never")
            kept = connect() if {opened == "database"} else open(FOLDER / "log", "w")
            is_first("begun")
            wait_for("paused")
            try:
                tenure.get(child, timeout=0.2)
            except TimeoutError:
                is_first("timed_out")

        run(poll, timeout=60)
        """)
    wait_for(driver, "begun")
    driver.pause()
    (driver.folder / "paused").touch()
    has_timed_out = site.watch((driver.folder / "timed_out").exists, 8)
    driver.resume()
    driver.finish()
    assert has_timed_out


@pytest.mark.parametrize("opened", ["database", "control_log"])
def test_an_orphans_worker_dies_with_its_threads_and_leaves_its_results(site, opened):
    site.add_nodes(1, resources={"root": 1})
    site.add_nodes(1, resources={"work": 1})
    driver = site.start(f"""{DATABASE}
        def save():
            kept = connect() if {opened == "database"} else open(FOLDER / "log", "w")
            is_first("saving")
            wait_for("crashed")
            is_first("saved")

        @tenure.remote(resources={{"work": 1}})
        def child():
            is_first("begun")
            wait_for("never")

        def parent():
            if is_first("tried"):
                ref = child.remote()
                wait_for("begun")
                os._exit(1)

        def start_saving():
            threading.Thread(target=save, daemon=True).start()
            return os.getpid(), tenure.put("kept")

        pid, lent = run(start_saving, resources={{"work": 1}})
        wait_for("saving")
        run(parent, resources={{"root": 1}}, timeout=60)
        is_first("crashed")
        report([os.path.exists(f"/proc/{{pid}}"), wait_for("saved", 1), tenure.get(lent)])
        """)
    assert driver.read() == [False, False, "kept"]


@pytest.mark.parametrize("parent", ["crashes", "control_cancels_and_raises"])
def test_a_child_removes_its_partial_output_after_a_cancel_but_not_after_a_crash(site, parent):
    """The second is a stated limit, as for a power cut. `test_output_files.py` has the remedy."""
    site.add_nodes(1, resources={"root": 1})
    site.add_nodes(1, resources={"work": 1})
    driver = site.start(f"""{MARKS}
        @tenure.remote(resources={{"work": 1}})
        def export():
            path = FOLDER / "export"
            if not path.exists():
                try:
                    with open(path, "w") as file:
                        file.write("wh")
                        file.flush()
                        if is_first("begun"):
                            wait_for("never")
                        file.write("ole")
                except BaseException:
                    try:
                        path.unlink()
                    finally:
                        is_first("cleaned")
                    raise
            return path.read_text()

        def parent():
            if is_first("tried"):
                child = export.remote()
                wait_for("begun")
                if {parent == "crashes"}:
                    os._exit(1)
                tenure.cancel(child)
                raise ValueError
            if {parent != "crashes"}:
                wait_for("cleaned")
            return tenure.get(export.remote())

        report(run(parent, resources={{"root": 1}}, retry_exceptions=True, timeout=80))
        """)
    assert driver.read() == ("wh" if parent == "crashes" else "whole")
    assert (driver.folder / "cleaned").exists() == (parent != "crashes")


@pytest.mark.parametrize("retries", [0, 2])
def test_control_a_parent_that_raises_beside_its_children_runs_as_often_as_it_may(site, retries):
    site.add_nodes(2, cpus=2)
    driver = site.start(f"""{MARKS}
        def parent():
            child = tenure.remote(wait_for).options(num_cpus=0).remote("never")
            with open(FOLDER / "tries", "a") as tries:
                tries.write("x")
            raise ValueError

        try:
            tenure.get(tenure.remote(parent).options(max_retries={retries}, retry_exceptions=True).remote())
        except ValueError:
            report(len((FOLDER / "tries").read_text()))
        """)
    assert driver.read() == retries + 1
