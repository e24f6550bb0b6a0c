"""What lost machines and slow links cost a job. It exits with 1 if any case misses its goal.

    python losses.py [NAME ...] [--seed N] [--scale X] [--control]

It needs root, iproute2, nftables, 4 CPUs and 10 GB of memory. Each case runs in private namespaces, with its
files under TMPDIR. Set ACCEPTANCE_KEEP to keep the logs. Tasks sleep, so each node counts as having cores
of its own.

`--control` takes the cause out of each case and leaves the rest, so it shows that the check can pass.
`--scale` multiplies a case's size. A case that is made small enough passes, so judge a fix at scale 1.
"""

import collections
import os
import random
import statistics
import sys
import tempfile
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from types import SimpleNamespace

import numpy as np
import risk
from cluster import MIB, kill_all
from network import Host
from scale.cases import Cases, Options, Outcome
from scale.sandbox import GIB, Site

import tenure

MB = 1_000_000
STORE_BYTES = GIB // 2
CASES = Cases()


class RunCounter:
    """Counts the runs of tasks in a file, which outlives their nodes."""

    def __init__(self) -> None:
        descriptor, self.path = tempfile.mkstemp()
        os.close(descriptor)

    def total(self) -> int:
        return os.path.getsize(self.path)


def count_run(path: str) -> None:
    with open(path, "a") as file:
        file.write("x")


def encode(number: int, size: int = 8) -> bytes:
    return number.to_bytes(8, "little") * (size // 8)


# Lost nodes

REDUCERS = 100


@tenure.remote(num_returns=REDUCERS)
def mapper(number, counter):
    time.sleep(1)
    count_run(counter)
    return [encode(number + reducer, 2048) for reducer in range(REDUCERS)]


@tenure.remote
def add_up(*blocks):
    return encode(sum(int.from_bytes(block[:8], "little") for block in blocks))


def submit_shuffle(maps: int, runs: RunCounter) -> list:
    rows = [mapper.remote(number, runs.path) for number in range(maps)]
    return [add_up.remote(*column) for column in zip(*rows, strict=True)]


def check_shuffle(totals: list, maps: int) -> None:
    expected = [encode(sum(range(reducer, reducer + maps))) for reducer in range(REDUCERS)]
    assert tenure.get(totals, timeout=200) == expected


def lose_nodes(site: Site, seed: int, stop: threading.Event) -> int:
    """Every 5 s a node loses power, and the one before it is replaced. Returns how many were lost."""
    chooser, lost, down, replace = random.Random(seed), 0, None, lambda: None
    while not stop.wait(5):
        down = chooser.choice([host for host in site.hosts if host != down])
        replace_earlier, replace = replace, site.power_off(down)
        replace_earlier()
        lost += 1
    replace()
    return lost


@CASES.add("at most 2.5 times the time with no losses")
def spot_shuffle(options: Options) -> Outcome:
    """800 maps of 1 s feed 100 reducers on 10 nodes, and a node is lost every 5 s. Control: none is lost."""
    maps = options.scaled(800)
    site = Site(nodes=10, cpus=2, store_bytes=STORE_BYTES)
    start = time.monotonic()
    check_shuffle(submit_shuffle(maps, RunCounter()), maps)
    calm_s = time.monotonic() - start

    runs, stop = RunCounter(), threading.Event()
    if options.control:
        stop.set()
    with ThreadPoolExecutor(1) as pool:
        losses = pool.submit(lose_nodes, site, options.seed, stop)
        try:
            start = time.monotonic()
            totals = submit_shuffle(maps, runs)
            done, _ = tenure.wait(totals, num_returns=REDUCERS, timeout=4 * calm_s)
            seconds, map_runs = time.monotonic() - start, runs.total()
        finally:
            stop.set()
    check_shuffle(totals, maps)
    return seconds <= 2.5 * calm_s, (
        f"{len(done)} of {REDUCERS} reducers done after {seconds:.0f} s, {seconds / calm_s:.1f} times "
        f"{calm_s:.0f} s, with {losses.result()} nodes lost and {map_runs} runs of {maps} maps"
    )


CELLS = 20
MODULUS = 1_000_003


@tenure.remote
def first_cell(number):
    return np.full(25_000, number)  # 200 kB


@tenure.remote
def next_cell(left, middle, right, counter):
    count_run(counter)
    time.sleep(0.01)
    return (left + middle + right) % MODULUS


@tenure.remote
def distinct_values(*cells):
    return [np.unique(cell).tolist() for cell in cells]


@CASES.add("at most 25% of the history replayed")
def deep_loss(options: Options) -> Outcome:
    """20 cells read their neighbours at each step. After 30 s, 6 of 10 nodes lose power. Control: 1 does."""
    site, runs = Site(nodes=10, cpus=2, store_bytes=STORE_BYTES), RunCounter()
    cells, model, steps = [first_cell.remote(number) for number in range(CELLS)], np.arange(CELLS), 0

    def advance() -> None:
        nonlocal cells, model, steps
        cells = [
            next_cell.remote(cells[at - 1], cells[at], cells[(at + 1) % CELLS], runs.path)
            for at in range(CELLS)
        ]
        model = (np.roll(model, 1) + model + np.roll(model, -1)) % MODULUS
        steps += 1

    ahead, end = collections.deque(), time.monotonic() + options.scaled(30)
    while time.monotonic() < end:
        advance()
        ahead.append(cells[0])
        if len(ahead) > 4:
            tenure.wait([ahead.popleft()], fetch_local=False)
    ahead.clear()

    victims = random.Random(options.seed).sample(site.hosts, 1 if options.control else 6)
    replace = site.power_off(*victims)
    start = time.monotonic()
    replace()
    advance()
    assert tenure.get(distinct_values.remote(*cells)) == [[value] for value in model.tolist()]
    replayed = runs.total() / (steps * CELLS) - 1
    return replayed <= 0.25, (
        f"{len(victims)} of 10 nodes lost after {steps} steps: {replayed:.0%} replayed, "
        f"in {time.monotonic() - start:.0f} s"
    )


# Machines that are replaced while a job runs

Strike = Callable[[Site, list[Host]], None]
"""Takes these hosts' nodes away, and returns once fresh ones have started."""

WARNING_S = 3
REBOOT_S = 2


def kill(site: Site, hosts: list[Host]) -> None:
    kill_all([site.nodes[host] for host in hosts])
    for host in hosts:
        site.start_node(host)


def warn(site: Site, hosts: list[Host]) -> None:
    for host in hosts:
        site.nodes[host].process.terminate()
    time.sleep(WARNING_S)
    kill(site, hosts)


def silence(site: Site, hosts: list[Host]) -> None:
    replace = site.power_off(*hosts)
    time.sleep(REBOOT_S)
    replace()


Schedule = list[tuple[float, list[Host]]]


def each_in_turn(site: Site, seconds: float, options: Options) -> Schedule:
    order = [] if options.control else random.Random(options.seed).sample(site.hosts, len(site.hosts))
    return [(seconds * turn / len(order), [host]) for turn, host in enumerate(order, 1)]


@contextmanager
def striking(site: Site, strike: Strike, schedule: Schedule) -> Iterator[list[float]]:
    """Strikes each group of hosts at its time. Gives a list of the seconds for which each node was away."""
    stop, start, absences = threading.Event(), time.monotonic(), []

    def run() -> None:
        for due_s, hosts in sorted(schedule, key=lambda entry: entry[0]):
            if stop.wait(start + due_s - time.monotonic()):
                return
            struck = time.monotonic()
            strike(site, hosts)
            absences.extend([time.monotonic() - struck] * len(hosts))

    with ThreadPoolExecutor(1) as pool:
        striker = pool.submit(run)
        try:
            yield absences
        finally:
            stop.set()
        striker.result()


@CASES.add("at most 1% of the maps run again")
def warned_shuffle(options: Options) -> Outcome:
    """During that shuffle one of the 10 nodes is warned every 4 s, and killed 3 s later. Control: none is."""
    maps, runs = options.scaled(800), RunCounter()
    site = Site(nodes=10, cpus=2, store_bytes=STORE_BYTES)
    with striking(site, warn, each_in_turn(site, maps / 20, options)) as absences:
        start = time.monotonic()
        check_shuffle(submit_shuffle(maps, runs), maps)
        seconds = time.monotonic() - start
    return runs.total() <= 1.01 * maps, (
        f"{runs.total()} runs of {maps} maps in {seconds:.0f} s, with {len(absences)} nodes replaced"
    )


TRADES_A_BOOK = 100
TRADE_S = 0.2


@tenure.remote
def price_trade(number, counter):
    time.sleep(TRADE_S)
    count_run(counter)
    return encode(number, 2048)


@tenure.remote
def price_book(first, counter):
    prices = tenure.get([price_trade.remote(first + at, counter) for at in range(TRADES_A_BOOK)])
    return sum(int.from_bytes(price[:8], "little") for price in prices)


def price_books(trades, counter):
    return sum(tenure.get([price_book.remote(first, counter) for first in range(0, trades, TRADES_A_BOOK)]))


def add_nested_case(name: str, strike: Strike, has_root: bool) -> None:
    def nested(options: Options) -> Outcome:
        """40 tasks each submit 100 of 0.2 s, and one of 10 nodes is replaced every 4 s. Control: none is.

        With a root, one more task submits the 40. Otherwise the driver does.
        """
        site, runs = Site(nodes=10, cpus=2, store_bytes=STORE_BYTES), RunCounter()
        trades = options.scaled(4000, TRADES_A_BOOK)
        with striking(site, strike, each_in_turn(site, trades * TRADE_S / 20, options)) as absences:
            start = time.monotonic()
            if has_root:
                total = tenure.get(tenure.remote(price_books).remote(trades, runs.path))
            else:
                total = price_books(trades, runs.path)
            seconds = time.monotonic() - start
        assert total == sum(range(trades))
        limit_s, repeated = (trades * TRADE_S + 2 * sum(absences)) / 20, runs.total() - trades
        return seconds <= 1.5 * limit_s, (
            f"{seconds:.0f} s, {seconds / limit_s:.2f} times the limit of {limit_s:.0f} s; "
            f"{repeated} finished children ran again, which is {repeated * TRADE_S / 20:.0f} s"
        )

    nested.__name__ = name
    CASES.add("at most 1.5 times the limit")(nested)


for manner, how in {"killed": kill, "warned": warn, "silent": silence}.items():
    add_nested_case(f"nested_{manner}", how, has_root=False)
    add_nested_case(f"rooted_{manner}", how, has_root=True)


def sleeping_step(state, curve, salt, rounds):
    time.sleep(rounds / risk.ROUNDS_PER_MS / 1000)
    return risk.step(state, curve, salt, rounds, risk.skip)


@CASES.add("at least 0.9 of the limit")
def spot_night(options: Options) -> Outcome:
    """The main job runs for four minutes on 50 nodes. Each minute 1% lose power, and once 30% do together.

    Control: none does. The limit allows only for the time that nodes are away.
    """
    nodes, chooser = 50, random.Random(options.seed)
    night = risk.plan(options.seed, options.scaled(9000), 50, 16 * MIB)
    expected, _ = risk.reference(night, 2, risk.skip)
    rounds = sum(step[2] for chain in night.stress_curves + night.scenarios for step in chain.steps)
    work_s = (rounds + sum(chain.steps[0][2] for chain in night.scenarios)) / risk.ROUNDS_PER_MS / 1000
    site, calm_s, gap_s = Site(nodes, 1, STORE_BYTES), work_s / nodes, 60 / (0.01 * nodes)
    schedule = [(at, chooser.sample(site.hosts, 1)) for at in np.arange(gap_s / 2, calm_s, gap_s).tolist()]
    schedule.append((calm_s / 2, chooser.sample(site.hosts, round(0.3 * nodes))))
    runtime = SimpleNamespace(
        remote=lambda function: tenure.remote(sleeping_step if function is risk.step else function),
        get=tenure.get,
    )
    with striking(site, silence, [] if options.control else schedule) as absences:
        start = time.monotonic()
        assert risk.run(runtime, "tenure", night, None) == expected
        seconds = time.monotonic() - start
    limit_s = (work_s + sum(absences)) / nodes
    return limit_s >= 0.9 * seconds, (
        f"{seconds:.0f} s, {limit_s / seconds:.2f} of the limit, with {len(absences)} of {nodes} nodes lost"
    )


# Scheduling


@tenure.remote
def link(state):
    time.sleep(0.01)
    return state[0] + 1, time.monotonic(), bytes(2000)


@CASES.add("the slowest chain at most 5 times the median")
def starved(options: Options) -> Outcome:
    """For 45 s, 60 chains of 50 steps are in flight on 20 CPUs, with no fault. Control: they have 9 steps."""
    depth = 9 if options.control else 50
    Site(nodes=10, cpus=2, store_bytes=STORE_BYTES)
    tenure.get([link.remote((0,)) for _ in range(400)])  # Starts the workers.
    began, times, end = {}, [], time.monotonic() + options.scaled(45)
    while began or time.monotonic() < end:
        while len(began) < 60 and (now := time.monotonic()) < end:
            state = (0,)
            for _ in range(depth):
                state = link.remote(state)
            began[state] = now
        for ref in tenure.wait(list(began), timeout=0.5)[0] if began else ():
            steps, ended, _ = tenure.get(ref)  # The task's clock leaves out this loop's own delays.
            assert steps == depth
            times.append(ended - began.pop(ref))
    median, slowest = statistics.median(times), max(times)
    return slowest <= 5 * median, (
        f"{len(times)} chains of {depth}: the slowest took {slowest:.1f} s, "
        f"{slowest / median:.1f} times the median of {median:.2f} s"
    )


# The driver's link


@tenure.remote
def slow_sum(array):
    time.sleep(0.2)
    return int(array.sum())


@CASES.add("at most 1.5 copies leave the driver")
def slow_link_put(options: Options) -> Outcome:
    """Ten nodes read 20 MB that a driver has put, over its link of 10 Mbit/s. Control: one node does."""
    site = Site(
        nodes=1 if options.control else 10, cpus=1, store_bytes=STORE_BYTES, link_mbit=10, queue_ms=100
    )
    tenure.get([slow_sum.remote(np.arange(1)) for _ in range(20)])  # Starts the workers.
    array = np.random.default_rng(options.seed).integers(1 << 32, size=options.scaled(20) * MB // 8)
    start, sent_before = time.monotonic(), site.sent_bytes()
    ref = tenure.put(array)
    assert tenure.get([slow_sum.remote(ref) for _ in range(40)]) == [int(array.sum())] * 40
    copies = (site.sent_bytes() - sent_before) / array.nbytes
    return copies <= 1.5, (
        f"{copies:.1f} copies of {array.nbytes // MB} MB left the driver, in {time.monotonic() - start:.0f} s"
    )


if __name__ == "__main__":
    sys.exit(CASES.run(__doc__))
