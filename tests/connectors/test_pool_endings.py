"""`Executor.shutdown` waits for its workers, also when they or their nodes are stopped."""

import os
import signal

import pytest

from support.marks import REPRODUCTION

pytestmark = REPRODUCTION


@pytest.mark.parametrize("trigger", ["control", "just_stopped", "known_to_be_stopped"])
def test_shutdown_continues_a_stopped_worker_and_waits_for_its_finalizer(site, trigger):
    site.add_nodes()
    row = site.root / "row"
    driver = site.start(f"""
        import multiprocessing.util

        def close_later():
            multiprocessing.util.Finalize(None, open, ["{row}", "w"], exitpriority=1)
            return os.getpid()

        with tenure.Executor(2) as pool:
            report(pool.submit(close_later).result())
            pause()
            time.sleep({3 * (trigger == "known_to_be_stopped")})  # Nothing shows when its node has noticed.
        report(os.path.exists("{row}"))
        """)
    worker = driver.read()
    if trigger != "control":
        os.kill(worker, signal.SIGSTOP)
    driver.go_on()
    assert driver.read(45)


def test_shutdown_waits_for_all_its_silent_nodes_at_once(site):
    """With no head to declare them dead, each is given up after 8 s."""
    nodes = site.add_nodes(9)
    (met := site.root / "met").mkdir()
    driver = site.start(f"""
        def meet(_):
            open(f"{met}/{{os.getpid()}}", "w").close()
            while len(os.listdir("{met}")) < 9:
                time.sleep(0.05)

        with tenure.Executor(9) as pool:
            report(list(pool.map(meet, range(9))))
            pause()
        report("ended")
        """)
    driver.read()
    site.cluster.head.kill()
    for node in nodes[3:]:
        node.process.send_signal(signal.SIGSTOP)
    driver.go_on()
    assert driver.read(30) == "ended"
