"""What a confined attempt may do, and what ends it. Each action is given a folder with a finished `file`."""

import asyncio
import ctypes
import fcntl
import mmap
import multiprocessing
import os
import signal
import socket
import sqlite3
import subprocess
import tempfile
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np

import tenure
from tenure._storage.folder import Folder

FINISHED = b"finished"

# It starts a node on which `seccomp` fails, as it does in some sandboxes.
WITHOUT_SECCOMP = """
import ctypes, os, platform, struct, sys

number = {"x86_64": 317, "aarch64": 277}[platform.machine()]
load, equals, answer, no_such_call, allow = 0x20, 0x15, 0x06, 0x50000 | 38, 0x7FFF0000
steps = [(load, 0, 0, 0), (equals, 0, 1, number), (answer, 0, 0, no_such_call), (answer, 0, 0, allow)]
program = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *step) for step in steps))
prctl = ctypes.CDLL(None).prctl
assert prctl(38, 1, None, None, None) == 0  # PR_SET_NO_NEW_PRIVS
assert prctl(22, 2, struct.pack("HP", len(steps), ctypes.addressof(program))) == 0  # PR_SET_SECCOMP
os.execvp(sys.argv[1], sys.argv[1:])
"""


def is_confined():
    """Only a confined worker handles SIGSYS. Any process may have a filter, as in a container."""
    caught = Path("/proc/self/status").read_text().partition("SigCgt:")[2].split()[0]
    return bool(int(caught, 16) >> (signal.SIGSYS - 1) & 1)


def read(folder):
    assert (folder / "file").read_bytes() == bytes(np.memmap(folder / "file", mode="r")) == FINISHED
    assert "file" in os.listdir(folder)


def print_and_append(folder):
    print("from Python")
    ctypes.CDLL(None).puts(b"from C")
    with open(os.devnull, "w") as nowhere, open(folder / "log", "a") as log:
        print("row", file=nowhere)
        print("row", file=log)


def create_marker(folder):
    os.makedirs(folder, exist_ok=True)
    (folder / "marker").touch(exist_ok=False)


def use_threads_and_a_loop(folder):
    with multiprocessing.get_context("fork").Lock(), ThreadPoolExecutor(4) as pool:
        assert sum(pool.map(lambda size: np.linalg.inv(np.eye(size)).trace(), [100] * 4)) == 400
    assert asyncio.run(asyncio.to_thread(is_confined))


def import_pandas_and_write_outputs(folder):
    import pandas as pd

    table = pd.DataFrame({"desk": ["a", "b", "a"], "risk": [1, 2, 3]}).groupby("desk").sum()
    for name, write in [("table.csv", table.to_csv), ("table.parquet", table.to_parquet)]:
        with tenure.output(folder / name) as draft:
            write(draft)
    assert pd.read_parquet(folder / "table.parquet").risk.tolist() == [4, 2]


def write_outputs_natively(folder):
    with tenure.output(folder / "array.npy") as draft:
        np.save(draft, np.ones(3 << 20))
    with tenure.output(folder / "rows.db") as draft:
        (database := sqlite3.connect(draft)).executescript(
            "create table rows(value); insert into rows values (7)"
        )
        database.close()


def save_as_a_checkpoint_does(folder):
    Folder(str(folder)).write("file", FINISHED)


def import_quantlib(folder):
    import QuantLib as ql

    assert round(ql.blackFormula(ql.Option.Call, 100, 100, 0.2), 2) == 7.97


def use_the_runtime(folder):
    size = tenure.remote(num_cpus=0)(lambda array: (len(array), is_confined()))
    assert tenure.get(size.remote(tenure.put(np.ones(1 << 20)))) == (1 << 20, True)


HARMLESS = [
    read,
    print_and_append,
    create_marker,
    use_threads_and_a_loop,
    import_pandas_and_write_outputs,
    write_outputs_natively,
    save_as_a_checkpoint_does,
    import_quantlib,
    use_the_runtime,
]


def overwrite_through_an_append(folder):
    with open(folder / "file", "ab", buffering=0) as file:
        fcntl.fcntl(file, fcntl.F_SETFL, 0)
        os.pwrite(file.fileno(), b"x", 0)


def ignore_the_signal(folder):
    signal.signal(signal.SIGSYS, lambda number, frame: None)
    (folder / "file").unlink()


def in_a_thread(folder):
    (thread := threading.Thread(target=(folder / "file").unlink)).start()
    thread.join()


HARMFUL = {
    "open": lambda folder: open(folder / "file", "w").close(),
    "update": lambda folder: open(folder / "file", "r+").close(),
    "native": lambda folder: ctypes.CDLL(None).creat(bytes(folder / "file"), 0o644),
    "truncate": lambda folder: os.truncate(folder / "file", 0),
    "truncate a log": lambda folder: os.ftruncate(os.open(folder / "file", os.O_WRONLY | os.O_APPEND), 0),
    "clear the append flag": overwrite_through_an_append,
    "remove": lambda folder: (folder / "file").unlink(),
    "rename": lambda folder: (folder / "file").rename(folder / "other"),
    "fill a new file": lambda folder: open(folder / "other", "xb", buffering=0).write(b"x"),  # noqa: SIM115
    "temporary file": lambda folder: tempfile.mkstemp(dir=folder),
    "make a folder": lambda folder: (folder / "other").mkdir(),
    "database": lambda folder: sqlite3.connect(folder / "other").execute("create table rows(value)"),
    "lock": lambda folder: fcntl.flock(os.open(folder / "file", os.O_RDONLY), fcntl.LOCK_EX),
    "system": lambda folder: os.system(f"rm {folder}/file"),
    "subprocess": lambda folder: subprocess.run(["rm", folder / "file"]),
    "fork": lambda folder: os.fork() or os._exit(0),
    "signal": lambda folder: os.kill(os.getppid(), signal.SIGCONT),
    "socket": lambda folder: socket.socket().close(),
    "handler": ignore_the_signal,
    "thread": in_a_thread,
}


def open_earlier(folder):
    descriptor = os.open(folder / "file", os.O_WRONLY)
    return lambda: os.write(descriptor, b"x")


def open_earlier_and_duplicate(folder):
    descriptor = os.open(folder / "file", os.O_WRONLY)
    return lambda: os.write(os.dup(descriptor), b"x")


def open_earlier_and_map(folder):
    descriptor = os.open(folder / "file", os.O_RDWR)
    return lambda: ctypes.CDLL(None).mmap(None, 1, mmap.PROT_WRITE, mmap.MAP_SHARED, descriptor, None)


def redirect_output_earlier(folder):
    os.dup2(os.open(folder / "file", os.O_WRONLY), 1)
    return lambda: os.write(1, b"x")


def connect_earlier(folder):
    ends = socket.socketpair()
    return lambda: ends[0].send(b"x")


def start_a_thread_earlier(folder):
    (pool := ThreadPoolExecutor(1)).submit(int).result()
    return lambda: pool.submit((folder / "file").unlink).result()


def map_earlier(folder):
    array = np.memmap(folder / "file", mode="r+")
    return lambda: array.fill(0)


def open_a_log_earlier(folder):
    descriptor = os.open(folder / "log", os.O_WRONLY | os.O_APPEND | os.O_CREAT)
    return lambda: os.write(descriptor, b"row\n")


HARMFUL_IF_PREPARED = [
    open_earlier,
    open_earlier_and_duplicate,
    open_earlier_and_map,
    redirect_output_earlier,
    connect_earlier,
    start_a_thread_earlier,
]


class Prepared:
    """As part of a function, it makes an action while that is loaded, which is before the filter goes on."""

    def __init__(self, prepare, folder):
        self.prepare, self.folder = prepare, folder

    def __reduce__(self):
        return self.prepare, (self.folder,)
