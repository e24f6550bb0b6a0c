"""A head leads while a name server is down."""

import socket
import subprocess
import threading
import time

import pytest
from cluster import Machine, program
from harness.sandbox import scratch

from support.processes import command
from support.trace import eventually

# etcd behind a name, as in deploy/environment


class NameServer:
    """Says that every name is 127.0.0.1, for an hour."""

    def __init__(self, address):
        self.is_down, self._socket = False, socket.socket(type=socket.SOCK_DGRAM)
        self._socket.bind((address, 53))
        threading.Thread(target=self._serve, daemon=True).start()

    def _serve(self):
        while True:
            query, caller = self._socket.recvfrom(512)
            question = query[12 : query.index(0, 12) + 5]
            is_for_ipv4 = question[-4:-2] == b"\0\1"
            header = query[:2] + b"\x81\x80\0\1\0" + bytes([is_for_ipv4]) + b"\0\0\0\0"
            record = b"\xc0\x0c\0\1\0\1\0\0\x0e\x10\0\4\x7f\0\0\1" * is_for_ipv4
            if not self.is_down:
                self._socket.sendto(header + question + record, caller)


def lose_the_first_name_server(etcd_host):
    first, _ = NameServer("127.0.0.2"), NameServer("127.0.0.3")
    (scratch() / "resolv.conf").write_text("nameserver 127.0.0.2\nnameserver 127.0.0.3\n")
    subprocess.run(["mount", "--bind", scratch() / "resolv.conf", "/etc/resolv.conf"], check=True)
    url, address = "http://127.0.0.1:2379", "--address=127.0.0.1:7411,127.0.0.1:7412"
    commands = {
        "etcd": ["etcd", f"--data-dir={scratch()}/etcd", f"--listen-client-urls={url}", f"--advertise-client-urls={url}"],
        "head1": [program("tenure"), "head", "--port=7411", f"--etcd=http://{etcd_host}:2379"],
        "head2": [program("tenure"), "head", "--port=7412", f"--etcd=http://{etcd_host}:2379"],
        "node": [program("tenure"), "node", address, "--cpus=1", "--store-memory=64MiB"],
    }  # fmt: skip
    machines = {name: Machine(name, it, scratch() / name) for name, it in commands.items()}
    eventually(lambda: "joined the cluster" in machines["node"].log.read_text(), "the node to join")
    first.is_down = True
    time.sleep(15)
    assert socket.gethostbyname("etcd1.test") == "127.0.0.1"  # The second one answers.
    status = command("status", address)
    assert status.returncode == 0, status.stderr


@pytest.mark.privileged
def test_a_head_leads_while_the_first_of_two_name_servers_is_down(sandboxed):
    sandboxed(lose_the_first_name_server, "etcd1.test")


@pytest.mark.privileged
def test_control_a_head_that_has_etcds_number_leads_while_a_name_server_is_down(sandboxed):
    sandboxed(lose_the_first_name_server, "127.0.0.1")


EXPECTED_ERRORS = {
    "test_a_head_leads_while_the_first_of_two_name_servers_is_down": "cannot connect to the head",
}
