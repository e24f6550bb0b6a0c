"""How long an operator's commands take, on large inputs.

    python operators.py [kill] [history] [tasks] [--scale X]

The goals for `kill` are 2 s for its CPUs and 10 s for its memory. The others have none.
"""

import argparse
import json
import os
import socket
import subprocess
import sys
import time
from pathlib import Path

import psutil
from cluster import Cluster, program, wait_until

import tenure

HOG = """
import subprocess, sys, numpy, tenure
tenure.init(sys.argv[1], name="hog")

@tenure.remote
def spin():
    subprocess.Popen("while :; do :; done", shell=True, start_new_session=True)
    while True: pass

large = [tenure.remote(numpy.ones).remote(4 << 20) for _ in range(32)]
make = tenure.remote(lambda: bytes(2000))
small = [make.remote() for _ in range(int(sys.argv[2]))]
tenure.wait(large + small, num_returns=len(large + small), fetch_local=False)
nested = tenure.remote(lambda: tenure.get(spin.remote()))
queued = [nested.remote() for _ in range(10_000)]
print(flush=True)
tenure.get(queued)
"""


def timed(cluster: Cluster, *arguments: str) -> str:
    began = time.monotonic()
    command = [program("tenure"), *arguments, f"--address={cluster.address}"]
    output = subprocess.run(command, check=True, capture_output=True, text=True).stdout
    print(f"  tenure {' '.join(arguments)}: {time.monotonic() - began:.2f} s", flush=True)
    return output


def kill(cluster: Cluster, scale: float) -> None:
    """A job fills every CPU with nested tasks and daemons, and holds 1 GiB and 200,000 small results."""
    nodes = cluster.add_nodes(4)
    cluster.connect()
    argv = [sys.executable, "-c", HOG, cluster.address, str(int(200_000 * scale))]
    driver = subprocess.Popen(argv, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
    driver.stdout.readline()

    def daemons() -> list[psutil.Process]:
        return [it for node in nodes for it in node.processes() if it.name() == "sh"]

    wait_until(lambda: len(daemons()) >= len(nodes), 60, "the job to fill the cluster")
    time.sleep(2)
    busy, began = daemons() + [it.parent() for it in daemons()], time.monotonic()
    timed(cluster, "kill", "hog")
    wait_until(lambda: not any(map(is_running, busy)), 60, "its processes to end")
    print(f"  CPUs free after {time.monotonic() - began:.2f} s")
    wait_until(lambda: cluster.usage().store_bytes == 0, 60, "its memory to be freed")
    print(f"  memory free after {time.monotonic() - began:.2f} s")
    driver.wait()


def is_running(process: psutil.Process) -> bool:
    try:
        return process.status() != psutil.STATUS_ZOMBIE
    except psutil.NoSuchProcess:
        return False


def history(cluster: Cluster, scale: float) -> None:
    """A history has 300,000 jobs, and the 30 oldest have the name that is asked for."""
    sample = min((Path(__file__).parents[1] / "tests/operations/history_samples/format-1/jobs").iterdir())
    record, folder = json.loads(sample.read_text()), cluster.folder / "history/jobs"
    folder.mkdir(parents=True)
    for number in range(count := int(300_000 * scale)):
        job, started = os.urandom(8).hex(), int(time.time()) - count + number
        name, digest = ("nightly", sample.stem[-16:]) if number < 30 else ("other", "0" * 16)
        fields = {"id": job, "name": name, "started": started, "until": started + 1}
        (folder / f"{started}000-{job}-{digest}.json").write_text(json.dumps(record | fields))
    cluster.head.kill()
    cluster.head.command.append(f"--history={folder.parent}")
    cluster.head.start()
    wait_until(lambda: socket.socket().connect_ex((cluster.host, cluster.port)) == 0, 60, "the head")
    timed(cluster, "status")
    for flags, expected in [([], 50), ([], 50), (["--job=nightly"], 30), (["-n10000"], min(count, 10_000))]:
        assert len(json.loads(timed(cluster, "jobs", "--past", "--json", *flags))["jobs"]) == expected
    print(f"  the head has {cluster.head.process.memory_info().rss >> 20} MiB")


def tasks(cluster: Cluster, scale: float) -> None:
    """A driver holds 1,000,000 results with their recipes, and only its newest task is waiting."""
    cluster.add_nodes(4)
    cluster.connect()
    make = tenure.remote(lambda: bytes(1100))
    done = [make.remote() for _ in range(int(1_000_000 * scale))]
    tenure.wait(done, num_returns=len(done), fetch_local=False)
    nap = tenure.remote(lambda seconds: time.sleep(seconds)).options(name="nap")
    waiting = nap.remote(nap.remote(600))
    time.sleep(1)
    assert waiting.hex() in timed(cluster, "tasks")
    timed(cluster, "stack", "nap")
    timed(cluster, "jobs")


if __name__ == "__main__":
    cases = {case.__name__: case for case in (kill, history, tasks)}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", default=list(cases))
    parser.add_argument("--scale", type=float, default=1.0)
    options = parser.parse_args()
    for name in options.names:
        print(f"{name}: {cases[name].__doc__}", flush=True)
        with Cluster("tenure") as each:
            cases[name](each, options.scale)
