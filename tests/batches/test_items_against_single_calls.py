"""An item of a batch gives what a call of its own gives, whatever else is in its part."""

import itertools
import os
import random
from concurrent.futures import ThreadPoolExecutor, wait

import numpy as np
import pytest

import tenure

pytestmark = pytest.mark.usefixtures("only_own_module_checked")

CALLS = {
    "task": "[task.remote(SIDE) for _ in range(2)]",
    "fixed": "tenure.remote(lambda _, side: ask(side)).map(range(2), side=SIDE, chunksize=2)",
    "items": "task.map([SIDE] * 2)",
    "fixed_beside_a_changed_one": "tenure.remote(lambda _, side, log: log.append(1) or ask(side))"
    ".map(range(2), side=SIDE, log=[], chunksize=2)",
}
QUESTIONS = {"lookup": "side.sign()", "comparison": "int(side == Side.BUY)"}


@pytest.mark.parametrize("question", QUESTIONS)
@pytest.mark.parametrize("call", CALLS)
def test_an_item_is_still_the_object_that_its_class_knows(script, call, question):
    source = f"""
        import tenure

        class Side:
            def sign(self):
                return SIGNS.get(self, 0)

        SIDE = Side.BUY = Side()
        SIGNS = {{Side.BUY: 1}} if {question == "lookup"} else {{}}

        def ask(side):
            return {QUESTIONS[question]}

        tenure.init(num_cpus=1)
        task = tenure.remote(ask)
        try:
            print(tenure.get({CALLS[call]}))
        except tenure.exceptions.StateError:
            print("refused")
    """
    assert script(source).succeed().strip() == "[1, 1]"


BATCHES = {
    "attribute": "tenure.remote(lambda it: int(it.terms is type(it).TERMS)).map([Deal(), Deal()], chunksize=2)",
    "put": "tenure.remote(lambda _, side, log: log.append(1) or side.is_buy())"
    ".map(range(2), side=tenure.put(Side.BUY), log=[], chunksize=2)",
    "following": "tenure.remote(lambda it: it.is_buy())"
    ".map(tenure.remote(lambda _: Side.BUY).map(range(2), chunksize=2))",
    "returned_attribute": "tenure.remote(lambda it: int(it.terms is type(it).TERMS))"
    ".map(tenure.remote(lambda _: Deal()).map(range(2), chunksize=2))",
}


@pytest.mark.parametrize("batch", BATCHES)
def test_an_item_keeps_what_it_shares_with_its_class(script, batch):
    source = f"""
        import tenure

        class Deal:
            TERMS = dict(days=2)

            def __init__(self):
                self.terms = self.TERMS

        class Side:
            def is_buy(self):
                return int(self == type(self).BUY)

        Side.BUY = Side()
        tenure.init(num_cpus=1)
        print(tenure.get({BATCHES[batch]}))
    """
    assert script(source).succeed().strip() == "[1, 1]"


def move_once(index, folder):
    if index == 0:
        os.chdir(folder)
    return os.getcwd()


@pytest.mark.parametrize("chunksize", [1, 3])
def test_an_item_that_moves_does_not_move_the_next(local, tmp_path, chunksize):
    batch = tenure.remote(move_once).map(range(3), folder=tmp_path, chunksize=chunksize)
    assert tenure.get(batch)[1:] == [os.getcwd()] * 2


@pytest.mark.parametrize("chunksize", [1, 2])
def test_a_set_that_items_share_has_one_order_whatever_the_parts(local, chunksize):
    draws, listed = random.Random(1), tenure.remote(lambda members: list(members))
    sets = [{draws.random() for _ in range(40)} for _ in range(20)]
    items = [it for it in sets for _ in range(2)]
    assert tenure.get(listed.map(items, chunksize=chunksize)) == tenure.get([*map(listed.remote, items)])


def add_in_place(total, other):
    total = np.asarray(total, dtype=float)
    total += other
    return total


@pytest.mark.parametrize("chunksize", [1, 2, 8])
def test_a_reduction_that_adds_in_place_works_whatever_the_parts(local, chunksize):
    pairs = tenure.remote(lambda it: [it, 1]).map(range(8), chunksize=chunksize)
    try:
        total = tenure.get(pairs.reduce(add_in_place)).tolist()
    except ValueError:
        total = "read-only"
    assert total == [28, 8]


class Trade:
    def __init__(self, notional):
        self.notional = notional

    def __setstate__(self, state):
        if state["notional"] < 0:
            raise ValueError("The notional is negative.")
        vars(self).update(state)


def test_only_the_items_that_have_an_object_which_cannot_be_loaded_fail(local):
    bad, cells, handle = Trade(-2), pytest.importorskip("numpy").ones(1000), tenure.put(2)
    items = [(trades, cells, [handle]) for trades in ([Trade(1)], [bad], [Trade(3)], [Trade(4), bad])]
    batch = tenure.remote(lambda it: it[0][0].notional * it[1].sum() + tenure.get(it[2][0])).map(
        items, chunksize=4
    )
    values = batch.values(return_exceptions=True)
    assert [isinstance(it, ValueError) or it for it in values] == [1002, True, 3002, True]


def test_the_items_after_a_read_that_timed_out_do_not_find_what_it_left_half_done(local, trace):
    late, unfinished = tenure.remote(stop_at_one).remote(557, trace), []

    def count(index, handles):
        unfinished.append(index)
        if index == 1:
            tenure.get(handles[0], timeout=0.01)
        unfinished.pop()
        return len(unfinished)

    batch = tenure.remote(count).map(range(4), handles=[late], chunksize=4)
    values = list(batch.values(return_exceptions=True))
    trace.open("gate")
    assert [isinstance(it, TimeoutError) or str(it) for it in values] == ["0", True, "0", "0"]


@pytest.mark.parametrize("chunksize", [1, 3])
def test_an_item_that_cannot_be_loaded_fails_alone(local, chunksize):
    batch = tenure.remote(lambda it: it.notional).map([Trade(1), Trade(-2), Trade(3)], chunksize=chunksize)
    assert [isinstance(it, ValueError) for it in batch.values(return_exceptions=True)] == [False, True, False]


def stop_at_one(index, trace):
    if index == 557:
        trace.stop_at("gate")
    return index


@pytest.mark.parametrize("items", ["generator", "range"])
def test_an_executors_map_yields_the_values_before_a_slow_call(local, trace, items):
    indexes = range(580) if items == "range" else (it for it in range(580))
    with tenure.Executor(2) as pool, ThreadPoolExecutor(1) as reader:
        values = pool.map(stop_at_one, indexes, itertools.repeat(trace))
        earlier = reader.submit(list, itertools.islice(values, 557))
        trace.wait_for("gate")
        has_come = bool(wait([earlier], timeout=10).done)
        trace.open("gate")
    assert has_come


OPEN_CASES = {
    "test_an_executors_map_yields_the_values_before_a_slow_call[range]": "callers-17?",
}
