"""`ActorPool` and `Queue` give each result to the reader that asked for it."""

import asyncio
import time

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


OPEN_CASES = {
    "test_a_pool_takes_calls_with_several_results": "actors-24",
    "test_a_queue_loses_no_item_to_a_read_that_was_cancelled": "actors-25",
}

EXPECTED_ERRORS = {
    "test_a_pool_takes_calls_with_several_results": "unhashable type: 'list'",
}
