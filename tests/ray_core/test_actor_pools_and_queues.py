"""`ActorPool` and `Queue` give each result to the reader that asked for it."""

import asyncio
import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

import tenure
from support.actors import Log, start
from support.scenes.actor_calls import SOON_S
from tenure.util import ActorPool
from tenure.util.queue import Queue


def map_pairs(num_returns):
    def submit(actor, value):
        return actor.call.options(num_returns=num_returns).remote(lambda: [value, -value])

    assert list(ActorPool([start(Log)]).map(submit, [1, 2])) == [[1, -1], [2, -2]]


def test_a_pool_takes_calls_with_several_results(local):
    map_pairs(num_returns=2)


def test_control_a_pool_takes_calls_with_one_result(local):
    map_pairs(num_returns=1)


def put_after_a_reader(is_cancelled):
    async def give_up():
        with pytest.raises((TimeoutError, tenure.util.queue.Empty)):
            await (asyncio.wait_for(queue.get_async(), 0.5) if is_cancelled else queue.get_async(timeout=0.5))

    queue = Queue()
    assert queue.empty()
    asyncio.run(give_up())
    time.sleep(0.5)
    queue.put("first")
    queue.put("second")
    assert queue.get(timeout=SOON_S) == "first"


def test_a_queue_loses_no_item_to_a_read_that_was_cancelled(local):
    put_after_a_reader(is_cancelled=True)


def test_control_a_queue_loses_no_item_to_a_read_that_timed_out(local):
    put_after_a_reader(is_cancelled=False)


@pytest.mark.parametrize("method", ["map", "map_unordered"])
def test_threads_that_share_a_pool_each_get_their_own_results(local, method):
    def submit(actor, value):
        return actor.call.remote(lambda: time.sleep(0.02) or value)

    def results_of(values):
        return sorted(getattr(pool, method)(submit, values))

    pool, parts = ActorPool([start(Log), start(Log)]), [[*range(10)], [*range(100, 110)]]
    with ThreadPoolExecutor(2) as threads:
        assert list(threads.map(results_of, parts)) == parts


def test_two_maps_of_one_pool_can_be_read_in_step(local):
    def submit(actor, value):
        return actor.call.remote(abs, value)

    pool = ActorPool([start(Log)])
    pairs = zip(pool.map(submit, [1, 2]), pool.map(submit, [10, 20]), strict=True)
    assert list(pairs) == [(1, 10), (2, 20)]


def test_a_queue_gets_back_an_item_that_a_cancelled_read_has_taken(local):
    async def cancel_at_once():
        read = asyncio.create_task(queue.get_async())
        await asyncio.sleep(0)
        asked.append(read.cancel())  # It is too late if the answer has come before the read's first wait.
        await asyncio.wait([read])
        return [] if read.cancelled() else [read.result()]

    queue, asked = Queue(), []
    while sum(asked) < 20:
        queue.put_nowait_batch([1, 2])
        assert asyncio.run(cancel_at_once()) + queue.get_nowait_batch(len(queue)) == [1, 2]


def test_threads_that_share_a_queue_or_a_stream_get_each_item_once(local):
    queue, stream = Queue(), tenure.remote(lambda: (yield from range(400))).remote()
    queue.put_nowait_batch(range(400))
    with ThreadPoolExecutor(4) as threads:
        assert sorted(threads.map(lambda _: queue.get(), range(400))) == [*range(400)]
        assert sorted(threads.map(lambda _: tenure.get(next(stream)), range(400))) == [*range(400)]


def test_a_queue_loses_no_item_to_a_reader_that_was_killed(local, gate):
    queue = Queue()
    reader = tenure.remote(max_retries=0)(lambda queue: [gate.enter(), queue.get()]).remote(queue)
    pid = gate.await_arrivals()
    gate.open()
    time.sleep(1)
    os.kill(pid, signal.SIGKILL)
    tenure.wait([reader])
    time.sleep(1)
    queue.put_nowait_batch(["first", "second"])
    assert queue.get(timeout=SOON_S) == "first"


def test_readers_that_wait_together_get_each_item_once(local):
    queue = Queue(maxsize=2)
    with ThreadPoolExecutor(8) as threads:
        taken = threads.map(lambda _: queue.get(timeout=SOON_S), range(300))
        for item in range(300):
            queue.put(item, timeout=SOON_S)
        assert sorted(taken) == [*range(300)]
