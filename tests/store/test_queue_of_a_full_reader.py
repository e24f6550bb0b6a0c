"""A queue's reader has no room for an item."""

import contextlib
import os
import time

import numpy as np
import pytest

import tenure
from support import MIB
from support.marks import REPRODUCTION
from support.scenes.small_fleets import Fleet
from tenure.exceptions import ObjectStoreFullError
from tenure.util.queue import Queue

pytestmark = REPRODUCTION


def produce(queue):
    for number in range(3):
        queue.put(bytes([number]) * 6 * MIB)


def read_items(is_full: bool):
    Fleet(1, nodes_each=1, driver_disk_mib=24)
    queue, held, numbers = Queue(), [], []
    tenure.get(tenure.remote(produce).remote(queue))
    if is_full:
        with contextlib.suppress(ObjectStoreFullError):
            while True:
                held.append(tenure.put(os.urandom(2 * MIB)))
        # A full store may overdraw for one read.
        held.append(tenure.get(tenure.remote(np.zeros).remote(MIB)))
    with contextlib.suppress(ObjectStoreFullError):
        numbers.append(queue.get()[0])
    held.clear()
    time.sleep(5)
    while not queue.empty():
        numbers.append(queue.get()[0])
    assert numbers == [0, 1, 2], f"the reader has got {numbers}"


@pytest.mark.parametrize("is_full", [False, True], ids=["roomy", "full"])
def test_a_queue_keeps_an_item_for_which_its_reader_had_no_room(sandboxed, is_full):
    sandboxed(read_items, is_full)
