"""How a drain ends, when workers are stopped or their threads are still using something."""

import os
import signal

import pytest

from support.marks import REPRODUCTION

pytestmark = REPRODUCTION

USES = {
    "pool": ("mp.Pool(1)", "it.apply(int)"),
    "manager": ("mp.Manager().dict()", "len(it)"),
    "thread_pool": ("ThreadPoolExecutor(1)", "it.submit(int).result()"),
    "asyncio": ("None", "asyncio.run(asyncio.to_thread(int))"),
}


def add_node(site, drain_timeout_s):
    return site.cluster.add_node(prefix=["sh", "-c", f'exec "$@" --drain-timeout={drain_timeout_s}', "sh"])


@pytest.mark.usefixtures("short_temporary_folder")
@pytest.mark.parametrize("trigger", ["drain", "control"])
@pytest.mark.parametrize(("make", "use"), USES.values(), ids=USES)
def test_a_workers_thread_keeps_what_it_uses_through_a_drain(site, make, use, trigger):
    """The thread goes on once its worker has begun to exit, or else when the test lets it."""
    node, gate, row = add_node(site, 15), site.root / "gate", site.root / "row"
    driver = site.start(f"""
        import asyncio, multiprocessing as mp, threading
        from concurrent.futures import ThreadPoolExecutor

        def upload(it):
            while threading.main_thread().is_alive() and not os.path.exists("{gate}"):
                time.sleep(0.05)
            {use}
            open("{row}", "w").close()

        start = lambda: threading.Thread(target=upload, args=[{make}]).start()
        report(run(lambda _: None, tenure.per_worker(start)))  # A task would wait for its own threads.
        pause()
        """)
    assert driver.read() is None
    if trigger == "drain":
        node.process.terminate()
        site.watch(lambda: node.process.poll() is not None, 5)
    gate.touch()
    site.watch(lambda: row.exists() or node.process.poll() is not None, 30)
    assert row.exists(), driver.output()


@pytest.mark.parametrize("trigger", ["stopped", "control"])
def test_a_drain_ends_though_an_idle_worker_is_stopped_and_its_finalizer_runs(site, trigger):
    node, row = add_node(site, 20), site.root / "row"
    driver = site.start(f"""
        import multiprocessing.util

        def close_later():
            multiprocessing.util.Finalize(None, open, ["{row}", "w"], exitpriority=1)
            return os.getpid()

        report(run(close_later))
        pause()
        """)
    worker = driver.read()
    if trigger == "stopped":
        os.kill(worker, signal.SIGSTOP)
    node.process.terminate()
    node.process.wait(45)
    assert (row.exists(), "--drain-timeout" in node.log.read_text()) == (True, False)


@pytest.mark.parametrize("is_cut_short", [True, False], ids=["cut_short", "control"])
def test_a_nodes_exit_status_says_whether_its_drain_has_cut_a_thread_short(site, is_cut_short):
    node = add_node(site, 1 if is_cut_short else 30)
    driver = site.start(f"""
        import threading
        start = lambda: threading.Thread(target=time.sleep, args=[{600 * is_cut_short}]).start()
        report(run(lambda _: None, tenure.per_worker(start)))  # A task would wait for its own threads.
        pause()
        """)
    assert driver.read() is None
    node.process.terminate()
    status = node.process.wait(45)
    assert (status != 0) == is_cut_short


@pytest.mark.parametrize("is_held_up", [True, False], ids=["held_up", "control"])
def test_a_tasks_finalizer_runs_though_another_job_holds_the_drain_up(site, is_held_up):
    """The other job keeps a result that its worker owns, so the drain runs out of time."""
    node, row = add_node(site, 3 if is_held_up else 30), site.root / "row"
    other = site.start(
        f"kept = run(lambda: [tenure.put(1)] if {is_held_up} else [1]); report(len(kept)); pause()"
    )
    assert other.read() == 1
    driver = site.start(f"""
        from multiprocessing.util import Finalize
        report(run(lambda: Finalize(None, open, ["{row}", "w"], exitpriority=1).still_active()))
        pause()
        """)
    assert driver.read() is True
    node.process.terminate()
    node.process.wait(45)
    assert row.exists()
