"""Revalues a book of Bermudan swaptions with QuantLib in several rate scenarios, while a node is killed.

    pip install QuantLib pyarrow
    python examples/quantlib_book.py FOLDER

It reads FOLDER/book.parquet, which it first makes up if there is none, and writes one file of prices for each
scenario. A scenario's model is slow to calibrate and cannot be pickled, so it is a per-worker object. If the
script itself is killed, run it again: it skips the scenarios that it has saved.
"""

import argparse
import math
import random
import time
from datetime import date
from pathlib import Path
from typing import Any, NamedTuple

import pyarrow as pa
import pyarrow.parquet as pq
import QuantLib as ql
from local_cluster import local_cluster

import tenure

VALUATION_DATE = date(2027, 1, 4)
TREE_STEPS = 120
SWAP_RATES = {1: 0.025, 2: 0.026, 3: 0.027, 5: 0.029, 7: 0.030, 10: 0.032, 15: 0.033, 25: 0.034}
"""By the swap's length in years."""
NORMAL_VOLATILITIES = {1: 0.0090, 2: 0.0088, 3: 0.0086, 5: 0.0083, 7: 0.0080}
"""By the years to expiry, of swaptions whose swaps all end in ten years."""


# The model


class Trade(NamedTuple):
    name: str
    notional: float
    strike: float
    years_to_start: int
    years: int


class Model(NamedTuple):
    euribor: Any
    engine: Any


def set_valuation_date(day: date) -> None:
    ql.Settings.instance().evaluationDate = ql.Date(day.day, day.month, day.year)


def calibrate(shift: float) -> Model:
    """Bootstraps a curve from the shifted swap rates, and fits a Hull-White model to the swaptions."""
    annual, days = ql.Period(1, ql.Years), ql.Thirty360(ql.Thirty360.BondBasis)
    quotes = [
        ql.SwapRateHelper(
            rate + shift, annual * years, ql.TARGET(), ql.Annual, ql.Unadjusted, days, ql.Euribor6M()
        )
        for years, rate in SWAP_RATES.items()
    ]
    curve = ql.YieldTermStructureHandle(
        ql.PiecewiseLogCubicDiscount(0, ql.TARGET(), quotes, ql.Actual365Fixed())
    )
    euribor, model = ql.Euribor6M(curve), ql.HullWhite(curve)
    terms = euribor, annual, days, ql.Actual360(), curve, ql.BlackCalibrationHelper.RelativePriceError
    swaptions = []
    for years, volatility in NORMAL_VOLATILITIES.items():
        periods, quote = (annual * years, annual * (10 - years)), ql.QuoteHandle(ql.SimpleQuote(volatility))
        swaptions.append(ql.SwaptionHelper(*periods, quote, *terms, ql.nullDouble(), 1.0, ql.Normal))
        swaptions[-1].setPricingEngine(ql.TreeSwaptionEngine(model, TREE_STEPS))
    model.calibrate(swaptions, ql.LevenbergMarquardt(), ql.EndCriteria(200, 20, 1e-8, 1e-8, 1e-8))
    return Model(euribor, ql.TreeSwaptionEngine(model, TREE_STEPS))


def price(trade: Trade, model: Model) -> float:
    length, start = ql.Period(trade.years, ql.Years), ql.Period(trade.years_to_start, ql.Years)
    swap = ql.MakeVanillaSwap(length, model.euribor, trade.strike, start, nominal=trade.notional)
    swaption = ql.Swaption(swap, ql.BermudanExercise(list(swap.fixedSchedule())[:-1]))
    swaption.setPricingEngine(model.engine)
    return float(swaption.NPV())


# The files


def read_book(path: Path, size: int) -> list[Trade]:
    if not path.exists():
        draw = random.Random(2027)
        made_up = [
            Trade(
                f"T{it}",
                1e6 * draw.randint(1, 50),
                draw.uniform(0.02, 0.04),
                *draw.choices(range(1, 11), k=2),
            )
            for it in range(size)
        ]
        with tenure.output(path) as draft:
            pq.write_table(pa.Table.from_pylist([it._asdict() for it in made_up]), draft)
    return [Trade(**it) for it in pq.read_table(path).to_pylist()]


def write_prices(path: Path, names: list[str], prices: list[float]) -> float:
    """Returns the book's value."""
    with tenure.output(path) as draft:  # The file appears whole, even if this task runs twice.
        pq.write_table(pa.table({"name": names, "price": prices}), draft)
    return math.fsum(prices)


# The job

price_in_a_list = tenure.remote(name="price")(lambda trade, model: [price(trade, model)])
write = tenure.remote(write_prices)


def revalue(book: list[Trade], shift: float, path: Path) -> tenure.ObjectRef[float]:
    model = tenure.per_worker(calibrate, shift)
    prices = price_in_a_list.map(book, model=model).reduce(lambda first, second: first + second)
    return write.remote(path, [it.name for it in book], prices)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--trades", type=int, default=300, help="in a book that is made up")
    parser.add_argument("--scenarios", type=int, default=16)
    options = parser.parse_args()
    folder = options.folder.resolve()
    folder.mkdir(parents=True, exist_ok=True)
    book = read_book(folder / "book.parquet", options.trades)
    shifts = [10 * (it - options.scenarios // 2) for it in range(options.scenarios)]  # In basis points.
    paths = {it: folder / f"prices{it:+}bp.parquet" for it in shifts}

    with local_cluster(nodes=4, cpus=2) as cluster:
        tenure.init(address=cluster.address, resume=str(folder / "run"))
        try:
            tenure.setup(set_valuation_date, VALUATION_DATE)  # It runs here, and in each worker.
            began = time.monotonic()
            values = [tenure.checkpoint(f"shift/{it}", revalue, book, it / 1e4, paths[it]) for it in shifts]
            tenure.wait(values)
            cluster.nodes[0].kill()
            print("Killed a node, and with it its models and its results.")
            for shift, value in zip(shifts, tenure.get(values), strict=True):
                print(f"{shift:+5} bp {value:18,.2f}")
            print(f"{len(book):,} trades in {len(shifts)} scenarios took {time.monotonic() - began:.1f} s.")
            tenure.finish_run()
        finally:
            tenure.shutdown()

    model, written = calibrate(shifts[-1] / 1e4), pq.read_table(paths[shifts[-1]])["price"].to_pylist()
    is_same = written == [price(it, model) for it in book]
    print(f"The last scenario's file {'equals' if is_same else 'DIFFERS from'} a serial run.")
    return 0 if is_same else 1


if __name__ == "__main__":
    raise SystemExit(main())
