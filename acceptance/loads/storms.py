"""A node dies, and exactly what is needed runs again, once.

What must be lost is made by tasks that need a "model", which at first only the victim offers.
"""

from __future__ import annotations

import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import tenure
from cluster import PIN_UNITS

from loads.case import Figures, Options, case
from loads.rig import MIB, Ledger, Rig, block, echo, finish, following, get, in_waves, number_of, number_on, numbers_on, slip, timed

OFFERS_MODEL = {"resources": {"model": PIN_UNITS}}
NEEDS_MODEL = {"resources": {"model": 1}}
LINKS, BYSTANDERS, SUCCESSORS, BATCH = 40, 7, 2, 500


@case(at_most={"spilled_mib": 0, "unrelated_longest_s": 2})
def storm(options: Options) -> Figures:
    """A node dies with 100,000 of 2 million results, while 1,000 tasks want its 40-step chain of 64 MiB results."""
    lost_count, reader_count = options.scaled(100_000, least=100), options.scaled(1000, least=20)
    link_bytes = options.scaled(64) * MIB
    store = {"store_bytes": LINKS * link_bytes // 4}
    with Rig(options) as rig:
        runs = rig.ledger("runs")
        small = tenure.remote(lambda number: runs.note(number) or slip(number))
        rig.start(BYSTANDERS, **store)
        spared = in_waves(small, range(lost_count, 20 * lost_count))
        [victim] = rig.start(1, **store, **OFFERS_MODEL)
        lost = in_waves(small.options(**NEEDS_MODEL), range(lost_count))
        end = large_chain(runs, options.seed, link_bytes)
        finish([end])
        rig.start(SUCCESSORS, **store, **OFFERS_MODEL)
        spilled = sum(each["spilled_bytes_total"] for each in rig.members() if victim.name in each["resources"])
        runs.clear()

        gate = rig.gate("readers")
        opening = gate.opening()
        readers = [read.remote(runs, index, end, opening) for index in range(reader_count)]
        victim.kill()
        gate.open()
        figures = while_calling(lambda: get(readers), [options.seed + LINKS - 1] * reader_count)
        ran = runs.take()
        needed = [f"link {index}" for index in range(LINKS)] + [f"reader {index}" for index in range(reader_count)]
        assert_once(ran, needed)
        figures["links_run_again"] = ran.total() - reader_count

        assert get(numbers_on.remote(lost[:50] + spared[:50])) == [*range(50), *range(lost_count, lost_count + 50)]
        assert_once(runs.take(), range(50))
        start = time.perf_counter()
        batches = get([numbers_on.remote(lost[first : first + BATCH]) for first in range(0, lost_count, BATCH)])
        assert [number for batch in batches for number in batch] == list(range(lost_count)), "wrong answer"
        figures["all_lost_read_s"] = time.perf_counter() - start
        assert_once(runs.take(), range(50, lost_count))
        figures["spilled_mib"] = (spilled + rig.total("spilled_bytes_total")) / MIB
        return figures | rig.recorder.peaks()


@case()
def deep(options: Options) -> Figures:
    """A lost chain 100,000 deep is rebuilt."""
    depth = options.scaled(100_000)
    with Rig(options) as rig:
        runs = rig.ledger("runs")
        link = tenure.remote(**NEEDS_MODEL)(lambda state: runs.note(number_on(state)) or slip(number_on(state) + 1))
        [victim] = rig.start(1, **OFFERS_MODEL)
        start, state = time.perf_counter(), slip(0)
        for _ in range(depth):
            state = link.remote(state)
        finish([state])
        figures = {"first_run_s": time.perf_counter() - start}
        rig.start(SUCCESSORS, **OFFERS_MODEL)
        runs.clear()
        victim.kill()
        figures |= while_calling(lambda: number_on(get(state)), depth)
        ran = runs.take()
        # A value that the driver kept along the way may spare the links before it.
        assert_once(ran, range(depth - len(ran), depth))
        return figures | {"links_run_again": len(ran)} | rig.recorder.peaks()


def large_chain(runs: Ledger, number: int, size: int):
    state = tenure.remote(**NEEDS_MODEL)(lambda: runs.note("link 0") or block(number, size)).remote()
    link = tenure.remote(**NEEDS_MODEL)(lambda state, index: runs.note(f"link {index}") or following(state))
    for index in range(1, LINKS):
        state = link.remote(state, index)
    return state


@tenure.remote
def read(runs: Ledger, index: int, value: np.ndarray, _opening) -> int:
    runs.note(f"reader {index}")
    return number_of(value)


def while_calling(rebuild, expected) -> Figures:
    """Times a rebuild, and the unrelated calls that are made one after another meanwhile."""
    with ThreadPoolExecutor(1) as pool:
        rebuilding, waits = pool.submit(timed, rebuild, expected), []
        while not (waits and rebuilding.done()):
            waits.append(timed(lambda: get(echo.remote(7)), 7))
            time.sleep(0.002)
    return {
        "rebuild_s": rebuilding.result(),
        "unrelated_calls": len(waits),
        "unrelated_p50_us": float(np.median(waits)) * 1e6,
        "unrelated_longest_s": max(waits),
    }


def assert_once(ran: Counter, needed) -> None:
    expected = Counter(map(str, needed))
    assert ran == expected, f"ran too often: {(ran - expected).most_common(5)}; too seldom: {(expected - ran).most_common(5)}"
