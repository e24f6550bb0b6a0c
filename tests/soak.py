"""Runs programs that drop their handles, under faults, and checks that the machine is then as it was.

It measures from outside the runtime, through /proc and the nodes' folders, since `tenure status` does not
see a store that only a forked child keeps. It measures while the last driver is alive and idle, because the
end of a job would hide what that job has leaked.
"""

import argparse
import asyncio
import contextlib
import importlib
import itertools
import os
import pickle
import random
import sys
import threading
import time
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from typing import NamedTuple

import psutil
from cluster import MIB, Cluster, Machine, kill_all, wait_until

import tenure
from support.clusters import own_loopback

NODES, CPUS = 3, 2
VALUE_BYTES = 4 * MIB
SETTLE_LIMIT_S = 30 + 30  # Promise 3, and the verdict on a driver that was killed last.
FAULT_PERIOD_S = 15


# The driver's side

DATA = None
of_global = tenure.remote(lambda: tenure.get(DATA)[0])
first_byte = tenure.remote(lambda value: value[0])
fail = tenure.remote(lambda _: 1 / 0)


@tenure.remote
def read_for_ever(handles):
    while True:
        handles[0].future().result()


def use_in_every_way(market, day):
    global DATA
    byte = day % 256
    DATA = market.CURVE = tenure.put(bytes([byte]) * VALUE_BYTES)
    calls = [of_global.remote(), market.price.remote(), market.parent.remote()]
    assert tenure.get(calls, timeout=120) == [byte] * 3
    assert tenure.get(first_byte.remote(pickle.loads(pickle.dumps(DATA))), timeout=120) == byte
    market.CURVE = None

    async def catch():
        with contextlib.suppress(ZeroDivisionError):
            await fail.remote(DATA)

    asyncio.run(catch())
    reading = read_for_ever.remote([DATA])
    time.sleep(random.random() / 20)
    tenure.cancel(reading)
    DATA = None


def drive(folder):
    sys.path.insert(0, str(folder))
    market = importlib.import_module("market")
    tenure.init(log_to_driver=False)
    pool = ProcessPoolExecutor(1)
    (folder / f"child{pool.submit(os.getpid).result()}").touch()
    for day in itertools.count():
        if (folder / "stop").exists():
            break
        # A child's result is lost with the node of its parent, which then runs again or fails.
        with contextlib.suppress(tenure.exceptions.OwnerLostError):
            use_in_every_way(market, day)
    global DATA
    DATA = market.CURVE = None
    (folder / "idle").write_text(str(day))
    threading.Event().wait()


MARKET = """
import tenure

CURVE = None
price = tenure.remote(lambda: tenure.get(CURVE)[0])
parent = tenure.remote(lambda: tenure.get(price.remote()))
"""


# The measurement


class Footprint(NamedTuple):
    store_mib: int
    disk_mib: int
    processes: int
    descriptors: int
    """Those of the head and the nodes themselves."""


def footprint(cluster, others):
    machines = [cluster.head, *cluster.nodes]
    processes = [process for machine in machines for process in machine.processes()]
    stores, files = {}, {}
    for process in [*processes, *others]:
        with contextlib.suppress(OSError):
            for link in Path(f"/proc/{process.pid}/fd").iterdir():
                with contextlib.suppress(OSError):
                    name, status = os.readlink(link), link.stat()
                    if "tenure-store" in name or "spill" in name:
                        (stores if "tenure-store" in name else files)[status.st_ino] = status.st_blocks * 512
    for file in cluster.folder.rglob("*"):
        with contextlib.suppress(OSError):
            files[file.stat().st_ino] = file.stat().st_blocks * 512
    descriptors = sum(machine.process.num_fds() for machine in machines)
    return Footprint(sum(stores.values()) // MIB, sum(files.values()) // MIB, len(processes), descriptors)


def limits_from(start):
    """A live job keeps a warm worker for each CPU, with its descriptors, and its links to the nodes."""
    workers = NODES * CPUS
    return Footprint(
        start.store_mib + 2 * (NODES + 1),  # Each store keeps its first block.
        start.disk_mib + VALUE_BYTES // MIB - 1,
        start.processes + NODES + workers,  # A node starts its fork server on first use.
        start.descriptors + 4 * workers + 4 * NODES * (NODES + 1),
    )


def soak(cluster, seconds, drivers, children):
    folder = cluster.folder / "job"
    folder.mkdir()
    (folder / "market.py").write_text(MARKET)
    os.environ["TENURE_ADDRESS"] = cluster.address

    def start_driver():
        name = f"driver{len(drivers)}"
        (temporary := cluster.folder / f"{name}.tmp").mkdir()
        command = ["env", f"TMPDIR={temporary}", sys.executable, __file__, f"--drive={folder}"]
        drivers.append(Machine(name, command, cluster.folder / name))
        wait_until(lambda: len(list(folder.glob("child*"))) == len(drivers), 60, "the driver to fork")
        children.extend(drivers[-1].processes()[1:])

    cluster.add_nodes(NODES, cpus=CPUS, store_bytes=256 * MIB)
    cluster.wait_for_nodes()
    start = footprint(cluster, [])
    start_driver()
    faults, end = itertools.cycle(["kill", "driver", "pause"]), time.monotonic() + seconds
    while time.monotonic() + 2 * FAULT_PERIOD_S < end:
        time.sleep(FAULT_PERIOD_S)
        drivers[-1].check_running()
        node, fault = random.choice(cluster.nodes), next(faults)
        print(f"{fault:8}{footprint(cluster, [drivers[-1].process, *children])}", flush=True)
        if fault == "driver":
            drivers[-1].process.kill()  # Its pool's process lives on.
            start_driver()
        elif fault == "pause":
            node.pause()
            time.sleep(3)
            node.resume()
        else:
            node.kill()
            node.start()
    time.sleep(max(end - time.monotonic(), 0))
    (folder / "stop").touch()
    wait_until(lambda: drivers[-1].check_running() or (folder / "idle").exists(), 150, "the driver to stop")
    limits, began = limits_from(start), time.monotonic()
    while True:
        now = footprint(cluster, [drivers[-1].process, *children])
        is_clean = all(each <= limit for each, limit in zip(now, limits, strict=True))
        if is_clean or time.monotonic() - began > SETTLE_LIMIT_S:
            break
        time.sleep(1)
    print(f"start   {start}\nlimits  {limits}\nend     {now}")
    print(f"{time.monotonic() - began:.0f} s after the last driver's {(folder / 'idle').read_text()} rounds.")
    return is_clean


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seconds", type=float, default=600)
    parser.add_argument("--drive", type=Path, help=argparse.SUPPRESS)
    options = parser.parse_args()
    if options.drive:
        drive(options.drive)
    drivers, children = [], []
    with Cluster("tenure", own_loopback()) as cluster:
        try:
            is_clean = soak(cluster, options.seconds, drivers, children)
        finally:
            kill_all(drivers)
            for child in children:
                with contextlib.suppress(psutil.NoSuchProcess):
                    child.kill()
    sys.exit(0 if is_clean else "Something has leaked.")


if __name__ == "__main__":
    main()
