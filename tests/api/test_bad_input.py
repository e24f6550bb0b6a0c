"""Bad input gets a clear error, and loses nothing else."""

import ctypes
import os
import pickle
import sys
import threading

import numpy as np
import pytest

import tenure
from support import MIB
from support.tasks import add, digest, echo, gated, get, make, noise
from tenure.exceptions import ObjectStoreFullError, TaskError, TenureError, WorkerCrashedError

STORE_BYTES = 32 * MIB


class WillNotLoad:
    def __reduce__(self):
        return int, ("not a number",)


@pytest.fixture(autouse=True)
def bystanders(trace):
    """A put, a result and a running task, which must all come through each test untouched."""
    tenure.init(num_cpus=2, object_store_memory=STORE_BYTES)
    handles = [tenure.put(noise(1)), make.remote(trace, 1), gated.remote(trace, "bystander", noise(1))]
    trace.wait_for("bystander")
    yield
    trace.open("bystander")
    assert [digest(value) for value in get([*handles, echo.remote(noise(1))])] == [digest(noise(1))] * 4
    assert (trace.count("make"), trace.count("bystander")) == (1, 1)


def test_an_argument_that_cannot_be_pickled_raises_at_the_call():
    with pytest.raises((TypeError, pickle.PicklingError), match="lock"):
        add.remote(tenure.put(1), [threading.Lock()])


def test_a_put_that_cannot_be_pickled_raises_at_the_call():
    with pytest.raises((TypeError, pickle.PicklingError), match="lock"):
        tenure.put([noise(1), threading.Lock()])


def test_a_function_that_cannot_be_pickled_raises_at_the_call():
    lock = threading.Lock()
    with pytest.raises((TypeError, pickle.PicklingError), match="lock"):
        tenure.remote(lambda: lock.locked()).remote()


def test_a_result_that_cannot_be_pickled_fails_its_task():
    with pytest.raises(TaskError, match="lock"):
        get(tenure.remote(lambda: threading.Lock()).remote())


def test_an_argument_or_a_function_that_cannot_be_unpickled_fails_its_task():
    odd = WillNotLoad()
    for handle in (echo.remote(odd), echo.remote(tenure.put(odd)), tenure.remote(lambda: odd).remote()):
        with pytest.raises(TaskError, match="not a number"):
            get(handle)


def test_a_result_that_cannot_be_unpickled_fails_its_reader():
    with pytest.raises((ValueError, TenureError), match="not a number"):
        get(tenure.remote(lambda: WillNotLoad()).remote())


def test_a_put_larger_than_the_store():
    with pytest.raises(ObjectStoreFullError, match=r"object_store_memory|store-memory"):
        tenure.put(np.zeros(2 * STORE_BYTES, np.uint8))


def test_an_argument_larger_than_the_store():
    with pytest.raises(ObjectStoreFullError):
        get(echo.remote(np.zeros(2 * STORE_BYTES, np.uint8)))


def test_a_result_larger_than_the_store():
    handle = tenure.remote(np.zeros).remote(2 * STORE_BYTES, np.uint8)
    for reader in (handle, echo.remote(handle)):
        with pytest.raises(ObjectStoreFullError):
            get(reader)


def test_an_unknown_option_is_named():
    with pytest.raises((TypeError, ValueError), match="num_cups"):
        tenure.remote(num_cups=1)(lambda: None)
    with pytest.raises((TypeError, ValueError), match="num_cups"):
        echo.options(num_cups=1)


@pytest.mark.parametrize(
    "options",
    [
        {"num_cpus": -1},
        {"num_cpus": "two"},
        {"num_cpus": float("nan")},
        {"num_returns": -1},
        {"num_returns": 1.5},
        {"memory": -1},
        {"max_retries": -2},
        {"resources": ["licence"]},
        {"resources": {"licence": -1}},
        {"retry_exceptions": [1]},
        {"scheduling_strategy": "SCATTER"},
    ],
    ids=str,
)
def test_an_option_with_a_bad_value_is_named(options):
    with pytest.raises((TypeError, ValueError), match=next(iter(options))):
        echo.options(**options).remote()


@pytest.mark.parametrize(
    ("args", "kwargs"), [((1,), {}), ((1, 2, 3), {}), ((1, 2), {"c": 3}), ((1, 2), {"a": 3})], ids=str
)
def test_a_wrong_signature_raises_at_the_call(args, kwargs):
    get(add.remote(1, 2))
    with pytest.raises(TypeError):
        add.remote(*args, **kwargs)


def test_calling_a_remote_function_directly_says_what_to_do():
    with pytest.raises(TypeError, match=r"\.remote\("):
        add(1, 2)


MISUSES = {
    "remote of a value": lambda: tenure.remote(42),
    "get of a value": lambda: tenure.get(42),
    "get of a mixed list": lambda: tenure.get([tenure.put(1), 42]),
    "get with a negative timeout": lambda: tenure.get(tenure.put(1), timeout=-1),
    "wait for a bare handle": lambda: tenure.wait(tenure.put(1)),
    "wait for a value": lambda: tenure.wait([42]),
    "wait for too many": lambda: tenure.wait([tenure.put(1)], num_returns=2),
    "wait for one twice": lambda: tenure.wait([tenure.put(1)] * 2, num_returns=2),
    "cancel of a value": lambda: tenure.cancel(42),
}


@pytest.mark.parametrize("misuse", MISUSES)
def test_a_misused_call_raises(misuse):
    with pytest.raises((TypeError, ValueError)):
        MISUSES[misuse]()


@pytest.mark.parametrize(
    ("end", "words"),
    [
        (lambda: ctypes.string_at(0), r"SIGSEGV|signal 11"),
        (lambda: os._exit(7), "7"),
        (lambda: sys.exit(7), "7"),
    ],
    ids=["segfault", "os._exit", "sys.exit"],
)
def test_a_task_that_ends_its_process_is_reported_with_how(end, words):
    with pytest.raises(WorkerCrashedError, match=rf"\b({words})\b") as caught:
        get(tenure.remote(name="doomed")(end).remote())
    assert "doomed" in str(caught.value)


def test_a_task_that_raises_keyboard_interrupt_does_not_interrupt_its_reader():
    @tenure.remote
    def interrupt():
        raise KeyboardInterrupt

    with pytest.raises(TenureError):
        get(interrupt.remote())


def complaints_of_a_forked_child(handles) -> list[str]:
    """Fork, try each call in the child, drop the handles there, and return what the calls raised."""
    reader, writer = os.pipe()
    if (child := os.fork()) == 0:
        try:
            for call in (lambda: get(handles), lambda: tenure.wait(handles), lambda: echo.remote(handles[0])):
                try:
                    call()
                except Exception as error:
                    os.write(writer, f"{error!r}\n".encode())
            handles.clear()
        finally:
            os._exit(0)
    os.close(writer)
    with open(reader) as pipe:
        complaints = pipe.read().splitlines()
    assert os.waitpid(child, 0)[1] == 0
    return complaints


@pytest.mark.filterwarnings("ignore:.*fork.*:DeprecationWarning")
@pytest.mark.parametrize("parent", ["driver", "task"])
def test_a_handle_used_in_a_forked_child_raises_there_and_still_works_here(parent):
    def fork_and_read():
        handles = [tenure.put(noise(2))]
        return complaints_of_a_forked_child(handles), digest(get(handles[0]))

    complaints, value = fork_and_read() if parent == "driver" else get(tenure.remote(fork_and_read).remote())
    assert ["fork" in complaint for complaint in complaints] == [True] * 3
    assert value == digest(noise(2))


def test_task_that_loads_the_name_of_a_result_that_it_has_yet_to_make_stops_no_node():
    def forge():
        load_name, (name,) = tenure.put(0).__reduce__()
        load_name(name[:12] + (1 << 40).to_bytes(8))

    with pytest.raises(WorkerCrashedError):
        get(tenure.remote(max_retries=0)(forge).remote())
    assert get(echo.remote(1)) == 1
