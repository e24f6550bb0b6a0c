"""An operator destroys a machine's TCP connections with `ss -K`, while a task runs there."""

import subprocess

from cluster import Cluster
from harness.sandbox import scratch
from network import Network

import tenure
from support.trace import Trace

# A kernel without CONFIG_INET_DIAG_DESTROY destroys nothing, and the case then passes.
OPEN_CASES = {"test_a_task_uses_no_retry_when_all_its_machines_connections_are_destroyed": "crowd-1?"}
EXPECTED_ERRORS = dict.fromkeys(OPEN_CASES, "the task gave WorkerCrashedError")


@tenure.remote(max_retries=0)
def wait_at_gate(trace: Trace) -> str:
    trace.stop_at("gate")
    return "its value"


def destroy_connections(spares_loopback: bool) -> str:
    trace = Trace(scratch())
    with Network() as network, Cluster("tenure", host=network.hub.address) as cluster:
        host = network.add_host()
        cluster.add_node(host=host.address, prefix=host.prefix)
        cluster.connect()
        result = wait_at_gate.remote(trace)
        trace.wait_for("gate")
        only = ["dst", network.hub.address] if spares_loopback else []
        subprocess.run([*host.prefix, "ss", "--kill", "--tcp", *only], check=True, capture_output=True)
        trace.open("gate")
        try:
            outcome = tenure.get(result, timeout=60)
        except tenure.exceptions.WorkerCrashedError as error:
            outcome = type(error).__name__
        assert outcome == "its value", f"the task gave {outcome}"
    return ""


def test_a_task_uses_no_retry_when_all_its_machines_connections_are_destroyed(sandboxed):
    sandboxed(destroy_connections, False)


def test_control_a_task_outlives_its_nodes_connections_to_other_machines(sandboxed):
    sandboxed(destroy_connections, True)
