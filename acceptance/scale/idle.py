"""What a fleet costs when it does nothing."""

import contextlib
import os
import secrets
import subprocess
import tempfile
import time

import psutil
from cluster import MIB, program

from scale.rig import Fleet, cpu_s

SETTLE_S = 10


def idle(options):
    """`tenure up`: how long it takes, and then the memory and CPU of the idle nodes with all that they started."""
    with tempfile.TemporaryDirectory() as home, contextlib.ExitStack() as stack:
        os.environ.update(TMPDIR=home, TENURE_TOKEN=secrets.token_hex(32))
        start = time.perf_counter()
        address = subprocess.check_output(
            [program("tenure"), "up", f"--nodes={options.nodes}"], text=True
        ).strip()
        up_s = time.perf_counter() - start
        stack.callback(subprocess.check_call, [program("tenure"), "down"])
        time.sleep(SETTLE_S)

        fleet = Fleet(address, None)
        pids = {node["pid"] for node in fleet.runners()}
        everything = list(psutil.process_iter(["ppid", "cmdline"]))
        nodes = [each for each in everything if each.pid in pids]
        children = [each for each in everything if each.info["ppid"] in pids]
        head = [
            each
            for each in everything
            if "head" in each.info["cmdline"] and home in " ".join(each.info["cmdline"])
        ]
        before = cpu_s(nodes + children), cpu_s(head)
        time.sleep(options.seconds)
        after = cpu_s(nodes + children), cpu_s(head)

        def own_mb(processes):
            return sum(each.memory_full_info().uss for each in processes) / len(nodes) / 1e6

        return {
            "up_s": up_s,
            "node_own_mb": own_mb(nodes),
            "fork_server_own_mb": own_mb(children),
            "nodes_cores": (after[0] - before[0]) / options.seconds,
            "head_cores": (after[1] - before[1]) / options.seconds,
            "head_mib": sum(each.memory_info().rss for each in head) / MIB,
            "declared_dead": options.nodes - sum(node["incarnation"] == 0 for node in fleet.runners()),
        }
