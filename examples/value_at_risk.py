"""Ten-day value at risk of an option book, by Monte Carlo, on a cluster that loses a node part-way.

    make demo

The model is plain NumPy, and knows nothing of tenure. Each batch of market paths is a chain of tasks, one
for each day, and only the last handle of each chain is kept. When a node is killed, the batches that it
held are rebuilt from their recipes. The job has no code for that, and its answer is the same to the last bit.
"""

import argparse
import os
import sys
import time
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from typing import Any, NamedTuple

os.environ["OPENBLAS_NUM_THREADS"] = "1"  # a task has one CPU; it must be set before NumPy loads

import numpy as np
from local_cluster import LocalCluster, local_cluster
from numpy.typing import NDArray

import tenure

Array = NDArray[np.float64]

STOCKS, SECTORS, OPTIONS = 40, 5, 200
PATHS_PER_BATCH, HORIZON_DAYS, DAYS_PER_YEAR = 4_000, 10, 252
INTEREST_RATE, CONFIDENCE = 0.03, 0.99
GARCH_SHOCK, GARCH_MEMORY, TAIL_DEGREES = 0.08, 0.90, 6


# The model


@dataclass(frozen=True)
class Market:
    spot: Array
    daily_variance: Array  # the long-run level, to which each stock's variance reverts
    cholesky: Array  # of the correlations between the stocks


@dataclass(frozen=True)
class Book:
    """European options, one in each column."""

    stock: NDArray[np.int64]
    side: Array  # 1 for a call, -1 for a put
    strike: Array
    years_left: Array
    quantity: Array  # negative where the desk has sold


class Paths(NamedTuple):
    """A batch of possible markets on one day: a row for each path, and a column for each stock.

    A named tuple of arrays is plain data, which is rebuilt if it is lost. A dataclass would be copied.
    """

    price: Array
    daily_variance: Array


def load_positions() -> tuple[Market, Book]:
    """A made-up market whose stocks move together, more so within a sector, and a desk that has sold puts."""
    rng = np.random.default_rng(2027)
    sector = np.arange(STOCKS) % SECTORS
    correlation = 0.3 + 0.3 * (sector[:, None] == sector) + 0.4 * np.eye(STOCKS)
    volatility = rng.uniform(0.15, 0.45, STOCKS)
    spot = rng.uniform(20, 200, STOCKS)
    market = Market(spot, volatility**2 / DAYS_PER_YEAR, np.linalg.cholesky(correlation))

    stock = rng.integers(STOCKS, size=OPTIONS)
    side = rng.choice([1.0, -1.0], OPTIONS)
    strike = spot[stock] * rng.uniform(0.8, 1.2, OPTIONS)
    quantity = np.round(rng.normal(side * 1_000, 3_000), -2)
    return market, Book(stock, side, strike, rng.uniform(0.1, 2, OPTIONS), quantity)


def today(market: Market, count: int) -> Paths:
    return Paths(np.tile(market.spot, (count, 1)), np.tile(market.daily_variance, (count, 1)))


def next_day(paths: Paths, market: Market, batch: int, day: int) -> Paths:
    """Correlated, fat-tailed returns, with GARCH(1,1) variance.

    The seed comes from the arguments, so the task is deterministic. That is all that a rebuild needs.
    """
    rng = np.random.default_rng([batch, day])
    normal = rng.standard_normal(paths.price.shape) @ market.cholesky.T
    student = normal * np.sqrt((TAIL_DEGREES - 2) / rng.chisquare(TAIL_DEGREES, (len(normal), 1)))
    returns = np.sqrt(paths.daily_variance) * student
    variance = (
        (1 - GARCH_SHOCK - GARCH_MEMORY) * market.daily_variance
        + GARCH_SHOCK * returns**2
        + GARCH_MEMORY * paths.daily_variance
    )
    return Paths(paths.price * np.exp(returns - paths.daily_variance / 2), variance)


def book_value(paths: Paths, book: Book, days_passed: int) -> Array:
    """The book's value on each path, with every option priced by Black-Scholes."""
    years = book.years_left - days_passed / DAYS_PER_YEAR
    price = paths.price[:, book.stock]
    deviation = np.sqrt(paths.daily_variance[:, book.stock] * DAYS_PER_YEAR * years)
    strike = book.strike * np.exp(-INTEREST_RATE * years)
    d1 = np.log(price / strike) / deviation + deviation / 2
    each = price * normal_cdf(book.side * d1) - strike * normal_cdf(book.side * (d1 - deviation))
    value: Array = (each * book.side * book.quantity).sum(axis=1)
    return value


def normal_cdf(x: Array) -> Array:
    """Abramowitz and Stegun's formula 26.2.17, good to 1e-7."""
    t = 1 / (1 + 0.2316419 * np.abs(x))
    series = np.polyval([1.330274429, -1.821255978, 1.781477937, -0.356563782, 0.319381530, 0], t)
    tail: Array = series * np.exp(-(x**2) / 2) / np.sqrt(2 * np.pi)
    return np.where(x > 0, 1 - tail, tail)


# The job, twice


def run_serially(market: Market, book: Book, batches: int) -> Array:
    values = []
    for batch in range(batches):
        paths = today(market, PATHS_PER_BATCH)
        for day in range(HORIZON_DAYS):
            paths = next_day(paths, market, batch, day)
        values.append(book_value(paths, book, HORIZON_DAYS))
    return np.concatenate(values)


def run_on_cluster(market: Market, book: Book, batches: int, cluster: LocalCluster) -> Array:
    start = tenure.remote(today).options(scheduling_strategy="SPREAD")
    advance, revalue = tenure.remote(next_day), tenure.remote(book_value)
    shared_market, shared_book = tenure.put(market), tenure.put(book)

    scenarios = []
    for batch in range(batches):
        paths = start.remote(shared_market, PATHS_PER_BATCH)
        for day in range(HORIZON_DAYS):
            paths = advance.remote(paths, shared_market, batch, day)  # a handle arrives as its value
        scenarios.append(paths)

    for finished in progress("Simulating", scenarios):
        if finished == batches * 3 // 4:
            victim = cluster.nodes[0]
            victim.kill()
            if sys.stdout.isatty():
                print()  # Ends the bar's line.
            print(f"  Killed a node (process {victim.pid}), and with it every result that it held.")

    values = [revalue.remote(paths, shared_book, HORIZON_DAYS) for paths in scenarios]
    for _ in progress("Revaluing", values):
        pass
    return np.concatenate(tenure.get(values))


def progress(label: str, handles: Sequence[tenure.ObjectRef[Any]]) -> Iterator[int]:
    """Draw a bar, and yield the count each time that a task finishes. No result is fetched."""
    pending = list(handles)
    while pending:
        _, pending = tenure.wait(pending, fetch_local=False)
        finished = len(handles) - len(pending)
        bar = "#" * (40 * finished // len(handles))
        line = f"{label:11}[{bar:40}] {finished}/{len(handles)} batches"
        if sys.stdout.isatty():
            print(f"\r{line}", end="", flush=True)
        elif not pending:  # A file or a pipe cannot redraw a line, so it gets only the full bar.
            print(line, end="", flush=True)
        yield finished
    print()


def count_rebuilt(cluster: LocalCluster) -> int:
    time.sleep(1)  # the counters ride on heartbeats, so they lag by up to half a second
    return sum(member["tasks_rebuilt_total"] for member in cluster.live_members())


def report(market: Market, book: Book, values: Array) -> None:
    losses = book_value(today(market, 1), book, 0) - values
    at_risk = np.quantile(losses, CONFIDENCE)
    print(f"\n{HORIZON_DAYS}-day {CONFIDENCE:.0%} value at risk: {at_risk:12,.2f}")
    print(f"Expected shortfall:       {losses[losses >= at_risk].mean():12,.2f}\n")


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--batches", type=int, default=48, help=f"of {PATHS_PER_BATCH:,} paths each")
    batches = parser.parse_args().batches
    market, book = load_positions()
    tasks = batches * (HORIZON_DAYS + 2)

    with local_cluster(nodes=4, cpus=2) as cluster:
        print(f"{OPTIONS} options on {STOCKS} stocks, {batches * PATHS_PER_BATCH:,} paths, {tasks:,} tasks.")
        print(f"A cluster of {len(cluster.nodes)} nodes is up at {cluster.address}.\n")
        tenure.init(address=cluster.address)
        try:
            values = run_on_cluster(market, book, batches, cluster)
            rebuilt = count_rebuilt(cluster)
        finally:
            tenure.shutdown()

    report(market, book, values)
    print(f"Rebuilt: {rebuilt:,} of the {tasks:,} tasks ran again, to bring back what the dead node held.")
    print("Running the same job in one plain loop...", flush=True)
    if not np.array_equal(values, run_serially(market, book, batches)):
        print("The answer DIFFERS from the serial run.")
        return 1
    print(f"The answer equals the serial run, bit for bit, on all {len(values):,} paths.")
    return 0


if __name__ == "__main__":
    raise SystemExit(main())
