"""A value that the driver has been given outlives one fault."""

import os
import signal

import pytest

import tenure
from support.tasks import finish, get
from support.trace import eventually


@pytest.mark.parametrize("damage", ["blocks", "whole"])
def test_a_put_that_has_returned_outlives_damage_to_its_owners_disk(cluster, script, damage):
    """No node has joined yet, so it has no mirror. Views fill the store, so the last value goes straight to the disk."""
    program = script(f"""
        import glob, os, numpy, tenure
        tenure.init(address={cluster.address!r}, object_store_memory=50_000_000)
        refs = [tenure.put(numpy.full(10_000_000, n, "u1")) for n in range(10)]
        views = tenure.get(refs[-4:])
        refs.append(tenure.put(numpy.full(10_000_000, 10, "u1")))
        links = (os.path.realpath(link) for link in glob.glob("/proc/self/fd/*"))
        with open(next(link for link in links if link.endswith("tenure.spill")), "r+b") as spill:
            size = os.path.getsize(spill.name)
            assert size >= 70_000_000
            for offset in range(0, size - 8192, 1 << 20):
                os.pwrite(spill.fileno(), b"x" * 8192, offset)
            if {damage!r} == "whole":
                spill.truncate(0)
        for n, ref in enumerate(refs):
            assert (tenure.get(ref, timeout=30) == n).all()
        """)
    program.succeed()


def test_a_handle_that_a_task_has_returned_outlives_the_tasks_worker(local):
    pid, handle = get(tenure.remote(lambda: (os.getpid(), tenure.put(bytes(1_000_000)))).remote())
    os.kill(pid, signal.SIGKILL)
    eventually(lambda: not os.path.exists(f"/proc/{pid}"), "the worker to be reaped")
    finish(tenure.remote(int).remote())
    assert len(get(handle)) == 1_000_000


@pytest.mark.parametrize("options", [{}, {"keep": True}], ids=["default", "control"])
def test_a_ready_result_of_plain_data_outlives_its_node_though_it_does_not_repeat(cluster, options):
    @tenure.remote(resources={"model": 1}, **options)
    def describe():
        try:
            raise ValueError
        except ValueError as error:
            return repr(error.__traceback__).encode().hex() * 20_000

    node = cluster.start_model()
    described = describe.remote()
    finish(described)
    cluster.replace_model(node)
    assert get(described)


def test_a_kept_result_that_its_owner_has_no_room_for_outlives_two_nodes(cluster, script, trace):
    nodes = cluster.add_nodes(2)
    cluster.wait_for_nodes()
    program = script(f"""
        import os, resource, signal, time, tenure
        signal.signal(signal.SIGXFSZ, signal.SIG_IGN)
        tenure.init(address={cluster.address!r}, object_store_memory=20_000_000)
        resource.setrlimit(resource.RLIMIT_FSIZE, (20_000_000,) * 2)
        kept = tenure.remote(keep=True)(lambda: os.urandom(30_000_000)).remote()
        size = tenure.remote(lambda value: len(value))
        print("ready", tenure.get(size.remote(kept)), flush=True)
        while not os.path.exists("{trace.folder}/gate.open"):
            time.sleep(0.02)
        assert tenure.get(size.remote(kept)) == 30_000_000
        """)
    program.wait_for_output("ready 30000000")
    for node in nodes:
        node.kill()
    cluster.add_nodes(1)
    trace.open("gate")
    program.succeed(within_s=120)


OPEN_CASES = {
    "test_a_kept_result_that_its_owner_has_no_room_for_outlives_two_nodes": "known-3",
    "test_a_put_that_has_returned_outlives_damage_to_its_owners_disk[whole]": "known-4",
    "test_a_handle_that_a_task_has_returned_outlives_the_tasks_worker": "known-14",
    "test_a_ready_result_of_plain_data_outlives_its_node_though_it_does_not_repeat[default]": "known-7",
}

EXPECTED_ERRORS = {
    "test_a_kept_result_that_its_owner_has_no_room_for_outlives_two_nodes": "every copy of this one",
    "test_a_put_that_has_returned_outlives_damage_to_its_owners_disk": "ObjectLostError",
    "test_a_handle_that_a_task_has_returned_outlives_the_tasks_worker": "has died or left",
    "test_a_ready_result_of_plain_data_outlives_its_node_though_it_does_not_repeat": "returned a different one",
}
