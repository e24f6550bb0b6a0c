"""What second copies cost a job whose driver has 1 Gbit/s.

    python kept_results.py [SHAPE ...] [--scale X]

Six nodes of one CPU run each shape with plain arrays, and with objects that hold one, which are kept. Each
figure is the median of three runs. It needs root, iproute2, nftables, 4 CPUs and 10 GB of memory.

chains   20 chains of ten results of 10 MB. Only the next step reads each, so few have to be copied.
held     60 results of 10 MB, which the driver holds. Each has to be copied.
small    5,000 results of 8 kB, which the driver holds. Each has to be copied to the driver.
"""

import argparse
import statistics
import sys
import time
from collections.abc import Callable
from pathlib import Path

import numpy as np
from scale.sandbox import GIB, Site, report, run_sandboxed

import tenure

MB = 1_000_000


class Kept:
    def __init__(self, array: np.ndarray) -> None:
        self.array = array

    def __getitem__(self, _: int) -> np.ndarray:
        return self.array


def plain(array: np.ndarray) -> tuple[np.ndarray]:
    return (array,)


Wrap = Callable[[np.ndarray], Kept | tuple[np.ndarray]]


def chains(wrap: Wrap, scale: float) -> tuple[int, int]:
    """Like each shape, it returns how many results it has made, and their size."""
    first = tenure.remote(lambda number: wrap(np.full(10 * MB // 8, float(number))))
    step = tenure.remote(lambda value: wrap(value[0] + 1))
    ends = tenure.remote(lambda value: (float(value[0][0]), float(value[0][-1])))
    count, outputs = max(1, round(20 * scale)), []
    for number in range(count):
        value = first.remote(number)
        for _ in range(9):
            value = step.remote(value)
        outputs.append(ends.remote(value))
    del value
    assert tenure.get(outputs) == [(number + 9, number + 9) for number in range(count)]
    return 10 * count, 10 * MB


def make_and_hold(wrap: Wrap, count: int, size: int) -> tuple[int, int]:
    make = tenure.remote(lambda number: wrap(np.full(size // 8, float(number))))
    results = [make.remote(number) for number in range(count)]
    tenure.wait(results, num_returns=count, fetch_local=False)
    assert tenure.get(tenure.remote(lambda value: float(value[0][-1])).remote(results[-1])) == count - 1
    return count, size


SHAPES: dict[str, Callable[[Wrap, float], tuple[int, int]]] = {
    "chains": chains,
    "held": lambda wrap, scale: make_and_hold(wrap, max(1, round(60 * scale)), 10 * MB),
    "small": lambda wrap, scale: make_and_hold(wrap, max(1, round(5000 * scale)), 8000),
}


def measure(site: Site, shape: str, wrap: Wrap, scale: float) -> tuple[float, float]:
    """Results a second, and the share of their bytes that the driver has received meanwhile."""
    start, received = time.monotonic(), site.received_bytes()
    count, size = SHAPES[shape](wrap, scale)
    return count / (time.monotonic() - start), (site.received_bytes() - received) / (count * size)


def compare(shape: str, scale: float) -> str:
    site = Site(nodes=6, cpus=1, store_bytes=GIB, link_mbit=1000)
    SHAPES[shape](plain, scale)  # Starts the workers.
    plain_rate = statistics.median(measure(site, shape, plain, scale)[0] for _ in range(3))
    rates, shares = zip(*(measure(site, shape, Kept, scale) for _ in range(3)), strict=True)
    rate, share = statistics.median(rates), statistics.median(shares)
    return (
        f"{rate:.0f} results/s ({min(rates):.0f} to {max(rates):.0f}), {rate / plain_rate:.0%} of plain "
        f"data's {plain_rate:.0f}; {share:.0%} of the bytes went to the driver"
    )


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("shapes", nargs="*", metavar="SHAPE", help="default: all")
    parser.add_argument("--scale", type=float, default=1.0, help="multiplies the number of results")
    parser.add_argument("--inside", help=argparse.SUPPRESS)
    arguments = parser.parse_args()
    if unknown := [shape for shape in arguments.shapes if shape not in SHAPES]:
        parser.error(f"no such shape: {', '.join(unknown)}")
    if arguments.scale <= 0:
        parser.error("the scale must be above 0")
    if arguments.inside:
        report(True, compare(arguments.inside, arguments.scale))

    have_all_run = True
    for shape in arguments.shapes or SHAPES:
        command = [str(Path(__file__).resolve()), f"--scale={arguments.scale}", f"--inside={shape}"]
        has_run, figure = run_sandboxed(command, 600 * max(1, arguments.scale))
        print(f"{'ok  ' if has_run else 'FAIL'} {shape}: {figure}.", flush=True)
        have_all_run &= has_run
    return 0 if have_all_run else 1


if __name__ == "__main__":
    sys.exit(main())
