"""What generators promise beyond Ray's: backpressure with no deadlock, one attempt's items, and no leak."""

import asyncio
import contextlib
import itertools
import os
import pickle
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

import tenure
from support import GLANCE_S, OWNER_LOST_LIMIT_S, PATIENCE_S
from support.ray_cases import LARGE, fail, kill_node, numbers, rest_of, run, take, until
from support.tasks import finish, get
from support.trace import this_node
from tenure.exceptions import (
    NondeterministicTaskError,
    OwnerLostError,
    TaskCancelledError,
    WorkerCrashedError,
)

STORED = 2_000  # numbers in an array that stays on the node that made it


def counted(tally, count, size=None):
    for number in range(count):
        tally.add(this_node())
        yield number if size is None else np.full(size, number)


# Backpressure


def test_a_producer_stays_exactly_as_far_ahead_as_it_may_and_lends_its_cpu(local, tally):
    stream = run(counted, tally, 20, backpressure=3, num_cpus=2)
    for read in range(3):
        until(lambda read=read: len(tally.notes()) >= read + 3, "the producer to go on")
        assert get(run(lambda: len(tally.notes()), num_cpus=2)) == read + 3
        assert get(next(stream)) == read
    assert rest_of(stream) == list(range(3, 20))


@pytest.mark.cores(2)
def test_many_generators_can_be_read_in_step_beside_other_tasks(local):
    streams = [run(numbers, 0, 3, backpressure=1) for _ in range(64)]  # The node is crowded with 24 workers.
    sums = [get(run(lambda *row: sum(row), *row)) for row in zip(*streams, strict=True)]
    assert sums == [0, 64, 128]


def test_generators_that_nobody_has_asked_for_do_not_each_get_a_worker(local, tally):
    streams = [run(counted, tally, 2, backpressure=1) for _ in range(300)]
    assert get(next(streams[-1])) == 0
    time.sleep(2 * GLANCE_S)
    assert len(tally.notes()) < 100


MILLION = """
import psutil, tenure

def resident_mib():
    return sum(it.memory_info().rss for it in [psutil.Process(), *psutil.Process().children(True)]) >> 20

@tenure.remote(backpressure=2000)
def produce():
    for number in range(1_000_000):
        yield number.to_bytes(200)

tenure.init(num_cpus=1)
sizes = []
for number, item in enumerate(produce.remote()):
    assert tenure.get(item) == number.to_bytes(200)
    if number % 100_000 == 99_999:
        sizes.append(resident_mib())
assert number == 999_999
assert max(sizes) - sizes[1] < 16, sizes
"""


@pytest.mark.cores(2)
def test_a_million_items_pass_in_constant_memory(script):
    script(MILLION).succeed(2 * PATIENCE_S)


def test_a_dropped_generator_runs_to_its_end_and_leaves_nothing(two_nodes, tally):
    stream = run(counted, tally, 50, STORED, backpressure=5)
    first, ended = next(stream), stream.completed()
    del stream
    assert get(ended) is None
    assert len(tally.notes()) == 50
    assert get(first).sum() == 0
    two_nodes.wait_until_stored(STORED)
    del first
    two_nodes.wait_until_empty()


@pytest.mark.parametrize("force", [False, True])
def test_cancel_stops_a_waiting_producer_and_keeps_its_items(two_nodes, tally, force):
    def endless():
        try:
            yield from (np.full(STORED, number) for number in itertools.count())
        finally:
            tally.add("closed")

    stream = run(endless, backpressure=2)
    first = take(stream)
    tenure.cancel(stream, force=force)
    *items, last = stream
    with pytest.raises(TaskCancelledError):
        get(last)
    assert [it[0] for it in get([first, *items])] == list(range(1 + len(items)))
    until(lambda: force or tally.notes(), "the generator to be closed")


def test_a_generator_that_catches_its_interrupt_stops_at_its_next_item(local, gate, tally):
    def stubborn():
        with contextlib.suppress(KeyboardInterrupt):
            gate.enter()
        try:
            yield from itertools.count()
        finally:
            tally.add("closed")

    stream = run(stubborn)
    gate.await_arrivals()
    tenure.cancel(stream)
    until(tally.notes, "the generator to be closed")


# One attempt's items


@pytest.mark.parametrize("second", [["a", "other", "c"], ["a"]])
def test_a_retry_that_does_not_repeat_its_items_ends_the_stream(two_nodes, gate, tally, second):
    def produce():
        if tally.add() > 1:
            yield from second
        else:
            yield from "ab"
            gate.enter()

    stream = run(produce)
    assert [get(take(stream)) for _ in range(2)] == ["a", "b"]
    os.kill(gate.await_arrivals(), signal.SIGKILL)
    (last,) = stream
    with pytest.raises(NondeterministicTaskError, match="did not repeat the items"):
        get(last)


def test_with_verify_false_a_retry_goes_on_whatever_it_repeats(two_nodes, tally):
    def produce():
        yield (attempt := tally.add())
        yield attempt if attempt > 1 else fail("once")

    assert rest_of(run(produce, verify=False, retry_exceptions=True)) == [1, 2]


def test_a_generator_that_always_crashes_ends_in_that_error(two_nodes, gate):
    def produce():
        yield "only"
        os._exit(gate.enter(1))

    stream = run(produce, max_retries=2)
    assert get(take(stream)) == "only"
    gate.open()
    (last,) = stream
    with pytest.raises(WorkerCrashedError):
        get(last)


@pytest.mark.cores(2)
def test_a_short_pause_does_not_restart_a_random_generator(two_nodes, tally):
    def produce():
        tally.add(this_node())
        for _ in range(6):
            yield os.urandom(LARGE)

    stream = run(produce, backpressure=2)
    get(take(stream))
    node = next(it for it in two_nodes.nodes if it.name == tally.notes()[0])
    node.pause()
    time.sleep(2)  # An ordinary task is started again after 1.2 s.
    node.resume()
    assert [len(it) for it in rest_of(stream)] == [LARGE] * 5
    assert len(tally.notes()) == 1


@pytest.mark.cores(2)
def test_streams_stay_whole_while_their_workers_and_a_node_are_killed(two_nodes, tally):
    def produce(key):
        tally.add(os.getpid())
        for number in range(600):
            yield np.full(STORED if number % 5 == 0 else 1, key + number)

    streams = [run(produce, 1000 * key, backpressure=40, max_retries=-1, keep=False) for key in range(6)]
    rows = []
    for number, row in enumerate(zip(*streams, strict=True)):
        rows.append(run(lambda *items: [int(it[0]) for it in items], *row, max_retries=-1))
        if number == 300:
            two_nodes.nodes[0].kill()
        elif number % 100 == 50:
            with contextlib.suppress(ProcessLookupError):
                os.kill(int(tally.notes()[-1]), signal.SIGKILL)
    assert get(rows) == [[1000 * key + number for key in range(6)] for number in range(600)]
    assert len(tally.notes()) > 6


def test_a_fallback_for_a_silent_owner_is_never_an_item(two_nodes, gate):
    def produce(boxed):
        yield "first"
        gate.enter()
        try:
            value = tenure.get(boxed[0])
        except OwnerLostError:
            value = "fallback"
        yield value

    lender, other = two_nodes.nodes
    boxed = get(run(lambda: [tenure.put("real")], **lender.pin))
    stream = run(produce, boxed, **other.pin)
    assert get(take(stream)) == "first"
    two_nodes.head.kill()  # No verdict can then make the loss final.
    lender.pause()
    gate.open()
    with pytest.raises(OwnerLostError, match="not confirmed"):
        next(stream)
    lender.resume()
    until(stream.next_ready, "the generator to run again")
    assert rest_of(stream) == ["real"]


# Lost items


def test_one_rebuild_serves_every_lost_item_and_stops_after_the_last(two_nodes, tally):
    items = list(run(counted, tally, 200, STORED, resources={"spot": 1}, keep=False))[:150]
    kill_node(two_nodes, tally.notes()[0])
    two_nodes.wait_for_nodes()
    assert [get(it)[0] for it in items] == list(range(150))
    assert len(tally.notes()) == 350
    two_nodes.wait_until_stored()
    del items
    two_nodes.wait_until_empty()


def test_a_lost_result_is_rebuilt_through_an_item_that_was_dropped(two_nodes, tally):
    def produce(source):
        yield from (source, source + 1)
        fail("after its items")

    on_first = {"resources": {"licence": 1}, "keep": False}
    _, item, last = run(produce, run(np.ones, LARGE, **on_first), **on_first)
    doubled = run(lambda it: 2 * it, item, **on_first)
    finish(doubled)
    with pytest.raises(LookupError):
        get(last)
    del _, item, last
    two_nodes.nodes[0].kill()
    two_nodes.add_node(resources={"licence": 1})
    assert np.array_equal(get(doubled), np.full(LARGE, 4))


def test_a_rebuilt_item_that_differs_is_refused_though_nobody_had_read_it(two_nodes, tally):
    def produce():
        attempt = tally.add(this_node())
        yield np.full(LARGE, 7)
        yield np.full(LARGE, attempt)

    same, different = run(produce, resources={"spot": 1}, keep=False)
    kill_node(two_nodes, tally.notes()[0])
    with pytest.raises(NondeterministicTaskError):
        get(different)
    assert get(same)[0] == 7


def test_items_that_could_not_be_rebuilt_outlive_their_node(two_nodes, tally):
    def produce(boxed):
        tally.add(this_node())
        yield os.urandom(LARGE)
        yield boxed

    random, box = run(produce, [tenure.put("inner")], keep=True)
    kill_node(two_nodes, tally.notes()[0])
    assert (len(get(random)), get(get(box)), len(tally.notes())) == (LARGE, ["inner"], 1)


# Owners


def test_a_dead_readers_generator_ends_and_its_items_are_freed(two_nodes, tally):
    def read():
        tenure.kept = stream = run(counted, tally, 100, LARGE, backpressure=3)
        return os.getpid(), next(stream)

    pid, item = get(run(read))
    assert get(item)[0] == 0
    two_nodes.wait_until_stored()
    os.kill(pid, signal.SIGKILL)
    two_nodes.wait_until_empty()
    with pytest.raises(OwnerLostError):
        tenure.get(item, timeout=OWNER_LOST_LIMIT_S)


def test_a_failed_input_is_the_only_item(local):
    (last,) = run(numbers, 0, run(fail, "no limit"))
    with pytest.raises(LookupError, match="no limit"):
        get(last)


# Ways to read


def test_threads_share_a_generator_without_gaps_or_repeats(local):
    stream = run(numbers, 0, 5000, backpressure=50)
    with ThreadPoolExecutor(4) as pool:
        shares = list(pool.map(rest_of, [stream] * 4))
    assert sorted(itertools.chain(*shares)) == list(range(5000))


def test_async_readers_do_not_hold_each_other_up(local, gate):
    async def read(stream):
        return [await it async for it in stream]

    async def main():
        late = asyncio.create_task(read(run(lambda: (yield gate.enter("late")))))
        early = await read(run(numbers, 0, 100, backpressure=4))
        gate.open()
        return early, await late

    assert asyncio.run(main()) == (list(range(100)), ["late"])


def test_wait_takes_generators_beside_handles(local, gate):
    held, quick, plain = run(lambda: (yield gate.enter())), run(numbers, 0, 1), tenure.put(1)
    assert tenure.wait([held, quick, plain], num_returns=2) == ([quick, plain], [held])
    assert (quick.next_ready(), held.next_ready(), held.is_finished()) == (True, False, False)
    assert rest_of(quick) == [0]
    assert quick.is_finished() and tenure.wait([quick], timeout=0)[0] == [quick]


def test_each_item_is_as_it_was_when_it_was_yielded(local):
    def grow():
        state = []
        for number in range(3):
            state.append(number)
            yield state

    assert rest_of(run(grow)) == [[0], [0, 1], [0, 1, 2]]
    assert rest_of(run(range, 3, num_returns="streaming")) == [0, 1, 2]


def test_misuse_says_what_to_do(local):
    stream = run(numbers, 0, 1)
    with pytest.raises(TypeError, match="Iterate over it"):
        tenure.get(stream)
    with pytest.raises(TypeError, match="Pass on its items"):
        pickle.dumps(stream)
    with pytest.raises(ValueError, match="backpressure is for generators"):
        run(abs, 1, backpressure=1)
    with pytest.raises(TypeError, match="Could not pickle what <lambda> yielded"):
        rest_of(run(lambda: (yield numbers(0, 1))))
