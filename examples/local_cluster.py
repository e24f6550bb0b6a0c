"""A throwaway cluster on this machine, started with the same commands as a real one.

`tenure up` does this in one line. The example starts the nodes itself so that it can kill one.
"""

import contextlib
import json
import os
import secrets
import socket
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any

TENURE = [sys.executable, "-m", "tenure"]
JOIN_LIMIT_S = 60


@dataclass
class LocalCluster:
    address: str
    nodes: list[subprocess.Popen[bytes]]

    def live_members(self) -> list[dict[str, Any]]:
        """What `tenure status` says of each live node and driver."""
        status = subprocess.run([*TENURE, "status", "--address", self.address, "--json"], capture_output=True)
        members = json.loads(status.stdout)["nodes"] if status.returncode == 0 else []
        return [member for member in members if member["alive"]]


@contextlib.contextmanager
def local_cluster(nodes: int, cpus: int) -> Iterator[LocalCluster]:
    """A head and its nodes, with a secret and a folder of their own. Nothing outlasts the block."""
    with socket.create_server(("127.0.0.1", 0)) as probe:
        host, port = probe.getsockname()
    address = f"{host}:{port}"

    with contextlib.ExitStack() as cleanup:
        folder = Path(cleanup.enter_context(tempfile.TemporaryDirectory(prefix="tenure-example-")))
        os.environ.update(TENURE_TOKEN=secrets.token_hex(32), TMPDIR=str(folder))  # for the driver too
        log = cleanup.enter_context((folder / "log").open("wb"))

        def start(name: str, *arguments: str) -> subprocess.Popen[bytes]:
            command = [*TENURE, *arguments, f"--dir={folder / name}"]
            process = cleanup.enter_context(subprocess.Popen(command, stdout=log, stderr=log))
            cleanup.callback(process.terminate)
            return process

        start("head", "head", f"--host={host}", f"--port={port}")
        node = ["node", f"--address={address}", f"--cpus={cpus}", "--store-memory=512MiB"]
        cluster = LocalCluster(address, [start(f"node{number}", *node) for number in range(nodes)])

        deadline = time.monotonic() + JOIN_LIMIT_S
        while len(cluster.live_members()) < nodes:
            if time.monotonic() > deadline:
                sys.exit(f"The cluster did not start:\n{(folder / 'log').read_text()}")
            time.sleep(0.05)
        yield cluster
