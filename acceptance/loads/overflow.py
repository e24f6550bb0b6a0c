"""More than fits in the stores: too many tasks, too many held results, a greedy neighbour, awkward sizes."""

from __future__ import annotations

import math
import multiprocessing
import os
import random
import time
from pathlib import Path

import numpy as np
import tenure
from cluster import wait_until

from loads.case import Figures, Options, case
from loads.rig import GIB, KIB, MIB, PATIENCE_S, Gate, Rig, advance, block, finish, get, identify, make, number_of, settle, timed

DEPTH, STATE_BYTES = 50, 64 * KIB


@case(at_most={"spilled_mib": 0, "peak_share_of_stores": 0.5})
def flood(options: Options) -> Figures:
    """A million tasks are submitted before any can run: once chain by chain, and once step by step."""
    chains, store_bytes = options.scaled(1_000_000 // DEPTH), 64 * MIB
    first = tenure.remote(lambda number, _opening: block(number, STATE_BYTES))

    def submit(numbers: range, opening) -> list:
        states = [first.remote(number, opening) for number in numbers]
        for _ in range(DEPTH - 2):
            states = [advance.remote(state) for state in states]
        return [identify.remote(state) for state in states]

    with Rig(options) as rig:
        nodes, figures = rig.start(store_bytes=store_bytes), {}
        for order, width in {"by_chain": 1, "by_step": chains}.items():
            gate = rig.gate(order)
            opening = gate.opening()
            ends = [end for at in range(0, chains, width) for end in submit(range(at, at + width), opening)]
            gate.open()
            figures[f"{order}_s"] = timed(lambda: get(ends), [number + DEPTH - 2 for number in range(chains)])
            ends.clear()
        figures |= {"spilled_mib": rig.total("spilled_bytes_total") / MIB} | rig.recorder.peaks()
        return figures | {"peak_share_of_stores": figures["peak_shared_mib"] * MIB / (store_bytes * len(nodes))}


@case(at_least={f"{size}_{way}_share_of_disk": 0.5 for size in ("large", "small") for way in ("spill", "restore")})
def spill(options: Options) -> Figures:
    """A held working set 4 times the store goes to disk and comes back, as 16 MiB results and as 16 KiB ones.

    For the runtime and the plain file alike, writing includes `fsync`, and reading starts with a cold cache.
    """
    store_bytes, figures = options.scaled(32) * 32 * MIB, {}
    with Rig(options) as rig:
        for name, size in {"large": 16 * MIB, "small": 16 * KIB}.items():
            [node] = rig.start(1, store_bytes=store_bytes)
            count, made = store_bytes // size, make.options(**node.pin)
            finish(held := [made.remote(number, size) for number in range(count)])
            code = {path for path in node.folder.rglob("*") if path.is_file() and path.stat().st_size < size}
            write_s, read_s = time_plain_file(rig.folder / "plain", 3 * store_bytes)

            start = time.perf_counter()
            held += [made.remote(number, size) for number in range(count, 4 * count)]
            finish(held)
            files = [path for path in node.folder.rglob("*") if path.is_file() and path not in code]
            for path in files:
                flush(path)
            spill_s = time.perf_counter() - start
            for path in files:
                forget(path)
            assert sum(512 * path.stat().st_blocks for path in files) >= 3 * store_bytes, "it was not spilled"
            assert len(files) < 16, "small results do not share files"

            read = identify.options(**node.pin)
            restore_s = timed(lambda: get([read.remote(each) for each in held[: 3 * count]]), list(range(3 * count)))
            assert get([read.remote(each) for each in held[3 * count :]]) == list(range(3 * count, 4 * count))
            for way, seconds, plain_s in ("spill", spill_s, write_s), ("restore", restore_s, read_s):
                figures[f"{name}_{way}_mib_per_s"] = 3 * store_bytes / MIB / seconds
                figures[f"{name}_{way}_share_of_disk"] = plain_s / seconds
            held.clear()
            rig.wait_until_empty()
            assert settle(lambda: rig.taken("disk_bytes"), MIB) <= MIB, "the disk was not given back"
        assert rig.total("tasks_rebuilt_total") == 0
        return figures | rig.recorder.peaks()


def time_plain_file(path: Path, size: int) -> tuple[float, float]:
    """How long the disk takes to write this much in order, and to read it."""
    piece, start = bytearray(os.urandom(8 * MIB)), time.perf_counter()
    with path.open("wb", buffering=0) as file:
        for _ in range(size // len(piece)):
            file.write(piece)
    flush(path)
    write_s = time.perf_counter() - start
    forget(path)
    start = time.perf_counter()
    with path.open("rb", buffering=0) as file:
        while file.readinto(piece):
            pass
    read_s = time.perf_counter() - start
    path.unlink()
    return write_s, read_s


def flush(path: Path) -> None:
    with path.open("rb") as file:
        os.fsync(file)


def forget(path: Path) -> None:
    with path.open("rb") as file:
        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


@case(at_least={"old_share_in_memory": 1, "new_share_in_memory": 1})
def hog(options: Options) -> Figures:
    """One job holds 4 times the store. Another's results, a quarter of the store, stay in shared memory."""
    store_bytes, size = options.scaled(1024, least=64) * MIB, MIB
    count = store_bytes // 8 // size
    with Rig(options) as rig:
        rig.start(1, store_bytes=store_bytes)
        finish(old := [make.remote(number, size) for number in range(count)])
        full, done = rig.gate("full"), rig.gate("done")
        arguments = (rig.address, 4 * store_bytes // size, size, full, done)
        other = multiprocessing.get_context("spawn").Process(target=hoard, args=arguments)
        other.start()
        try:
            wait_until(lambda: full.is_open() or not other.is_alive(), PATIENCE_S, "the other job")
            start = time.perf_counter()
            finish(new := [make.remote(number, size) for number in range(count)])
            figures = {"new_s": time.perf_counter() - start}
            for name, held in {"old": old, "new": new}.items():
                numbers, in_memory = zip(*get([locate.remote(each) for each in held]))
                assert numbers == tuple(range(count)), "wrong answer"
                figures[f"{name}_share_in_memory"] = sum(in_memory) / count
            done.open()
            other.join(PATIENCE_S)
            assert other.exitcode == 0, "the other job failed"
        finally:
            other.kill()
        return figures | rig.recorder.peaks()


def hoard(address: str, count: int, size: int, full: Gate, done: Gate) -> None:
    tenure.init(address=address)
    finish(held := [make.remote(number, size) for number in range(count)])
    full.open()
    done.wait()
    assert get([identify.remote(each) for each in held]) == list(range(count))


@tenure.remote
def locate(value: np.ndarray) -> tuple[int, bool]:
    """Its number, and whether it is mapped from shared memory rather than from a file."""
    for line in Path("/proc/self/maps").read_text().splitlines():
        start, end = (int(bound, 16) for bound in line.split()[0].split("-"))
        if start <= value.ctypes.data < end:
            return number_of(value), "/memfd:" in line


@case(at_most={"spilled_mib": 0, "peak_share_of_store": 1.25, "shared_mib_left": 1})
def fragments(options: Options) -> Figures:
    """Results from 1 KB to 200 MB come and go at random in a store that is nine tenths full. Then all go."""
    rng, held, store_bytes = random.Random(options.seed), {}, GIB
    with Rig(options, sample_every_s=0.1) as rig:
        rig.start(1, store_bytes=store_bytes)
        start = time.perf_counter()
        for number in range(options.scaled(2000)):
            size = int(math.exp(rng.uniform(math.log(1e3), math.log(200e6))))
            while sum(each for _, each in held.values()) + size > 0.9 * store_bytes:
                leaving = rng.choice(list(held))
                assert get(identify.remote(held.pop(leaving)[0])) == leaving, "wrong answer"
            held[number] = make.remote(number, size), size
            finish([held[number][0]])
        assert get([identify.remote(handle) for handle, _ in held.values()]) == list(held), "wrong answer"
        figures = {"seconds": time.perf_counter() - start, "spilled_mib": rig.total("spilled_bytes_total") / MIB}
        start = time.perf_counter()
        held.clear()
        figures["shared_mib_left"] = settle(lambda: rig.taken("shared_bytes"), MIB) / MIB
        figures |= {"give_back_s": time.perf_counter() - start} | rig.recorder.peaks()
        return figures | {"peak_share_of_store": figures["peak_shared_mib"] * MIB / store_bytes}
