"""The speed of `f.map` and `Executor.map`, and what `per_worker` saves. It exits with 1 if a goal is missed.

    python batches.py [CASE ...] [--nodes N] [--cpus C] [--scale X]

rate       Small items a second, from `map` to the last value. The goal is 2 million for numbers.
memory     A million trades in 100 scenarios, all held, summed and read. The goal is 2 GB in the driver.
uneven     The share of the CPUs' time that is used, when a few items are far slower than the rest.
routing    16 objects that take a second to build, against a run with no repeated builds. The goal is 1.2.
quantlib   The same for the book of examples/quantlib_book.py, against one task for each scenario.
executor   `Executor.map` against `ProcessPoolExecutor.map`.

`uneven` and `routing` sleep instead of computing, so they may be given more CPUs than the machine has.
"""

import argparse
import operator
import random
import statistics
import sys
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import Executor, ProcessPoolExecutor
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np
from cluster import Cluster

import tenure


@dataclass
class Trade:
    notional: float
    rate: float


class Row(NamedTuple):
    notional: float
    rate: float


def seconds_for(action: Callable[[], object], runs: int = 1) -> list[float]:
    times = []
    for _ in range(runs):
        began = time.perf_counter()
        action()
        times.append(time.perf_counter() - began)
    return times


def run_map(function: Any, items: Any) -> None:
    assert len(tenure.get(function.map(items))) == len(items)


def rate(cpus: int, scale: float) -> bool:
    count, is_met = int(2_000_000 * scale), True
    kinds: dict[str, tuple[Any, Any]] = {
        "range": (lambda it: it * 0.5, range(count)),
        "floats": (lambda it: it * 0.5, [random.random() for _ in range(count)]),
        "tuples": (lambda it: it[0] * it[1], [(float(it), 0.5, "EUR") for it in range(count)]),
        "array": (lambda it: float(it) * 0.5, np.arange(float(count))),
        "NumPy scalars out": (np.sqrt, range(count // 10)),
        "named tuples": (lambda it: it.notional * it.rate, [Row(it, 0.5) for it in range(count // 10)]),
        "dataclasses": (lambda it: it.notional * it.rate, [Trade(it, 0.5) for it in range(count // 10)]),
        "1,000 floats": (lambda it: it * 0.5, [random.random() for _ in range(1_000)]),
    }
    for kind, (function, items) in kinds.items():
        rates = [
            len(items) / it / 1e6 for it in seconds_for(partial(run_map, tenure.remote(function), items), 5)
        ]
        print(f"rate, {kind}: {' '.join(f'{it:.2f}' for it in rates)} million items a second")
        is_met &= kind not in ("range", "floats") or min(rates) >= 2
    return is_met


def memory(cpus: int, scale: float) -> bool:
    trades = [(f"T{it:07}", 1e6 * random.random(), random.random()) for it in range(int(1_000_000 * scale))]
    price = tenure.remote(lambda trade, shift: trade[1] * (trade[2] + shift))
    began = time.perf_counter()
    batches = [price.map(trades, shift=it / 100) for it in range(100)]
    totals = tenure.get([it.reduce(operator.add) for it in batches])
    summed_s, summed_gb = time.perf_counter() - began, peak_gb()
    most_gb = summed_gb
    for batch, total in zip(batches, totals, strict=True):
        assert np.isclose(sum(batch.values()), total)
        most_gb = max(most_gb, resident_gb())
    print(
        f"memory: summed in {summed_s:.1f} s with {summed_gb:.2f} GB in the driver, and all read by "
        f"{time.perf_counter() - began:.1f} s with {most_gb:.2f} GB, its store included "
        f"({peak_gb():.2f} if each of its mappings counts)"
    )
    return most_gb <= 2


def peak_gb() -> float:
    return int(Path("/proc/self/status").read_text().partition("VmHWM:")[2].split()[0]) * 1024 / 1e9


def resident_gb() -> float:
    """The kernel's own figure counts a page of the store once for each mapping that has touched it."""
    total_kb, is_store = 0, False
    for line in Path("/proc/self/smaps").read_text().splitlines():
        if not (field := line.split()[0]).endswith(":"):
            is_store = "tenure-store" in line
        elif field == ("Pss:" if is_store else "Rss:"):
            total_kb += int(line.split()[1])
    return total_kb * 1024 / 1e9


def pause(seconds: float, model: object = None) -> float:
    if seconds:
        time.sleep(seconds)
    return seconds


def uneven(cpus: int, scale: float) -> bool:
    count, total_s, generator = 100_000, 10 * cpus * scale, random.Random(1)
    slow, quick = [0.1] * int(10 * total_s), [0.0] * (count // 2)
    heavy_tailed = [min(generator.paretovariate(1.2), 100) for _ in range(int(50 * total_s))]
    shapes = {
        "slow ones first": slow + quick + quick,
        "slow ones in the middle": quick + slow + quick,
        "slow ones last": quick + quick + slow,
        "slow ones scattered": generator.sample(slow + quick + quick, len(slow) + count),
        "sorted, heavy tail": sorted(map((total_s / sum(heavy_tailed)).__mul__, heavy_tailed)),
        "even": slow,
    }
    shares = []
    for shape, items in shapes.items():
        [seconds] = seconds_for(partial(run_map, tenure.remote(pause), items))
        shares.append(sum(items) / cpus / seconds)
        print(f"uneven, {shape}: {seconds:.2f} s, {shares[-1]:.2f} of the CPUs' time")
    return min(shares) >= 0.85


def routing(cpus: int, scale: float) -> bool:
    objects, build_s, items = 16, 1.0, [0.005] * int(200 * scale)
    price, (work_s,) = tenure.remote(pause), seconds_for(lambda: list(map(pause, items)))
    ways: dict[str, Callable[[list[Any]], list[Any]]] = {
        "map and reduce": lambda models: [price.map(items, model=it).reduce(max) for it in models],
        "tasks, by object": lambda models: [price.remote(it, model) for model in models for it in items],
        "tasks, by item": lambda models: [price.remote(it, model) for it in items for model in models],
    }
    ratios = []
    for way, submit in ways.items():
        began = time.perf_counter()
        tenure.get(submit([tenure.per_worker(pause, build_s) for _ in range(objects)]))
        ratios.append((time.perf_counter() - began) / (objects * (build_s + work_s) / cpus))
        print(f"routing, {way}: {ratios[-1]:.2f} times a run with no repeated builds")
    return max(ratios) <= 1.2


def quantlib(cpus: int, scale: float) -> bool:
    sys.path.append(str(Path(__file__).parents[1] / "examples"))
    import quantlib_book as example

    def build_and_price(shift: float) -> list[float]:
        model = example.calibrate(shift)
        return [example.price(it, model) for it in book]

    def routed() -> None:
        models = [tenure.per_worker(example.calibrate, it) for it in shifts]
        assert tenure.get([price.map(book, model=it) for it in models]) == expected

    with tempfile.TemporaryDirectory() as folder:
        book = example.read_book(Path(folder, "book.parquet"), int(300 * scale))
    tenure.setup(example.set_valuation_date, example.VALUATION_DATE)
    shifts, price, whole = (
        [it / 1e3 for it in range(-8, 8)],
        *map(tenure.remote, (example.price, build_and_price)),
    )
    expected, ratios = tenure.get(whole.map(shifts)), []
    for _ in range(3):
        [least_s], [routed_s] = seconds_for(partial(run_map, whole, shifts)), seconds_for(routed)
        ratios.append(routed_s / least_s)
        print(f"quantlib: {routed_s:.2f} s, {ratios[-1]:.2f} times a run with no repeated builds")
    return statistics.median(ratios) <= 1.2


def executor(cpus: int, scale: float) -> bool:
    def run(pool: Executor, items: list[float], chunksize: int) -> None:
        assert list(pool.map(pause, items, chunksize=chunksize)) == items

    cases = {
        "20,000 empty calls": ([0.0] * 20_000, 1),
        "100,000 with chunksize=1000": ([0.0] * 100_000, 1_000),
        "calls of 1 ms": ([0.001] * 1_000 * cpus, 1),
        "slow ones in the middle": ([0.0] * 5_000 + [0.1] * 10 * cpus + [0.0] * 5_000, 1),
        "100 empty calls": ([0.0] * 100, 1),
    }
    is_met = True
    with ProcessPoolExecutor(cpus) as standard, tenure.Executor(cpus) as ours:
        for case, arguments in cases.items():
            theirs_s, ours_s = (
                statistics.median(seconds_for(partial(run, it, *arguments), 3)) for it in (standard, ours)
            )
            print(f"executor, {case}: {ours_s:.3f} s, and {theirs_s:.3f} s with the standard pool")
            is_met &= ours_s <= 1.1 * theirs_s
    return is_met


CASES = {it.__name__: it for it in (memory, rate, uneven, routing, executor, quantlib)}


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("cases", nargs="*", metavar="CASE", default=list(CASES))
    parser.add_argument("--nodes", type=int, default=2)
    parser.add_argument("--cpus", type=int, default=2, help="of each node")
    parser.add_argument("--scale", type=float, default=1)
    options = parser.parse_args()
    with Cluster("tenure") as cluster:
        cluster.add_nodes(options.nodes, cpus=options.cpus)
        cluster.connect()
        cpus = options.nodes * options.cpus
        run_map(tenure.remote(pause), [0.2] * 2 * cpus)
        outcomes = [CASES[it](cpus, options.scale) for it in options.cases]
    return 0 if all(outcomes) else 1


if __name__ == "__main__":
    sys.exit(main())
