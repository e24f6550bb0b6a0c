"""One fault meets a task, a generator, a call and a generator call, and all four give the same answer."""

import contextlib
import os
import pickle
import signal
import time

import pytest
from harness.sandbox import scratch
from network import Network

import tenure
from support import KIB, MIB
from support.clusters import Cluster
from support.scenes.four_ways import SHARE, FourWays, read_after_the_gate
from support.tasks import finish, get, is_readable
from support.trace import Trace, eventually

VALUE = bytes(range(256)) * KIB


@pytest.mark.parametrize("fault", ["workers_die", "node_dies", "node_dies_afterwards"])
def test_all_give_the_value_of_an_input_that_was_made_beside_them(cluster, trace, fault):
    cluster.start(1)
    node = cluster.start_model()
    finish(made := tenure.remote(**SHARE)(lambda: VALUE).remote())
    ways = FourWays(read_after_the_gate, trace, [made])
    trace.wait_for("gate", 4)
    if fault == "workers_die":
        for note in trace.notes("gate")[:4]:
            os.kill(note.pid, signal.SIGKILL)
    elif fault == "node_dies":
        cluster.replace_model(node)
    trace.open("gate")
    handles = ways.handles()
    if fault == "node_dies_afterwards":
        for handle in handles:
            finish(handle)
        cluster.replace_model(node)
    assert get(handles) == [VALUE] * 4


def once_it_has_passed(read, source):
    """A task shows a provisional error while it waits for a silent driver."""

    def attempt():
        with contextlib.suppress(tenure.exceptions.OwnerLostError):
            return [read(source)]

    return eventually(attempt, "the error to pass")[0]


def await_verdict(cluster):
    eventually(lambda: time.sleep(1) or not all(it["alive"] for it in cluster.members()), "a verdict")


def node_pauses(_, node):
    node.pause()
    time.sleep(3)
    node.resume()


def node_pauses_past_its_verdict(cluster, node):
    node.pause()
    await_verdict(cluster)
    node.resume()


def node_restarts(_, node):
    node.kill()
    node.start()


def node_drains(cluster, node):
    cluster.start_model()
    node.process.terminate()
    eventually(lambda: any(it["draining"] for it in cluster.members()), "the drain to begin")


def head_restarts(cluster, _):
    cluster.head.kill()
    cluster.head.start()


def node_dies_with_no_head(cluster, node):
    cluster.start_model()
    cluster.head.kill()
    node.kill()


def node_pauses_with_no_head(cluster, node):
    cluster.head.kill()
    node.pause()
    time.sleep(12)
    node.resume()


FAULTS = (
    node_pauses,
    node_pauses_past_its_verdict,
    node_restarts,
    node_drains,
    head_restarts,
    node_dies_with_no_head,
    node_pauses_with_no_head,
)


@pytest.mark.parametrize("fault", FAULTS)
def test_all_give_the_value_of_a_put_that_was_dropped(cluster, trace, fault):
    cluster.start(1)
    node = cluster.start_model()
    ways = FourWays(read_after_the_gate, trace, [tenure.put(VALUE)])
    trace.wait_for("gate", 4)
    fault(cluster, node)
    trace.open("gate")
    assert get(ways.handles()) == [VALUE] * 4


@pytest.fixture
def loan(cluster, script):
    """Another job's driver, and a handle of its."""
    cluster.start_model()
    lender = script(f"""
        import pickle, time, tenure
        tenure.init({cluster.address!r})
        five = tenure.put(5)
        print(pickle.dumps(five).hex(), "lent")
        time.sleep(600)
    """)
    lender.wait_for_output("lent")
    return lender.process, pickle.loads(bytes.fromhex(lender.stdout.split()[0]))


@pytest.mark.parametrize("pause", ["within_its_grace_period", "past_its_verdict"])
def test_all_give_the_value_of_a_lender_that_pauses(cluster, trace, loan, pause):
    lender, five = loan
    ways = FourWays(read_after_the_gate, trace, [five])
    trace.wait_for("gate", 4)
    lender.send_signal(signal.SIGSTOP)
    trace.open("gate")
    await_verdict(cluster) if pause == "past_its_verdict" else time.sleep(12)
    lender.send_signal(signal.SIGCONT)
    handles = ways.handles(lambda stream: once_it_has_passed(next, stream))
    assert once_it_has_passed(get, handles) == [5] * 4


@pytest.mark.parametrize("victim", ["its_worker", "its_node"])
def test_all_may_handle_the_death_of_an_owner(cluster, trace, victim):
    [other] = cluster.start(1)
    cluster.start_model()
    owner, five = get(tenure.remote(**other.pin)(lambda: (os.getpid(), tenure.put(5))).remote())
    ways = FourWays(read_after_the_gate, trace, [five])
    trace.wait_for("gate", 4)
    other.kill() if victim == "its_node" else os.kill(owner, signal.SIGKILL)
    eventually(lambda: not is_readable(five), "the owner's death to be known")
    trace.open("gate")
    assert get(ways.handles()) == ["fallback"] * 4


@pytest.mark.parametrize("pause", ["within_its_grace_period", "past_its_verdict"])
def test_all_give_their_value_to_a_driver_that_pauses(cluster, script, trace, pause):
    cluster.start_model()
    driver = script(f"""
        from pathlib import Path
        import tenure
        from support.scenes.four_ways import FourWays, read_after_the_gate
        from support.trace import Trace

        tenure.init({cluster.address!r})
        ways = FourWays(read_after_the_gate, Trace(Path({str(trace.folder)!r})), [tenure.put(5)])
        print(tenure.get(ways.handles()))
    """)
    trace.wait_for("gate", 4)
    driver.process.send_signal(signal.SIGSTOP)
    trace.open("gate")
    await_verdict(cluster) if pause == "past_its_verdict" else time.sleep(12)
    driver.process.send_signal(signal.SIGCONT)
    assert driver.succeed().splitlines()[-1] == "[5, 5, 5, 5]"


def read_across_a_cut(seconds):
    (folder := scratch() / "trace").mkdir()
    with Network() as network, Cluster(network.hub.address) as cluster:
        hosts, trace = [network.add_host() for _ in range(2)], Trace(folder)
        [other] = cluster.start(host=hosts[0].address, prefix=hosts[0].prefix)
        cluster.start_model(host=hosts[1].address, prefix=hosts[1].prefix)
        finish(made := tenure.remote(**other.pin)(lambda: bytes(MIB)).remote())
        ways = FourWays(read_after_the_gate, trace, [made])
        trace.wait_for("gate", 4)
        heal = network.cut(hosts[:1], hosts[1:])
        trace.open("gate")
        time.sleep(seconds)
        heal()
        assert get(ways.handles()) == [bytes(MIB)] * 4


@pytest.mark.privileged
def test_all_give_the_value_of_an_input_beyond_a_cut(sandboxed):
    sandboxed(read_across_a_cut, 12)
