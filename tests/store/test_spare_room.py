"""The room that a worker asks for ahead of a chain's steps must not keep real values out of the store."""

import numpy as np
import pytest

import tenure
from support import MIB
from support.privileges import with_mount
from support.tasks import gated, get
from tenure.exceptions import ObjectStoreFullError

CHAINS, DEPTH, STATE_BYTES = 12, 7, 100_000


@tenure.remote(num_cpus=0.1)
def step(trace, _state, size: int, is_long: bool):
    if is_long:
        trace.stop_at("long")
    return np.zeros(size, np.uint8)


@pytest.mark.privileged
@pytest.mark.parametrize("growth", [pytest.param(0, id="one size"), pytest.param(64, id="control")])
def test_a_value_fits_beside_chains_in_a_long_step(cluster, trace, growth):
    """The chains hold about 1 MiB of the store's 64, and the disk is too small to help."""
    mount = with_mount("-t", "tmpfs", "-o", "size=8m,mode=700", "disk", cluster.folder / "n0")
    cluster.start(store_bytes=64 * MIB, prefix=mount)
    ends = []
    for chain in range(CHAINS):
        state = gated.options(num_cpus=0.5).remote(trace, f"start{chain}")
        for number in range(DEPTH):
            state = step.remote(trace, state, STATE_BYTES + growth * number, number == DEPTH - 1)
        ends.append(state)
        get(tenure.put("The owner has had every earlier call."))
        trace.open(f"start{chain}")
        trace.wait_for("long", chain + 1)
    try:
        outcome = len(get(tenure.remote(num_cpus=0.1)(lambda: bytes(56 * MIB)).remote()))
    except ObjectStoreFullError as error:
        outcome = error
    assert outcome == 56 * MIB
