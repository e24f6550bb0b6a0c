"""A head, nodes and driver scripts on loopback, where the nodes cannot see the drivers' files."""

import contextlib
import json
import os
import subprocess
import sys
import textwrap
import time

from cluster import MIB, Machine, program, wait_until

from support import remedies
from support.clusters import Cluster, kill_groups

UNSHARE = ["unshare", *([] if os.geteuid() == 0 else ["--map-root-user"])]

# Every driver script starts with this.
PRELUDE = '''
import json, os, sys, time
import tenure

def report(value):
    """Hand a value to the test, which takes it with `read`."""
    with open(sys.argv[1] + "/reports", "a") as reports:
        print(json.dumps(value), file=reports)

def pause():
    """Wait until the test calls `go_on`."""
    while not os.path.exists(sys.argv[1] + "/go"):
        time.sleep(0.05)

def outcome(call):
    """What `call()` returns, or else "timeout" or "error". An error's text goes to the output."""
    try:
        return call()
    except tenure.exceptions.GetTimeoutError:
        return "timeout"
    except Exception as error:
        print(type(error).__name__, error, file=sys.stderr, flush=True)
        getattr(sys, "end_if_awaited", id)(error)  # See `support.remedies`.
        return "error"

def run(function, *args, timeout=30, **options):
    """The outcome of one task."""
    task = tenure.remote(function)
    return outcome(lambda: tenure.get(task.options(**options).remote(*args), timeout=timeout))
'''


class Driver(Machine):
    """A running script. If it crashes, the test fails with its output."""

    taken = 0

    def reports(self):
        file = self.folder / "reports"
        return [json.loads(line) for line in file.read_text().split("\n")[:-1]] if file.exists() else []

    def read(self, seconds=90):
        """The script's next report."""
        wait_until(lambda: self.has_ended() or len(self.reports()) > self.taken, seconds, "the driver")
        assert len(self.reports()) > self.taken, f"the driver ended early:\n{self.output()}"
        self.taken += 1
        return self.reports()[self.taken - 1]

    def go_on(self):
        (self.folder / "go").touch()

    def has_ended(self):
        return self.process.poll() is not None

    def finish(self):
        """Wait for the script to end well, and return all that it printed."""
        assert self.process.wait(90) == 0, self.output()
        return self.output()

    def output(self):
        return self.log.read_text(errors="replace")


class Site:
    """Paths are relative to `root`. Nodes stand for other machines, so each side has files of its own.

    | | Drivers | Nodes |
    |---|---|---|
    | What is seen at `home/` | `home/` | `node/home/` |
    | Extra installed packages | `driver/site-packages/` | `node/site-packages/` |
    """

    def __init__(self, cluster, root):
        self.cluster, self.root, self.drivers = cluster, root, []
        for folder in ("home", "node/home", "node/site-packages", "driver/site-packages"):
            (root / folder).mkdir(parents=True)

    def write(self, path, text=""):
        file = self.root / path
        file.parent.mkdir(parents=True, exist_ok=True)
        file.write_text(textwrap.dedent(text))
        return file

    def add_nodes(self, count=1, cpus=1, **options):
        mount = f'mount --bind {self.root}/node/home {self.root}/home && exec "$@"'
        prefix = ["env", "-C", "/", f"PYTHONPATH={self.root}/node/site-packages"]
        prefix += [*UNSHARE, "--mount", "sh", "-c", mount, "sh"]
        nodes = self.cluster.add_nodes(count, cpus=cpus, store_bytes=512 * MIB, prefix=prefix, **options)
        self.cluster.wait_for_nodes()
        return nodes

    def start(self, script, folder="home/job", network=None):
        """Start a driver. With `network`, it gets a network of its own, which that shell command sets up."""
        name = f"driver{len(self.drivers)}"
        file = self.write(
            f"{folder}/{name}.py", PRELUDE + remedies.applied(textwrap.dedent(script), self.root / folder)
        )
        command = ["env", "-C", file.parent, f"PYTHONPATH={self.root}/driver/site-packages"]
        command += [f"TENURE_ADDRESS={self.cluster.address}", f"TENURE={program('tenure')}"]
        if network:
            command += [*UNSHARE, "--net", "sh", "-c", f'ip link set lo up && {network} && exec "$@"', "sh"]
        command += [sys.executable, file, self.root / name]
        self.drivers.append(Driver(name, command, self.root / name))
        remedies.outputs.append(self.drivers[-1].output)
        return self.drivers[-1]

    def tenure(self, *args):
        """Run the command against this cluster."""
        command = [program("tenure"), *args, f"--address={self.cluster.address}"]
        return subprocess.run(command, capture_output=True, text=True, timeout=60)

    def watch(self, condition, seconds):
        """Whether `condition()` comes to hold within that time."""
        deadline = time.monotonic() + seconds
        while time.monotonic() < deadline:
            if condition():
                return True
            time.sleep(0.1)
        return False


@contextlib.contextmanager
def running_site(root, host=None):
    with Cluster(host) as cluster:
        site = Site(cluster, root)
        try:
            yield site
        finally:
            kill_groups(site.drivers)
