"""Calls, their errors and the three connectors, in plain programs. Controls leave the trigger out."""

import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

import tenure
from support import RECLAIM_LIMIT_S
from support.marks import REPRODUCTION
from tenure.exceptions import TaskCancelledError

pytestmark = REPRODUCTION

POOLS = [pytest.param("ProcessPoolExecutor", id="control"), "Executor"]


@pytest.fixture
def printed(script):
    """Runs a program with these environment variables, and returns the last line that it printed."""

    def run(source: str, **environment: str) -> str:
        return script(source, **environment).succeed().splitlines()[-1]

    return run


# Objects of `multiprocessing`


@pytest.mark.parametrize("has_pipe", [pytest.param("", id="control"), pytest.param("yes", id="pipe")])
def test_a_call_that_is_given_a_pipe_leaves_other_values_alone(printed, has_pipe):
    """The pipe travels as its descriptor's number, which in a worker is the store's.

    So `send` writes into an unrelated `put`, and `get` returns other numbers with no error.
    """
    total = printed(
        """
        import contextlib, multiprocessing, os
        pipes = [multiprocessing.Pipe() for _ in range(2)]
        import numpy, tenure

        def report(connection):
            if connection:
                connection.send(list(range(3000)))

        def run_a_pool():
            # Refusing the pipe would do.
            with contextlib.suppress(TypeError), tenure.Executor(2) as pool:
                pool.submit(report, os.environ["HAS_PIPE"] and pipes[1][0]).result()

        tenure.init(num_cpus=2, object_store_memory=64 << 20)
        run_a_pool()
        ones = tenure.put(numpy.ones(100_000))
        run_a_pool()
        print(tenure.get(ones).sum())
        """,
        HAS_PIPE=has_pipe,
    )
    assert total == "100000.0"


@pytest.mark.parametrize("pool", POOLS)
def test_what_a_call_sends_down_a_pipe_arrives_or_the_call_is_refused(printed, pool):
    """It writes to the worker's descriptor of that number: EBADF, or a lost message with no error."""
    outcome = printed(
        """
        import multiprocessing, os, tempfile
        tempfile.tempdir = "/tmp"  # The test's own is too long for a socket's path.
        reader, writer = multiprocessing.Pipe(duplex=False)
        import tenure
        tenure.local("tempfile.tempdir")
        from concurrent.futures import ProcessPoolExecutor
        from tenure import Executor

        def report(connection):
            connection.send("done")

        tenure.init(num_cpus=2, object_store_memory=64 << 20)
        with globals()[os.environ["POOL"]](2) as pool:
            error = pool.submit(report, writer).exception()
        print("refused" if isinstance(error, TypeError) else reader.recv() if reader.poll(1) else error)
        """,
        POOL=pool,
    )
    assert outcome in ("done", "refused")


@pytest.mark.parametrize("pool", [*POOLS, pytest.param("loky", id="loky_control"), "tenure"])
def test_calls_on_the_same_machine_may_fill_a_managers_dict(printed, pool):
    """Each raises `AuthenticationError`, since a worker lacks its caller's `authkey`."""
    filled = printed(
        """
        import joblib, multiprocessing, os, tempfile, tenure
        from concurrent.futures import ProcessPoolExecutor
        from tenure import Executor

        def note(table, key):
            table[key] = True

        tempfile.tempdir = "/tmp"  # The test's own is too long for a socket's path.
        tenure.local("tempfile.tempdir")
        table, name = multiprocessing.Manager().dict(), os.environ["POOL"]
        tenure.init(num_cpus=2, object_store_memory=64 << 20)
        try:
            if name.endswith("Executor"):
                with globals()[name](2) as pool:
                    list(pool.map(note, [table] * 3, range(3)))
            else:
                joblib.Parallel(2, backend=name)(joblib.delayed(note)(table, key) for key in range(3))
            print(sorted(table.keys()))
        except multiprocessing.AuthenticationError as error:
            print(repr(error))
        """,
        POOL=pool,
    )
    assert filled == "[0, 1, 2]"


@pytest.mark.parametrize("pool", POOLS)
def test_each_worker_of_a_pool_has_a_process_name_of_its_own(printed, pool, tmp_path):
    """All are "MainProcess", so files that are named after the worker overwrite each other."""
    (folder := tmp_path / "parts").mkdir()
    rows = printed(
        """
        import multiprocessing, os, pathlib, time, tenure
        from concurrent.futures import ProcessPoolExecutor
        from tenure import Executor

        FOLDER = pathlib.Path(os.environ["FOLDER"])

        def write_part(row):
            (FOLDER / f"{multiprocessing.current_process().name}.csv").write_text(row)
            (FOLDER / f"{row}.done").touch()
            while len(list(FOLDER.glob("*.done"))) < 2:  # So each call has its own worker.
                time.sleep(0.01)

        tenure.init(num_cpus=2, object_store_memory=64 << 20)
        with globals()[os.environ["POOL"]](2) as pool:
            list(pool.map(write_part, "ab"))
        print(*sorted(part.read_text() for part in FOLDER.glob("*.csv")))
        """,
        POOL=pool,
        FOLDER=str(folder),
    )
    assert rows == "a b"


# What an executor's calls are given, and give back


@pytest.mark.parametrize("length", [pytest.param(200, id="control"), pytest.param(20_000, id="large")])
def test_a_queued_call_has_its_closure_as_it_was_when_submitted(local, trace, length):
    """A call of over 64 KiB is pickled again when it starts, so it has the loop's last value."""
    curve, futures = [0.5] * length, []
    with tenure.Executor(2) as pool:
        for shock in range(6):

            def price():
                trace.stop_at("submitted")
                return shock, len(curve)  # noqa: B023 ("copied with each call")

            futures.append(pool.submit(price))
        trace.open("submitted")
    assert [future.result()[0] for future in futures] == list(range(6))


@pytest.mark.parametrize("pool", POOLS)
def test_a_function_that_a_call_returns_is_the_scripts_own(printed, pool):
    """It is a copy with the worker's globals, so it ignores the script's later changes."""
    price = printed(
        """
        import os, tenure
        from concurrent.futures import ProcessPoolExecutor
        from tenure import Executor

        RATE = 1

        def linear(amount):
            return amount * RATE

        def best_model():
            return linear

        tenure.init(num_cpus=2, object_store_memory=64 << 20)
        with globals()[os.environ["POOL"]](2) as pool:
            model = pool.submit(best_model).result()
        RATE = 2
        print(model(100))
        """,
        POOL=pool,
    )
    assert price == "200"


# Cancelling and shutting down


@pytest.mark.parametrize("way", ["control", "executor", "threads"])
def test_a_cancelled_task_starts_no_more_calls(local, trace, way):
    """Its pool goes on to submit every queued call, and they all run to their ends."""
    at_once = 2 if way == "executor" else 1

    def step(number):
        trace.note("step")
        if number < at_once:
            trace.stop_at("first")

    def call(number):
        return tenure.get(tenure.remote(step).remote(number))

    @tenure.remote
    def parent():
        if way == "control":
            return [call(number) for number in range(10)]
        with tenure.Executor(2) if way == "executor" else ThreadPoolExecutor(1) as pool:
            futures = [pool.submit(step if way == "executor" else call, it) for it in range(10)]
            trace.note("submitted")
            return [future.result() for future in futures]

    result = parent.remote()
    trace.wait_for("first", at_once)
    if way != "control":
        trace.wait_for("submitted")
    tenure.cancel(result)
    with pytest.raises(TaskCancelledError):
        tenure.get(result)
    deadline = time.monotonic() + 5
    while trace.count("step") < 10 and time.monotonic() < deadline:
        time.sleep(0.05)
    assert trace.count("step") == at_once


@pytest.mark.parametrize("recursive", [pytest.param(False, id="control"), pytest.param(True, id="recursive")])
def test_one_cancel_lets_a_waiting_task_run_its_finally_block(printed, recursive, tmp_path):
    """Its `get` raises the child's `TaskCancelledError`, and the `KeyboardInterrupt` then ends the clean-up.

    A busy machine does that to about half of such tasks. Here it is tried 20 times, on one busy core.
    """
    missed = printed(
        """
        import os, pathlib, subprocess, sys, time
        os.sched_setaffinity(0, [min(os.sched_getaffinity(0))])
        import tenure

        def wait_for(path):
            while not path.exists():
                time.sleep(0.01)

        @tenure.remote
        def child(folder):
            (folder / "child").touch()
            wait_for(folder / "ended")

        @tenure.remote
        def parent(folder):
            try:
                try:
                    tenure.get(child.remote(folder))
                finally:
                    time.sleep(0.05)
                    (folder / "cleaned").touch()
            finally:
                (folder / "ended").touch()

        tenure.init(num_cpus=2, object_store_memory=64 << 20)
        busy = subprocess.Popen([sys.executable, "-c", "while True: pass"])
        folders = [pathlib.Path(os.environ["FOLDER"], str(number)) for number in range(20)]
        for folder in folders:
            folder.mkdir()
            result = parent.remote(folder)
            wait_for(folder / "child")
            time.sleep(0.05)
            tenure.cancel(result, recursive=os.environ["RECURSIVE"] == "True")
            wait_for(folder / "ended")
        busy.kill()
        print(sum(not (folder / "cleaned").exists() for folder in folders))
        """,
        FOLDER=str(tmp_path),
        RECURSIVE=str(recursive),
    )
    assert missed == "0"


@pytest.mark.parametrize("pool", POOLS)
def test_a_pool_finishes_although_a_callback_shuts_it_down(printed, pool, tmp_path):
    """The executor's thread waits for itself. Running calls never settle, and the program never exits."""
    unfinished = printed(
        """
        import concurrent.futures, os, pathlib, time, tenure
        from concurrent.futures import ProcessPoolExecutor
        from tenure import Executor

        def wait_for(name):
            while not pathlib.Path(os.environ["FOLDER"], name).exists():
                time.sleep(0.01)

        def stop_early(future):
            pathlib.Path(os.environ["FOLDER"], "second").touch()
            pool.shutdown(cancel_futures=True)

        tenure.init(num_cpus=2, object_store_memory=64 << 20)
        pool = globals()[os.environ["POOL"]](2)
        first, second = pool.submit(wait_for, "first"), pool.submit(wait_for, "second")
        while not second.running():
            time.sleep(0.01)
        first.add_done_callback(stop_early)
        pathlib.Path(os.environ["FOLDER"], "first").touch()
        first.result()
        count = len(concurrent.futures.wait([second], timeout=15).not_done)
        print(count)
        if count:
            os._exit(0)
        """,
        POOL=pool,
        FOLDER=str(tmp_path),
    )
    assert unfinished == "0"


@pytest.mark.parametrize("pool", POOLS)
def test_a_pools_calls_finish_before_the_programs_exit_handlers_run(printed, pool, tmp_path):
    """The handler runs first, so it merges only the parts that happen to be there."""
    (folder := tmp_path / "parts").mkdir()
    merged = printed(
        """
        import atexit, os, pathlib, time, tenure
        from concurrent.futures import ProcessPoolExecutor
        from tenure import Executor

        FOLDER = pathlib.Path(os.environ["FOLDER"])

        def write_part(number):
            time.sleep(0.5)
            (FOLDER / str(number)).touch()

        atexit.register(lambda: print(len(os.listdir(FOLDER))))
        tenure.init(num_cpus=2, object_store_memory=64 << 20)
        pool = globals()[os.environ["POOL"]](2)
        for number in range(8):
            pool.submit(write_part, number)
        """,
        POOL=pool,
        FOLDER=str(folder),
    )
    assert merged == "8"


# Exceptions


@pytest.mark.parametrize("way", ["task", "executor"])
@pytest.mark.parametrize("connects", [pytest.param("", id="control"), pytest.param("yes", id="connected")])
def test_an_exception_keeps_its_class_although_a_method_mentions_a_workers_connection(printed, way, connects):
    """The class cannot be pickled with the worker's globals, so the reader gets a bare `TaskError`."""
    caught = printed(
        """
        import os, sqlite3, tenure

        DATABASE = None

        class Rejected(Exception):
            def record(self):
                DATABASE.execute("select 1")

        def book(connects):
            global DATABASE
            if connects:
                DATABASE = sqlite3.connect(":memory:")
            raise Rejected("over the limit")

        tenure.init(num_cpus=2, object_store_memory=64 << 20)
        try:
            if os.environ["WAY"] == "task":
                tenure.get(tenure.remote(book).remote(os.environ["CONNECTS"]))
            else:
                tenure.Executor(2).submit(book, os.environ["CONNECTS"]).result()
        except Rejected:
            print("Rejected")
        except tenure.exceptions.TaskError:
            print("a bare TaskError")
        """,
        WAY=way,
        CONNECTS=connects,
    )
    assert caught == "Rejected"


def error_of(make):
    """What the reader gets from a task that raises `make()`."""

    def fail():
        raise make()

    with pytest.raises(tenure.exceptions.TaskError) as caught:
        tenure.get(tenure.remote(fail).remote())
    return caught.value


class CodedError(Exception):
    def __init_subclass__(cls, *, code):
        cls.code = code


class NotFoundError(CodedError, code=404):
    pass


class PlainError(Exception):
    pass


@pytest.mark.parametrize("kind", [pytest.param(PlainError, id="control"), NotFoundError])
def test_a_task_error_is_of_a_class_whose_base_takes_keywords(local, kind):
    """It is a bare `TaskError`, since the class that would be both is made without those keywords."""
    error = error_of(kind)
    assert isinstance(error, kind)


@pytest.mark.parametrize("fails", [pytest.param(False, id="control"), pytest.param(True, id="read")])
def test_reading_a_task_error_leaves_a_registry_of_exceptions_alone(printed, fails):
    """The class that is made for the reader registers itself in the place of the program's."""
    registered = printed(
        """
        import contextlib, os, tenure

        BY_CODE = {}

        class Coded(Exception):
            def __init_subclass__(cls):
                BY_CODE[cls.code] = cls

        class NotFound(Coded):
            code = 404

        @tenure.remote
        def look_up(fails):
            if fails:
                raise NotFound()

        tenure.init(num_cpus=2, object_store_memory=64 << 20)
        with contextlib.suppress(NotFound):
            tenure.get(look_up.remote(os.environ["FAILS"] == "True"))
        print(BY_CODE[404].__name__)
        """,
        FAILS=str(fails),
    )
    assert registered == "NotFound"


class TradeError(Exception):
    def __init__(self, trade):
        super().__init__(f"trade {trade} failed")


class MissingCurveError(FileNotFoundError):
    def __init__(self, name):
        super().__init__(2, "no such curve", name)


@pytest.mark.parametrize("kind", [pytest.param(PlainError, id="control"), TradeError, MissingCurveError])
def test_a_task_error_has_the_arguments_that_it_was_raised_with(local, kind):
    """`__init__` runs again on its own output ("trade trade 7 failed failed"), or `errno` is lost."""

    def facts(error):
        return error.args, getattr(error, "errno", None), getattr(error, "filename", None)

    error = error_of(lambda: kind("7"))
    assert facts(error) == facts(kind("7"))


class CallError(Exception):
    def __init__(self, status=None, connection=None):
        super().__init__()
        self.status, self.connection = status, connection


@pytest.mark.parametrize("has_lock", [pytest.param(False, id="control"), pytest.param(True, id="lock")])
def test_a_task_error_keeps_the_attributes_that_can_be_pickled(local, has_lock):
    """One that cannot takes all the others with it, and the error does not say so."""
    error = error_of(lambda: CallError(503, threading.Lock() if has_lock else None))
    assert getattr(error, "status", None) == 503


# Dask and joblib


@pytest.mark.parametrize("grouper", [pytest.param("function", id="control"), "key"])
def test_a_bag_can_be_grouped_by_a_key(printed, grouper):
    """It raises "'str' object is not callable", in the shuffle that `tenure.dask` selects.

    Once that module is imported, it raises under Dask's own schedulers too.
    """
    sizes = printed(
        """
        import operator, os
        import dask.bag, tenure, tenure.dask

        tenure.init(num_cpus=2, object_store_memory=64 << 20)
        trades = dask.bag.from_sequence([{"desk": number % 2} for number in range(6)], npartitions=3)
        groups = trades.groupby("desk" if os.environ["GROUPER"] == "key" else operator.itemgetter("desk"))
        try:
            print(sorted(len(rows) for _, rows in groups.compute(scheduler=tenure.dask.get)))
        except TypeError as error:
            print(error)
        """,
        GROUPER=grouper,
    )
    assert sizes == "[3, 3]"


@pytest.mark.parametrize("backend", [pytest.param("loky", id="control"), "tenure"])
def test_joblib_calls_may_read_a_mapped_file_that_is_larger_than_the_store(printed, backend, tmp_path):
    """The whole file is `put`, which raises `ObjectStoreFullError`. loky passes its name."""
    read = printed(
        """
        import joblib, numpy, os, tenure

        numpy.memmap(os.environ["FILE"], dtype="u1", mode="w+", shape=100 << 20).flush()
        paths = numpy.memmap(os.environ["FILE"], dtype="u1", mode="r")
        tenure.init(num_cpus=2, object_store_memory=64 << 20)
        tenure.get(tenure.remote(int).remote())
        calls = (joblib.delayed(lambda array, at: int(array[at]))(paths, at) for at in range(3))
        try:
            print(joblib.Parallel(2, backend=os.environ["BACKEND"])(calls))
        except tenure.exceptions.ObjectStoreFullError as error:
            print(type(error).__name__)
        """,
        BACKEND=backend,
        FILE=str(tmp_path / "paths"),
    )
    assert read == "[0, 0, 0]"


# Memory


@pytest.mark.parametrize("way", ["dask", "await"])
@pytest.mark.parametrize("fails", [pytest.param("", id="control"), pytest.param("yes", id="fails")])
def test_results_are_freed_after_an_error_has_been_caught(cluster, script, way, fails):
    """The error is in a cycle with frames that have handles. An idle program keeps those for good."""
    cluster.add_node(cpus=2)
    program = script(
        """
        import asyncio, contextlib, gc, os, time
        import tenure, tenure.dask

        FAILS = os.environ["FAILS"]

        def large():
            return bytes(20 << 20)

        def check(_=None):
            if FAILS:
                raise ValueError

        async def main():
            book = tenure.put(large())
            with contextlib.suppress(ValueError):
                await tenure.remote(check).remote(book)

        tenure.init()
        gc.disable()  # It does not run in an idle program, and must not by chance in this one.
        if os.environ["WAY"] == "await":
            asyncio.run(main())
        else:
            with contextlib.suppress(ValueError):
                tenure.dask.get({"book": (large,), "check": (check, "book")}, ["book", "check"])
        time.sleep(2)  # For the stores to report.
        print("idle")
        time.sleep(600)
        """,
        TENURE_ADDRESS=cluster.address,
        WAY=way,
        FAILS=fails,
    )
    program.wait_for_output("idle")
    deadline = time.monotonic() + RECLAIM_LIMIT_S
    while (stored := cluster.total("store_bytes")) and time.monotonic() < deadline:
        time.sleep(0.5)
    assert stored == 0


OPEN_CASES = {
    "test_joblib_calls_may_read_a_mapped_file_that_is_larger_than_the_store[tenure]": "R102",
}


EXPECTED_ERRORS = {
    "test_joblib_calls_may_read_a_mapped_file_that_is_larger_than_the_store": "ObjectStoreFullError",
}
