"""An actor's node is silent for a while, and no head declares it dead. It belongs in tests/connectors."""

import contextlib
import threading
import time

import pytest

import tenure
from tenure.exceptions import ActorUnavailableError
from tenure.util.queue import Queue


@tenure.remote
class Echo:
    def answer(self, value):
        return value


@contextlib.contextmanager
def silent(cluster, node, seconds):
    cluster.head.kill()
    node.pause()
    timer = threading.Timer(seconds, node.resume)
    timer.start()
    try:
        yield
    finally:
        timer.join()


@pytest.mark.parametrize("pause_s", [5, 16])
def test_a_queues_put_waits_for_a_silent_node(cluster, pair, pause_s):
    queue = Queue(actor_options=pair[0].pin)
    queue.put(1)
    with silent(cluster, pair[0], pause_s), contextlib.suppress(ActorUnavailableError):
        time.sleep(3)
        queue.put(2)
    time.sleep(1)
    assert queue.get_nowait_batch(len(queue)) == [1, 2]


@pytest.mark.parametrize("pause_s", [3, 21])
def test_as_completed_goes_on_after_a_provisional_error(cluster, pair, pause_s):
    actors = [Echo.options(**it.pin).remote() for it in pair]
    tenure.get([it.answer.remote(0) for it in actors])
    values = []
    with silent(cluster, pair[0], pause_s):
        finished = tenure.as_completed([actors[it % 2].answer.remote(it) for it in range(6)])
        while True:
            try:
                values.append(tenure.get(next(finished)))
            except ActorUnavailableError as error:
                assert "still pending" in str(error)
            except StopIteration:
                break
    assert sorted(values) == [0, 1, 2, 3, 4, 5]


OPEN_CASES = {"test_a_queues_put_waits_for_a_silent_node[16]": "tape-5"}
