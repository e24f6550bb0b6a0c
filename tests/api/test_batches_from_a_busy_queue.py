"""`get_nowait_batch` returns as many items as it was asked for, or raises `Empty`."""

import contextlib

import tenure
from tenure.util.queue import Empty, Queue


def fill(queue):
    for item in range(1000):
        queue.put(item)


def sizes_of_batches(queue):
    sizes = []
    while sum(sizes) < 1000:
        with contextlib.suppress(Empty):
            sizes.append(len(queue.get_nowait_batch(2)))
    return set(sizes)


def test_a_batch_from_a_queue_that_is_being_filled_is_never_empty(only_own_module_checked, local):
    tenure.remote(fill).remote(queue := Queue())
    assert sizes_of_batches(queue) == {2}


def test_a_batch_from_a_filled_queue_is_never_empty(only_own_module_checked, local):
    tenure.get(tenure.remote(fill).remote(queue := Queue()))
    assert sizes_of_batches(queue) == {2}
