"""The drivers that run in pods. The argument names one, and it fails by raising."""

import collections
import mmap
import os
import socket
import socketserver
import sys
import threading
import time
from pathlib import Path

import tenure

MIB = 1 << 20


def first_job():
    @tenure.remote
    def look():
        status = Path("/proc/self/status").read_text()
        assert "Seccomp:\t2" in status and "CapEff:\t0000000000000000" in status, status
        assert os.stat("/home/tenure").st_mode & 0o1777 == 0o777 and os.geteuid() == 7411
        return bytes(100 * MIB)  # More than a pod's /dev/shm holds.

    assert tenure.get(look.remote()) == bytes(100 * MIB)
    while tenure.cluster_resources()["pool:main"] < 2:
        time.sleep(1)
    assert tenure.cluster_resources()["CPU"] == 2, tenure.cluster_resources()


def steady():
    """Keeps every result until all the nodes and heads have been replaced, and counts each task's runs."""
    runs, done = collections.Counter(), threading.Event()

    class Counter(socketserver.StreamRequestHandler):
        def handle(self):
            line = self.rfile.readline().strip()
            done.set() if line == b"stop" else runs.update([int(line)])

    server = socketserver.ThreadingTCPServer(("", 7000), Counter)
    threading.Thread(target=server.serve_forever, daemon=True).start()

    @tenure.remote
    def work(number, host):
        with socket.create_connection((host, 7000)) as connection:
            connection.sendall(b"%d\n" % number)
            connection.recv(1)
        time.sleep(1)
        return bytes([number % 256]) * 200_000

    host, results, pending = socket.gethostbyname(socket.gethostname()), [], []
    while not done.is_set():
        while len(pending) < 8:
            results.append(work.remote(len(results), host))
            pending.append(results[-1])
        _, pending = tenure.wait(pending, fetch_local=False)
        if len(results) == 12:
            print("under way", flush=True)
    for number, result in enumerate(results):
        assert tenure.get(result) == bytes([number % 256]) * 200_000
    assert runs == collections.Counter(range(len(results))), runs.most_common(5)
    print(f"{len(results)} tasks each ran once")


def greedy(count):
    """Each task asks for twice its pod's memory, and all begin together."""

    @tenure.remote(num_cpus=0, resources={"pool:greedy": 0.1}, max_retries=0)
    def grow(start):
        time.sleep(max(0, start - time.time()))
        return len(mmap.mmap(-1, 2048 * MIB, mmap.MAP_PRIVATE | mmap.MAP_ANONYMOUS | mmap.MAP_POPULATE))

    while "pool:greedy" not in tenure.cluster_resources():
        time.sleep(1)
    start = time.time() + 20
    for result in [grow.remote(start) for _ in range(int(count))]:
        try:
            tenure.get(result, timeout=120)
        except tenure.exceptions.OutOfMemoryError:
            continue
        raise AssertionError("the pod has no limit")


def scaled():
    where = tenure.remote(num_cpus=0.1, resources={"pool:pods": 1})(socket.gethostname)
    assert tenure.get(where.remote()).startswith("tenure-pods-")


if __name__ == "__main__":
    tenure.init()
    globals()[sys.argv[1]](*sys.argv[2:])
