"""A handle that was loaded behind a cut keeps its value."""

import pickle
import time

import pytest
from harness import puppet
from harness.calls import in_background
from network import Network

import tenure
from support import MIB
from support.clusters import Cluster
from support.marks import REPRODUCTION
from support.scenes.late_faults import REFUSED, comes_true
from support.tasks import get
from support.trace import eventually
from tenure.exceptions import ObjectLostError, OwnerLostError

pytestmark = REPRODUCTION


# known-5: a value is freed under a handle that `pickle.loads` has returned.


def start_loading(name: bytes):
    puppet.held["load"] = in_background(pickle.loads, name)


def has_loaded():
    return puppet.held["load"].done()


def read_loaded():
    if isinstance(puppet.held["load"].exception(), ObjectLostError | OwnerLostError):
        return REFUSED
    try:
        return len(get(puppet.held["load"].result()))
    except ObjectLostError as error:
        return (
            REFUSED if "did not answer when the handle was unpickled" in str(error) else type(error).__name__
        )


def load_a_name_behind_a_cut(size_mib: int):
    """The owner lets go only after the load has returned. The loader is cut off with one node of four."""
    network = Network()
    cluster, far = Cluster(network.hub.address).__enter__(), [network.add_host(), network.add_host()]
    for host in far[0], network.add_host(), network.add_host(), network.add_host():
        cluster.add_node(host=host.address, prefix=host.prefix)
    tenure.init(address=cluster.address, object_store_memory=128 * MIB)
    cluster.wait_for_nodes()
    loader = puppet.Driver("loader", far[1].prefix)
    loader.call(puppet.connect, cluster.address, far[1].address)
    loader.call(keep_busy, cluster.nodes[0].pin)
    handles = [tenure.put(bytes(size_mib * MIB))]
    name = pickle.dumps(handles[0])

    heal, heal_at = network.unplug(*far), time.monotonic() + 14
    loader.call(start_loading, name)
    if comes_true(lambda: loader.call(has_loaded), 12):
        handles.clear()
    time.sleep(max(heal_at - time.monotonic(), 0))
    heal()
    eventually(lambda: loader.call(has_loaded), "the load")
    handles.clear()
    time.sleep(10)
    outcome = loader.call(read_loaded)
    assert outcome in (size_mib * MIB, REFUSED), outcome


def keep_busy(pin):
    puppet.held["busy"] = tenure.remote(backup=False, **pin)(lambda: time.sleep(60)).remote()
    time.sleep(2)


@pytest.mark.parametrize("size_mib", [20, pytest.param(1, id="control")])
def test_a_handle_that_was_loaded_behind_a_cut_keeps_its_value_or_is_dead(sandboxed, size_mib):
    sandboxed(load_a_name_behind_a_cut, size_mib)
