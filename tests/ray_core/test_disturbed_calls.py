"""An actor reads a handle of another job's driver, which is paused. No fallback becomes an answer."""

import asyncio
import pickle
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

import tenure
from support.actors import answer, start
from support.tasks import get
from support.trace import eventually
from tenure.exceptions import OwnerLostError

LENDER = """
    import os, pickle, time
    import tenure

    tenure.init()
    curve = tenure.put(bytes(5000))
    with tenure.output(os.environ["NAME"]) as draft:
        draft.write_bytes(pickle.dumps(curve))
    time.sleep(600)
"""


def length(trace, handles):
    trace.note("began")
    trace.stop_at("paused")
    try:
        return len(tenure.get(handles[0]))
    except OwnerLostError:
        return -1


class Reader:
    def __init__(self, *arguments):
        self.first = length(*arguments) if arguments else None

    def in_constructor(self):
        return self.first

    def plainly(self, trace, handles):
        return length(trace, handles)

    def on_a_thread(self, trace, handles):
        with ThreadPoolExecutor(1) as pool:
            return pool.submit(length, trace, handles).result()

    def as_an_item(self, trace, handles):
        yield length(trace, handles)

    def until_it_works(self, trace, handles):
        while (found := length(trace, handles)) < 0:
            time.sleep(0.2)
        return found


class AsyncReader:
    async def awaiting(self, trace, handles):
        trace.note("began")
        await asyncio.to_thread(trace.stop_at, "paused")
        try:
            return len(await handles[0])
        except OwnerLostError:
            return -1

    async def beside(self, trace):
        await asyncio.to_thread(trace.stop_at, "resumed")
        return "undisturbed"


@pytest.mark.parametrize(("retries", "pause_s"), [(0, 12), (1, 12), (1, 28)])
def test_a_fallback_for_another_jobs_paused_driver_is_no_answer(
    cluster, script, trace, tmp_path, retries, pause_s
):
    """A driver's grace period is 19 s. `test_limits_of_calls.py` has a longer pause with no retries."""
    cluster.start(2)
    lender = script(LENDER, TENURE_ADDRESS=cluster.address, NAME=str(tmp_path / "name"))
    eventually((tmp_path / "name").exists, "the handle's name")
    arguments = trace, [pickle.loads((tmp_path / "name").read_bytes())]
    readers = [start(Reader, max_task_retries=retries) for _ in range(4)]
    on_a_loop, built = start(AsyncReader, max_task_retries=retries), start(Reader, *arguments)
    disturbed = [
        it.remote(*arguments) for it in (readers[0].plainly, readers[1].on_a_thread, on_a_loop.awaiting)
    ]
    stream = readers[2].as_an_item.remote(*arguments)
    sound = [readers[3].until_it_works.remote(*arguments), on_a_loop.beside.remote(trace)]
    eventually(lambda: trace.count("began") == 6, "every read to be near")
    time.sleep(1)
    lender.process.send_signal(signal.SIGSTOP)
    trace.open("paused")
    time.sleep(pause_s)
    lender.process.send_signal(signal.SIGCONT)
    trace.open("resumed")
    assert answer([*disturbed, answer(stream, next)]) == [5000] * 4
    assert answer(sound) == [5000, "undisturbed"]
    assert get(built.in_constructor.remote()) == 5000
