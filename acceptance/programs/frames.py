"""A query over partitioned tables. pandas and pyarrow are imported late: no other benchmark needs them."""

from __future__ import annotations

import numpy as np

from .rig import Job, Size, in_threads, shape, task

ROWS, PRODUCTS, BRANDS, FAN_IN = 250_000, 100_000, 5_000, 8


@shape
def groupby(size: Size) -> Job:
    """Arrow partitions of skewed sales, joined in pandas to one table with strings, grouped, and folded by eights."""
    import pandas as pd

    seeds = size.salts(size.scaled(16 * size.slots))
    brands = size.rng.integers(BRANDS, size=PRODUCTS)
    products = pd.DataFrame({"product": np.arange(PRODUCTS), "brand": [f"brand {brand:05}" for brand in brands]})

    def run(rt):
        read, join, group, fold = map(rt.remote, (scan, enrich, aggregate, combine))
        shared = rt.put(products)
        level = [group.remote(join.remote(read.remote(seed), shared)) for seed in seeds]
        while len(level) > 1:
            level = [fold.remote(*level[first : first + FAN_IN]) for first in range(0, len(level), FAN_IN)]
        return rt.get(level[0])["cents"].to_numpy()

    def by_brand(seed):
        sales = _sales(seed)
        return np.bincount(brands[sales["product"]], sales["cents"], BRANDS).astype(np.int64)

    totals = sum(in_threads(by_brand, seeds))
    return Job(run, totals[totals > 0], midway=3 * len(seeds) // 2, imports=("pandas", "pyarrow"))


def _sales(seed: int) -> dict[str, np.ndarray]:
    rng = np.random.default_rng(seed)
    return {"product": (rng.random(ROWS) ** 4 * PRODUCTS).astype(np.int64), "cents": rng.integers(1, 10_000, ROWS)}


@task
def scan(seed: int):
    import pyarrow as pa

    return pa.table(_sales(seed))


@task
def enrich(sales, products):
    return sales.to_pandas(use_threads=False).merge(products, on="product")


@task
def aggregate(sales):
    return sales.groupby("brand")[["cents"]].sum()


@task
def combine(*parts):
    import pandas as pd

    return pd.concat(parts).groupby(level=0).sum()


CASES = [groupby]
