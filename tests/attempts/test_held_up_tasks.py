"""Waits for a lease do not slow a task down, fail it, spoil its file or defeat its time limit (R23, R24, R25)."""

import fcntl
import itertools
import os
import queue
import socket
import struct
import subprocess
import time

import pytest
from cluster import wait_until
from harness.calls import in_background, submit
from harness.stage import Stage
from network import BRIDGE

import tenure
from support.marks import REPRODUCTION
from support.scenes.loans import flag
from support.scenes.written_files import hold_on, open_natively
from tenure.exceptions import GetTimeoutError, TaskTimeoutError

pytestmark = REPRODUCTION

TUNSETIFF, IFF_TUN, IFF_NO_PI = 0x400454CA, 0x1, 0x1000


def a_node_at_a_distance(delay_ms):
    """What the driver sends it passes through a tunnel, where it is held back. Not every kernel has `netem`."""
    stage = Stage(0, networked=True)
    stage.add_node()
    hub, host = stage.network.hosts
    tunnel, packets = os.open("/dev/net/tun", os.O_RDWR), queue.SimpleQueue()
    fcntl.ioctl(tunnel, TUNSETIFF, struct.pack("16sH22x", b"far", IFF_TUN | IFF_NO_PI))
    onward = socket.socket(socket.AF_INET, socket.SOCK_RAW, socket.IPPROTO_RAW)
    onward.setsockopt(socket.SOL_SOCKET, socket.SO_BINDTODEVICE, BRIDGE.encode())

    def take():
        while True:
            packets.put((os.read(tunnel, 2048), time.monotonic() + delay_ms / 1000))

    def pass_on():
        for packet, due in iter(packets.get, None):
            time.sleep(max(0, due - time.monotonic()))
            if packet[0] >> 4 == 4:
                onward.sendto(packet, (host.address, 0))

    in_background(take), in_background(pass_on)
    hub.ip("link set dev far up", f"route add {host.address}/32 dev far src {hub.address}")


def report_progress_for_ever(mode):
    for step in itertools.count():
        with open(flag("progress"), mode) as file:
            file.write(str(step % 10))
        time.sleep(0.001)


def a_timed_task_loops(mode):
    a_node_at_a_distance(40)
    result = submit(report_progress_for_ever, mode, timeout=4, max_retries=0)
    wait_until(flag("progress").exists, 30, "the task")
    with pytest.raises((TaskTimeoutError, GetTimeoutError)) as raised:
        tenure.get(result, timeout=20)
    assert raised.type is TaskTimeoutError, "a limit of 4 s had not ended the task after 20 s"


@pytest.mark.parametrize("mode", ["w", pytest.param("a", id="control")])
def test_a_time_limit_ends_a_loop_that_rewrites_a_file(sandboxed, mode):
    sandboxed(a_timed_task_loops, mode)


def remove_scratch_files(contents):
    paths = [flag(f"scratch {number}") for number in range(1000)]
    for path in paths:
        path.write_bytes(contents.encode())
    began = time.monotonic()
    for path in paths:
        path.unlink()
    return time.monotonic() - began


def a_task_cleans_up(contents):
    a_node_at_a_distance(20)
    took = tenure.get(submit(remove_scratch_files, contents), timeout=100)
    assert took < 10, f"removing 1,000 files took {took:.0f} s"


@pytest.mark.parametrize("contents", ["rows", pytest.param("", id="control")])
def test_a_task_does_not_wait_a_round_trip_for_each_file_that_it_removes(sandboxed, contents):
    sandboxed(a_task_cleans_up, contents)


def hold():
    flag("held").touch()
    wait_until(flag("go on").exists, 100, "the word to go on")


def run_a_command(way):
    hold()
    if way == "command":
        subprocess.run(["true"], check=True)


def wait_for_a_child_or_a_value(way, handles):
    if way == "value":
        hold()
    tenure.get(handles[0] if way == "value" else submit(run_a_command, way))


def read_a_timed_parent(way):
    tenure.get([submit(time.sleep, 0.5) for _ in range(2)])  # A new worker would wait for its driver.
    handles = [tenure.put(bytes(1 << 20))]
    return tenure.get(submit(wait_for_a_child_or_a_value, way, handles, timeout=8, max_retries=0))


def a_driver_is_paused_under_a_timed_parent(way):
    stage = Stage(0)
    stage.add_node()
    driver = stage.add_driver()
    outcome = in_background(driver.call, read_a_timed_parent, way)
    wait_until(flag("held").exists, 30, "the task")
    driver.machine.pause()
    flag("go on").touch()
    time.sleep(10)
    driver.machine.resume()
    assert outcome.exception(30) is None


@pytest.mark.parametrize("way", ["command", "value", "control"])
def test_a_paused_driver_does_not_use_up_the_time_limit_of_a_task_that_waits(sandboxed, way):
    sandboxed(a_driver_is_paused_under_a_timed_parent, way)


def submit_steadily(is_submitting):
    with open(flag("runs"), "ab") as runs:
        runs.write(b"\n")
    tenure.get(submit(int))
    flag("held").touch()
    while not flag("go on").exists():
        if is_submitting:
            tenure.get(submit(int))
        time.sleep(0.1)


def read_a_steady_parent(is_submitting):
    return tenure.get(submit(submit_steadily, is_submitting, max_retries=0))


def a_driver_is_paused_for_long_with_no_head(is_submitting, pause_s, runs):
    stage = Stage(0)
    stage.add_node()
    driver = stage.add_driver()
    outcome = in_background(driver.call, read_a_steady_parent, is_submitting)
    wait_until(flag("held").exists, 30, "the task")
    stage.cluster.head.kill()
    driver.machine.pause()
    time.sleep(pause_s)
    flag("go on").touch()
    driver.machine.resume()
    outcome.result(30)
    assert (count := flag("runs").stat().st_size) == runs, f"the task ran {count} times"


@pytest.mark.parametrize(
    "is_submitting", [pytest.param(True, id="submits"), pytest.param(False, id="control")]
)
@pytest.mark.parametrize(("pause_s", "runs"), [(20, 1), (30, 2)])
def test_a_task_runs_on_while_its_driver_is_away_until_its_lease_ends(
    sandboxed, is_submitting, pause_s, runs
):
    sandboxed(a_driver_is_paused_for_long_with_no_head, is_submitting, pause_s, runs)


def collect_rows(held_on, is_submitting):
    """As with HDF5 or a Parquet writer, which open their files in native code."""
    hold_on(held_on)
    with open(open_natively(flag("rows")), "wb", buffering=0) as file:
        flag(f"opened on {os.environ['ACCEPTANCE_NODE']}").touch()
        for _ in range(5):
            file.write(tenure.get(submit(bytes, 10)) if is_submitting else bytes(10))


def a_late_attempt_opens_its_file_and_then_submits(is_submitting):
    stage = Stage(0)
    node = stage.add_node()
    result = submit(collect_rows, node.name, is_submitting)
    wait_until(flag("held").exists, 30, "the first attempt")
    node.pause()
    stage.add_node()
    tenure.get(result, timeout=60)
    node.resume()
    time.sleep(1)
    flag("go on").touch()
    time.sleep(3)
    tenure.shutdown()
    assert (size := flag("rows").stat().st_size) == 50, f"a finished file has {size} bytes"


@pytest.mark.parametrize(
    "is_submitting", [pytest.param(True, id="submits"), pytest.param(False, id="control")]
)
def test_a_late_attempt_is_not_killed_at_a_submit_with_its_file_open(sandboxed, is_submitting):
    sandboxed(a_late_attempt_opens_its_file_and_then_submits, is_submitting)
