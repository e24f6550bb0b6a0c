"""Killing, pausing, cutting off or restarting a node may cost time, but never a right answer.

Each test plays a scene in a sandbox, where the scene's own process is a driver. The scene comes just before
its test."""

import contextlib
import json
import os
import pickle
import re
import shutil
import signal
import subprocess
import time
from pathlib import Path

import psutil
import pytest
from cluster import MIB, program, wait_until
from harness import puppet, require
from harness.calls import in_background, submit
from harness.sandbox import scratch
from harness.stage import Stage

import tenure
from support.marks import REPRODUCTION
from support.scenes.loans import (
    begin_outage,
    expect,
    finish,
    flag,
    lend,
    nodes_are_taken_away,
    nodes_fail_under_a_task,
    note_run,
    runs,
    until_told,
)

pytestmark = REPRODUCTION


def price(seed, size=8, seconds=0):
    """Crashes on a sick node, as on a processor that lacks an instruction."""
    if flag(f"sick-{note_run()}").exists():
        os.kill(os.getpid(), signal.SIGILL)
    time.sleep(seconds)
    return bytes([seed]) * size


def nap(seconds):
    flag("busy").touch()
    time.sleep(seconds)


def occupy(node, seconds):
    """Keeps the node's one CPU busy."""
    submit(nap, seconds, **node.pin)
    wait_until(flag("busy").exists, 30, "the node to be busy")


def with_mount(arguments):
    return ["unshare", "--mount", "sh", "-c", f'mount {arguments} && exec "$@"', "sh"]


# Sick nodes


def healthy_node_is_away(how, seconds):
    stage = Stage(0, networked=how == "cut off")
    sick, healthy = stage.add_nodes(2, cpus=1)
    flag(f"sick-{sick.name}").touch()
    end_outage = begin_outage(stage, healthy, how) if seconds else lambda: None
    handle = submit(price, 1)
    time.sleep(seconds)
    end_outage()
    expect(handle, b"\1" * 8)


@pytest.mark.parametrize(("how", "seconds"), [("restarted", 3), ("paused", 5.5), ("cut off", 10)])
def test_a_task_keeps_a_try_for_the_healthy_node_while_that_is_away(sandboxed, how, seconds):
    """All four tries go to the sick node, and the task fails for good with WorkerCrashedError."""
    sandboxed(healthy_node_is_away, how, seconds)


def maker_restarts(is_other_sick):
    stage = Stage(0)
    maker = stage.add_node(1)
    finish(block := submit(price, 1, MIB))
    other = stage.add_node(1)
    if is_other_sick:
        flag(f"sick-{other.name}").touch()
    maker.kill()
    dependent = submit(len, block)
    time.sleep(5)
    maker.start()
    expect(dependent, MIB)


def test_a_rebuild_keeps_a_try_for_the_healthy_node_while_that_restarts(sandboxed):
    """The rebuild spends its nine tries on the sick node, and the task that needs the value fails for
    good."""
    sandboxed(maker_restarts, True)


def sickness_moves(pause_s):
    stage = Stage(0)
    first, second = stage.add_nodes(2)
    flag(f"sick-{first.name}").touch()

    def is_excluded():
        tenure.get([submit(price, 1, 8, 0.05) for _ in range(40)], timeout=60)
        status = subprocess.check_output(
            [program("tenure"), "status", "--json", "--address", stage.cluster.address]
        )
        return any(node["excluded"] for node in json.loads(status)["nodes"])

    wait_until(is_excluded, 60, "the first node to be excluded")
    flag(f"sick-{first.name}").unlink()
    time.sleep(pause_s)
    flag(f"sick-{second.name}").touch()
    for handle in [submit(price, 1) for _ in range(4)]:
        expect(handle, b"\1" * 8)


def test_a_task_keeps_a_try_for_a_node_that_has_recovered_but_is_still_excluded(sandboxed):
    """A node that is sick now ranks above one that was sick lately, so it gets all four tries of every
    task."""
    sandboxed(sickness_moves, 0)


def two_sick_nodes(busy_s):
    stage = Stage(0)
    *sick, healthy = stage.add_nodes(3, cpus=1)
    for node in sick:
        flag(f"sick-{node.name}").touch()
    occupy(healthy, busy_s)
    expect(submit(price, 1), b"\1" * 8)


def test_a_task_keeps_a_try_for_a_busy_healthy_node_beside_two_sick_ones(sandboxed):
    """After 10 s the task has failed for good, and has never been tried on the healthy node."""
    sandboxed(two_sick_nodes, 20)


# Platforms


def rounded():
    """The same on every node of one kind of platform, as `numpy.exp` is."""
    note_run()
    return os.environ.get("MKL_CBWR", "usual").encode().ljust(MIB)


def parent_of_rounded():
    return tenure.get(submit(rounded, resources={"solver": 1}))


def first_word(block):
    return block.split()[0].decode()


def platform_is_away(is_nested, seconds, other="COMPATIBLE"):
    stage = Stage(0)
    maker = stage.add_node(1, resources={"solver": 1})
    block = submit(parent_of_rounded if is_nested else rounded)
    expect(submit(first_word, block), "usual")
    stage.add_node(1, resources={"solver": 1}, prefix=["env", f"MKL_CBWR={other}"] if other else [])
    if is_nested:
        stage.add_node(1)
    maker.kill()
    dependent = submit(first_word, block)
    time.sleep(seconds)
    maker.start()
    stage.cluster.wait_for_nodes()
    expect(dependent, "usual")


def test_a_reboot_of_the_only_node_of_a_platform_fails_no_task_for_good(sandboxed):
    """After 15 s the rebuild fails. The value reads right once the node is back, but its dependents never
    do."""
    sandboxed(platform_is_away, False, 20)


def test_a_rebuild_waits_for_the_platform_that_its_child_ran_on(sandboxed):
    """The child runs at once on another platform, though its own is back in 2 s. The deterministic parent is
    then called nondeterministic, and its dependents fail for good."""
    sandboxed(platform_is_away, True, 2)


# Innocent tasks


def only_node_that_fits_fails(how, is_rebuild, bystanders=5):
    stage = Stage(0)
    node = stage.add_node(1, resources={"gpu": 1})
    stage.add_nodes(bystanders, cpus=1)
    block = submit(until_told, MIB, resources={"gpu": 1})
    if is_rebuild:
        flag("end").touch()
        finish(block)
        node.kill()
        flag("end").unlink()
        flag("runs").unlink()
        node.start()
    handle = submit(len, block)
    nodes_fail_under_a_task(stage, handle, how)
    expect(handle, MIB, 80)


@pytest.mark.parametrize(
    ("how", "is_rebuild"), [("restarted", False), ("paused", False), ("restarted", True)]
)
def test_a_task_outlasts_four_outages_of_the_only_node_that_fits_it(sandboxed, how, is_rebuild):
    """It fails with NodeCrashedError, because idle nodes that could never run it count as evidence against
    it. Without those nodes it finishes."""
    sandboxed(only_node_that_fits_fails, how, is_rebuild, seconds=400)


@pytest.mark.parametrize("how", ["cut off", "stopped with Ctrl-C"])
def test_a_task_is_not_blamed_for_nodes_that_neither_crashed_nor_froze(sandboxed, how):
    """It fails with NodeCrashedError, though each of its nodes ran on throughout or said goodbye."""
    sandboxed(nodes_are_taken_away, how, seconds=400)


def machine_shuts_down(number):
    stage = Stage(0)
    node = stage.add_node(1)
    handle = submit(until_told, max_retries=0)
    wait_until(runs, 30, "the task to begin")
    stage.add_node(1)
    for process in node.processes():
        with contextlib.suppress(psutil.NoSuchProcess):
            process.send_signal(number)
    time.sleep(3)
    flag("end").touch()
    expect(handle, bytes(8))


def test_sigterm_to_every_process_of_a_node_uses_up_no_retry(sandboxed):
    """That is what a shutdown or a batch system sends. The node drains, and blames its workers' deaths on
    their tasks, so one with no retries fails with WorkerCrashedError. After SIGKILL it would run again."""
    sandboxed(machine_shuts_down, signal.SIGTERM)


def test_a_shutdown_that_reaches_a_worker_with_a_subprocess_before_its_node_uses_no_retry(cluster, trace):
    @tenure.remote(max_retries=0)
    def solve():
        with subprocess.Popen(["sleep", "0" if trace.count("solve") else "600"]) as child:
            trace.note("solve")
        return child.returncode

    [node] = cluster.start(1)
    solved = solve.remote()
    worker = trace.wait_for("solve").pid
    cluster.start(1)
    os.kill(worker, signal.SIGTERM)
    time.sleep(0.05)
    node.process.terminate()
    assert tenure.get(solved, timeout=60) == 0


def test_a_grandchild_that_refuses_backups_runs_once_if_its_grandparent_sleeps(pair, trace):
    grandchild = tenure.remote(backup=False, num_cpus=0)(lambda: trace.note("grandchild"))
    child = tenure.remote(num_cpus=0)(lambda: tenure.get(grandchild.remote()))

    @tenure.remote
    def grandparent(is_long):
        if is_long:
            tenure.get(child.remote())
            time.sleep(90 if trace.note("grandparent") == 1 else 0)

    tenure.get([grandparent.remote(False) for _ in range(10)])
    tenure.get(grandparent.remote(True), timeout=120)
    assert trace.count("grandchild") == 1


# Owners that are alive, or that the runtime itself has killed


def lender_pauses(use, seconds):
    stage = Stage(0)
    stage.add_node(1)
    lender = stage.add_driver()
    name = lender.call(lend)
    borrowed = pickle.loads(name) if use == "argument" else None
    lender.machine.pause()
    handle = in_background(submit, len, borrowed) if borrowed else in_background(pickle.loads, name)
    time.sleep(seconds)
    lender.machine.resume()
    time.sleep(3)
    expect(pickle.loads(name), bytes(MIB))
    expect(handle.result(30), MIB if borrowed else bytes(MIB))


def test_a_name_that_is_loaded_while_its_driver_is_paused_reads_right_afterwards(sandboxed):
    """The handle raises OwnerLostError for ever, though its owner is alive and has held the value
    throughout."""
    sandboxed(lender_pauses, "name", 9)


def test_a_task_whose_input_belongs_to_a_paused_driver_runs_once_that_is_back(sandboxed):
    """The input reads right again after the pause, but the task never runs and raises OwnerLostError for
    ever."""
    sandboxed(lender_pauses, "argument", 9)


def chain_behind_a_paused_lender(seconds):
    stage = Stage(0)
    stage.add_node(1)
    lender = stage.add_driver()
    borrowed = pickle.loads(lender.call(lend))
    lender.machine.pause()
    paused = time.monotonic()
    last = submit(abs, submit(abs, submit(len, borrowed)))
    cancelled = submit(len, borrowed)
    submit(lambda _: flag("ran").touch(), last)
    with pytest.raises(tenure.exceptions.OwnerLostError):
        tenure.get(last, timeout=10)
    assert not tenure.wait([last], timeout=0, fetch_local=False)[0]
    tenure.cancel(cancelled)
    time.sleep(paused + seconds - time.monotonic())
    lender.machine.resume()
    expect(last, MIB)
    with pytest.raises(tenure.exceptions.TaskCancelledError):
        tenure.get(cancelled, timeout=10)
    wait_until(flag("ran").exists, 10, "the task whose handle was dropped")


@pytest.mark.parametrize("seconds", [11, 24])
def test_a_chain_behind_a_paused_driver_fails_in_time_and_then_runs(sandboxed, seconds):
    sandboxed(chain_behind_a_paused_lender, seconds)


def length_of_first(handles):
    return len(tenure.get(handles[0]))


def task_reads_from_a_paused_lender():
    stage = Stage(0)
    stage.add_node(1)
    lender = stage.add_driver()
    borrowed = pickle.loads(lender.call(lend))
    lender.machine.pause()
    with pytest.raises(tenure.exceptions.OwnerLostError):
        tenure.get(length := submit(length_of_first, [borrowed]), timeout=15)
    lender.machine.resume()
    expect(length, MIB)


def test_a_task_that_raised_because_it_read_a_paused_drivers_handle_runs_again(sandboxed):
    sandboxed(task_reads_from_a_paused_lender)


def length_or_zero(handles):
    try:
        return length_of_first(handles)
    except tenure.exceptions.OwnerLostError:
        return 0


def task_catches_the_loss_of_a_paused_lender():
    stage = Stage(0)
    stage.add_node(1)
    lender = stage.add_driver()
    borrowed = pickle.loads(lender.call(lend))
    lender.machine.pause()
    with pytest.raises(tenure.exceptions.OwnerLostError, match="not confirmed"):
        tenure.get(length := submit(length_or_zero, [borrowed], max_retries=0), timeout=15)
    lender.machine.resume()
    expect(length, MIB)


def test_what_a_task_makes_of_a_paused_drivers_loss_does_not_count(sandboxed):
    sandboxed(task_catches_the_loss_of_a_paused_lender)


def task_catches_the_loss_after_the_verdict():
    stage = Stage(0)
    stage.add_node(1)
    lender = stage.add_driver()
    borrowed = pickle.loads(lender.call(lend))
    lender.machine.pause()
    length = submit(length_or_zero, [borrowed])
    time.sleep(30)
    lender.machine.resume()
    expect(length, MIB)


def test_what_a_task_makes_of_a_paused_drivers_loss_does_not_count_after_its_verdict(sandboxed):
    """The error is then confirmed, as it must be for a driver that is dead, but the driver may yet return."""
    sandboxed(task_catches_the_loss_after_the_verdict)


def task_catches_the_loss_of_a_dead_lender():
    stage = Stage(0)
    stage.add_node(1)
    lender = stage.add_driver()
    borrowed = pickle.loads(lender.call(lend))
    lender.machine.pause()  # It never wakes, and so closes no connection.
    length = submit(length_or_zero, [borrowed])
    time.sleep(22)
    with pytest.raises(tenure.exceptions.OwnerLostError, match="The task caught this error"):
        tenure.get(length, timeout=10)


def test_a_task_ends_with_the_error_that_it_caught_if_the_lender_has_lost_power(sandboxed):
    """That driver looks like a paused one. The task's reader is told in time, and can make the fallback."""
    sandboxed(task_catches_the_loss_of_a_dead_lender)


def task_catches_the_loss_of_a_killed_lender():
    stage = Stage(0)
    stage.add_node(1)
    lender = stage.add_driver()
    borrowed = pickle.loads(lender.call(lend))
    lender.kill()
    expect(submit(length_or_zero, [borrowed]), 0)


def test_a_tasks_fallback_counts_if_the_lender_is_plainly_gone(sandboxed):
    sandboxed(task_catches_the_loss_of_a_killed_lender)


def needs_the_share():
    if flag("unmounted").exists():
        raise OSError("the share is not mounted")
    return bytes(MIB)


def share_is_unmounted_during_a_rebuild():
    node = Stage(0).add_node(1)
    finish(block := submit(needs_the_share))
    flag("unmounted").touch()
    node.kill()
    node.start()
    with pytest.raises(OSError, match="not mounted"):
        tenure.get(dependent := submit(len, block), timeout=60)
    flag("unmounted").unlink()
    expect(dependent, MIB)


def length_unless_unmounted(handles):
    with contextlib.suppress(OSError):
        return length_of_first(handles)


def task_catches_the_error_of_a_rebuild():
    node = Stage(0).add_node(1)
    finish(block := submit(needs_the_share))
    flag("unmounted").touch()
    node.kill()
    node.start()
    with pytest.raises(OSError, match="not mounted"):
        fallback = tenure.get(length := submit(length_unless_unmounted, [block]), timeout=60)
        require(False, f"the fallback {fallback} stands")
    flag("unmounted").unlink()
    expect(length, MIB)


def test_what_a_task_makes_of_a_rebuilds_passing_error_does_not_count(sandboxed):
    sandboxed(task_catches_the_error_of_a_rebuild)


def length_once_mounted(handles):
    if (length := length_unless_unmounted(handles)) is not None:
        return length, "at once"
    flag("unmounted").unlink(missing_ok=True)
    while (length := length_unless_unmounted(handles)) is None:
        time.sleep(0.5)
    return length, "after an error"


def task_waits_out_the_error_of_a_rebuild():
    node = Stage(0).add_node(1)
    finish(block := submit(needs_the_share))
    flag("unmounted").touch()
    node.kill()
    node.start()
    expect(submit(length_once_mounted, [block], max_retries=0), (MIB, "at once"))


def test_a_task_that_waits_out_a_passing_error_runs_again_and_shows_no_error(sandboxed):
    sandboxed(task_waits_out_the_error_of_a_rebuild)


def test_a_task_runs_once_the_rebuild_of_its_input_stops_raising(sandboxed):
    sandboxed(share_is_unmounted_during_a_rebuild)


def split():
    return [tenure.put(bytes(MIB)), submit(bytes, MIB)]


def total_length(*parts):
    return sum(map(len, parts))


def start_job():
    finish(*(parts := tenure.get(submit(split))))
    puppet.held["total"] = submit(total_length, *parts, submit(until_told, 0, max_retries=-1))


def finish_job():
    flag("end").touch()
    require(
        tenure.get(puppet.held["total"], timeout=60) == 2 * MIB, "wrong value"
    )  # It is told of no loss at all.


def driver_stalls(seconds, wipes_head=False):
    stage = Stage(0)
    stage.add_nodes(2)
    driver = stage.add_driver()
    driver.call(start_job)
    driver.machine.pause()
    if wipes_head:
        stage.cluster.head.kill()
        shutil.rmtree(stage.cluster.head.folder)
        stage.cluster.head.start()
    time.sleep(seconds)
    driver.machine.resume()
    driver.call(finish_job)


def test_a_driver_that_stalls_for_22_seconds_still_reads_its_own_handles(sandboxed):
    """The runtime kills the job's healthy workers with all that they own. So the driver's own pending task,
    whose inputs an earlier task returned, fails for good with OwnerLostError."""
    sandboxed(driver_stalls, 22)


def test_a_driver_keeps_its_grace_period_when_the_head_comes_back_with_an_empty_disk(sandboxed):
    """The new head takes it for a node, and declares it dead after 6 s. So a stall of 12 s does the same
    harm."""
    sandboxed(driver_stalls, 12, True)


def neighbour_takes_memory(seconds):
    stage, plenty = Stage(0), Path("/proc/meminfo").read_text()
    scarce = re.sub(r"(?<=MemAvailable:) *\d+", lambda match: "20000".rjust(len(match[0])), plenty)
    flag("meminfo").write_text(plenty)
    stage.add_node(1, prefix=with_mount(f"--bind {flag('meminfo')} /proc/meminfo"))
    finish(*(parts := tenure.get(submit(split))))
    with open(flag("meminfo"), "r+b", buffering=0) as file:
        os.pwrite(file.fileno(), (scarce if seconds else plenty).encode(), 0)
        time.sleep(seconds)
        os.pwrite(file.fileno(), plenty.encode(), 0)
    expect(submit(total_length, *parts), 2 * MIB)


def test_the_results_of_a_worker_outlast_its_node_killing_it_for_memory(sandboxed):
    """Another program takes the machine's memory for 2 s. The node kills an idle worker and drops its
    results, which it would have kept had it killed the worker for any other task's sake."""
    sandboxed(neighbour_takes_memory, 2)


# A driver that hears, but is not heard


def end_after_cue(seconds):
    flag(f"waiting-{os.environ['ACCEPTANCE_NODE']}").touch()
    wait_until(flag("cue").exists, 60, "the cue")
    time.sleep(seconds)


def make_results(pins):
    puppet.held["results"] = [submit(price, seed, MIB, resources={"data": 1}) for seed in range(8)]
    finish(*puppet.held["results"])
    for number, pin in enumerate(pins, 1):
        submit(end_after_cue, 0.3 * number, **pin)
    wait_until(lambda: len(list(scratch().glob("waiting-*"))) == len(pins), 30, "the other tasks")


def start_reading():
    puppet.held["reading"] = in_background(tenure.get, puppet.held["results"])


def finish_reading():
    require(puppet.held["reading"].result(60) == [bytes([seed]) * MIB for seed in range(8)], "wrong values")


def driver_is_muted(seconds, after_s, is_deaf_too=False):
    stage = Stage(0, networked=True)
    stage.add_node(2, resources={"data": 2})
    others = stage.add_nodes(16, cpus=1)
    host = stage.network.add_host()
    driver = puppet.Driver("driver", host.prefix)
    driver.call(puppet.connect, stage.cluster.address, host.address)
    driver.call(make_results, [node.pin for node in others])
    time.sleep(after_s)
    host.nft("table ip mute { chain out { type filter hook output priority 0; oif eth0 drop; }; }")
    hear_again = stage.network.unplug(host) if is_deaf_too else lambda: None
    flag("cue").touch()
    driver.call(start_reading)
    time.sleep(seconds)
    host.nft("delete table ip mute")
    hear_again()
    driver.call(finish_reading)
    time.sleep(3)
    require(len(runs()) == 8, f"8 finished tasks ran {len(runs())} times")


@pytest.mark.parametrize("seconds", [6, 22])
def test_a_driver_that_can_hear_but_not_send_computes_no_finished_result_again(sandboxed, seconds):
    """The ends of other tasks still reach it, so it suspects the node that it is reading from, and rebuilds
    all."""
    # A cut that catches every link in mid-ping silences them all. So each round falls elsewhere between two pings.
    for after_s in (1.58, 1.67, 1.75):
        sandboxed(driver_is_muted, seconds, after_s)


def return_a_handle_on_cue(handles):
    with open(flag("carried"), "a") as file:
        file.write("x")
    wait_until(flag("cue").exists, 60, "the cue")
    return handles, bytes(MIB)


def submit_carrier():
    puppet.held["carrier"] = submit(return_a_handle_on_cue, [tenure.put(1)])
    wait_until(flag("carried").exists, 30, "the task")


def read_carrier():
    return len(tenure.get(puppet.held["carrier"], timeout=30)[1])


def driver_is_muted_as_it_fetches_an_output():
    stage = Stage(0, networked=True)
    stage.add_node(1)
    host = stage.network.add_host()
    driver = puppet.Driver("driver", host.prefix)
    driver.call(puppet.connect, stage.cluster.address, host.address)
    driver.call(submit_carrier)
    host.nft("table ip mute { chain out { type filter hook output priority 0; oif eth0 drop; }; }")
    flag("cue").touch()
    time.sleep(14)
    host.nft("delete table ip mute")
    require(driver.call(read_carrier) == MIB, "wrong value")
    require(flag("carried").read_text() == "x", "the finished task ran again")


def test_a_muted_driver_does_not_repeat_a_task_whose_output_it_must_fetch(sandboxed):
    """An output with a handle inside is fetched to its owner at once. That download breaks during the cut."""
    sandboxed(driver_is_muted_as_it_fetches_an_output)


# Nodes that cannot store a value, or start a worker


def add_full_node(stage, disk):
    folder = stage.cluster.folder / f"n{len(stage.cluster.nodes)}"
    node = stage.add_node(
        1, store_bytes=32 * MIB, prefix=with_mount(f"-t tmpfs -o size={disk} tmpfs {folder}")
    )
    puppet.held["filling"] = [submit(bytes, 7 * MIB, **node.pin) for _ in range(4)]
    finish(*puppet.held["filling"])


def one_disk_is_full(disk):
    stage = Stage(0)
    add_full_node(stage, disk)
    occupy(stage.add_node(1), 25)
    expect(submit(len, submit(price, 1, 8 * MIB)), 8 * MIB)


def test_a_task_keeps_a_try_for_a_busy_node_beside_one_whose_disk_is_full(sandboxed):
    """The full node is the only idle one, so it gets all four tries, and the task fails with
    ObjectStoreFullError."""
    sandboxed(one_disk_is_full, "1m")


def the_only_disk_is_full_for_a_while():
    stage = Stage(0)
    add_full_node(stage, "1m")
    handle = submit(put_eight_mebibytes, max_retries=0)
    time.sleep(4)
    del puppet.held["filling"]
    require(tenure.get(handle, timeout=60) == 8 * MIB, "wrong value")


def put_eight_mebibytes():
    return len(tenure.get(tenure.put(bytes(8 * MIB))))


def test_a_task_whose_put_finds_the_disk_full_runs_again_when_there_is_room(sandboxed):
    sandboxed(the_only_disk_is_full_for_a_while)


def share_large_value():
    note_run()
    return len(tenure.get(tenure.put(bytes(48 * MIB))))


def one_store_is_small(store_bytes):
    stage = Stage(0)
    stage.add_node(1, store_bytes=store_bytes)
    occupy(stage.add_node(1), 5)
    expect(submit(share_large_value), 48 * MIB)


def test_a_task_whose_put_is_too_large_for_one_store_runs_on_a_larger_one(sandboxed):
    """It fails at its first try with ObjectStoreFullError. A task that returns the same value is moved
    instead."""
    sandboxed(one_store_is_small, 32 * MIB)


def preloaded_module_runs(code):
    stage = Stage(0)
    flag("fragile.py").write_text(code)
    path = f"PYTHONPATH={scratch()}:{os.environ['PYTHONPATH']}"
    node = stage.cluster.add_node(1, prefix=["env", path, "sh", "-c", 'exec "$@" --preload=fragile', "sh"])
    wait_until(lambda: node.process.poll() is not None or stage.live_nodes(), 30, "the node")
    if node.process.poll() is None:
        expect(submit(abs, -1), 1)
    require("fragile" in node.log.read_text(), "the node's log does not name the module")


def test_a_preloaded_module_whose_import_crashes_is_left_out_or_refused_by_name(sandboxed):
    """The node joins, every task on it fails with WorkerStartError, and its log names no module."""
    sandboxed(preloaded_module_runs, "import os; os.abort()")


def test_a_preloaded_module_that_crashes_at_a_fork_is_left_out_too(sandboxed):
    sandboxed(preloaded_module_runs, "import os; os.register_at_fork(before=os.abort)")


def test_a_preloaded_module_that_crashes_in_a_forked_child_is_left_out_too(sandboxed):
    sandboxed(preloaded_module_runs, "import os; os.register_at_fork(after_in_child=os.abort)")


def workers_cannot_start(seconds):
    stage = Stage(0)
    dying = f"os.path.exists({str(flag('broken'))!r}) and os._exit(1)"
    flag("sitecustomize.py").write_text(f"import os; os.register_at_fork(after_in_child=lambda: {dying})")
    stage.cluster.add_node(1, prefix=["env", f"PYTHONPATH={scratch()}:{os.environ['PYTHONPATH']}"])
    stage.cluster.wait_for_nodes()
    if seconds:
        flag("broken").touch()
    handle = submit(abs, -1, max_retries=-1)
    time.sleep(seconds)
    flag("broken").unlink(missing_ok=True)
    expect(handle, 1)


def test_a_task_outlasts_three_seconds_in_which_no_worker_can_start(sandboxed):
    """Its twelve starts are spent in under a second, and it fails for good with WorkerStartError."""
    sandboxed(workers_cannot_start, 3)


EXPECTED_ERRORS = {
    "test_what_a_task_makes_of_a_paused_drivers_loss_does_not_count_after_its_verdict": "expected 1048576, got 0",
}
