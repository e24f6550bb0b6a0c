"""Kept results outlive pauses of their driver, drains, and the death of a machine."""

import os
import subprocess
import threading
import time

from cluster import pause_all
from harness.sandbox import scratch

from support import MIB
from support.scenes.small_fleets import Fleet, assert_unchanged, checksums, draw

# scale-1

# Each write takes 20 ms, so values of 1 MiB reach the disk at 50 MB/s. strace would also stop every other system call
# of a thread that has yet to write, and on a busy host the test's tasks then take minutes.
SLOW_DISK = """
    #define _GNU_SOURCE
    #include <dlfcn.h>
    #include <fcntl.h>
    #include <unistd.h>

    ssize_t pwrite64(int fd, const void *data, size_t size, off64_t at) {
        close(creat(MARK, 0600));
        usleep(20000);
        return ((__typeof__(pwrite64) *)dlsym(RTLD_NEXT, "pwrite64"))(fd, data, size, at);
    }
"""


def with_a_slow_disk() -> list[str]:
    library, mark = scratch() / "slow_disk.so", f'-DMARK="{scratch() / "delayed"}"'
    command = ["gcc", "-shared", "-fPIC", mark, "-xc", "-", "-o", library]
    subprocess.run(command, input=SLOW_DISK, text=True, check=True)
    return ["env", f"LD_PRELOAD={library}"]


def pause_this_driver(seconds: int, meanwhile: str = "true") -> None:
    pid = os.getpid()
    script = f"kill -STOP {pid}; ({meanwhile}) & sleep {seconds}; wait; kill -CONT {pid}"
    subprocess.run(["sh", "-c", script], check=True)
    time.sleep(5)


def pause_the_driver_of_kept_results(seconds: int, is_disk_slow: bool):
    prefix = with_a_slow_disk() if is_disk_slow else []
    Fleet(2, nodes_each=1, driver_disk_mib=400, node_prefix=prefix, store_mib=2048)
    refs = [draw(MIB) for _ in range(1000)]
    before = checksums(refs)
    (scratch() / "delayed").unlink(missing_ok=True)
    pause_this_driver(seconds)
    if is_disk_slow and seconds >= 30:  # The nodes spill once the driver has been declared dead.
        assert (scratch() / "delayed").exists(), "no write was delayed"
    assert_unchanged(refs, before)


def test_kept_results_outlive_a_pause_of_their_driver_for_30_s_though_disks_are_slow(sandboxed):
    sandboxed(pause_the_driver_of_kept_results, 30, True)


def test_control_kept_results_outlive_a_pause_of_their_driver_for_30_s_with_fast_disks(sandboxed):
    sandboxed(pause_the_driver_of_kept_results, 30, False)


def test_control_kept_results_outlive_a_pause_of_their_driver_for_14_s_with_slow_disks(sandboxed):
    sandboxed(pause_the_driver_of_kept_results, 14, True)


# scale-2


def lose_a_machine_after_drains(machines: int, drains: list[list[int]]):
    fleet = Fleet(machines, nodes_each=3, driver_disk_mib=400)
    refs = [draw(MIB) for _ in range(600)]  # The driver's share is about 116 MiB. Its disk never fills.
    before = checksums(refs)
    for together in drains:
        assert fleet.drain_and_restart(*together)
    time.sleep(20)
    places = fleet.places(refs)
    fleet.kill(max(range(machines), key=lambda machine: places.count({machine})))
    assert_unchanged(refs, before)


def test_kept_results_outlive_one_machine_after_two_others_have_drained_together(sandboxed):
    sandboxed(lose_a_machine_after_drains, 4, [[0, 1]])


def test_control_kept_results_outlive_one_machine_after_two_others_have_drained_in_turn(sandboxed):
    sandboxed(lose_a_machine_after_drains, 4, [[0], [1]])


def test_kept_results_outlive_one_of_two_machines_after_the_other_has_drained_and_returned(sandboxed):
    sandboxed(lose_a_machine_after_drains, 2, [[0]])


def test_control_kept_results_outlive_one_of_two_machines(sandboxed):
    sandboxed(lose_a_machine_after_drains, 2, [])


# scale-5


def drain_two_nodes_20_s_apart(is_driver_paused: bool):
    fleet = Fleet(3, nodes_each=1, driver_disk_mib=1000)
    refs = [draw(MIB) for _ in range(400)]
    before = checksums(refs)
    one, other = (fleet.machines[machine][0].process for machine in (0, 1))
    drains = f"kill {one.pid}; sleep 20; kill {other.pid}; sleep 3"
    if is_driver_paused:
        pause_this_driver(0, meanwhile=f"sleep 21; {drains}")
    else:
        subprocess.run(["sh", "-c", drains], check=True)
    assert (one.wait(), other.wait()) == (0, 0), "both drains succeed"
    assert_unchanged(refs, before)


def test_kept_results_outlive_two_drains_while_their_driver_is_paused(sandboxed):
    sandboxed(drain_two_nodes_20_s_apart, True)


def test_control_kept_results_outlive_two_drains(sandboxed):
    sandboxed(drain_two_nodes_20_s_apart, False)


def closest_partners(fleet: Fleet, refs: list) -> list[list]:
    """The nodes of the two machines that have both copies of the most results."""
    pairs = [it for it in fleet.places(refs) if len(it) == 2 and None not in it]
    return [fleet.machines[machine] for machine in max(pairs, key=pairs.count)]


def lose_a_machine_after_a_drain_that_the_driver_missed():
    fleet = Fleet(3, nodes_each=2, driver_disk_mib=400)
    refs = [draw(MIB) for _ in range(400)]
    before = checksums(refs)
    partners = closest_partners(fleet, refs)
    leaving, dying = (" ".join(str(node.process.pid) for node in nodes) for nodes in partners)
    pause_this_driver(0, meanwhile=f"sleep 21; kill {leaving}; sleep 20; kill -KILL {dying}")
    assert [node.process.wait() for node in partners[0]] == [0, 0]
    assert_unchanged(refs, before)


def test_a_silent_drivers_results_stay_on_two_machines_through_a_drain(sandboxed):
    sandboxed(lose_a_machine_after_a_drain_that_the_driver_missed)


# leads-1, beyond the driver's share of room


def pause_both_machines_of_kept_results():
    fleet = Fleet(3, nodes_each=1, driver_disk_mib=200)
    refs = [draw(MIB) for _ in range(200)]
    before = checksums(refs)
    paused = [node for nodes in closest_partners(fleet, refs) for node in nodes]
    pause_all(paused)
    threading.Timer(12, lambda: [node.resume() for node in paused]).start()
    assert_unchanged(refs, before)


def test_reads_of_kept_results_outlast_a_pause_of_both_their_machines(sandboxed):
    sandboxed(pause_both_machines_of_kept_results)
