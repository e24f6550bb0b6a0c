"""A job on a package that holds much reference data, in multiples of the least time that it could take.

    python reference_data.py --nodes 8 --cpus 4
    python reference_data.py --constant               # The data is declared constant.
    TENURE_WATCH_PAGES=0 python reference_data.py     # As in a container, where userfaultfd is forbidden.

The least time is the CPU time of the tasks, divided by the CPUs. `first_call_s` is how long it takes,
before that, until every worker has imported and checked the package. It prints one line of JSON.
"""

from __future__ import annotations

import argparse
import importlib
import json
import sys
import tempfile
import time
from pathlib import Path

from cluster import Cluster, isolate

MODEL = """
import dataclasses, datetime, time

@dataclasses.dataclass
class Bond:
    name: str
    coupon: float
    maturity: datetime.date

BONDS = [Bond(f"bond{{n}}", n % 97 / 8, datetime.date(2030 + n % 30, 6, 1)) for n in range({objects})]

def price(number, work_s):
    start, bond = time.thread_time(), BONDS[number * 7919 % len(BONDS)]
    while (spent_s := time.thread_time() - start) < work_s:
        sum(range(200))
    return bond.coupon * (bond.maturity.year - 2029), spent_s
"""
WARMING_S = 0.3


def measure(options, folder: Path) -> dict:
    (folder / "inhouse").mkdir()
    (folder / "inhouse/__init__.py").write_text(MODEL.format(objects=options.objects))
    sys.path.insert(0, str(folder))
    start = time.perf_counter()
    model = importlib.import_module("inhouse")
    import_s, cpus = time.perf_counter() - start, options.nodes * options.cpus
    with Cluster("tenure") as cluster:
        cluster.add_nodes(options.nodes, cpus=options.cpus)
        rt = cluster.connect()
        if options.constant:
            rt.constant("inhouse.BONDS")
        nap, price = rt.remote(time.sleep), rt.remote(model.price)
        rt.get([nap.remote(WARMING_S) for _ in range(cpus)])  # starts the workers
        start = time.perf_counter()
        rt.get([price.remote(0, WARMING_S) for _ in range(cpus)])
        first_call_s, numbers = time.perf_counter() - start - WARMING_S, range(options.tasks_each * cpus)

        start, start_of_cpu = time.perf_counter(), time.thread_time()
        handles = [price.remote(it, options.work_ms / 1000) for it in numbers]
        call_us = (time.thread_time() - start_of_cpu) / len(numbers) * 1e6
        prices, times = zip(*rt.get(handles), strict=True)
        job_s = time.perf_counter() - start
    assert list(prices) == [model.price(it, 0)[0] for it in numbers]
    figures = {"import_s": import_s, "first_call_s": first_call_s, "call_us": call_us, "job_s": job_s}
    return figures | {"times_its_limit": job_s * cpus / sum(times)}


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--nodes", type=int, default=8)
    parser.add_argument("--cpus", type=int, default=4, help="of each node")
    parser.add_argument("--objects", type=int, default=50_000)
    parser.add_argument("--tasks-each", type=int, default=1000, help="for each CPU")
    parser.add_argument("--work-ms", type=float, default=2)
    parser.add_argument("--constant", action="store_true")
    options = parser.parse_args()
    isolate()
    with tempfile.TemporaryDirectory() as folder:
        figures = measure(options, Path(folder))
    print(json.dumps(vars(options) | {name: round(value, 2) for name, value in figures.items()}))


if __name__ == "__main__":
    main()
