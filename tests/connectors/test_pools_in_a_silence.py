"""Pools whose driver, node or head is silent for a while, and comes back. It belongs in tests/connectors."""

import signal
import time

import pytest

from support.trace import eventually

OPEN_CASES = {
    "test_pools_start_promptly_with_no_head[pause]": "tape-6",
}

PRELUDE = """
import os, pathlib, threading, time
import tenure

folder = pathlib.Path(os.environ["FOLDER"])
tenure.init(address=os.environ["ADDRESS"])
CURVE = tenure.put(bytes(50_000))

def wait_at_gate():
    (folder / "node").write_text(os.environ["ACCEPTANCE_NODE"])
    (folder / "arrived").touch()
    while not (folder / "open").exists():
        time.sleep(0.02)

def read_curve():
    wait_at_gate()
    return len(tenure.get(CURVE))
"""

SHUTS_DOWN = """
pool = tenure.Executor(2)
print(pool.submit(read_curve).result())
closer = threading.Thread(target=pool.shutdown, daemon=True)
closer.start()
closer.join(25)
print("hangs" if closer.is_alive() else "returned")
os._exit(0)
"""

GOES_ON = """
pool = tenure.Executor(1)
worker = pool.submit(os.getpid).result()
future = pool.submit({call})
if future.exception() is not None:
    print(type(future.exception()).__name__)
else:
    print("same worker" if pool.submit(os.getpid).result() == worker else "another worker")
os._exit(0)
"""


@pytest.fixture
def start_paused(cluster, script, tmp_path):
    """Runs a driver in a new cluster, stops the driver once its call is at the gate, and opens that."""

    def start(source, nodes=1):
        cluster.add_nodes(nodes, cpus=2)
        cluster.wait_for_nodes()
        driver = script(PRELUDE + source, ADDRESS=cluster.address, FOLDER=str(tmp_path))
        eventually((tmp_path / "arrived").exists, "the call to start")
        driver.process.send_signal(signal.SIGSTOP)
        (tmp_path / "open").touch()
        return driver

    return start


@pytest.mark.parametrize("pause_s", [3, 12])
def test_shutdown_returns_after_the_driver_was_paused(start_paused, pause_s):
    driver = start_paused(SHUTS_DOWN)
    time.sleep(pause_s)
    driver.process.send_signal(signal.SIGCONT)
    assert driver.succeed().split() == ["50000", "returned"]


@pytest.mark.parametrize("pause_s", [3, 12])
def test_a_pool_of_one_outlasts_its_drivers_pause(start_paused, pause_s):
    driver = start_paused(GOES_ON.format(call="read_curve"))
    time.sleep(pause_s)
    driver.process.send_signal(signal.SIGCONT)
    assert driver.succeed().strip() == "same worker"


@pytest.mark.parametrize("pause_s", [2, 4.8])
def test_a_pool_of_one_outlasts_its_nodes_pause_under_a_large_result(
    cluster, start_paused, tmp_path, pause_s
):
    """The driver is held for a moment, only so that the node's pause begins before the result is fetched."""
    driver = start_paused(GOES_ON.format(call="lambda: wait_at_gate() or bytes(24_000_000)"), nodes=2)
    cluster.head.kill()  # A late resumption on a busy machine must not bring a verdict.
    time.sleep(1)
    [home] = (it for it in cluster.nodes if it.name == (tmp_path / "node").read_text())
    home.pause()
    driver.process.send_signal(signal.SIGCONT)
    time.sleep(pause_s)
    home.resume()
    assert driver.succeed().strip() == "same worker"


@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_pools_start_promptly_with_no_head(cluster, fault):
    import joblib

    def seconds_for_a_call():
        began = time.monotonic()
        with joblib.parallel_config("tenure"):
            assert joblib.Parallel()(joblib.delayed(abs)(-it) for it in range(2)) == [0, 1]
        return time.monotonic() - began

    cluster.start(1)
    seconds_for_a_call()
    getattr(cluster.head, fault)()
    assert min(seconds_for_a_call(), seconds_for_a_call()) < 4
