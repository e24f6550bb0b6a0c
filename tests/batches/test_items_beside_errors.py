"""One item's error must cost no other item its value. It belongs in tests/batches."""

import os
import random

import pytest

import tenure
from support.clusters import ON_MODEL

OPEN_CASES = {
    "test_an_item_whose_child_fails_spares_the_others[crashes]": "tape-4",
    "test_an_item_that_handles_its_childs_failure_spares_the_others[crashes]": "tape-4",
}


@tenure.remote(max_retries=0)
def solve(index, failure):
    if index == 3 and failure == "crashes":
        os._exit(1)
    if index == 3:
        raise ValueError(index)
    return index


@tenure.remote
def price(index, *, failure):
    return tenure.get(solve.remote(index, failure))


@tenure.remote
def price_or_zero(index, *, failure):
    if index == 5:
        raise KeyError(index)
    try:
        return tenure.get(solve.remote(index, failure))
    except tenure.exceptions.TenureError:
        return 0


@tenure.remote(keep=False, **ON_MODEL)
def draw_path(_, *, rejected_share):
    path = [random.random() for _ in range(200)]
    if path[0] < rejected_share:
        raise ValueError("The path is rejected.")
    return path


def outcomes(batch):
    try:
        return [None if isinstance(it, Exception) else it for it in batch.values(return_exceptions=True)]
    except tenure.exceptions.ObjectLostError as error:
        return type(error).__name__


@pytest.mark.parametrize("failure", ["raises", "crashes"])
def test_an_item_whose_child_fails_spares_the_others(local, failure):
    batch = price.map(range(8), failure=failure, chunksize=8)
    assert outcomes(batch) == [0, 1, 2, None, 4, 5, 6, 7]


@pytest.mark.parametrize("failure", ["raises", "crashes"])
def test_an_item_that_handles_its_childs_failure_spares_the_others(local, failure):
    batch = price_or_zero.map(range(8), failure=failure, chunksize=8)
    assert outcomes(batch) == [0, 1, 2, 0, 4, None, 6, 7]


@pytest.mark.parametrize("rejected_share", [0, 0.3])
def test_a_part_with_items_that_draw_and_raise_is_rebuilt(cluster, rejected_share):
    node = cluster.start_model()
    paths = draw_path.map(range(100), rejected_share=rejected_share, chunksize=100)
    sums = outcomes(tenure.remote(sum).options(**ON_MODEL).map(paths))
    cluster.replace_model(node)
    rebuilt = outcomes(paths)
    assert (rebuilt if isinstance(rebuilt, str) else [it and sum(it) for it in rebuilt]) == sums
