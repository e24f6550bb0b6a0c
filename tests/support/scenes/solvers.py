"""Commands that outlive their caller, and an operator's cluster to run them on."""

import os
import textwrap

import pytest
from cluster import MIB, Machine, kill_all, program

from support.clusters import free_port, own_loopback
from support.processes import command
from support.trace import eventually


class Desk:
    """A head with a history, and its nodes."""

    def __init__(self, root):
        self.root, self.host, self.machines = root, own_loopback(), []
        os.environ["TENURE_ADDRESS"] = f"{self.host}:{(port := free_port())}"
        self.start("head", "is listening", f"--port={port}", f"--history={root}/history")

    def start(self, role, sign, *flags):
        line = [program("tenure"), role, f"--host={self.host}", *flags]
        self.machines.append(it := Machine(role, line, self.root / f"{role}{len(self.machines)}"))
        eventually(lambda: it.check_running() or sign in it.log.read_text(), f"the {role}")
        return it

    def node(self, *flags, cpus=1):
        """One with no CPUs is preferred for a submitted script."""
        return self.start(
            "node", "joined the cluster", f"--cpus={cpus}", f"--store-memory={64 * MIB}", *flags
        )

    def write(self, path, text):
        (file := self.root / path).parent.mkdir(parents=True, exist_ok=True)
        file.write_text(textwrap.dedent(text))
        return file

    def submit(self, path, source):
        """The script's `ROOT` is a shared folder."""
        prelude = f"import os, pathlib, subprocess, sys, time\nROOT = pathlib.Path({str(self.root)!r})\n"
        done = command("submit", str(self.write(path, prelude + textwrap.dedent(source))))
        assert done.returncode == 0, done.stderr
        return done.stdout.strip()

    def read(self, name):
        return eventually(lambda: (file := self.root / name).exists() and file.read_text(), name)


@pytest.fixture
def desk(tmp_path, private_machine):
    umask = os.umask(0o022)
    desk = Desk(tmp_path)
    yield desk
    os.umask(umask)
    kill_all(desk.machines)
