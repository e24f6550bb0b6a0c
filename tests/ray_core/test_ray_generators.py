"""Streaming generators, as a program written for Ray Core uses them."""

import os
import signal

import numpy as np
import pytest

import tenure as ray
from support.ray_cases import LARGE, fail, kill_node, numbers, rest_of, run, stays_pending, take
from support.tasks import get
from support.trace import this_node

# Generator tasks


def test_items_are_ready_before_the_generator_ends(two_nodes, gate):
    @ray.remote
    def produce():
        yield "early"
        yield gate.enter("late")

    stream = produce.remote()
    assert isinstance(stream, ray.ObjectRefGenerator)
    assert get(take(stream)) == "early"
    assert stays_pending(stream)
    gate.open()
    assert rest_of(stream) == ["late"]


def test_a_generator_runs_to_its_end_without_a_reader(two_nodes, tally):
    def produce(count):
        yield from numbers(0, count)
        tally.add("end")

    empty, long = run(produce, 0), run(produce, ray.put(1000))
    get([empty.completed(), long.completed()])
    assert tally.notes() == ["end", "end"]
    assert rest_of(empty) == []
    assert rest_of(long) == list(range(1000))


def test_an_error_part_way_is_the_last_item(two_nodes):
    def produce():
        yield "a"
        yield "b"
        fail("no third item")

    a, b, last = run(produce)
    with pytest.raises(LookupError, match="no third item") as caught:
        get(last)
    assert isinstance(caught.value, ray.exceptions.RayTaskError)
    assert get([a, b]) == ["a", "b"]


def test_a_generator_task_can_read_another(two_nodes):
    def squares():
        for ref in run(numbers, 0, 5):
            yield get(ref) ** 2

    assert rest_of(run(squares)) == [0, 1, 4, 9, 16]


# Generators under faults


def test_a_generator_whose_worker_is_killed_resumes_without_gaps_or_repeats(two_nodes, gate):
    def produce():
        yield from numbers(0, 3)
        gate.enter()
        yield from numbers(3, 6)

    stream = run(produce)
    assert [get(take(stream)) for _ in range(2)] == [0, 1]
    os.kill(gate.await_arrivals(), signal.SIGKILL)
    gate.await_arrivals(2)
    gate.open()
    assert rest_of(stream) == [2, 3, 4, 5]


def test_a_generator_whose_node_dies_resumes_on_another(two_nodes, gate, tally):
    def produce():
        tally.add(this_node())
        for number in range(4):
            yield np.full(LARGE, gate.enter(number) if number == 2 else number)

    stream = run(produce, resources={"spot": 1})
    unread = next(stream)
    gate.await_arrivals()
    kill_node(two_nodes, tally.notes()[0])
    gate.open()
    assert [int(array.sum()) for array in rest_of(stream)] == [LARGE, 2 * LARGE, 3 * LARGE]
    assert np.array_equal(get(unread), np.zeros(LARGE))


def test_an_item_lost_after_its_generator_has_ended_is_rebuilt(two_nodes, tally):
    def produce():
        tally.add(this_node())
        for number in range(3):
            yield np.full(LARGE, number)

    _, middle, _ = run(produce, resources={"spot": 1})
    kill_node(two_nodes, tally.notes()[0])
    assert np.array_equal(get(middle), np.ones(LARGE))
