"""Handles that are lent while nodes are taken away."""

import os
import pickle
import signal
import time

from cluster import MIB, wait_until
from harness import puppet, require
from harness.calls import submit
from harness.sandbox import scratch
from harness.stage import Stage

import tenure


def expect(handle, value, seconds=60):
    """It must read right in the end. An error that passes within 12 s is forgiven."""
    first_error = None
    while True:
        try:
            found = tenure.get(handle, timeout=seconds)
            return require(found == value, f"expected {value!r:.40}, got {found!r:.40}")
        except tenure.exceptions.TenureError as error:
            first_error = first_error or time.monotonic()
            passing = time.monotonic() - first_error < 12 and not isinstance(error, TimeoutError)
            require(passing, f"after runs on {runs()[-12:]}: {type(error).__name__}: {str(error)[:300]}")
            time.sleep(0.5)


def finish(*handles):
    """Waits for them, and takes no copy."""
    ready, _ = tenure.wait(list(handles), num_returns=len(handles), timeout=60, fetch_local=False)
    require(len(ready) == len(handles), "the tasks did not finish")


def flag(name):
    return scratch() / name


def note_run():
    with open(flag("runs"), "a") as file:
        print(node := os.environ["ACCEPTANCE_NODE"], file=file)
    return node


def runs():
    return flag("runs").read_text().split() if flag("runs").exists() else []


def until_told(size=8):
    """A long task that does its node no harm."""
    note_run()
    while not flag("end").exists():
        time.sleep(0.05)
    return bytes(size)


def begin_outage(stage, node, how):
    """Returns the function that ends it."""
    if how == "cut off":
        return stage.unplug(node)
    if how == "stopped with Ctrl-C":
        node.process.send_signal(signal.SIGINT)
        node.process.wait()
    else:
        {"paused": node.pause, "restarted": node.kill}[how]()
    return node.resume if how == "paused" else node.start


def nodes_fail_under_a_task(stage, handle, how, times=4):
    """Two seconds into each attempt, its node goes away until the head has missed it."""
    nodes = {node.name: node for node in stage.cluster.nodes}
    for count in range(times):
        wait_until(lambda n=count: len(runs()) > n or tenure.wait([handle], timeout=0)[0], 70, "an attempt")
        node = nodes[runs()[-1]]
        time.sleep(2)
        end_outage = begin_outage(stage, node, how)
        wait_until(lambda: stage.live_nodes() < len(nodes), 30, "the verdict")
        end_outage()
        wait_until(lambda: stage.live_nodes() == len(nodes), 30, "the node to be back")
    flag("end").touch()


def nodes_are_taken_away(how, times=4):
    stage = Stage(0, networked=how == "cut off")
    stage.add_nodes(6, cpus=1)
    handle = submit(until_told)
    nodes_fail_under_a_task(stage, handle, how, times)
    expect(handle, bytes(8), 80)


def lend():
    puppet.held["lent"] = tenure.put(bytes(MIB))
    return pickle.dumps(puppet.held["lent"])
