"""An async actor orders, cancels and ends its calls as a plain one does."""

import asyncio
import os
import threading
import time

import numpy as np
import pytest

import tenure
from support.actors import Log, start
from support.ray_cases import LARGE, is_running, take, until
from support.scenes.actor_calls import soon
from support.tasks import get

# 6. Later calls overtake an async actor's generator method.


class Register:
    def set(self, value):
        self.value = value

    def values(self):
        yield self.value


class AsyncRegister(Register):
    async def values(self):
        yield self.value


def read_between_two_writes(cls):
    register = start(cls)
    for _ in range(100):
        register.set.remote("before")
        stream = register.values.remote()
        register.set.remote("after")
        assert get(take(stream)) == "before"


def test_an_async_generator_method_starts_before_its_callers_next_call(local):
    read_between_two_writes(AsyncRegister)


def test_control_a_plain_generator_method_starts_before_its_callers_next_call(local):
    read_between_two_writes(Register)


# 16. An async generator loses its last items if it ends with an exception that is not an `Exception`.


class Arrays:
    async def items(self, ending):
        for number in range(5):
            yield np.full(LARGE, number)
        if ending == "exit_actor":
            tenure.actor.exit_actor()
        if ending == "cancelled_child":
            (child := asyncio.create_task(asyncio.sleep(60))).cancel()
            await child
        raise LookupError


def read_to_the_error(ending):
    for _ in range(5):
        *items, _ = start(Arrays).items.remote(ending)
        assert [it[0] for it in get(items)] == [0, 1, 2, 3, 4]


@pytest.mark.parametrize("ending", ["exit_actor", "cancelled_child"])
def test_an_async_generator_delivers_all_that_it_yielded_before_it_ended(pair, ending):
    read_to_the_error(ending)


def test_control_an_async_generator_delivers_all_that_it_yielded_before_an_error(pair):
    read_to_the_error("error")


# 18. An async actor's retries keep the event loop to themselves.


class Latch:
    is_open = False

    @tenure.method(max_task_retries=-1, retry_exceptions=[LookupError])
    async def enter(self, awaits):
        if awaits:
            await asyncio.sleep(0)
        if not self.is_open:
            raise LookupError
        return "through"

    async def open(self):
        self.is_open = True


def retry_until_opened(awaits):
    latch = start(Latch)
    entered = latch.enter.remote(awaits)
    latch.open.remote()
    assert soon(entered) == "through"


def test_an_async_actor_serves_other_calls_between_a_calls_tries(local):
    retry_until_opened(awaits=False)


def test_control_an_async_actor_serves_other_calls_while_a_try_awaits(local):
    retry_until_opened(awaits=True)


# 20. An async actor with a background task is not finalized, so its file is never flushed.


class Writer:
    def __init__(self, path, has_task):
        self.file = path.open("w")
        self.task = has_task and asyncio.create_task(self.tick())

    async def tick(self):
        await asyncio.sleep(3600)

    async def write(self):
        self.file.write("row")
        return os.getpid()

    def __del__(self):
        self.file.close()


def write_and_drop(path, has_task):
    pid = get(start(Writer, path, has_task).write.remote())
    until(lambda: not is_running(pid), "the actor to end")
    assert path.read_text() == "row"


def test_del_runs_in_an_async_actor_that_has_a_background_task(local, tmp_path):
    write_and_drop(tmp_path / "rows", has_task=True)


def test_del_runs_in_an_actor_that_a_thread_refers_to(local, tmp_path):
    def tick_on_a_thread(self):
        threading.Thread(target=asyncio.run, args=[self.tick()], daemon=True).start()

    writer = start(Writer, tmp_path / "rows", False)
    get(writer.__ray_call__.remote(tick_on_a_thread))
    pid = get(writer.write.remote())
    del writer
    until(lambda: not is_running(pid), "the actor to end")
    assert (tmp_path / "rows").read_text() == "row"


def test_control_del_runs_in_an_async_actor(local, tmp_path):
    write_and_drop(tmp_path / "rows", has_task=False)


class AsyncLog(Log):
    async def idle(self):
        pass


def cancel_behind_a_call(cls, gate):
    actor = start(cls, max_concurrency=1)
    get(actor.pid.remote())
    actor.call.remote(time.sleep, 0.5)
    actor.call.remote(gate.enter)
    unwanted = actor.add.remote("cancelled")
    gate.await_arrivals()
    tenure.cancel(unwanted)
    time.sleep(1)
    gate.open()
    assert get(actor.read.remote()) == []


def test_cancel_stops_an_async_actors_call_that_has_not_started(local, gate):
    cancel_behind_a_call(AsyncLog, gate)


def test_control_cancel_stops_a_plain_actors_call_that_has_not_started(local, gate):
    cancel_behind_a_call(Log, gate)
