"""A child's random numbers must not depend on what its parent's worker has cached. It belongs in tests/rebuilds."""

import functools
import random

import pytest

import tenure
from support.clusters import ON_MODEL


@tenure.remote
def load_rate():
    return 1.0


@tenure.remote
def simulate():
    return random.random()


def fetch_rate():
    return tenure.get(load_rate.remote())


cached_rate = functools.cache(fetch_rate)


@tenure.remote(**ON_MODEL)
def price(how, built_rate):
    rate = built_rate or (cached_rate() if how == "a cached function calls a task" else fetch_rate())
    return [rate * tenure.get(simulate.remote())] * 500


@pytest.mark.parametrize(
    "how", ["nothing is cached", "a cached function calls a task", "a builder calls a task"]
)
def test_a_result_is_rebuilt_in_a_worker_with_empty_caches(cluster, how):
    node = cluster.start_model()
    built_rate = tenure.per_worker(fetch_rate) if how == "a builder calls a task" else None
    for _ in range(8):  # The last of these finds its worker's cache filled.
        prices = price.remote(how, built_rate)
        tenure.wait([prices], fetch_local=False)
    total = tenure.get(tenure.remote(sum).options(**ON_MODEL).remote(prices))
    cluster.replace_model(node)
    try:
        rebuilt = sum(tenure.get(prices))
    except tenure.exceptions.NondeterministicTaskError:
        rebuilt = "lost"
    assert rebuilt == total


def make_scenario(where):
    return tenure.get(simulate.remote()) if where == "in a task" else random.random()


@pytest.mark.parametrize("where", ["in the builder", "in a task"])
def test_every_worker_builds_the_same_object(pair, where):
    scenario = tenure.per_worker(make_scenario, where)
    first, second = tenure.get([tenure.remote(float).options(**it.pin).remote(scenario) for it in pair])
    assert first == second
