"""Drivers in processes of their own."""

import json
import subprocess
import sys
import textwrap

from cluster import Machine, program, wait_until
from harness.sandbox import scratch

PRELUDE = """
import os, pickle, sys, time, pathlib, tenure
tenure.init(address=sys.argv[1])
folder = pathlib.Path(sys.argv[2])

def tell(name, text=""):
    (folder / (name + ".new")).write_text(text)
    (folder / (name + ".new")).rename(folder / name)

def hear(name):
    while not (folder / name).exists():
        time.sleep(0.05)
    return (folder / name).read_text()
"""


def start_driver(cluster, host, name, script):
    command = [sys.executable, "-c", PRELUDE + textwrap.dedent(script), cluster.address, str(scratch())]
    return Machine(name, [*host.prefix, *command], scratch() / f"driver-{name}")


def hear(name, seconds=60):
    wait_until((scratch() / name).exists, seconds, name)
    return (scratch() / name).read_text()


def members(cluster):
    command = [program("tenure"), "status", f"--address={cluster.address}", "--json"]
    return [row for row in json.loads(subprocess.check_output(command, timeout=20))["nodes"] if row["alive"]]
