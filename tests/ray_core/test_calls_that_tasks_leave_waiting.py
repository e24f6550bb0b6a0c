"""The calls that a task leaves waiting for an argument still run, and in their order."""

import os
import threading
import time

import pytest

import tenure
from support.scenes.late_faults import comes_true
from support.tasks import get


@tenure.remote(num_cpus=0)
class Book:
    def __init__(self):
        self.rows, self.is_locked = [], False

    def add(self, row):
        self.rows.append(row)

    def read(self):
        return self.rows

    def try_lock(self):
        was_locked, self.is_locked = self.is_locked, True
        return not was_locked

    def unlock(self):
        self.is_locked = False


def await_file(path):
    while not path.exists():
        time.sleep(0.02)


@tenure.remote(num_cpus=0)
def price(gate):
    gate.with_suffix(".reached").touch()
    await_file(gate)
    return "price"


@pytest.fixture
def scene(tmp_path):
    """An actor, a result, and the file that makes it ready. One worker runs all later tasks."""
    tenure.init(num_cpus=1)
    try:
        book, late = Book.remote(), price.remote(gate := tmp_path / "gate")
        get(book.read.remote())
        await_file(gate.with_suffix(".reached"))
        yield book, late, gate
    finally:
        tenure.shutdown()


@pytest.mark.parametrize("retry_exceptions", [False, True])
def test_the_calls_of_a_task_that_fails_for_good_still_run(scene, retry_exceptions):
    book, late, gate = scene

    @tenure.remote(max_retries=1, retry_exceptions=retry_exceptions)
    def record(book, prices):
        book.add.remote(prices[0])
        book.add.remote("failed")
        raise ValueError

    with pytest.raises(ValueError):
        get(record.remote(book, [late]))
    gate.touch()
    assert comes_true(lambda: get(book.read.remote())[-2:] == ["price", "failed"], 15)


@pytest.mark.parametrize("has_waiting_call", [False, True])
def test_a_try_that_raises_gives_back_an_actors_lock(scene, tmp_path, has_waiting_call):
    book, late, gate = scene

    @tenure.remote(max_retries=1, retry_exceptions=True)
    def record(book, prices):
        if (tmp_path / "tried").exists():
            gate.touch()
            return tenure.get(book.try_lock.remote()) or time.sleep(5) or tenure.get(book.try_lock.remote())
        tenure.get(book.try_lock.remote())
        try:
            book.add.remote(prices[0] if has_waiting_call else "price")
            (tmp_path / "tried").touch()
            raise ConnectionError
        finally:
            book.unlock.remote()

    assert get(record.remote(book, [late]))


@pytest.mark.parametrize("caller", ["itself", "a child"])
@pytest.mark.parametrize("worker", ["same", "another"])
def test_a_retrys_calls_follow_those_of_the_try_that_raised(scene, tmp_path, worker, caller):
    """A retry waits only 20 s for a try's other descendants."""
    book, late, gate = scene
    tried = tmp_path / "tried"

    def add(book, prices):
        book.add.remote(prices[0])

    @tenure.remote(max_retries=1, retry_exceptions=True, max_calls=int(worker == "another"))
    def record(book, prices):
        if not tried.exists():
            tried.write_text(str(os.getpid()))
            add(book, prices) if caller == "itself" else tenure.get(tenure.remote(add).remote(book, prices))
            raise ConnectionError
        tenure.get(book.add.remote("retry"))
        return "same" if tried.read_text() == str(os.getpid()) else "another"

    recorded = record.remote(book, [late])
    await_file(tried)
    time.sleep(1 if worker == "same" else 30)
    gate.touch()
    assert get(recorded) in (worker, "another")
    assert get(book.read.remote()) == ["price", "retry"]


def test_a_retrys_calls_need_not_wait_for_the_end_of_an_earlier_trys(local, tmp_path):
    @tenure.remote(max_concurrency=2)
    class Runner:
        def call(self, function, *args):
            return function(*args)

    @tenure.remote(max_retries=1, retry_exceptions=True, max_calls=1)
    def use(runner):
        if not (tmp_path / "tried").exists():
            (tmp_path / "tried").touch()
            runner.call.remote(await_file, tmp_path / "never")
            raise ConnectionError
        return tenure.get(runner.call.remote(abs, -5))

    assert get(use.remote(Runner.remote())) == 5


@pytest.mark.parametrize("has_later_task", [False, True])
def test_a_threads_calls_keep_their_order_beside_a_later_task(scene, tmp_path, has_later_task):
    book, late, gate = scene

    def start(book, prices):
        def record():
            book.add.remote(prices[0])
            (tmp_path / "first").touch()
            await_file(tmp_path / "go")
            tenure.wait([book.add.remote("end")], timeout=3)
            (tmp_path / "second").touch()

        threading.Thread(target=record, daemon=True).start()
        await_file(tmp_path / "first")

    def let_it_go_on():
        (tmp_path / "go").touch()
        await_file(tmp_path / "second")

    get(tenure.remote(start).remote(book, [late]))
    get(tenure.remote(let_it_go_on).remote()) if has_later_task else let_it_go_on()
    gate.touch()
    comes_true(lambda: len(get(book.read.remote())) == 2, 60)
    assert get(book.read.remote()) == ["price", "end"]
