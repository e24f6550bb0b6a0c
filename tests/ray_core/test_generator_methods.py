"""Actors' methods that yield: first as a program written for Ray Core uses them, and then tenure's own rules."""

import asyncio
import itertools
import os
import signal
import time

import numpy as np
import pytest

import tenure as ray
from support.actors import Log, start
from support.ray_cases import LARGE, fail, rest_of, run, stays_pending, take, until
from support.tasks import get


def test_a_generator_method_ends_in_an_error_when_its_actor_is_killed(two_nodes, gate):
    class Source:
        def produce(self):
            yield "delivered"
            yield gate.enter("never")

    source = start(Source)
    stream = source.produce.remote()
    first = take(stream)
    gate.await_arrivals()
    ray.kill(source)
    with pytest.raises(ray.exceptions.RayActorError):
        get(take(stream))
    assert get(first) == "delivered"


def test_a_generator_method_streams_and_later_calls_wait_for_its_end(two_nodes, gate):
    class Source(Log):
        def produce(self):
            yield self.add("a")
            yield self.add(gate.enter("b"))

    source = start(Source)
    stream, entries = source.produce.remote(), source.read.remote()
    assert get(take(stream)) == 1
    assert stays_pending(entries)
    gate.open()
    assert rest_of(stream) == [2]
    assert get(entries) == ["a", "b"]


def test_an_async_actor_serves_other_calls_while_it_iterates_a_generator_task(two_nodes, gate):
    def produce():
        yield "early"
        yield gate.enter("late")

    class Reader(Log):
        async def drain(self):
            async for ref in run(produce):
                self.add(await ref)
            return self.entries

    reader = start(Reader)
    drained = reader.drain.remote()
    until(lambda: get(reader.read.remote()) == ["early"], "the first item to be read")
    gate.open()
    assert get(drained) == ["early", "late"]


class Plain(Log):
    def items(self, source, *args):
        try:
            yield from source(*args)
        finally:
            self.add("closed")


class Async(Log):
    async def items(self, source, *args):
        try:
            for item in source(*args):
                await asyncio.sleep(0)
                yield item
        finally:
            self.add("closed")


class PlainInAsync(Plain):
    async def other(self):
        pass


KINDS = {"plain": (Plain, 1), "threaded": (Plain, 2), "async": (Async, 100), "mixed": (PlainInAsync, 100)}


@pytest.fixture(params=KINDS)
def source(request, two_nodes):
    kind, concurrency = KINDS[request.param]
    return start(kind, max_concurrency=concurrency, max_restarts=1, **two_nodes.nodes[0].pin)


def test_items_of_every_kind_come_in_order_and_outlive_the_actors_node(source, two_nodes):
    def produce(boxed):
        yield from (1, np.full(LARGE, 2), boxed, np.full(LARGE, 4))
        fail("at the end")

    *items, last = source.items.options(backpressure=2).remote(produce, [ray.put(3)])
    two_nodes.nodes[0].kill()
    one, two, boxed, four = get(items)
    assert [one, two[-1], get(boxed[0]), four[-1]] == [1, 2, 3, 4]
    with pytest.raises(LookupError, match="at the end"):
        get(last)


def test_a_call_that_runs_again_goes_on_only_if_it_repeats_its_items(source, tally, gate):
    def produce(is_steady):
        attempt = tally.add()
        yield from (np.full(LARGE, 0), np.full(LARGE, 1 if is_steady else attempt))
        if attempt == 1:
            os._exit(gate.enter(1))
        yield np.full(LARGE, 2) if attempt % 2 else fail("try again")

    method = source.items.options(max_task_retries=2, retry_exceptions=True)
    stream = method.remote(produce, True)
    first = [take(stream), take(stream)]
    gate.open()
    assert [it[-1] for it in get([*first, *stream])] == [0, 1, 2]
    *items, last = method.remote(produce, False)
    assert [it[-1] for it in get(items)] == [0, 4]
    with pytest.raises(ray.exceptions.NondeterministicTaskError):
        get(last)


def slowly():
    for number in itertools.count():
        time.sleep(0.02)
        yield number


def test_a_cancel_or_its_readers_death_closes_an_endless_generator(source):
    def read(source):
        ray.kept = stream = source.items.options(backpressure=1).remote(slowly)
        next(stream)
        return os.getpid()

    for backpressure in (None, 1):
        stream = source.items.options(backpressure=backpressure).remote(slowly)
        take(stream)
        ray.cancel(stream)
        with pytest.raises(ray.exceptions.TaskCancelledError):
            rest_of(stream)
    os.kill(get(run(read, source)), signal.SIGKILL)
    until(lambda: get(source.read.remote()) == ["closed"] * 3, "all three to be closed")


def test_an_async_actor_serves_calls_while_many_generators_wait_for_their_readers(two_nodes):
    source = start(Async)
    streams = [source.items.options(backpressure=1).remote(range, 3) for _ in range(50)]
    for number, row in enumerate(zip(*streams, strict=True)):
        assert get(list(row)) == [number] * 50
        assert get(source.call.remote(abs, -1)) == 1
