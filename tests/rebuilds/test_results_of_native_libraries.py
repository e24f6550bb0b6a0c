"""A ready result that came from a library behind `ctypes` outlives its node."""

import pytest

import tenure


@pytest.mark.parametrize("keep", [None, pytest.param(True, id="control")])
def test_a_result_that_ctypes_has_made_outlives_its_node(cluster, keep):
    @tenure.remote(keep=keep)
    def measure():
        import ctypes

        return ctypes.CDLL(None).getpid().to_bytes(8) * 100_000

    [node] = cluster.start()
    start = tenure.remote(lambda it: it[:8])
    first = tenure.get(start.remote(result := measure.remote()))
    cluster.add_node()
    cluster.wait_for_nodes()
    node.kill()
    assert tenure.get(result, timeout=60)[:8] == first
