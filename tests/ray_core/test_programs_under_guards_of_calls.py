"""The guards of actors' calls leave sound programs their answers and their data."""

import asyncio
import atexit
import multiprocessing
import os
import pickle
import signal
import threading
import time
from concurrent.futures import Future, ThreadPoolExecutor

import pytest

import tenure
from support.actors import Log, answer, await_provisional_error, start
from support.processes import is_running
from support.tasks import get
from support.trace import eventually
from tenure.exceptions import OwnerLostError
from tenure.util import ActorPool

LENDER = """
    import os, pickle, time
    import tenure

    tenure.init()
    value = tenure.put(bytes(5000))
    with tenure.output(os.environ["NAME"]) as draft:
        draft.write_bytes(pickle.dumps(value))
    time.sleep(600)
"""


@pytest.fixture
def loan(cluster, script, tmp_path):
    """Another job's driver, and a handle that it owns."""
    cluster.start()
    lender = script(LENDER, TENURE_ADDRESS=cluster.address, NAME=str(tmp_path / "name"))
    eventually((tmp_path / "name").exists, "the handle's name")
    return lender.process, pickle.loads((tmp_path / "name").read_bytes())


# keeping-1


def add_until_it_works(loan, is_paused):
    (lender, handle), log = loan, start(Log)
    get(log.pid.remote())
    if is_paused:
        lender.send_signal(signal.SIGSTOP)
    while True:
        try:
            get(log.add.remote(handle))
            break
        except OwnerLostError:
            pass
        time.sleep(2)  # The program has seen the error, and holds nothing of that call.
        lender.send_signal(signal.SIGCONT)
    entries = len(get(log.read.remote()))
    assert entries == 1


def test_a_call_that_failed_for_its_argument_and_was_dropped_does_not_run_later(loan):
    add_until_it_works(loan, is_paused=True)


def test_control_a_call_with_another_jobs_handle_runs_once(loan):
    add_until_it_works(loan, is_paused=False)


# keeping-2


class Writer:
    def __init__(self, path):
        self.file, self.rows = path.open("w"), []
        atexit.register(self.flush)

    def add(self, row):
        self.rows.append(row)
        return os.getpid()

    def flush(self):
        self.file.writelines(self.rows)
        self.file.flush()


class TidyWriter(Writer):
    def __del__(self):
        self.file.close()


@pytest.mark.parametrize("cls", [pytest.param(TidyWriter, id="del"), pytest.param(Writer, id="control")])
def test_an_actors_exit_handler_finds_its_object_whole(local, tmp_path, cls):
    writer = start(cls, tmp_path / "rows")
    pid = get(writer.add.remote("row"))
    del writer
    eventually(lambda: not is_running(pid), "the actor to end")
    assert (tmp_path / "rows").read_text() == "row"


# keeping-3


class Register:
    def __init__(self):
        self.value, self.tries = None, 0

    def set(self, value):
        self.tries += 1
        if self.tries == 1:
            time.sleep(1)  # The next call arrives meanwhile.
            raise ConnectionError
        self.value = value

    def read(self):
        return self.value


class AsyncRegister(Register):
    async def read(self):
        return self.value


@pytest.mark.parametrize(
    ("cls", "options"),
    [
        pytest.param(AsyncRegister, {}, id="async"),
        pytest.param(AsyncRegister, {"max_concurrency": 1}, id="control-one_at_a_time"),
        pytest.param(Register, {}, id="control-plain"),
    ],
)
def test_a_call_that_is_retried_for_an_exception_keeps_its_place(local, cls, options):
    register = start(cls, **options)
    write = register.set.options(max_task_retries=1, retry_exceptions=True)
    get([write.remote("old"), write.remote("new")])
    assert get(register.read.remote()) == "new"


# keeping-4


def use_a_pool(method):
    with multiprocessing.get_context(method).Pool(1) as pool:
        pool.map(abs, [1])
    pool.join()


@pytest.mark.parametrize("method", ["spawn", pytest.param("fork", id="control")])
def test_a_drain_waits_for_an_actor_whose_pool_of_processes_ended_before_it(cluster, method):
    [node] = cluster.start()
    log = start(Log, "state")
    get(log.call.remote(use_a_pool, method))
    node.process.terminate()
    eventually(lambda: any(it["draining"] for it in cluster.members()), "the drain to begin")
    assert get(log.read.remote()) == ["state"]


# keeping-5


@pytest.mark.parametrize("read", [next, pytest.param(list, id="control")])
def test_a_pool_gets_back_the_actors_of_a_map_that_was_dropped(local, read):
    def submit(actor, value):
        return actor.call.remote(abs, value)

    actors = [start(Log) for _ in range(3)]
    pool = ActorPool(actors)
    read(pool.map(submit, [1, 2, 3]))
    get([actor.pid.remote() for actor in actors])
    assert list(pool.map(submit, [4])) == [4]
    assert len(list(iter(pool.pop_idle, None))) == 3


# keeping-6


def answers_after_the_pause(lender, calls):
    await_provisional_error(*calls)
    lender.send_signal(signal.SIGCONT)
    return answer(calls)


class Loader:
    """Calls that overlap share one read. Nothing is kept after it."""

    def __init__(self):
        self.loading = None

    async def load(self, handles):
        return await handles[0]

    async def length(self, handles, shares):
        if not shares or self.loading is None or self.loading.done():
            self.loading = asyncio.create_task(self.load(handles))
        try:
            return len(await self.loading)
        except OwnerLostError:
            return -1


@pytest.mark.parametrize("shares", [pytest.param(True, id="shared"), pytest.param(False, id="control")])
def test_a_fallback_for_a_read_that_another_call_began_is_no_answer(loan, shares):
    (lender, handle), loader = loan, start(Loader)
    get(loader.__ray_ready__.remote())
    lender.send_signal(signal.SIGSTOP)
    calls = [loader.length.remote([handle], shares) for _ in range(3)]
    assert answers_after_the_pause(lender, calls) == [5000] * 3


class Sharer:
    """The first call reads, and the others get the outcome from it in some way."""

    def __init__(self):
        self.outcome, self.lock = None, asyncio.Lock()

    async def length(self, handles):
        if self.outcome is not None:
            return await asyncio.shield(self.outcome)
        self.outcome = asyncio.get_running_loop().create_future()
        try:
            self.outcome.set_result(len(await handles[0]))
        except OwnerLostError:
            await asyncio.sleep(0.1)
            self.outcome.set_result(-1)
            raise

    async def in_turn(self, handles):
        async with self.lock:
            return [await it for it in handles]


class Cache:
    def __init__(self):
        self.found, self.lock = None, threading.Lock()

    def length(self, handles, keeps=True):
        if self.found is not None:
            return self.found
        try:
            found = len(tenure.get(handles[0]))
        except OwnerLostError:
            found = -1
        self.found = found if keeps else None
        return found


def test_a_fallback_reaches_no_other_call_through_a_future_or_the_actor(loan):
    (lender, handle), sharer = loan, start(Sharer)
    caches = plain, retrying, forgetful = start(Cache), start(Cache, max_task_retries=-1), start(Cache)
    get([it.__ray_ready__.remote() for it in (sharer, *caches)])
    lender.send_signal(signal.SIGSTOP)
    calls = [it.length.remote([handle]) for it in (sharer, sharer, plain, retrying)]
    calls += forgetful.length.remote([handle], keeps=False), sharer.in_turn.remote([handle])
    assert answers_after_the_pause(lender, calls) == [None, 5000, 5000, 5000, 5000, [bytes(5000)]]
    assert get([it.length.remote([handle]) for it in (sharer, *caches)]) == [5000] * 4


def length_or_fallback(handles):
    try:
        return len(tenure.get(handles[0]))
    except OwnerLostError:
        return -1


class Refresher:
    found = None

    async def begin(self, trace, handles):
        async def refresh():
            try:
                self.found = len(await handles[0])
            except OwnerLostError:
                self.found = -1
            trace.note("refreshed")

        self.refreshing = asyncio.create_task(refresh())

    async def read(self):
        return self.found


class ThreadedSharer:
    def __init__(self):
        self.outcome = Future()

    def load(self, trace, handles):
        self.outcome.set_result(length_or_fallback(handles))
        trace.stop_at("loaded")

    def read(self):
        return self.outcome.result()


def read_on_a_thread(handles):
    with ThreadPoolExecutor(1) as pool:
        return pool.submit(tenure.get, handles[0]).result()


def test_nor_through_a_background_task_or_a_future_of_threads(loan, trace):
    (lender, handle), log = loan, start(Log)
    refresher, sharer = start(Refresher), start(ThreadedSharer, max_concurrency=3)
    get([it.__ray_ready__.remote() for it in (log, refresher, sharer)])
    lender.send_signal(signal.SIGSTOP)
    refresher.begin.remote(trace, [handle])
    sharer.load.remote(trace, [handle])
    early, uncaught = sharer.read.remote(), log.call.remote(read_on_a_thread, [handle])
    assert answers_after_the_pause(lender, [early, uncaught]) == [5000, bytes(5000)]
    trace.wait_for("refreshed")
    assert answer([sharer.read.remote(), refresher.read.remote()]) == [5000] * 2


def test_nor_through_a_method_that_stores_it_and_raises(loan):
    (lender, handle), sharer = loan, start(Sharer)
    get(sharer.__ray_ready__.remote())
    lender.send_signal(signal.SIGSTOP)
    assert answers_after_the_pause(lender, [sharer.length.remote([handle]) for _ in range(2)]) == [None, 5000]
