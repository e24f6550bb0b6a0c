"""A steady load of real jobs, to inject faults under, and a surge that is far more than the fleet can serve.

Run them on a cluster that is already up, from one or more machines. The fleet's pace is the rise of the sum of
`tasks_finished_total` in `tenure status --json`.
"""

import multiprocessing
import time

import risk
from cluster import MIB

import tenure
from scale.rig import started

BEAT_S = 0.05


def steady(options):
    """Each driver runs a small night of its own again and again for `--seconds`, and checks every answer."""
    counts = in_drivers(options, repeat_night)
    return {"nights_right": sum(counts), "fewest_of_a_driver": min(counts)}


def surge(options):
    """The drivers submit `--rate` steps a second between them for `--seconds`, wait for none, and then leave."""
    return {"offered_per_s": sum(in_drivers(options, offer_steps)) / options.seconds}


def in_drivers(options, part) -> list[int]:
    fork = multiprocessing.get_context("fork")
    reports = fork.Queue()

    def drive(address: str, seed: int):
        try:
            reports.put(part(options, address, seed))
        except Exception as error:
            reports.put(f"{type(error).__name__}: {error}")
        tenure.shutdown()

    with started(options) as fleet:
        seeds = range(options.seed, options.seed + options.drivers)
        drivers = [fork.Process(target=drive, args=(fleet.address, seed)) for seed in seeds]
        for driver in drivers:
            driver.start()
        counts = [reports.get() for _ in drivers]
        for driver in drivers:
            driver.join()
    failures = [count for count in counts if isinstance(count, str)]
    assert not failures, f"{len(failures)} drivers failed, the first with {failures[0]}"
    return counts


def join_and_await_start(options, address: str) -> float:
    """Returns when to stop."""
    tenure.init(address=address)
    time.sleep(max(0, options.start_at - time.time()))
    return time.time() + options.seconds


def repeat_night(options, address: str, seed: int) -> int:
    scenarios = options.scenarios * (1 + seed % 5) // 3 // options.drivers
    night = risk.plan(seed, max(1, scenarios), options.task_ms, options.largest_mib * MIB)
    expected, _ = risk.reference(night, 1, risk.skip)
    end, nights = join_and_await_start(options, address), 0
    while time.time() < end:
        assert risk.run(tenure, "tenure", night, None) == expected, "wrong answer"
        nights += 1
    return nights


def offer_steps(options, address: str, seed: int) -> int:
    end, sent = join_and_await_start(options, address), 0
    burn, rounds = tenure.remote(risk.burn), int(options.task_ms * risk.ROUNDS_PER_MS)
    while (now := time.time()) < end:
        due = int((now - (end - options.seconds)) * options.rate / options.drivers)
        for _ in range(sent, min(due, sent + 1000)):
            burn.remote(seed, rounds)
            sent += 1
        if sent >= due:
            time.sleep(BEAT_S)
    return sent
