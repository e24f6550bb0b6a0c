"""Handles: what they are, where they may sit, and how long they keep a result."""

import asyncio
import concurrent.futures
import contextlib
import copy
import gc
import os
import pickle
import signal
import sys
import time
import weakref
from dataclasses import dataclass

import pytest

import tenure
from support import GLANCE_S, MIB, OWNER_LOST_LIMIT_S, PATIENCE_S, RECLAIM_LIMIT_S
from support.tasks import digest, digest_of, echo, fail, finish, gated, get, lend, make, noise
from support.trace import eventually
from tenure.exceptions import ObjectFreedError, OwnerLostError, TaskError

pytestmark = pytest.mark.usefixtures("pair")

OPEN_CASES = {"test_a_task_that_was_given_such_a_handle_in_the_silence_reads_it_later": "record-51"}
EXPECTED_ERRORS = dict.fromkeys(OPEN_CASES, "did not answer when the handle was unpickled")


@dataclass
class Box:
    content: object


def raises(error: type[Exception], read) -> bool:
    try:
        read()
    except error:
        return True
    return False


def test_a_handle_equals_itself_wherever_it_has_been():
    handle, other = tenure.put(1), tenure.put(1)
    [returned] = get(echo.remote([handle]))
    for same in (returned, copy.copy(handle), copy.deepcopy(handle)):
        assert same == handle
        assert {handle: "found"}[same] == "found"
        assert same.hex() == handle.hex()
    assert handle != other
    assert handle != handle.hex()
    assert bytes.fromhex(handle.hex()) != bytes.fromhex(other.hex())
    assert handle.hex() in repr(handle)


def test_handles_give_the_cycle_collector_no_work_and_go_with_a_cycle_that_holds_them():
    made = [echo.remote(1), *echo.options(num_returns=2).remote((1, 2)), tenure.put(1)]
    assert not any(map(gc.is_tracked, [*made, *get(echo.remote(made))]))
    cycle = [tenure.put(1)]
    name = pickle.dumps(cycle[0])
    cycle.append(cycle)
    del cycle
    gc.collect()
    with pytest.raises(ObjectFreedError):
        get(pickle.loads(name))


def test_a_functions_first_call_leaves_no_cycle_that_holds_its_callers_variables():
    class Marker:
        pass

    def submit():
        marker = Marker()
        get(tenure.remote(lambda: 1).remote())
        return weakref.ref(marker)

    gc.disable()
    try:
        assert submit()() is None
    finally:
        gc.enable()


def test_the_handle_type_is_generic():
    assert tenure.ObjectRef[int].__origin__ is tenure.ObjectRef


def test_a_future_gives_the_value_or_the_error(trace):
    future = gated.remote(trace, "gate", "late").future()
    assert isinstance(future, concurrent.futures.Future)
    assert not future.done()
    trace.open("gate")
    assert future.result(PATIENCE_S) == "late"
    assert isinstance(fail.remote(KeyError()).future().exception(PATIENCE_S), TaskError)


def test_a_futures_callback_may_call_the_runtime(trace):
    answer = concurrent.futures.Future()
    future = gated.remote(trace, "gate", 1).future()
    future.add_done_callback(lambda done: answer.set_result(get(echo.remote(done.result()))))
    trace.open("gate")
    assert answer.result(PATIENCE_S) == 1


def test_a_callback_that_exits_leaves_other_futures_to_be_resolved(trace):
    first, second = (gated.remote(trace, gate, gate).future() for gate in ("first", "second"))
    first.add_done_callback(sys.exit)
    trace.open("first")
    first.result(PATIENCE_S)
    trace.open("second")
    assert second.result(PATIENCE_S) == "second"


def test_awaiting_a_handle_leaves_the_event_loop_running(trace):
    async def main():
        slow = gated.remote(trace, "gate", "late")
        with pytest.raises(TimeoutError):
            await asyncio.wait_for(slow, 0.1)
        assert await asyncio.gather(*map(echo.remote, range(50))) == list(range(50))
        with pytest.raises(KeyError):
            await fail.remote(KeyError())
        trace.open("gate")
        return await slow

    assert asyncio.run(main()) == "late"


def test_an_awaited_stop_iteration_does_not_pass_for_a_value():
    async def main():
        return await fail.remote(StopIteration(5))

    with pytest.raises(RuntimeError, match="StopIteration"):
        asyncio.run(main())


def test_a_task_may_await_a_handle():
    async def child():
        return await echo.remote("child")

    assert get(tenure.remote(lambda: asyncio.run(child())).remote()) == "child"


HIDING_PLACES = {
    "list": (lambda handle: [handle], lambda place: place[0]),
    "key": (lambda handle: {handle: None}, lambda place: next(iter(place))),
    "attribute": (Box, lambda place: place.content),
    "closure": (lambda handle: lambda: handle, lambda place: place()),
    "large value": (lambda handle: (noise(9), handle), lambda place: place[1]),
}


@pytest.mark.parametrize("place", HIDING_PLACES)
@pytest.mark.parametrize("carrier", ["argument", "result", "put"])
def test_a_nested_handle_stays_a_handle_and_holds_its_result(trace, place, carrier):
    hide, find = HIDING_PLACES[place]
    carry = {"argument": lambda value: value, "result": echo.remote, "put": tenure.put}[carrier]

    @tenure.remote
    def read(hidden, _):
        assert isinstance(find(hidden), tenure.ObjectRef)
        return digest(tenure.get(find(hidden)))

    answer = read.remote(carry(hide(tenure.put(noise(1)))), gated.remote(trace, "gate"))
    gc.collect()
    time.sleep(GLANCE_S)
    trace.open("gate")
    assert get(answer) == digest(noise(1))


def test_a_returned_handle_is_not_replaced_by_its_value():
    inner = get(tenure.remote(lambda: echo.remote("inner")).remote())
    assert isinstance(inner, tenure.ObjectRef)
    assert get(inner) == "inner"


def test_a_function_holds_what_it_closes_over_only_while_it_lives(cluster):
    def reader_of(handle):
        return tenure.remote(lambda: digest(tenure.get(handle)))

    read = reader_of(tenure.put(noise(1)))
    cluster.wait_until_stored()
    first = read.remote()
    assert get(first) == get(read.remote()) == digest(noise(1))
    del read
    gc.collect()
    cluster.wait_until_empty()
    assert get(first) == digest(noise(1))


def test_dropping_the_last_handle_frees_every_copy(cluster, pair, trace):
    handles = [make.remote(trace, 1), tenure.put(noise(2))]
    get([digest_of.options(**node.pin).remote(handle) for node in pair for handle in handles])
    cluster.wait_until_stored(5 * MIB)
    handles.clear()
    cluster.wait_until_empty()


def test_a_recipe_keeps_nothing_in_shared_memory(cluster):
    shrink = tenure.remote(lambda *inputs: noise(0, 2048))
    handle = shrink.remote(tenure.put(noise(1)), tenure.remote(noise).remote(2), noise(3))
    finish(handle)
    eventually(lambda: 2048 <= cluster.total("store_bytes") < MIB, "the inputs to go", RECLAIM_LIMIT_S)


def test_a_name_loads_as_a_borrowed_handle_that_holds_the_result(trace):
    @tenure.remote
    def borrow(name):
        handle = pickle.loads(name)
        trace.stop_at("borrowed")
        return digest(tenure.get(handle))

    handle = tenure.put(noise(1))
    assert pickle.loads(pickle.dumps(handle)) == handle
    answer = borrow.remote(pickle.dumps(handle))
    trace.wait_for("borrowed")
    del handle
    time.sleep(GLANCE_S)
    trace.open("borrowed")
    assert get(answer) == digest(noise(1))


def test_a_name_keeps_nothing_alive(cluster):
    handle = tenure.put(noise(1))
    name = pickle.dumps(handle)
    cluster.wait_until_stored()
    del handle
    cluster.wait_until_empty()
    with pytest.raises(ObjectFreedError, match=pickle.loads(name).hex()):
        get(pickle.loads(name))
    with pytest.raises(ObjectFreedError):
        get(echo.remote(pickle.loads(name)))
    with pytest.raises(ObjectFreedError):
        get(tenure.remote(lambda: tenure.get(pickle.loads(name))).remote())


def test_another_driver_loads_a_name(cluster, script):
    handle = tenure.put(noise(1))
    driver = script(f"""
        import hashlib, pickle, tenure
        tenure.init(address={cluster.address!r})
        print(hashlib.sha256(tenure.get(pickle.loads({pickle.dumps(handle)!r}))).hexdigest())
    """)
    assert digest(noise(1)) in driver.succeed()


def test_the_name_of_a_dead_drivers_result_gives_owner_lost(cluster, script):
    driver = script(f"""
        import pickle, tenure
        tenure.init(address={cluster.address!r})
        handle = tenure.put(1)
        print(pickle.dumps(handle).hex())
    """)
    name = bytes.fromhex(driver.succeed())
    with pytest.raises(OwnerLostError):
        tenure.get(pickle.loads(name), timeout=OWNER_LOST_LIMIT_S)


def load_while_its_owner_is_stopped(cluster, script, is_held: bool):
    """Returns the name, its handle, and a task from before the owner was back, which carries that handle."""
    driver = script(f"""
        import pickle, signal, tenure
        tenure.init(address={cluster.address!r})
        handle = tenure.put(1)
        name = pickle.dumps(handle).hex()
        handle = handle if {is_held} else None
        tenure.get(tenure.put(2))
        print(name, "is its name")
        signal.pause()
    """)
    driver.wait_for_output("is its name")
    driver.process.send_signal(signal.SIGSTOP)
    handle = pickle.loads(name := bytes.fromhex(driver.stdout.split()[0]))
    carrier = echo.remote([handle])
    for use in (get, lambda it: get(echo.remote(it))):
        with pytest.raises(OwnerLostError, match="Unpickle the handle again"):
            use(handle)
    driver.process.send_signal(signal.SIGCONT)
    eventually(lambda: not is_lost(pickle.loads(name)), "the owner to answer")
    return name, handle, carrier


def is_lost(handle) -> bool:
    with contextlib.suppress(ObjectFreedError):
        return raises(OwnerLostError, lambda: get(handle))
    return False


def test_a_name_that_is_loaded_while_its_owner_seems_dead_reads_right_and_fails_no_carrier(cluster, script):
    name, handle, carrier = load_while_its_owner_is_stopped(cluster, script, is_held=True)
    (carried,), (again,) = get([carrier, echo.remote([handle])])
    assert carried == again == handle
    assert get([handle, carried, echo.remote(pickle.loads(name))]) == [1] * 3


@pytest.mark.parametrize(
    "use",
    [
        lambda it: get(echo.remote(it)),
        lambda it: get(tenure.remote(lambda handles: tenure.get(handles[0])).remote([it])),
        lambda it: get(tenure.wait([it])[0][0]),
        lambda it: get(next(tenure.as_completed([it]))),
        lambda it: it.future().result(30),
    ],
    ids=["input", "carried", "wait", "as_completed", "future"],
)
def test_any_use_of_such_a_handle_works_once_its_owner_is_back(cluster, script, use):
    _, handle, _ = load_while_its_owner_is_stopped(cluster, script, is_held=True)
    assert use(handle) == 1


def test_a_task_that_was_given_such_a_handle_in_the_silence_reads_it_later(cluster, script):
    _, _, carrier = load_while_its_owner_is_stopped(cluster, script, is_held=True)
    assert get(tenure.remote(lambda handles: tenure.get(handles[0])).remote(carrier)) == 1


def test_a_freed_name_that_is_loaded_while_its_owner_seems_dead_fails_no_carrier(cluster, script):
    name, handle, carrier = load_while_its_owner_is_stopped(cluster, script, is_held=False)
    (carried,), (again,), (stored,) = get([carrier, echo.remote([handle]), tenure.put([handle])])
    assert carried == again == stored == handle
    for dead in (handle, carried, stored, echo.remote(handle)):
        with pytest.raises(ObjectFreedError):
            get(dead)
    with pytest.raises(ObjectFreedError, match="did not answer when the handle was unpickled"):
        get(handle)
    assert tenure.wait([handle])[0] == list(tenure.as_completed([handle])) == [handle]
    with pytest.raises(ObjectFreedError):
        get(pickle.loads(name))


@pytest.mark.parametrize("pause_s", [0, 21], ids=["in_grace", "past_the_verdict"])
def test_a_task_that_loads_a_name_while_its_owner_is_paused_keeps_no_fallback(cluster, script, pause_s):
    @tenure.remote
    def read(name):
        try:
            return tenure.get(pickle.loads(name))
        except OwnerLostError:
            return "fallback"

    driver = script(f"""
        import pickle, signal, tenure
        tenure.init(address={cluster.address!r})
        print(pickle.dumps(handle := tenure.put(1)).hex(), "is its name")
        signal.pause()
    """)
    driver.wait_for_output("is its name")
    driver.process.send_signal(signal.SIGSTOP)
    time.sleep(pause_s)
    task = read.remote(bytes.fromhex(driver.stdout.split()[0]))
    with pytest.raises(OwnerLostError):
        get(task)
    driver.process.send_signal(signal.SIGCONT)
    eventually(lambda: not is_lost(task), "the owner to answer")
    assert get(task) == 1


def test_nor_does_an_actor_and_its_caller_is_told_in_time(cluster, script):
    @tenure.remote
    class Reader:
        def read(self, name):
            try:
                return name and tenure.get(pickle.loads(name))
            except OwnerLostError:
                return "fallback"

    driver = script(f"""
        import pickle, signal, tenure
        tenure.init(address={cluster.address!r})
        print(pickle.dumps(handle := tenure.put(1)).hex(), "is its name")
        signal.pause()
    """)
    driver.wait_for_output("is its name")
    reader = Reader.remote()
    get(reader.read.remote(None))
    driver.process.send_signal(signal.SIGSTOP)
    call = reader.read.remote(bytes.fromhex(driver.stdout.split()[0]))
    with pytest.raises(OwnerLostError):
        tenure.get(call, timeout=OWNER_LOST_LIMIT_S)
    driver.process.send_signal(signal.SIGCONT)
    eventually(lambda: not is_lost(call), "the owner to answer")
    assert get(call) == 1


def orphan(size: int = MIB) -> tenure.ObjectRef:
    """A handle that this process has read, and whose owner has since died."""
    owner, handle = get(lend.remote(0, size))
    get(handle)
    os.kill(owner, signal.SIGKILL)
    eventually(lambda: raises(OwnerLostError, lambda: get(handle)), "the owner's loss", OWNER_LOST_LIMIT_S)
    return handle


@pytest.mark.parametrize("size", [8, MIB])
def test_a_dead_owners_result_is_lost_even_with_a_copy_at_hand(size):
    handle = orphan(size)
    with pytest.raises(OwnerLostError, match=handle.hex()):
        get(handle)
    assert tenure.wait([handle], timeout=OWNER_LOST_LIMIT_S) == ([handle], [])


@pytest.mark.parametrize("dies", ["worker", "node"])
@pytest.mark.parametrize("size", [8, MIB])
def test_a_get_that_has_one_result_and_awaits_another_fails_with_the_first_ones_owner(
    pair, trace, size, dies
):
    owner, handle = get(lend.options(**pair[0].pin).remote(0, size))
    pending = gated.options(**pair[1].pin).remote(trace, "gate")
    with concurrent.futures.ThreadPoolExecutor(1) as pool:
        read = pool.submit(get, [handle, pending])
        try:
            assert not concurrent.futures.wait([read], 2 * GLANCE_S).done
            os.kill(owner, signal.SIGKILL) if dies == "worker" else pair[0].kill()
            assert isinstance(read.exception(OWNER_LOST_LIMIT_S), OwnerLostError)
        finally:
            trace.open("gate")


def test_a_task_that_needs_a_dead_owners_result_fails():
    handle = orphan()
    with pytest.raises(OwnerLostError):
        get(echo.remote(echo.remote(handle)))
    with pytest.raises(OwnerLostError):
        get(tenure.remote(lambda handles: tenure.get(handles)).remote([handle]))


def test_a_task_that_only_carries_a_dead_owners_handle_succeeds():
    handle = orphan()
    assert get(echo.remote([handle])) == get(tenure.put([handle])) == [handle]
