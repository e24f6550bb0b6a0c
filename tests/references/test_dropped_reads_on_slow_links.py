"""Results are dropped while a read that nobody waits for is fetching them. It belongs in `tests/references/`."""

import contextlib
import time

import pytest

import tenure
from support import MIB, RECLAIM_LIMIT_S
from support.marks import REPRODUCTION
from support.scenes.small_fleets import Fleet

pytestmark = REPRODUCTION

OPEN_CASES = {"test_results_whose_read_has_timed_out_are_reclaimed[read]": "strain-8"}
EXPECTED_ERRORS = {"test_results_whose_read_has_timed_out_are_reclaimed": "are still in the stores"}


def drop_results(is_read: bool):
    cluster = Fleet(1, nodes_each=1, driver_mbits=16).cluster
    handles = [tenure.remote(bytes).remote(MIB) for _ in range(150)]
    tenure.wait(handles, num_returns=len(handles), fetch_local=False)
    cluster.wait_until_stored(100 * MIB)
    with contextlib.suppress(tenure.exceptions.GetTimeoutError):
        tenure.get(handles if is_read else [], timeout=2)
    handles.clear()
    deadline = time.monotonic() + RECLAIM_LIMIT_S + 5
    while (left := cluster.total("store_bytes")) and time.monotonic() < deadline:
        time.sleep(1)
    assert not left, f"{left // MIB} MiB are still in the stores"


@pytest.mark.parametrize("is_read", [False, True], ids=["unread", "read"])
def test_results_whose_read_has_timed_out_are_reclaimed(sandboxed, is_read):
    sandboxed(drop_results, is_read)
