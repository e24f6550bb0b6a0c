"""One store and its disk are full, for a while or beside an empty node. It belongs in `tests/store/`."""

import pytest

from support.marks import REPRODUCTION
from support.scenes.stores import add_node

pytestmark = REPRODUCTION

OPEN_CASES = {
    "test_a_task_whose_input_finds_no_room_moves[in a list]": "strain-3",
    "test_a_kept_generator_outlasts_a_full_store[full]": "strain-7",
}
EXPECTED_ERRORS = {
    "test_a_task_whose_input_finds_no_room_moves": "TaskError(ObjectStoreFullError)",
    "test_a_kept_generator_outlasts_a_full_store": "NondeterministicTaskError",
}

# Each value that it returns is held on the node n0, which has no room for another 6 MiB.
FILL = """
        import os, time
        MIB = 1 << 20

        def fill(is_full=True):
            make = tenure.remote(bytes).options(resources={"n0": 1})
            held = []
            for _ in range(17 if is_full else 1):
                held.append(make.remote(2 * MIB))
                tenure.wait(held[-1:], fetch_local=False)
            return held
"""
FULLNESS = pytest.mark.parametrize("is_full", [False, True], ids=["roomy", "full"])


@pytest.mark.parametrize("way", ["as arguments", "in a list"])
def test_a_task_whose_input_finds_no_room_moves(site, way):
    add_node(site, store_mib=16, disk_mib=24, cpus=4)
    add_node(site, store_mib=256)
    driver = site.start(f"""{FILL}
        @tenure.remote
        def total(*inputs):
            time.sleep(0.5)
            return sum(map(len, tenure.get(inputs[0]) if len(inputs) == 1 else inputs)) // MIB

        held = fill()
        inputs = [[tenure.put(os.urandom(6 * MIB)) for _ in range(3)] for _ in range(5)]
        totals = [total.remote(it) if {way == "in a list"} else total.remote(*it) for it in inputs]
        report(outcome(lambda: tenure.get(totals, timeout=90)))
        """)
    assert driver.read(120) == [18] * 5


@FULLNESS
def test_an_executors_only_worker_outlasts_a_full_store(site, is_full):
    """The call may wait or fail. The worker has not been lost, so later calls must run."""
    add_node(site, store_mib=16, disk_mib=24, cpus=2)
    driver = site.start(f"""{FILL}
        with tenure.Executor(1) as pool:
            first = pool.submit(os.getpid).result()
            held = fill({is_full})
            large = pool.submit(bytes, 8 * MIB)
            time.sleep(6)
            held.clear()
            large.exception()
            report(outcome(lambda: pool.submit(os.getpid).result() == first))
        """)
    assert driver.read(90) is True


@pytest.mark.parametrize(("patience_s", "result"), [(6, 8), (None, "ObjectLostError")])
def test_a_call_of_an_only_worker_runs_once_however_long_the_store_is_full(site, patience_s, result):
    add_node(site, store_mib=16, disk_mib=24, cpus=2)
    driver = site.start(f"""{FILL}
        import concurrent.futures
        SIZES = []

        def make(size):
            SIZES.append(size)
            return bytes(size * MIB)

        with tenure.Executor(1) as pool:
            pool.submit(make, 0).result()
            held = fill()
            large = pool.submit(make, 8)
            concurrent.futures.wait([large], {patience_s})
            held.clear()
            result = type(error).__name__ if (error := large.exception()) else len(large.result()) // MIB
            report([result, pool.submit(lambda: SIZES).result()])
        """)
    assert driver.read(150) == [result, [0, 8]]


@FULLNESS
def test_a_kept_generator_outlasts_a_full_store(site, is_full, tmp_path):
    add_node(site, store_mib=16, disk_mib=24, cpus=2)
    driver = site.start(f"""{FILL}
        @tenure.remote(keep=True)
        def draws(gate):
            yield os.urandom(100)
            while not os.path.exists(gate):
                time.sleep(0.05)
            yield os.urandom(8 * MIB)

        stream = draws.remote({str(tmp_path / "gate")!r})
        next(stream)
        held = fill({is_full})
        open({str(tmp_path / "gate")!r}, "w").close()
        time.sleep(6)
        held.clear()
        report(outcome(lambda: [len(tenure.get(it)) // MIB for it in stream]))
        """)
    assert driver.read(90) == [8]
