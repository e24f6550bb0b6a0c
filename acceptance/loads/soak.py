"""Borrowers crash all night, and nothing grows."""

from __future__ import annotations

import contextlib
import os
import random
import signal
import statistics
import threading
import time
from collections import defaultdict, deque

import tenure
from cluster import Machine

from loads.case import Figures, Options, case
from loads.gauges import Reading
from loads.rig import KIB, MIB, Ledger, Rig, advance, get, make, number_of

ROUNDS_PER_S, CHAINS, STEPS, HELD, IN_FLIGHT = 40, 4, 6, 200, 80
SIZES = [2 * KIB] * 8 + [32 * KIB] * 6 + [256 * KIB, MIB]
KEEP_S = 2.0
NODE_EVERY = 60  # borrowers

_kept: deque[tuple[float, list]] = deque()
__tenure_local__ = ["_kept"]
_lock = threading.Lock()


@case(at_most={"spilled_mib": 0, "repairs": 0, "heap_growth_mib": 4, "descriptor_growth": 4, "thread_growth": 1})
def soak(options: Options) -> Figures:
    """30 minutes of steady load, with a borrower killed every second and a node every minute.

    The first node and its workers are spared, and so is the second node, so that slow growth can show.
    A growth is the worst, in any process that lasts, from the second sixth of the run to the last.
    """
    seconds = options.scaled(1800, least=6)
    with Rig(options, sample_every_s=min(2, seconds / 60)) as rig:
        spared, _, *mortal = rig.start(max(3, options.nodes), store_bytes=512 * MIB)
        wrong, start = rig.ledger("wrong"), rig.recorder.now()
        with Reaper(rig, spared, mortal, min(NODE_EVERY, seconds // 3)) as reaper:
            tasks = steady_load(random.Random(options.seed), seconds, wrong, reaper.borrowers)
        figures = {"tasks": tasks, "borrowers_killed": reaper.borrowers_killed, "nodes_killed": reaper.nodes_killed}
        figures |= growths(rig.recorder.samples(), start, seconds)
        figures["reclaim_s"] = rig.wait_until_empty()
        assert not (errors := wrong.take()), f"handles that were kept read wrong: {errors}"
        figures["spilled_mib"] = (reaper.spilled_bytes + rig.total("spilled_bytes_total")) / MIB
        figures["repairs"] = reaper.repairs + rig.total("repairs_total")
        return figures | rig.recorder.peaks()


def steady_load(rng: random.Random, seconds: float, wrong: Ledger, borrowers: deque) -> int:
    """Makes chains, holds their ends for a while, and lends old and new ones. Returns the number of tasks."""
    held, lent, start, rounds = deque(maxlen=HELD), deque(), time.monotonic(), 0

    def check_oldest():
        handle, expected = lent.popleft()
        numbers, keepers = get(handle)
        assert numbers == expected, "wrong answer"
        borrowers.extend(keepers)

    while time.monotonic() - start < seconds:
        for _ in range(CHAINS):
            number = rng.getrandbits(40)
            state = make.remote(number, rng.choice(SIZES))
            for _ in range(STEPS):
                state = advance.remote(state)
            held.append((state, number + STEPS))
        loan = [held[0], held[-1], *rng.choices(held, k=6)]
        lent.append((desk.remote(loan, wrong), [number for _, number in loan]))
        while lent and (len(lent) > IN_FLIGHT or tenure.wait([lent[0][0]], timeout=0)[0]):
            check_oldest()
        rounds += 1
        time.sleep(max(0.0, start + rounds / ROUNDS_PER_S - time.monotonic()))
    while lent:
        check_oldest()
    return rounds * (CHAINS * (1 + STEPS) + 2)


@tenure.remote(max_retries=-1)
def desk(loan: list, wrong: Ledger) -> tuple[list[int], list]:
    """Keeps half of what it borrows, and lends it all on."""
    numbers, keeper = tenure.get(clerk.remote(loan, wrong))
    return numbers, [keeper, keep(loan[::2], wrong)]


@tenure.remote(max_retries=-1, scheduling_strategy="SPREAD")
def clerk(loan: list, wrong: Ledger) -> tuple[list[int], tuple[str, int]]:
    return list(map(number_of, tenure.get([handle for handle, _ in loan]))), keep(loan[1::2], wrong)


def keep(loan: list, wrong: Ledger) -> tuple[str, int]:
    """Holds these beyond the task's end, reads them later, and lets go. Returns who does."""
    with _lock:
        _kept.append((time.monotonic() + KEEP_S, loan))
        if len(_kept) == 1:
            threading.Thread(target=_read_later, args=(wrong,), daemon=True).start()  # A task waits for any other.
    return os.environ["ACCEPTANCE_NODE"], os.getpid()


def _read_later(wrong: Ledger) -> None:
    """Ends when nothing is kept, since a worker that runs a thread may never be retired."""
    while True:
        due, loan = _kept[0]
        time.sleep(max(0.0, due - time.monotonic()))
        try:
            assert [number_of(tenure.get(handle)) for handle, _ in loan] == [number for _, number in loan]
        except Exception as error:
            wrong.note(repr(error))
        with _lock:
            _kept.popleft()
            if not _kept:
                return


class Reaper(threading.Thread):
    """Every second, kills a worker that has lately kept a handle. Now and then, kills and restarts a node."""

    def __init__(self, rig: Rig, spared: Machine, mortal: list[Machine], node_every: int):
        super().__init__()
        self.rig, self.spared, self.mortal, self.node_every = rig, spared, mortal, node_every
        self.borrowers: deque[tuple[str, int]] = deque(maxlen=ROUNDS_PER_S)
        self.borrowers_killed = self.nodes_killed = self.spilled_bytes = self.repairs = 0
        self._done, self._rng = threading.Event(), random.Random(rig.options.seed)

    def __enter__(self):
        self.start()
        return self

    def __exit__(self, *_):
        self._done.set()
        self.join()

    def run(self) -> None:
        start, second = time.monotonic(), 1
        while not self._done.wait(start + second - time.monotonic()):
            self._kill_borrower()
            if second % self.node_every == 0:
                self._kill_node(self.mortal[self.nodes_killed % len(self.mortal)])
            second += 1

    def _kill_borrower(self) -> None:
        exposed = [node for node in self.rig.nodes if node is not self.spared]
        workers = {(node.name, process.pid) for node in exposed for process in node.processes()}
        if victims := sorted(workers & set(self.borrowers.copy())):
            with contextlib.suppress(ProcessLookupError):
                os.kill(self._rng.choice(victims)[1], signal.SIGKILL)
                self.borrowers_killed += 1

    def _kill_node(self, node: Machine) -> None:
        its = [member for member in self.rig.members() if node.name in member["resources"]]
        self.spilled_bytes += sum(member["spilled_bytes_total"] for member in its)
        self.repairs += sum(member["repairs_total"] for member in its)
        node.kill()
        node.start()
        self.nodes_killed += 1


def growths(samples: list[list[Reading]], start: float, seconds: float) -> Figures:
    early, late = defaultdict(list), defaultdict(list)
    for reading in (reading for readings in samples for reading in readings):
        sixth = (reading.seconds - start) * 6 // seconds
        if sixth in (1, 5):
            (early if sixth == 1 else late)[reading.pid].append(reading)

    def growth(field: str) -> float:
        def median(readings):
            return statistics.median(getattr(reading, field) for reading in readings)

        return max(median(late[pid]) - median(early[pid]) for pid in early.keys() & late.keys())

    return {
        "lasting_processes": len(early.keys() & late.keys()),
        "heap_growth_mib": growth("heap_bytes") / MIB,
        "descriptor_growth": growth("descriptors"),
        "thread_growth": growth("threads"),
    }
