"""Somebody on the network, and another user on the machine, neither of whom has the secret."""

import contextlib
import os
import socket
import ssl
import subprocess
from pathlib import Path

from auditing.record import note

PATHS = ["/", "/metrics", "/api/status", "/api/tasks", "/api/overview", "/?token=", "/../../../etc/passwd"]
AS_NOBODY = ["setpriv", "--reuid=65534", "--regid=65534", "--clear-groups"]


def try_every_door(site) -> None:
    head = site.cluster.head
    for machine, host in [*site.hosts.items(), (head, site.network.hub)]:
        for kind, address in _listening(host):
            if kind != "tcp":
                note("door", door=f"{machine.name} {kind} {address}", leaked="it should not exist")
                continue
            name, _, port = address.rpartition(":")
            for path in PATHS:
                for secure in (False, True):
                    answer = _ask((name, int(port)), path, secure)
                    leaked = answer[:200] if b"10.213." in answer or b"root:" in answer else None
                    note("door", door=f"{machine.name} {address}{path}", leaked=leaked and repr(leaked))
        with contextlib.suppress(OSError):
            _look_around(machine)


def _listening(host) -> list[tuple[str, str]]:
    lines = subprocess.check_output([*host.prefix, "ss", "-Hlntuwx"], text=True).splitlines()
    return [(line.split()[0], line.split()[4]) for line in lines]


def _ask(address: tuple[str, int], path: str, secure: bool) -> bytes:
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    answer = b""
    with contextlib.suppress(OSError), socket.create_connection(address, timeout=0.5) as plain:
        with context.wrap_socket(plain) if secure else plain as stream:
            stream.sendall(f"GET {path} HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer \r\n\r\n".encode())
            while more := stream.recv(65536):
                answer += more
    return answer


def _look_around(machine) -> None:
    """Neither a command line nor a file may give another user the secret or a result."""
    secret, pid = os.environ["TENURE_TOKEN"].encode(), machine.process.pid
    shown = Path(f"/proc/{pid}/cmdline").read_bytes() + machine.log.read_bytes()
    note("door", door=f"{machine.name}'s command and log", leaked="the secret" if secret in shown else None)
    # From inside its folder, since the sandbox's own folders above it are closed to others.
    search = [*AS_NOBODY, "find", ".", f"/proc/{pid}/fd", "-type", "f", "(", "-readable", "-o", "-writable", ")"]
    found = subprocess.run(search, cwd=machine.folder, capture_output=True, text=True).stdout.split()
    found = [path for path in found if machine.name != "head" and (machine.folder / path).stat().st_size]
    note("door", door=f"{machine.name}'s files", leaked=", ".join(found) or None)
