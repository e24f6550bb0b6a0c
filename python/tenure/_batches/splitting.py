"""When a part should hand the rest of its items to other CPUs."""

import functools
import time

from tenure._native import Client

CHECK_EVERY_S = 0.05

_LEAST_S = 0.2
"""A part with less than this left to do is never split."""

_LONGEST_START_S = 1.0
_ROUND_TRIP_S = 0.002


def is_worthwhile(client: Client, left_s: float, since_check_s: float, build_s: float) -> bool:
    """`build_s` is what another worker would spend on the part's per-worker objects."""
    if left_s < _LEAST_S + 2 * (cost_of_a_worker_s() + build_s):
        return False
    # The node answers with what it heard after the previous question, which may be long ago.
    if since_check_s > 4 * CHECK_EVERY_S:
        client.submitter_has_no_backlog()
        time.sleep(_ROUND_TRIP_S)
    return client.submitter_has_no_backlog()


@functools.cache
def cost_of_a_worker_s() -> float:
    """About what this one had spent on imports, when it came to its first part."""
    return min(time.process_time(), _LONGEST_START_S)
