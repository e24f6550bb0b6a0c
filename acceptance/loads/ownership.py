"""One driver owns millions of small results."""

from __future__ import annotations

import itertools
import threading
import time
from collections import deque

import numpy as np
import tenure
from cluster import Machine, wait_until

from loads import gauges
from loads.case import Figures, Options, case
from loads.rig import MIB, PATIENCE_S, Gate, Ledger, Rig, echo, get, in_waves, numbers_on, settle, slip, timed

BATCH, KEPT_BATCHES, LENDERS, TURNS = 500, 20, 2, 5

_kept: dict[Gate, deque] = {}
__tenure_local__ = ["_kept"]


@case(
    at_most={"driver_bytes_per_result": 500, "call_p99_ratio": 3, "second_hand_p99_ratio": 3, "reclaim_s": 10},
    at_least={"share_on_nodes": 1},
)
def handles(options: Options) -> Figures:
    """One driver owns 2 million 1 KiB results, which workers keep, release and lend each other."""
    count = options.scaled(4000, least=LENDERS * KEPT_BATCHES * 2) * BATCH
    with Rig(options) as rig:
        nodes = rig.start(store_bytes=4096 * MIB)
        heap, start = gauges.driver().heap_bytes, time.perf_counter()
        results = in_waves(tenure.remote(slip), range(count))
        figures = {"create_s": time.perf_counter() - start}
        figures["driver_bytes_per_result"] = (gauges.driver().heap_bytes - heap) / count
        figures["share_on_nodes"] = 1 - settle(lambda: count - on_nodes(rig), 0, 5) / count

        start = time.perf_counter()
        batches = [numbers_on.remote(results[first : first + BATCH]) for first in range(0, count, BATCH)]
        for first, batch in zip(range(0, count, BATCH), batches):
            assert get(batch) == list(range(first, first + BATCH)), "wrong answer"
        figures["read_s"] = time.perf_counter() - start
        del batches, batch

        figures |= latencies(rig, nodes, results)
        start = time.perf_counter()
        del results
        rig.wait_until_empty()
        figures["reclaim_s"] = time.perf_counter() - start
        figures["driver_mib_left"] = settle(lambda: (gauges.driver().heap_bytes - heap) / MIB, 64, 15)
        return figures | rig.recorder.peaks()


def on_nodes(rig: Rig) -> int:
    return sum(member["store_objects"] for member in rig.members() if member["cpus"])


def latencies(rig: Rig, nodes: list[Machine], results: list) -> Figures:
    """Times calls with and without the lending, by turns, so that the machine's own noise falls on both."""
    loans = [tenure.put(results[first : first + BATCH]) for first in range(0, len(results), BATCH)]
    calls, updates, busy_s = rig.options.scaled(1000, least=20), 0, 0.0
    times = {(kind, state): [] for kind in ("call", "second_hand") for state in ("idle", "busy")}

    def probe(state: str) -> None:
        times["call", state] += [timed(lambda: get(echo.remote(n)), n) for n in range(calls)]
        times["second_hand", state] += get(pass_on.options(**nodes[0].pin).remote(results[:1], nodes[-1].pin, calls))

    for turn in range(TURNS):
        probe("idle")
        begun, stop = rig.ledger(f"begun{turn}"), rig.gate(f"stop{turn}")
        at = len(loans) * turn // TURNS
        shares = [(loans[at:] + loans[:at])[index::LENDERS] for index in range(LENDERS)]
        lenders = [lend.remote(share, [node.pin for node in nodes], begun, stop) for share in shares]
        wait_until(lambda: begun.count() == LENDERS, PATIENCE_S, "the lending to begin")
        start = time.perf_counter()
        probe("busy")
        stop.open()
        updates += sum(get(lenders))
        busy_s += time.perf_counter() - start
        time.sleep(0.5)  # the last releases

    figures = {"reference_updates_per_s": updates / busy_s}
    for kind in ("call", "second_hand"):
        idle, busy = (float(np.percentile(times[kind, state], 99)) * 1e6 for state in ("idle", "busy"))
        figures |= {f"{kind}_p99_idle_us": idle, f"{kind}_p99_busy_us": busy, f"{kind}_p99_ratio": busy / idle}
    return figures


@tenure.remote
def pass_on(borrowed: list, pin: dict, calls: int) -> list[float]:
    read = numbers_on.options(**pin)
    return [timed(lambda: tenure.get(read.remote(borrowed)), [0]) for _ in range(calls)]


@tenure.remote
def lend(loans: list, pins: list[dict], begun: Ledger, stop: Gate) -> int:
    """Has other workers keep the handles in these lists. Returns how many were taken or let go."""
    keepers, updates = [tenure.remote(**pin)(keep) for pin in pins], 0
    begun.note("lender")
    for loan, keeper in zip(itertools.cycle(loans), itertools.cycle(keepers)):
        updates += 2 * tenure.get(keeper.remote(tenure.get(loan), stop))
        if stop.is_open():
            return updates


def keep(borrowed: list, stop: Gate) -> int:
    """Keeps these beyond the task's end, in place of older ones, until the gate opens."""
    if stop not in _kept:
        _kept[stop] = deque(maxlen=KEPT_BATCHES)
        threading.Thread(target=_let_go, args=(stop,), daemon=True).start()
    _kept[stop].append(borrowed)
    return len(borrowed)


def _let_go(stop: Gate) -> None:
    stop.wait()
    _kept[stop] = deque(maxlen=0)
