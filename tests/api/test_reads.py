"""What makes `get` fast must change nothing else: the cache of small results, and read-ahead."""

import signal

import numpy as np
import psutil
import pytest

import tenure
from support import KIB, MIB
from support.tasks import echo, finish, get, make, noise
from support.trace import eventually
from tenure.exceptions import TenureError

SIZES = [8, 8 * KIB]  # in the owner's table, and in the store


@pytest.mark.parametrize("size", SIZES)
def test_an_own_small_result_is_read_again_without_the_node(cluster, trace, size):
    @tenure.remote
    def read_twice():
        handle = tenure.put(bytes(size))
        get(handle)
        trace.stop_at("between")
        value = get(handle)
        trace.note("read again")
        return value

    (node,) = cluster.start()
    handle = read_twice.remote()
    trace.wait_for("between")
    node.process.send_signal(signal.SIGSTOP)
    try:
        trace.open("between")
        trace.wait_for("read again")
    finally:
        node.process.send_signal(signal.SIGCONT)
    assert get(handle) == bytes(size)


@pytest.mark.parametrize("size", SIZES)
def test_each_get_gives_a_fresh_object(local, size):
    handles = [echo.remote([bytearray(size)]), tenure.put([bytearray(size)])]
    for _ in range(3):
        for value in get(handles * 2):
            assert value == [bytearray(size)]
            value[0][0] = 1
            value.append("changed")


def test_a_write_through_a_small_array_changes_no_later_get(local):
    handle = echo.remote(np.zeros(4))
    for _ in range(3):
        array = get(handle)
        assert not array.flags.writeable
        assert not array.any()
        np.add.at(array, [0], 1)


def test_a_stored_array_is_a_view_of_the_store_however_often_it_is_read(local):
    handles = [echo.remote(np.zeros(KIB)), echo.remote([np.zeros(KIB)])]
    reads = [get(handles) for _ in range(3)]
    assert len({(bare.ctypes.data, nested.ctypes.data) for bare, (nested,) in reads}) == 1


def test_each_get_of_a_value_gives_live_handles_on_what_is_inside(local):
    outer = tenure.put([tenure.put(7)])
    inner = [get(outer)[0] for _ in range(3)][-1]
    del outer
    assert get(echo.remote(inner)) == 7


def test_a_result_that_has_been_read_cannot_be_read_after_shutdown(local):
    handle = tenure.put(7)
    assert get(handle) == get(handle) == 7
    tenure.shutdown()
    tenure.init(num_cpus=1)
    with pytest.raises(TenureError, match="shutdown"):
        get(handle)


def test_a_result_that_has_been_read_cannot_be_read_in_a_forked_child(script):
    program = script("""
        import os, tenure
        handle = tenure.put(7)
        assert tenure.get(handle) == tenure.get(handle) == 7
        if os.fork() == 0:
            try:
                print("child read", tenure.get(handle), flush=True)
            except tenure.exceptions.TenureError as error:
                print(error, flush=True)
            del handle
            os._exit(0)
        os.wait()
        print("parent read", tenure.get(handle), flush=True)
    """)
    eventually(lambda: "parent read 7" in program.output, "the parent to read")
    assert "was forked" in program.output


def test_reading_many_small_results_keeps_little_of_them(local):
    def private_bytes():
        memory = psutil.Process().memory_info()
        return memory.rss - memory.shared

    handles = [tenure.put(index.to_bytes(100 * KIB)) for index in range(1000)]
    before = private_bytes()
    for index, handle in enumerate(handles):
        assert get(handle) == get(handle) == index.to_bytes(100 * KIB)
    assert private_bytes() - before < 20 * MIB


def test_results_that_were_read_ahead_outlast_their_node(cluster, trace):
    node = cluster.start_model()
    step = make.options(resources={"model": 1})
    handles = [step.remote(trace, seed) for seed in range(12)]
    finish(*handles)
    for handle in handles[:6]:
        get(handle)
    eventually(lambda: cluster.total("store_objects") == 2 * len(handles), "the rest to be downloaded")
    node.kill()
    for seed, handle in enumerate(handles):
        assert np.array_equal(get(handle), noise(seed))
    handles.clear()
    del handle
    cluster.wait_until_empty()
