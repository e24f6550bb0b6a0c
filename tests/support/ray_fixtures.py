"""The fixtures of `tests/ray_core`."""

import pytest

from support import MIB
from support.ray_cases import Gate, Tally


@pytest.fixture
def two_nodes(cluster):
    """A cluster with two nodes of 4 CPUs, each of which offers one "spot". The first has a "licence" too."""
    for resources in ({"licence": 1}, {}):
        cluster.add_node(cpus=4, store_bytes=256 * MIB, resources={"spot": 1, **resources})
    cluster.connect()
    return cluster


@pytest.fixture
def tally(tmp_path):
    return Tally(tmp_path / "tally")


@pytest.fixture
def gate(tmp_path):
    gate = Gate(tmp_path)
    yield gate
    gate.open()
