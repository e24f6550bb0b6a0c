"""Measures rival designs in one build. Every answer is checked. It goes when the losers do.

    TENURE_RIVALS=pull python rivals.py scheduling          # or no-followers, no-lines
    TENURE_RIVALS=keep-input python rivals.py borrowed      # or keep-output
    TENURE_RIVALS=disk-recipes TENURE_RECIPE_BUDGET=8000000 python rivals.py total    # or finals; or no-packs

With no TENURE_RIVALS it measures the design that was kept. Add ",scaled" whenever the budget is small.
"""

from __future__ import annotations

import argparse
import contextlib
import os
import tempfile
import time
from pathlib import Path

import bench
import numpy as np
import risk
import shapes
from cluster import isolate, kill_all
from loads import Options, gauges, lineage
from loads.rig import KIB, MIB, Rig, advance, block, finish, get, identify, make, number_on, settle
from programs.rig import Size

import tenure

SHAPES = [name for name, case in shapes.BENCHMARKS.items() if hasattr(case, "__wrapped__")]
# Each parent's input, and the number and size of its children's outputs.
FAMILIES = {
    "big_input": (64 * MIB, 32, 8 * KIB),
    "big_outputs": (64 * KIB, 64, 4 * MIB),
    "level": (32 * MIB, 32, MIB),
    "outputs_overtake": (32 * MIB, 256, MIB),
}


def show(name: str, *figures: float, **named: float) -> None:
    print(
        name,
        *(f"{each:.4g}" for each in figures),
        *(f"{key}={each:.4g}" for key, each in named.items()),
        flush=True,
    )


def changed(options, **changes):
    return argparse.Namespace(**vars(options) | changes)


def run_shape(name: str, options) -> float:
    size = Size(np.random.default_rng(options.seed), options.nodes * options.cpus, options.scale)
    job = shapes.BENCHMARKS[name].__wrapped__(size)
    warm = tenure.remote(lambda names: [__import__(name) for name in names] and time.sleep(0.05))
    tenure.get([warm.remote(("shapes", *job.imports)) for _ in range(2 * size.slots)])
    start = time.perf_counter()
    answer = job.run(tenure)
    seconds = time.perf_counter() - start
    assert np.array_equal(answer, job.expected), "wrong answer"
    return seconds


def nightly(options) -> None:
    for task_ms, scale in ((2.0, 0.5), (0.2, 1.0))[options.part :][:1]:
        figures = bench.nightly(changed(options, task_ms=task_ms, scale=scale * options.scale, fault="kill"))
        show(f"nightly_{task_ms}", figures["seconds"], figures["share_of_limit"])


def scheduling(options) -> None:
    """One cluster serves them all, since starting it would take longer than most of them do."""
    with bench.running(options) as running:
        bench.running = lambda _: contextlib.nullcontext(running)
        for name in options.only or ["tasks", "latency", "chain", *SHAPES, "growth", "neighbour"]:
            if name in SHAPES:
                show(name, run_shape(name, options))
            elif name == "growth":
                figures = shapes.BENCHMARKS[name](changed(options, scale=0.1 * options.scale))
                show(name, *(each for key, each in figures.items() if key.startswith(("tasks", "arguments"))))
            else:
                show(name, *(bench.BENCHMARKS | shapes.BENCHMARKS)[name](options).values())


def downloaded(pid: int | str = "*") -> float:
    files = Path(os.environ["TENURE_DOWNLOADS"]).glob(str(pid))
    return sum(int.from_bytes(file.read_bytes(), "little") for file in files) / MIB


@tenure.remote(resources={"work": 1})
def child(table: np.ndarray, index: int, size: int) -> np.ndarray:
    return block(risk.burn(1, 2 * risk.ROUNDS_PER_MS) * 0 + int(table[index]), size)


@tenure.remote(resources={"own": 1})
def parent(lent: list, count: int, size: int) -> int:
    """It runs where its children cannot, and reads only a number that was made from each output."""
    check = identify.options(resources={"work": 1})
    return sum(get([check.remote(child.remote(lent[0], index, size)) for index in range(count)]))


def borrowed(options) -> None:
    """Seconds, the MiB that the owners' node downloaded, and the MiB that all nodes did."""
    with Rig(Options(nodes=options.nodes, cpus=options.cpus)) as rig:
        (home,) = rig.start(1, resources={"own": 1000}, store_bytes=4096 * MIB)
        rig.start(options.nodes - 1, resources={"work": 1000}, store_bytes=4096 * MIB)

        def families(input_bytes, count, size):
            tables = [tenure.put(block(first, input_bytes)) for first in range(8)]
            start = time.perf_counter()
            sums = get([parent.remote([table], count, size) for table in tables])
            assert sums == [sum(range(first, first + count)) for first in range(8)], "wrong answer"
            return time.perf_counter() - start

        families(64 * KIB, 64, MIB)
        for name in [*FAMILIES, "ensemble"]:
            rig.wait_until_empty()
            before = downloaded(home.process.pid), downloaded()
            seconds = families(*FAMILIES[name]) if name in FAMILIES else run_shape(name, options)
            show(name, seconds, downloaded(home.process.pid) - before[0], downloaded() - before[1])


def night(name: str, build, options) -> None:
    """Builds a lineage, kills every node, and reads an early result and then the total."""
    with Rig(Options(nodes=options.nodes, cpus=options.cpus)) as rig:
        nodes, start = rig.start(), time.perf_counter()
        reads = build()
        seconds = time.perf_counter() - start
        time.sleep(1)
        figures = {"s": seconds, "heap": rig.recorder.peaks()["peak_driver_mib"]}
        figures |= {"disk": gauges.driver().disk_bytes / MIB, "moved": downloaded(os.getpid())}
        kill_all(nodes)
        rig.start()
        figures |= {
            when: bench.timed(read, True) for when, read in zip(("early", "total"), reads, strict=True)
        }
        figures |= {
            "rebuilt": rig.total("tasks_rebuilt_total"),
            "heap2": rig.recorder.peaks()["peak_driver_mib"],
        }
        del reads
        show(name, **figures, left=settle(lambda: gauges.driver().disk_bytes, MIB, 5) / MIB)


def total(options) -> None:
    def build():
        waves = int(400 * options.scale)
        groups = lineage.run_waves(
            waves, options.seed, lambda wave, ends, so_far: [ends[0], so_far] * (wave < 8)
        )
        return [
            lambda held=held: all(number_on(get(each)) == number for each, number in held) for held in groups
        ]

    night("total", build, options)


def finals(options) -> None:
    """Chains with the nightly job's lengths and sizes, whose ends are all held."""

    def build():
        ends, numbers = [], []
        for first, chain in enumerate(
            risk.plan(options.seed, int(12_800 * options.scale), 0, 200 * MIB).scenarios
        ):
            state = make.remote(first, chain.state_bytes)
            for _ in chain.steps:
                state = advance.remote(state)
            ends.append(state)
            numbers.append(first + len(chain.steps))
            if first % 256 == 0:
                finish(ends[-1280:-1024] or ends[:1])
        finish(ends)
        return [
            lambda n=n: get([identify.remote(end) for end in ends[:n]]) == numbers[:n]
            for n in (16, len(ends))
        ]

    night("finals", build, options)


def main() -> None:
    cases = {case.__name__: case for case in (nightly, scheduling, borrowed, total, finals)}
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("case", choices=cases)
    parser.add_argument("only", nargs="*", help="scheduling: only these benchmarks and shapes")
    parser.add_argument("--part", type=int, default=0, help="nightly: 0 has steps of 2 ms, and 1 of 0.2 ms")
    parser.add_argument("--seed", type=int, default=int(time.time()))
    parser.add_argument("--scale", type=float, default=1.0)
    parser.add_argument("--nodes", type=int, default=max(2, bench.CORES // 4))
    parser.add_argument("--fault", default="none", help="for tail")
    parser.set_defaults(runtime="tenure", cpus=4, address=None, largest_mib=200, timeout=60)
    options = parser.parse_args()
    isolate()
    os.environ["PYTHONPATH"] = str(Path(__file__).resolve().parent)
    with tempfile.TemporaryDirectory() as folder:
        os.environ["TMPDIR"] = folder
        if options.case not in ("nightly", "scheduling"):
            os.environ["TENURE_DOWNLOADS"] = tempfile.mkdtemp(dir=folder)
        cases[options.case](options)


if __name__ == "__main__":
    main()
