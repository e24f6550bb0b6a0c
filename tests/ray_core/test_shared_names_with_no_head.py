"""An actor with a shared name needs no head, if that is known to be down and so gives no verdicts."""

import time

import pytest

import tenure
from support.tasks import get


@pytest.mark.lengthy
@pytest.mark.parametrize(("namespace", "is_paused"), [("desk", False), (None, True), ("desk", True)])
def test_an_actor_with_a_shared_name_answers_after_a_pause_with_no_head(cluster, namespace, is_paused):
    @tenure.remote(num_cpus=1, max_restarts=1, max_task_retries=1)
    class Cache:
        def read(self):
            return 1

    (node,) = cluster.start()
    cache = Cache.options(name="cache", namespace=namespace).remote()
    get(cache.read.remote())
    cluster.head.kill()
    time.sleep(8)
    if is_paused:
        node.pause()
    time.sleep(28)  # This outlasts a lease.
    node.resume()
    time.sleep(3)
    ready, _ = tenure.wait([cache.read.remote()], timeout=40)
    assert tenure.get(ready) == [1]
