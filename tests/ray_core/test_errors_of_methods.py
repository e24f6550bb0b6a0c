"""What an exception or a death does to an actor and its other calls."""

import asyncio
import dataclasses
import os
import signal

import pytest

import tenure
from support.actors import Log, start
from support.ray_cases import is_running, run, until
from support.scenes.actor_calls import Stoppable, soon
from support.tasks import get
from tenure.exceptions import ActorError, TaskError

# 5. Reporting a method's error closes the generators and coroutines that the error has passed through.


class Rows:
    def __init__(self, lines, has_traceback):
        self.rows = self.parse(lines, has_traceback)

    def parse(self, lines, has_traceback):
        for line in lines:
            try:
                row = int(line)
            except ValueError as error:
                row = error if has_traceback else error.with_traceback(None)
            yield row

    def next(self):
        if isinstance(row := next(self.rows, "end"), Exception):
            raise row
        return row


class Batcher:
    def __init__(self, has_traceback):
        self.requests, self.server = asyncio.Queue(), asyncio.create_task(self.serve(has_traceback))

    async def serve(self, has_traceback):
        while True:
            number, future = await self.requests.get()
            try:
                future.set_result(8 // number)
            except ZeroDivisionError as error:
                future.set_exception(error if has_traceback else error.with_traceback(None))

    async def divide(self, number):
        future = asyncio.get_running_loop().create_future()
        self.requests.put_nowait((number, future))
        return await future


def value_or_error(ref):
    try:
        return soon(ref)
    except TaskError:
        return "error"


def read_rows(has_traceback):
    rows = start(Rows, ["1", "x", "3", "4"], has_traceback)
    assert [value_or_error(rows.next.remote()) for _ in range(5)] == [1, "error", 3, 4, "end"]


def divide_in_batches(has_traceback):
    batcher = start(Batcher, has_traceback)
    assert [value_or_error(batcher.divide.remote(it)) for it in (1, 0, 2)] == [8, "error", 4]


def test_a_methods_error_leaves_the_actors_generator_open(local):
    read_rows(has_traceback=True)


def test_a_methods_error_leaves_the_actors_background_task_running(local):
    divide_in_batches(has_traceback=True)


def test_control_an_error_with_no_frame_of_theirs_leaves_both(local):
    read_rows(has_traceback=False)
    divide_in_batches(has_traceback=False)


# 7. A frozen exception kills a plain actor, and hangs a call to any other.


@dataclasses.dataclass(frozen=True)
class Frozen(Exception):
    code: int


@dataclasses.dataclass
class Thawed(Exception):
    code: int


class Strict(Log):
    def reject(self, kind):
        raise kind(7)


class AsyncStrict(Strict):
    async def idle(self):
        pass


KINDS = {"plain": (Strict, 1), "threaded": (Strict, 2), "async": (AsyncStrict, 10)}


def reject(kind, error):
    cls, concurrency = KINDS[kind]
    actor = start(cls, "kept", max_concurrency=concurrency)
    with pytest.raises(error):
        soon(actor.reject.remote(error))
    assert soon(actor.read.remote()) == ["kept"]


@pytest.mark.parametrize("kind", KINDS)
def test_a_frozen_exception_reaches_the_caller_and_the_actor_lives(local, kind):
    reject(kind, Frozen)


@pytest.mark.parametrize("kind", KINDS)
def test_control_any_other_exception_reaches_the_caller_and_the_actor_lives(local, kind):
    reject(kind, Thawed)


def stop_under_a_call(how):
    actor = start(Stoppable)
    pid = get(actor.pid.remote())
    waiting = actor.wait.remote()
    actor.stop.remote(how)
    until(lambda: not is_running(pid), "the actor's end")
    with pytest.raises(ActorError):
        tenure.get(waiting, timeout=15)


def test_a_call_fails_when_an_exception_ends_its_actor(local):
    stop_under_a_call("loop")


def test_control_a_call_fails_when_its_actor_crashes(local):
    stop_under_a_call("crash")


# 17. Calls behind an unfinished argument do not hear of their actor's death.


def kill_under_a_call(gate, has_argument):
    actor = start(Log)
    pid = get(actor.pid.remote())
    first = actor.add.remote(run(gate.enter)) if has_argument else actor.call.remote(gate.enter)
    second = actor.read.remote()
    gate.await_arrivals()
    os.kill(pid, signal.SIGKILL)
    for ref in second, first:
        with pytest.raises(ActorError):
            tenure.get(ref, timeout=15)


def test_calls_behind_an_unfinished_argument_fail_soon_after_the_actors_death(local, gate):
    kill_under_a_call(gate, has_argument=True)


def test_control_calls_behind_an_unfinished_call_fail_soon_after_the_actors_death(local, gate):
    kill_under_a_call(gate, has_argument=False)
