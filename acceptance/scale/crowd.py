"""Hundreds of drivers at once, each its own process."""

import multiprocessing
import statistics
import time

import tenure
from scale.rig import Fleet, started

WARM_UP_S = 15
BEAT_S = 0.05
WEIGHTS = (1, 1, 2, 4)


def crowd(options):
    """Drivers offer empty tasks at a fixed rate in Zipf shares: how many are done, and how soon."""
    harmonic = sum(1 / rank for rank in range(1, options.drivers + 1))
    rates = [options.rate / harmonic / rank for rank in range(1, options.drivers + 1)]
    with started(options) as fleet:
        reports, figures = gather(fleet, options.seconds, [(offer, 1, rate) for rate in rates])
    served = [done / options.seconds / rate for (done, _), rate in zip(reports, rates)]
    waits = statistics.quantiles([wait for _, waits in reports for wait in waits], n=100)
    return figures | {
        "tasks_per_s": sum(done for done, _ in reports) / options.seconds,
        "least_served": min(served),
        "batch_p50_ms": waits[49] * 1e3,
        "batch_p99_ms": waits[98] * 1e3,
    }


def shares(options):
    """Every driver has a backlog, in Zipf sizes, and some have weights: each one's CPU over its fair share."""
    slots = options.nodes * options.cpus
    weights = [WEIGHTS[rank % len(WEIGHTS)] for rank in range(options.drivers)]
    least = 8 + 8 * slots * max(WEIGHTS) // sum(weights)
    backlogs = [least + 8 * slots // rank for rank in range(1, options.drivers + 1)]
    with started(options) as fleet:
        parts = [
            (flood, weight, (backlog, options.task_ms / 1e3)) for weight, backlog in zip(weights, backlogs)
        ]
        had, figures = gather(fleet, options.seconds, parts)
    ratios = [each / sum(had) * sum(weights) / weight for each, weight in zip(had, weights)]
    by_weight = [
        statistics.mean(r for r, of in zip(ratios, weights) if of == weight) for weight in sorted({*weights})
    ]
    return figures | {
        "slots_busy": sum(had) / options.seconds / slots,
        "least": min(ratios),
        "most": max(ratios),
        "within_20_percent": sum(0.8 <= ratio <= 1.2 for ratio in ratios) / len(ratios),
        "by_weight": by_weight,
    }


def gather(fleet: Fleet, seconds: float, parts: list) -> tuple[list, dict]:
    """Runs each part in a driver of its own, all over the same span of time."""
    fork = multiprocessing.get_context("fork")
    start, reports = fork.Value("d"), fork.Queue()
    ready = fork.Barrier(len(parts) + 1, action=lambda: setattr(start, "value", time.time()))

    def drive(index, part, weight, argument):
        tenure.init(address=fleet.address, weight=weight)
        ready.wait(300)
        begin = start.value + WARM_UP_S
        reports.put((index, part(argument, begin, begin + seconds)))
        tenure.shutdown()

    drivers = [
        fork.Process(target=drive, args=(index, *part), daemon=True) for index, part in enumerate(parts)
    ]
    for driver in drivers:
        driver.start()
    ready.wait(300)
    time.sleep(WARM_UP_S + seconds / 2)
    status = fleet.status()
    answers = dict(reports.get(timeout=seconds + 120) for _ in drivers)
    for driver in drivers:
        driver.join()
    figures = {
        "workers": sum(node["workers"] for node in status),
        "declared_dead": sum(
            node["verdict"] == "Silent" or node["incarnation"] % 100 > 0 for node in fleet.status()
        ),
    }
    return [answers[index] for index in range(len(parts))], figures


def offer(rate: float, begin: float, end: float) -> tuple[int, list[float]]:
    """Submits what has fallen due and reads it, over and over. Returns how many, and each batch's wait."""
    echo = tenure.remote(lambda value: value)
    start, sent, done, waits = time.time(), 0, 0, []
    while (now := time.time()) < end:
        due = int((now - start) * rate)
        # What a slow start left undone must not be counted later.
        batch, sent = list(range(max(sent, due - int(rate)), due)), due
        assert tenure.get([echo.remote(number) for number in batch]) == batch, "wrong answer"
        if batch and now >= begin:
            done += len(batch)
            waits.append(time.time() - now)
        time.sleep(max(0, now + BEAT_S - time.time()))
    return done, waits


def flood(load: tuple[int, float], begin: float, end: float) -> float:
    """Keeps a backlog of tasks that sleep, and returns how long they had a CPU between the two times."""
    backlog, task_s = load

    @tenure.remote
    def occupy():
        start = time.time()
        time.sleep(task_s)
        return start, time.time()

    pending, spans = [occupy.remote() for _ in range(backlog)], []
    while time.time() < end + 1:
        time.sleep(BEAT_S)
        ready, rest = tenure.wait(pending, num_returns=len(pending), timeout=0)
        spans += tenure.get(ready)
        pending = rest + [occupy.remote() for _ in ready]
    return sum(max(0, min(end, stop) - max(begin, start)) for start, stop in spans)
