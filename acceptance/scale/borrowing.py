"""Results that are held all over the fleet, and what becomes of them when machines fail."""

import contextlib
import pickle
import time
from concurrent.futures import ThreadPoolExecutor

import psutil
from cluster import MIB

import tenure
from scale.rig import Fleet, joined
from tenure.exceptions import ObjectFreedError, OwnerLostError

BORROWERS, LOAN, WAVE = 3, 1000, 50_000
POLL_S = 0.25


@tenure.remote
def make(index: int) -> bytes:
    return index.to_bytes(8, "little") * 128


@tenure.remote
def keep(lent: list, read: slice) -> tuple[int, tenure.ObjectRef]:
    """Sums some of the loan. Its node holds all of it for as long as the returned handle lives."""
    return sum(int.from_bytes(value[-8:], "little") for value in tenure.get(lent[read])), tenure.put(lent)


def loans(options):
    """One driver owns 2 million results. Each is held by three nodes, and read by one of them."""
    count, figures = options.results, {}
    with joined(options) as fleet:
        pins, lives = fleet.pins(), fleet.incarnations()
        tenure.get([make.options(**pin).remote(0) for pin in pins])
        with phase("create", fleet, figures):
            handles = []
            for first in range(0, count, WAVE):
                handles += (wave := [make.remote(index) for index in range(first, min(count, first + WAVE))])
                tenure.wait(wave, num_returns=len(wave), fetch_local=False)
        with phase("lend", fleet, figures):
            turns = [(first, turn) for first in range(0, count, LOAN) for turn in range(BORROWERS)]
            calls = [
                keep.options(**pins[at % len(pins)]).remote(
                    handles[first : first + LOAN], slice(turn, None, BORROWERS)
                )
                for at, (first, turn) in enumerate(turns)
            ]
            sums, keepers = zip(*tenure.get(calls))
            assert sum(sums) == count * (count - 1) // 2, "wrong answer"
        figures |= {
            "borrowers": min(len(turns), len(pins)),
            "driver_mib": psutil.Process().memory_info().rss / MIB,
        }
        del handles, wave, calls
        with phase("hold", fleet, figures):
            time.sleep(5)
        figures["stored"] = sum(node["store_objects"] for node in fleet.runners())
        assert figures["stored"] >= count, "borrowed results were freed"
        with phase("reclaim", fleet, figures):
            del keepers
            figures["leaked_results"] = fleet.leaked_results(120)
        return figures | {"declared_dead": len(lives - fleet.incarnations())}


@contextlib.contextmanager
def phase(name: str, fleet: Fleet, figures: dict):
    """Adds its time, and the driver's cores and messages a second, to `figures`."""

    def messages():
        time.sleep(1)  # for a heartbeat to carry the count
        return fleet.own_line()["messages_total"]

    before, cpu, start = messages(), time.process_time(), time.perf_counter()
    yield
    seconds, cpu = time.perf_counter() - start, time.process_time() - cpu
    rate = round((messages() - before) / seconds)
    figures |= {f"{name}_s": seconds, f"{name}_cores": cpu / seconds, f"{name}_messages_per_s": rate}


def witness(options):
    """Run beside a job while machines fail: the times to OwnerLostError, and to the freeing of what they held.

    Both are counted from the last read that the machine answered, so they are up to a quarter second too long.
    """
    with joined(options) as fleet:
        pins = fleet.machine_pins() if options.address else fleet.pins()
        posts = [Post(pin) for pin in pins]
        print("watching", flush=True)
        deadline = time.monotonic() + options.seconds
        with ThreadPoolExecutor(len(posts)) as pool:
            losses = [loss for loss in pool.map(lambda post: post.watch(deadline), posts) if loss]
        return {
            "machines": len(posts),
            "owner_lost_s": sorted(lost for lost, _ in losses),
            "reclaim_s": sorted(freed for _, freed in losses),
        }


class Post:
    """A worker on one machine, which owns a value and is the only holder of one of this driver's."""

    def __init__(self, pin: dict):
        lent = tenure.put(7)
        self.name = pickle.dumps(lent)
        plant = tenure.remote(lambda loan: (tenure.put(8), tenure.put(loan)))
        self.beacon, self.keeper = tenure.get(plant.options(**pin).remote([lent]))

    def watch(self, deadline: float) -> tuple[float, float] | None:
        answered = time.monotonic()
        with contextlib.suppress(OwnerLostError):
            while tenure.get(self.beacon) == 8 and (answered := time.monotonic()) < deadline:
                time.sleep(POLL_S)
            assert tenure.get(pickle.loads(self.name)) == 7
            return None
        lost = time.monotonic() - answered
        with contextlib.suppress(ObjectFreedError):
            while tenure.get(pickle.loads(self.name)) == 7:
                time.sleep(POLL_S)
        return lost, time.monotonic() - answered
