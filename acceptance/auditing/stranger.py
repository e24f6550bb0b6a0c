"""Somebody on the network, and another user on the machine, neither of whom has the secret."""

import contextlib
import itertools
import json
import os
import socket
import ssl
import struct
import subprocess
import sys
from collections import deque
from pathlib import Path
from urllib.parse import urlsplit

from auditing.record import note
from cluster import program

PAGES = ["", "main.js", "metrics", "api/status", "api/jobs", "api/logs", "api/memory", "../../../etc/passwd"]
TLS_ALERT = b"\x15"
AS_NOBODY = ["setpriv", "--reuid=65534", "--regid=65534", "--clear-groups"]


def viewing_key(site) -> str:
    """Also shows that `_ask` gets in when it has the key, and that the key is no use as the secret."""
    options = [f"--address={site.cluster.address}", "--json"]
    key = json.loads(subprocess.check_output([program("tenure"), "dashboard", *options]))["key"]
    serve = [program("tenure"), "dashboard", "--serve", options[0]]
    with subprocess.Popen(serve, stdout=subprocess.PIPE, text=True) as server:
        try:
            url = urlsplit(server.stdout.readline())
            assert _is_let_in(_ask((url.hostname, url.port), "/metrics", key, secure=False))
            for path, bearer in _with_wrong_keys(key):
                answer = _ask((url.hostname, url.port), path, bearer, secure=False)
                note("door", door=f"the served {path}", leaked=_is_let_in(answer) and repr(answer[:300]))
        finally:
            server.kill()
    environment = os.environ | {"TENURE_TOKEN": key}
    status = subprocess.run([program("tenure"), "status", *options], env=environment, capture_output=True)
    note("door", door="the viewing key as the secret", leaked=status.stdout.decode() or None)
    return key


def _with_wrong_keys(key: str) -> list[tuple[str, str]]:
    guesses = ["", key[:-1], key + "0", "0" * len(key)]
    requests = [(f"/{page}", guess) for page in PAGES for guess in guesses]
    return requests + [(f"/{guess}/{page}", "") for page in PAGES for guess in guesses]


def try_every_door(site, key: str) -> None:
    requests = _with_wrong_keys(key)
    machines = list(site.hosts.items())
    for machine, host in machines:
        for kind, address in _listening(host):
            if kind != "tcp":
                note("door", door=f"{machine.name} {kind} {address}", leaked="it should not exist")
                continue
            name, _, port = address.rpartition(":")
            for path, bearer, secure in [(*requests[0], True), *((*it, False) for it in requests)]:
                answer = _ask((name, int(port)), path, bearer, secure)
                note("door", door=f"{machine.name} {path}", leaked=_is_let_in(answer) and repr(answer[:300]))
    for machine, _ in machines:
        with contextlib.suppress(OSError):  # It has just been killed.
            _look_around(machine)
            _pick_pockets(machine)


@contextlib.contextmanager
def siege(address: tuple[str, int]):
    """Begins handshakes as fast as it can, and leaves them open. A head that falls behind gives no verdicts."""
    besieger = subprocess.Popen([sys.executable, "-m", "auditing.stranger", *map(str, address)])
    yield
    besieger.kill()
    besieger.wait()


def _besiege(address: tuple[str, int]) -> None:
    sent, calls = ssl.MemoryBIO(), deque(maxlen=900)
    with contextlib.suppress(ssl.SSLWantReadError):
        _any_server().wrap_bio(ssl.MemoryBIO(), sent).do_handshake()
    for opening in itertools.cycle([sent.read(), b"GET / HTTP/1.1\r\n"]):
        with contextlib.suppress(OSError):
            calls.append(call := socket.create_connection(address, timeout=0.1))
            # Closed with a reset, so that no port is left waiting.
            call.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
            call.send(opening)


def _any_server() -> ssl.SSLContext:
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    return context


def _is_let_in(answer: bytes) -> bool:
    return bool(answer) and not answer.startswith((b"HTTP/1.1 403", TLS_ALERT))


def _listening(host) -> list[tuple[str, str]]:
    lines = subprocess.check_output([*host.prefix, "ss", "-Hlntuwx"], text=True).splitlines()
    return [(line.split()[0], line.split()[4]) for line in lines]


def _ask(address: tuple[str, int], path: str, bearer: str, secure: bool) -> bytes:
    answer = b""
    with contextlib.suppress(OSError), socket.create_connection(address, timeout=0.5) as plain:
        with _any_server().wrap_socket(plain) if secure else plain as stream:
            stream.sendall(
                f"GET {path} HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer {bearer}\r\n\r\n".encode()
            )
            while more := stream.recv(65536):
                answer += more
    return answer


def _look_around(machine) -> None:
    """Neither a command line nor a file may give another user the secret or a result."""
    secret, pid = os.environ["TENURE_TOKEN"].encode(), machine.process.pid
    shown = Path(f"/proc/{pid}/cmdline").read_bytes() + machine.log.read_bytes()
    note("door", door=f"{machine.name}'s command and log", leaked="the secret" if secret in shown else None)
    # From inside its folder, since the sandbox's own folders above it are closed to others.
    search = [
        *AS_NOBODY,
        "find",
        ".",
        f"/proc/{pid}/fd",
        "-type",
        "f",
        "(",
        "-readable",
        "-o",
        "-writable",
        ")",
    ]
    found = subprocess.run(search, cwd=machine.folder, capture_output=True, text=True).stdout.split()
    found = [path for path in found if machine.name != "head" and (machine.folder / path).stat().st_size]
    note("door", door=f"{machine.name}'s files", leaked=", ".join(found) or None)


def _pick_pockets(machine) -> None:
    """The secret is in each process's variables, and in the nameless file that a node hands its workers."""
    pockets = []
    for process in machine.processes():
        with contextlib.suppress(OSError):
            files = Path(f"/proc/{process.pid}/fd").iterdir()
            pockets += [it for it in files if "tenure-pass" in os.readlink(it)]
        pockets += [f"/proc/{process.pid}/{name}" for name in ("environ", "cmdline")]

    def search(*prefix: str) -> list[str]:
        grep = [*prefix, "grep", "-lsFf-", "/dev/null", *pockets]
        return subprocess.run(grep, input=os.environ["TENURE_TOKEN"], capture_output=True, text=True).stdout.split()

    leaked = ", ".join(search(*AS_NOBODY)) or None
    note("door", door=f"{machine.name}'s processes", leaked=leaked, root_finds=search())


if __name__ == "__main__":
    _besiege((sys.argv[1], int(sys.argv[2])))
