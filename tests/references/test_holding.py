"""Results that are lost though their owner lives, and memory that is kept though nothing holds it."""

import contextlib
import json
import os
import signal
import sys
import textwrap
import time
from pathlib import Path

import pytest
from cluster import MIB

from support.marks import REPRODUCTION
from support.sites import PRELUDE, UNSHARE, Driver

pytestmark = REPRODUCTION

RECLAIM_LIMIT_S = 30 + 8  # Promise 3, and time for a busy machine to report.


def cases(name):
    return pytest.mark.parametrize("is_triggered", [True, False], ids=[name, "control"])


def stored_bytes(site):
    nodes = json.loads(site.tenure("status", "--json").stdout)["nodes"]
    return sum(node["store_bytes"] for node in nodes if node["alive"])


def restart(site, node):
    node.kill()
    node.start()
    site.cluster.wait_for_nodes()


# Promise 1


@cases("quotes_differ")
def test_a_deterministic_result_outlives_its_node_though_its_input_is_unverified(site, is_triggered):
    """It raises `NondeterministicTaskError` instead, which blames the deterministic task.

    The input is rebuilt with another value, as `verify=False` allows, and the result is then rebuilt from that.
    """
    (node,) = site.add_nodes(1)
    driver = site.start(f"""
        import numpy as np

        @tenure.remote(verify=False)
        def fetch_quotes():
            return np.random.default_rng(None if {is_triggered} else 7).random(100_000)

        @tenure.remote
        def price(quotes):
            return quotes * 2

        @tenure.remote
        def total(prices):
            return float(prices.sum())

        prices = price.remote(fetch_quotes.remote())
        report(tenure.get(total.remote(prices), timeout=60))
        pause()
        report(outcome(lambda: float(tenure.get(prices, timeout=60).sum())))
    """)
    before = driver.read()
    restart(site, node)
    driver.go_on()
    assert driver.read() == before, driver.output()


@cases("loaded_once")
def test_a_result_outlives_the_owner_of_a_handle_that_its_worker_had_loaded_earlier(site, is_triggered):
    """Only the task that called `pickle.loads` keeps its result. The later ones raise `OwnerLostError`.

    They are taken for tasks that read nothing, so they are given recipes, which cannot run once the lender has ended.
    """
    (node,) = site.add_nodes(1)
    name = site.root / "name"
    lender = site.start(f"""
        import pathlib, pickle
        import numpy as np

        curve = tenure.put(np.arange(100_000.0))
        pathlib.Path({str(name)!r}).write_bytes(pickle.dumps(curve))
        report("shared")
        pause()
    """)
    lender.read()
    site.write("home/job/market.py", f"""
        import functools, pickle

        {"@functools.cache" if is_triggered else ""}
        def handle_of(name):
            return pickle.loads(name)
    """)  # fmt: skip
    driver = site.start(f"""
        import pathlib
        import market

        @tenure.remote
        def scale(name, factor):
            return tenure.get(market.handle_of(name)) * factor

        @tenure.remote
        def second(values):
            return float(values[1])

        name = pathlib.Path({str(name)!r}).read_bytes()
        results = [scale.remote(name, factor) for factor in range(6)]
        report(tenure.get([second.remote(each) for each in results], timeout=60))
        pause()
        report([outcome(lambda: float(tenure.get(each, timeout=20)[1])) for each in results])
    """)
    assert driver.read() == [0, 1, 2, 3, 4, 5]
    lender.go_on()
    lender.finish()
    restart(site, node)
    driver.go_on()
    assert driver.read() == [0, 1, 2, 3, 4, 5]


# A store is full only of held results


def start_with_small_disk(site, script):
    """A driver with a store of 128 MiB, and a disk of 300 MiB."""
    disk, folder = site.root / "disk", site.root / "small"
    disk.mkdir()
    start = "tenure.init(object_store_memory=128 << 20)\n"
    file = site.write("home/job/small.py", PRELUDE + start + textwrap.dedent(script))
    mount = f'mount -t tmpfs -o size=300m disk {disk} && exec "$@"'
    command = ["env", f"TENURE_ADDRESS={site.cluster.address}", f"TMPDIR={disk}"]
    command += [*UNSHARE, "--mount", "sh", "-c", mount, "sh", sys.executable, file, folder]
    site.drivers.append(Driver("small", command, folder))
    return site.drivers[-1]


@cases("beside_the_next_step")
def test_a_chain_whose_steps_are_each_summarised_does_not_keep_all_its_arguments(site, is_triggered):
    """Every step's argument stays on the driver's disk, until a call raises `ObjectStoreFullError`.

    A state's weight is halved while it has two readers, and never restored, so its lineage is never cut.
    """
    site.add_nodes(2, cpus=2)
    driver = start_with_small_disk(site, f"""
        import numpy as np

        @tenure.remote
        def update(state, batch):
            return state + batch[0]

        @tenure.remote
        def summarise(state):
            time.sleep(0.08)
            return int(state[0])

        def run_batches():
            state = tenure.put(np.zeros(1 << 20))  # 8 MiB
            for step in range(250):
                summary = summarise.remote(state)
                if not {is_triggered}:
                    tenure.wait([summary])
                state = update.remote(state, np.ones(1 << 19))  # 4 MiB
                assert tenure.get(summary, timeout=60) == step
            return "done"

        report(outcome(run_batches))
    """)  # fmt: skip
    assert driver.read() == "done", driver.output()


@cases("no_head")
def test_a_job_that_pickles_and_drops_its_handles_carries_on_without_a_head(site, is_triggered):
    """A call raises `ObjectStoreFullError` instead, though the job holds one value of 8 MiB at a time.

    Each dropped result is kept for its name, with its recipe, and the recipe's argument is in no budget.
    """
    site.add_nodes(2)
    driver = start_with_small_disk(site, """
        import pickle
        import numpy as np

        @tenure.remote
        def bump(values):
            return values + 1

        def run_batches():
            for batch in range(150):
                result = bump.remote(np.full(1 << 20, batch))
                pickle.dumps(result)
                assert tenure.get(result, timeout=60)[0] == batch + 1
                time.sleep(0.05)
            return "done"

        report(tenure.get([bump.remote(each) for each in range(20)], timeout=60)[0])
        pause()
        time.sleep(6)
        report(outcome(run_batches))
    """)  # fmt: skip
    driver.read()
    if is_triggered:
        site.cluster.head.kill()
    driver.go_on()
    assert driver.read() == "done", driver.output()


# Promise 3


@cases("in_a_module")
def test_the_values_that_a_modules_variable_used_to_hold_are_reclaimed(site, is_triggered):
    """Every day's value stays in shared memory until the job ends, and so do every day's workers.

    Each value starts workers of its own, which hold its handle. A worker that holds a handle is never retired.
    """
    (node,) = site.add_nodes(1, cpus=2)
    site.write("home/job/market.py", "CURVE = None")
    driver = site.start(f"""
        import numpy as np
        import market

        @tenure.remote
        def from_module():
            return int(tenure.get(market.CURVE)[0])

        @tenure.remote
        def from_argument(curve):
            return int(curve[0])

        for day in range(30):
            market.CURVE = tenure.put(np.full(1 << 19, day))  # 4 MiB
            call = from_module.remote if {is_triggered} else lambda: from_argument.remote(market.CURVE)
            assert tenure.get([call() for _ in range(4)], timeout=60) == [day] * 4
        report("done")
        pause()
    """)
    driver.read()
    is_reclaimed = site.watch(lambda: stored_bytes(site) < 20 * MIB, RECLAIM_LIMIT_S)
    assert is_reclaimed, (
        f"{stored_bytes(site) // MIB} MiB are stored, and the node has {len(node.processes())} processes"
    )


@cases("in_a_global")
def test_the_values_of_a_global_that_the_script_has_deleted_are_reclaimed(site, is_triggered):
    """They stay until the function that mentioned the global is called again, which may be never."""
    site.add_nodes(1)
    driver = site.start(f"""
        import gc
        import numpy as np

        @tenure.remote
        def simulate(seed):
            return np.full(1 << 20, seed)

        @tenure.remote
        def from_global():
            return sum(int(each[0]) for each in tenure.get(paths))

        @tenure.remote
        def from_argument(paths):
            return sum(int(each[0]) for each in tenure.get(paths))

        paths = [simulate.remote(seed) for seed in range(8)]
        report(tenure.get(from_global.remote() if {is_triggered} else from_argument.remote(paths), timeout=60))
        paths.clear()
        del paths
        gc.collect()
        time.sleep(1.5)
        report("deleted")
        pause()
    """)
    assert driver.read() == 28
    driver.read()
    assert site.watch(lambda: stored_bytes(site) < MIB, RECLAIM_LIMIT_S), f"{stored_bytes(site) // MIB} MiB"


@cases("long_task_follows")
def test_a_finished_tasks_globals_do_not_hold_a_value_during_the_workers_next_task(site, is_triggered):
    """The worker holds the handle until its next task has ended, however long that takes.

    The function's copy of the script's globals is in a cycle, and a worker collects garbage only between tasks.
    """
    site.add_nodes(1)
    driver = site.start(f"""
        import numpy as np

        def total():
            return float(tenure.get(CURVE).sum())

        @tenure.remote
        def price():
            import gc; gc.collect()  # Otherwise a collection of young objects may happen to free the cycle.
            return total()

        @tenure.remote
        def simulate(seconds):
            values, end = np.ones(100_000), time.monotonic() + seconds
            while time.monotonic() < end:
                values = np.sqrt(values + 1)
                time.sleep(0.01)

        CURVE = tenure.put(np.ones(8 << 20))
        tenure.get(price.remote(), timeout=60)
        del CURVE, price
        import gc; gc.collect()
        running = simulate.remote(80 if {is_triggered} else 0)
        time.sleep(1.5)
        report("dropped")
        pause()
    """)
    driver.read()
    assert site.watch(lambda: stored_bytes(site) < MIB, RECLAIM_LIMIT_S), f"{stored_bytes(site) // MIB} MiB"


def store_bytes_kept_by(pid):
    sizes = [0]
    for link in Path(f"/proc/{pid}/fd").iterdir():
        with contextlib.suppress(OSError):
            if "tenure-store" in os.readlink(link):
                sizes.append(link.stat().st_blocks * 512)
    return max(sizes)


@cases("pool_after_init")
def test_a_killed_drivers_values_are_reclaimed_though_it_had_forked_a_pool(site, is_triggered):
    """The pool's process keeps the driver's whole store in memory for as long as it lives, which is for ever.

    It was forked before there was any value, so it has no handle and no view.
    """
    site.add_nodes(1)
    driver = site.start(f"""
        from concurrent.futures import ProcessPoolExecutor
        import numpy as np

        if {is_triggered}:
            tenure.init()
        pool = ProcessPoolExecutor(1)
        child = pool.submit(os.getpid).result()
        values = [tenure.put(np.ones(10 << 20)) for _ in range(3)]
        report(child)
        pause()
    """)
    child = driver.read()
    try:
        driver.process.kill()
        is_reclaimed = site.watch(lambda: store_bytes_kept_by(child) < 16 * MIB, RECLAIM_LIMIT_S)
        assert is_reclaimed, f"{store_bytes_kept_by(child) // MIB} MiB"
    finally:
        os.kill(child, signal.SIGKILL)


@cases("future")
def test_cancelled_tasks_that_were_reading_leave_no_value_in_memory(site, is_triggered):
    """A few values stay pinned for as long as the worker lives, though their results have been freed.

    An interrupt inside `future()` loses the request's entry, so nobody ends the pin that comes with its answer.
    """
    site.add_nodes(1)
    driver = site.start(f"""
        import random
        import numpy as np

        @tenure.remote
        def read_for_ever(handles):
            while True:
                handles[0].future().result() if {is_triggered} else tenure.get(handles[0])

        tenure.init(log_to_driver=False)
        for _ in range(2500):
            task = read_for_ever.remote([tenure.put(np.ones(1 << 17))])
            time.sleep(0.004 + random.random() * 0.004)
            tenure.cancel(task)
        del task
        report("cancelled")
        pause()
    """)
    driver.read()
    assert site.watch(lambda: stored_bytes(site) < MIB, RECLAIM_LIMIT_S), f"{stored_bytes(site) // MIB} MiB"


# Promise 4


@pytest.mark.parametrize("fault", ["silent", "killed_with_no_head"])
@pytest.mark.parametrize("count", [600, 1], ids=["many", "control"])
def test_a_pickled_list_of_a_dead_owners_handles_fails_in_time(site, fault, count):
    """`pickle.loads` takes 50 ms more for each handle, after the first has waited 6 or 8 s.

    That ends at the verdict, after 19 s. With no head it has no limit, and 600 handles take 38 s.
    """
    site.add_nodes(3)
    names = site.root / "names"
    owner = site.start(f"""
        import pathlib, pickle

        values = [tenure.put(each) for each in range({count})]
        pathlib.Path({str(names)!r}).write_bytes(pickle.dumps(values))
        report("shared")
        pause()
    """)
    owner.read()
    reader = site.start(f"""
        import pathlib, pickle

        report(run(abs, -1))
        pause()
        began = time.monotonic()
        try:
            tenure.get(pickle.loads(pathlib.Path({str(names)!r}).read_bytes()))
        except tenure.exceptions.OwnerLostError:
            report(time.monotonic() - began)
    """)
    reader.read()
    if fault == "silent":
        owner.pause()
    else:
        site.cluster.head.kill()
        owner.kill()
    reader.go_on()
    assert reader.read() < 10 + 2


@pytest.mark.parametrize("way", ["await", "as_completed", "get"], ids=["await", "as_completed", "control"])
def test_a_task_that_has_lent_its_licence_hears_of_a_dead_owner_in_time(site, way):
    """It hears after 15 s with `as_completed` and 25 s with `await`, where `get` takes 6 s.

    Only a failed `get` is let go on at once. The other ways wait for 10 s, each time, to have the licence back.
    """
    site.add_nodes(1, cpus=2, resources={"licence": 1})
    owners_node, _ = site.add_nodes(2)
    driver = site.start(f"""
        import asyncio

        @tenure.remote(resources={{"nowhere": 1}})
        def slow():
            pass

        @tenure.remote(resources={{"{owners_node.name}": 1}})
        def make_handle():
            return slow.remote()

        @tenure.remote(resources={{"licence": 1}})
        def calibrate():
            for _ in range(600):
                time.sleep(0.1)

        async def gather(handles):
            await asyncio.gather(*handles)

        @tenure.remote(resources={{"licence": 1}})
        def read(handles, way):
            handles = [calibrate.remote(), *handles]
            try:
                if way == "await":
                    asyncio.run(gather(handles))
                elif way == "as_completed":
                    tenure.get(next(tenure.as_completed(handles)))
                else:
                    tenure.get(handles)
            except tenure.exceptions.OwnerLostError:
                return time.time()

        reading = read.remote([tenure.get(make_handle.remote(), timeout=60)], {way!r})
        time.sleep(4)
        report("reading")
        report(tenure.get(reading, timeout=70))
    """)
    driver.read()
    owners_node.pause()
    died = time.time()
    assert driver.read() - died < 10 + 2


OPEN_CASES = {
    "test_a_finished_tasks_globals_do_not_hold_a_value_during_the_workers_next_task[long_task_follows]": "R68",
}
