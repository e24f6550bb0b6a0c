"""The calls that a lost attempt has sent start before its retry's."""

import time

import pytest

import tenure
from support import MIB
from support.actors import crash, start
from support.tasks import get, noise

PARTS = 10


class Totals:
    def reset(self):
        self.parts = []

    def add(self, index, _part):
        time.sleep(0.3)
        self.parts.append(index)

    def read(self):
        return self.parts


@tenure.remote
def book(trace, totals, parts, fault):
    """It is safe to repeat, since it begins with a reset."""
    is_first = trace.note("book") == 1
    get(totals.reset.remote())
    calls = [totals.add.remote(index, part) for index, part in enumerate(parts)]
    get(calls[0])
    if is_first and fault:
        crash()
    return get(totals.read.remote())


@pytest.mark.parametrize(
    ("size", "fault"),
    [(8 * MIB, True), (8 * MIB, False), (64, True)],
    ids=["crash", "control with no crash", "control with small arguments"],
)
def test_a_crashed_attempts_calls_with_large_arguments_do_not_run_among_its_retrys(
    cluster, trace, size, fault
):
    host, other = cluster.start(2, store_bytes=256 * MIB)
    parts = [tenure.put(noise(index, size)) for index in range(PARTS)]
    totals = start(Totals, **host.pin)
    assert get(book.options(**other.pin).remote(trace, totals, parts, fault)) == list(range(PARTS))
