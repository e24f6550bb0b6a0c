"""Results that come back after their node has died.

A small value, or one with handles inside, is kept by its owner and never rebuilt. So these values are
large, stay off the driver until their node is dead, and each test counts the runs of its task.
"""

import os
import random
import signal
import sys
from dataclasses import dataclass, is_dataclass

import numpy as np
import pandas as pd
import pyarrow as pa
import pytest

import tenure
from support import OWNER_LOST_LIMIT_S
from support.clusters import ON_MODEL
from support.tasks import digest, digest_of, echo, finish, get, lend, make, noise
from support.trace import eventually
from tenure import _native
from tenure.exceptions import NondeterministicTaskError, OwnerLostError

glance = tenure.remote(**ON_MODEL)(lambda value: None)


def hand_out(handle) -> None:
    """Have the value read on its own node, so that a rebuild must match it and no other copy exists."""
    get(glance.remote(handle))


@dataclass
class Position:
    desk: str
    tags: frozenset[str]
    prices: np.ndarray

    def __eq__(self, other):
        return (self.desk, self.tags) == (other.desk, other.tags) and np.array_equal(
            self.prices, other.prices
        )


@dataclass(frozen=True)
class Leg:
    currency: str
    barrier: float | None = None


def names() -> list[str]:
    return [f"trade-{number}" for number in range(2000)]


def frame() -> pd.DataFrame:
    columns = {
        "name": names(),
        "desk": pd.Categorical(["rates", "credit"] * 1000),
        "day": pd.date_range("2027-01-01", periods=2000, tz="UTC"),
        "price": np.linspace(0, 1, 2000),
        "lots": pd.array([1, None] * 1000, dtype="Int64"),
    }
    return pd.DataFrame(columns)


def sometimes_shared_strings() -> list[str]:
    """Equal values whose objects are shared on one node only, as a warm cache would have it."""
    strings = [f"desk-{number % 3}" for number in range(2000)]
    return list(map(sys.intern, strings)) if os.environ.get("ACCEPTANCE_NODE") == "n0" else strings


def a_class_of_the_script() -> list:
    """A class that cannot be imported travels by value, inside the result."""

    @dataclass
    class Quote:
        name: str

    return [Quote(name) for name in names()]


DETERMINISTIC = {
    "frame": frame,
    "grouped frame": lambda: frame().groupby(["desk", "name"], observed=True)[["price"]].sum(),
    "set of strings": lambda: set(names()),
    "dict in a set's order": lambda: {name: {name, name.upper()} for name in set(names())},
    "dataclass": lambda: Position("rates", frozenset(names()), np.arange(1000.0)),
    "set hashed by address": lambda: {Leg(name) for name in names()},  # before 3.12, as `hash(None)` is
    "shared strings": sometimes_shared_strings,
    "local class": a_class_of_the_script,
    "arrow table": lambda: pa.table({"name": names(), "lots": [1, None] * 1000, "flag": [True, None] * 1000}),
    "filtered arrow table": lambda: pa.Table.from_pandas(frame()).filter(np.arange(2000) % 7 == 0).slice(3),
}

KEPT = {"dataclass", "local class"}
"""They have instances of classes. They are not rebuilt, so the test compares digests."""


def same(a, b) -> bool:
    if isinstance(a, pd.DataFrame | pa.Table):
        return a.equals(b)
    if isinstance(a, list) and is_dataclass(a[0]):  # each call has made a class of its own
        return list(map(vars, a)) == list(map(vars, b))
    return a == b


@pytest.mark.parametrize("kind", DETERMINISTIC)
def test_a_deterministic_value_is_rebuilt_on_another_node_without_a_false_alarm(cluster, trace, kind):
    build = DETERMINISTIC[kind]

    options = ON_MODEL | ({"keep": False} if kind == "set hashed by address" else {})  # It has instances too.

    @tenure.remote(**options)
    def produce():
        trace.note("produce")
        return build()

    @tenure.remote(**options)
    def pass_on(value):
        trace.note("pass on")
        return value

    @tenure.remote(**ON_MODEL)
    def digests(value):
        return _native.digest(build()), _native.digest(value)

    os.environ["PYTHONHASHSEED"] = "1"
    first = cluster.start_model()
    produced = produce.remote()
    passed_on = pass_on.remote(produced)
    hand_out(passed_on)
    first_digests = get(digests.remote(produced))
    os.environ["PYTHONHASHSEED"] = "2"
    second = cluster.replace_model(first)

    assert same(get(passed_on), build())
    assert same(get(produced), build())
    assert get(digests.remote(produced)) == first_digests
    nodes = [first.name] if kind in KEPT else [first.name, second.name]
    for event in ("produce", "pass on"):
        assert [note.node for note in trace.notes(event)] == nodes


@pytest.mark.parametrize("has_method", [False, True], ids=["rebuilt", "kept"])
def test_instances_of_the_scripts_own_class_are_rebuilt_without_a_false_alarm(cluster, trace, has_method):
    @dataclass
    class Quote:
        name: str

        @(lambda function: function if has_method else staticmethod(function))
        def is_special(quote):
            return quote.name in {"trade-1", "trade-2", "trade-3"}

    digest_there = tenure.remote(**ON_MODEL)(lambda: _native.digest(list(map(Quote, names()))))
    first = cluster.start_model()
    make = tenure.remote(**ON_MODEL)(lambda: trace.note("run") and list(map(Quote, names())))
    handle = make.options(keep=None if has_method else False).remote()
    hand_out(handle)
    first_digest = get(digest_there.remote())
    cluster.replace_model(first)
    assert get(handle) == list(map(Quote, names()))
    assert get(digest_there.remote()) == first_digest
    assert trace.count("run") == (1 if has_method else 2)


def test_a_task_that_reads_and_makes_handles_is_rebuilt_without_a_false_alarm(cluster, trace):
    @tenure.remote(**ON_MODEL)
    def combine(handles):
        trace.note("combine")
        return tenure.get(handles[0]) ^ tenure.get(echo.remote(tenure.put(noise(2))))

    first = cluster.start_model()
    handle = combine.remote([tenure.put(noise(1))])
    hand_out(handle)
    cluster.replace_model(first)
    assert digest(get(handle)) == digest(noise(1) ^ noise(2))
    assert trace.count("combine") == 2


def test_a_result_with_handles_inside_outlives_its_node(cluster, trace):
    first = cluster.start_model()
    inner = make.options(**ON_MODEL).remote(trace, 1)
    outer = echo.options(**ON_MODEL).remote({"padding": noise(2), "inner": inner})
    hand_out(inner)
    hand_out(outer)
    del inner
    cluster.replace_model(first)
    assert digest(get(outer)["padding"]) == digest(noise(2))
    assert digest(get(get(outer)["inner"])) == digest(noise(1))
    assert trace.count("make") == 2


@pytest.mark.parametrize("route", ["argument", "nested in an argument", "nested in an input", "closure"])
def test_a_result_outlives_the_owner_of_what_its_task_read_and_every_copy(cluster, route):
    lender, model = cluster.start()[0], cluster.start_model()
    owner, borrowed = get(lend.options(**lender.pin).remote(1))
    invert = tenure.remote(**ON_MODEL)(lambda value: ~value)
    invert_first = tenure.remote(**ON_MODEL)(lambda handles: ~tenure.get(handles[0]))
    submit = {
        "argument": lambda: invert.remote(borrowed),
        "nested in an argument": lambda: invert_first.remote([borrowed]),
        "nested in an input": lambda: invert_first.remote(tenure.put([borrowed])),
        "closure": lambda: tenure.remote(**ON_MODEL)(lambda: ~tenure.get(borrowed)).remote(),
    }
    result = submit[route]()
    descendant = invert.remote(result)
    finish(result, descendant)

    os.kill(owner, signal.SIGKILL)
    lender.kill()
    cluster.replace_model(model)
    with pytest.raises(OwnerLostError):
        tenure.get(borrowed, timeout=OWNER_LOST_LIMIT_S)
    assert digest(get(result)) == digest(~noise(1))
    del result
    assert digest(get(descendant)) == digest(noise(1))


def test_a_lost_chain_runs_again_once_and_is_counted(cluster, trace):
    @tenure.remote(max_retries=0, **ON_MODEL)
    def step(state, shift):
        trace.note("step")
        return state + shift

    first = cluster.start_model()
    link = tenure.put(noise(1))
    for _ in range(10):
        link = step.remote(link, tenure.put(np.uint8(1)))
    finish(link)
    cluster.replace_model(first)
    assert set(get([digest_of.remote(link) for _ in range(20)])) == {digest(noise(1) + np.uint8(10))}
    assert trace.count("step") == 20
    eventually(lambda: cluster.total("tasks_rebuilt_total") == 10, "the rebuilds to be counted")


def test_one_of_several_returns_is_rebuilt_after_the_others_are_dropped(cluster, trace):
    split = tenure.remote(num_returns=3, **ON_MODEL)(lambda: trace.note("split") and (1, noise(2), noise(3)))
    first = cluster.start_model()
    last = split.remote()[2]
    hand_out(last)
    cluster.replace_model(first)
    assert digest(get(last)) == digest(noise(3))
    assert trace.count("split") == 2


def test_a_put_outlives_every_other_node(cluster, pair):
    handle = tenure.put(noise(1))
    get([digest_of.options(**node.pin).remote(handle) for node in pair])
    for node in pair:
        node.kill()
    assert digest(get(handle)) == digest(noise(1))


@tenure.remote(**ON_MODEL)
def roll_dice(trace):
    trace.note("roll")
    return noise(random.SystemRandom().getrandbits(64))


def test_a_rebuild_that_differs_is_an_error_for_every_reader(cluster, trace):
    first = cluster.start_model()
    handle = roll_dice.remote(trace)
    hand_out(handle)
    cluster.replace_model(first)
    for reader in (handle, digest_of.remote(handle)):
        with pytest.raises(NondeterministicTaskError, match=r"(?s)roll_dice.*verify=False"):
            get(reader)


def test_verify_false_delivers_a_rebuild_that_differs(cluster, trace):
    first = cluster.start_model()
    handle = roll_dice.options(verify=False).remote(trace)
    before = get(digest_of.remote(handle))
    cluster.replace_model(first)
    assert digest(get(handle)) != before
    assert trace.count("roll") == 2


@pytest.mark.usefixtures("only_own_module_checked")
def test_recipes_that_were_packed_onto_the_owners_disk_are_read_back(cluster):
    chains, links, size = 1100, 5, 256 << 10  # Each value is larger than its history, so none is fetched.

    def step(state, seed, ballast):
        return state + noise(seed, size) + ballast[-1]

    def chain(number, apply):
        state = 0
        for seed in range(number * links, (number + 1) * links):
            state = apply(state, seed, bytes([seed % 256]) * (40 << 10))
        return state

    node = cluster.start_model()
    remote_step = tenure.remote(**ON_MODEL)(step)
    ends = [chain(number, remote_step.remote) for number in range(chains)]
    finish(*ends)
    eventually(
        lambda: any(member["has_driver"] and member["disk_bytes"] > 16 << 20 for member in cluster.members()),
        "recipes to reach the driver's disk",
    )
    node.kill()
    cluster.start_model()
    expected = [digest(chain(number, step)) for number in range(chains)]
    assert get([digest_of.remote(end) for end in ends]) == expected
    eventually(
        lambda: cluster.total("tasks_rebuilt_total") == chains * links, "every step to be rebuilt once"
    )
