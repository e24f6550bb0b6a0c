"""Tasks that write files while their nodes are cut off."""

import ctypes
import os
import subprocess
import time

from cluster import wait_until

from support.scenes.loans import flag


def write_rows(path, rows, pause=0.01):
    with open(path, "wb", buffering=0) as file:
        for _ in range(rows):
            file.write(b"\n")
            time.sleep(pause)


def open_natively(path):
    """Empties the file as a library written in C would, unseen by Python. Returns its descriptor."""
    return ctypes.CDLL(None).creat(bytes(path), 0o644)


def hold_on(node):
    if os.environ["ACCEPTANCE_NODE"] == node:
        flag("held").touch()
        wait_until(flag("go on").exists, 100, "the word to go on")


def write_in_parts(path, way, held_on):
    if way == "append":
        path.write_bytes(b"")
    hold_on(held_on)
    if way == "subprocess":
        subprocess.run(["truncate", "--size=0", path], check=True)
    elif way == "remove":
        path.unlink(missing_ok=True)
    elif way == "open":
        path.write_bytes(b"")
    for _ in range(50):
        with open(path, "ab") as file:
            file.write(b"\n")
        time.sleep(0.1 if os.environ["ACCEPTANCE_NODE"] == held_on else 0)


def stays_whole(path, seconds):
    until = time.monotonic() + seconds
    while time.monotonic() < until:
        assert (rows := path.stat().st_size) == 50, f"a finished file has {rows} rows"
        time.sleep(0.01)


def cut_off(stage, node):
    """Adds another node in its place, and returns what heals the cut."""
    host = stage.network.add_host()  # A later one would be outside the cut, and would relay.
    heal = stage.unplug(node)
    stage.cluster.add_node(2, host=host.address, prefix=host.prefix)
    return heal
