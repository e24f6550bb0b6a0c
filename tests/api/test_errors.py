"""The error classes, and how a task's exception reaches its readers."""

import copyreg
import os
import pickle
import threading
import traceback
from dataclasses import dataclass

import pytest

import tenure
from support import MIB, PATIENCE_S
from support.privileges import with_mount
from support.tasks import add, digest, digest_of, echo, fail, finish, gated, get, noise
from tenure import exceptions
from tenure.exceptions import OutOfMemoryError, TaskError, WorkerCrashedError

BASES = {
    "TaskError": [],
    "ObjectLostError": [],
    "OwnerLostError": [exceptions.ObjectLostError],
    "ObjectFreedError": [exceptions.ObjectLostError],
    "NondeterministicTaskError": [exceptions.ObjectLostError],
    "WorkerCrashedError": [],
    "NodeCrashedError": [WorkerCrashedError],
    "WorkerStartError": [WorkerCrashedError],
    "OutOfMemoryError": [],
    "ObjectStoreFullError": [],
    "GetTimeoutError": [TimeoutError],
    "TaskCancelledError": [],
    "TaskTimeoutError": [],
}


class LimitBreached(Exception):
    """Like many real exceptions, its constructor does not take its own `args`."""

    def __init__(self, desk, *, excess):
        super().__init__(f"{desk} is over by {excess}")
        self.excess = excess


@dataclass(frozen=True)
class Frozen(Exception):
    code: int


class Caused(Exception):
    code = cause = property(lambda self: self.args[0])


class NoComplaints(Exception):
    def __len__(self):
        return 0


class WillNotLoad(Exception):
    def __reduce__(self):
        return int, ("not a number",)


class HidesArgs(Exception):
    args = property(lambda self: 1 / 0)


class HidesTraceback(Exception):
    __traceback__ = property(lambda self: 1 / 0)


class LooksUpAttributes(Exception):
    def __getattr__(self, name):
        raise KeyError(name)


def printed(error: BaseException) -> str:
    return "".join(traceback.format_exception(error))


@pytest.mark.parametrize("name", BASES)
def test_each_error_has_its_bases(name):
    for base in [exceptions.TenureError, Exception, *BASES[name]]:
        assert issubclass(getattr(exceptions, name), base)


def test_rays_names_are_aliases():
    assert exceptions.RayError is exceptions.TenureError
    assert exceptions.RayTaskError is exceptions.TaskError
    assert exceptions.OwnerDiedError is exceptions.OwnerLostError


@pytest.mark.parametrize(
    "original",
    [
        ValueError("bad curve"),
        KeyError("EUR"),
        FileNotFoundError(2, "No such file", "curve.csv"),
        UnicodeDecodeError("utf-8", b"\xff", 0, 1, "invalid start byte"),
        StopIteration("done"),
        ExceptionGroup("several", [ValueError(1)]),
    ],
    ids=lambda error: type(error).__name__,
)
def test_a_task_error_is_also_the_original_class(local, original, monkeypatch):
    # Importing Dask, as other tests do, changes how exceptions are pickled, and some then lose their fields.
    monkeypatch.delitem(copyreg.dispatch_table, type(original), raising=False)
    with pytest.raises(TaskError) as caught:
        get(fail.remote(original))
    assert isinstance(caught.value, type(original))
    assert str(original) in str(caught.value)


def test_a_task_error_has_a_class_whose_second_base_is_memory_error(local):
    class NoRoomError(OSError, MemoryError):
        pass

    with pytest.raises(NoRoomError):
        get(fail.remote(NoRoomError(12, "no room")))


def test_a_task_error_keeps_the_originals_attributes(local):
    with pytest.raises(FileNotFoundError) as caught:
        get(tenure.remote(lambda: open("/no/such/curve").close()).remote())
    assert (caught.value.errno, caught.value.filename) == (2, "/no/such/curve")


def test_an_exception_with_its_own_constructor_keeps_its_class(local):
    @tenure.remote
    def check():
        raise LimitBreached("rates", excess=5)

    with pytest.raises(LimitBreached, match="rates is over by 5") as caught:
        get(check.remote())
    assert isinstance(caught.value, TaskError)
    assert caught.value.excess == 5


@pytest.mark.parametrize("kind", [Frozen, Caused])
def test_an_exception_whose_attributes_cannot_be_set_keeps_its_class(local, kind):
    @tenure.remote
    def check():
        raise kind(3)

    with pytest.raises(kind) as caught:
        get(tenure.remote(lambda: tenure.get(check.remote())).remote())
    assert isinstance(caught.value, TaskError)
    assert caught.value.code == 3


@pytest.mark.parametrize("kind", [HidesArgs, HidesTraceback, LooksUpAttributes])
def test_an_exception_whose_attributes_cannot_be_read_keeps_its_class_and_its_worker(local, kind):
    @tenure.remote(max_retries=0)
    def check():
        raise kind("over the limit")

    with pytest.raises(kind) as caught:
        get(check.remote())
    assert isinstance(caught.value, TaskError)
    assert "in check" in str(caught.value)
    assert "over the limit" in str(caught.value)


def test_an_exception_that_is_false_still_fails_a_future(local):
    with pytest.raises(NoComplaints):
        fail.remote(NoComplaints()).future().result(PATIENCE_S)


def test_a_task_error_says_which_task_where_and_shows_the_remote_traceback(cluster):
    def discount(rate):
        return 1 / rate

    @tenure.remote
    def price_bond():
        return discount(0)

    cluster.start()
    [node] = [member for member in cluster.members() if member["cpus"]]
    with pytest.raises(ZeroDivisionError) as caught:
        get(price_bond.remote())
    assert "price_bond" in str(caught.value)
    assert node["id"] in str(caught.value)
    assert "in discount" in printed(caught.value)
    assert "return 1 / rate" in printed(caught.value)


def test_an_error_passes_down_and_its_dependents_never_run(pair, trace):
    dependent = tenure.remote(lambda _: trace.note("ran"))
    with pytest.raises(KeyError, match="EUR") as caught:
        get(dependent.remote(dependent.remote(fail.remote(KeyError("EUR")))))
    assert isinstance(caught.value, TaskError)
    assert trace.count("ran") == 0


def test_an_error_passes_up_through_nested_gets(pair):
    @tenure.remote
    def relay(depth):
        return tenure.get(relay.remote(depth - 1) if depth else fail.remote(KeyError("EUR")))

    with pytest.raises(KeyError, match="EUR") as caught:
        get(relay.remote(2))
    assert isinstance(caught.value, TaskError)


def test_a_crash_passes_down_as_the_same_class(local):
    crashed = tenure.remote(max_retries=0)(lambda: os._exit(1)).remote()
    with pytest.raises(WorkerCrashedError):
        get(add.remote(1, echo.remote(crashed)))


def test_every_read_of_a_failed_task_fails_alike(local):
    handle = fail.remote(KeyError("EUR"))
    for handles in (handle, handle, [echo.remote(1), handle]):
        with pytest.raises(KeyError, match="EUR"):
            get(handles)


def test_a_returned_exception_is_a_value(local):
    assert type(get(echo.remote(KeyError("EUR")))) is KeyError


def test_a_task_error_can_be_pickled(local):
    with pytest.raises(TaskError) as caught:
        get(fail.remote(KeyError("EUR")))
    loaded = pickle.loads(pickle.dumps(caught.value))
    assert isinstance(loaded, TaskError)
    assert isinstance(loaded, KeyError)


def test_a_huge_exception_arrives(pair):
    @tenure.remote
    def complain():
        raise ValueError("x" * (8 * MIB))

    with pytest.raises(ValueError, match="xxxx"):
        get(complain.remote())


@pytest.mark.parametrize(
    ("make_error", "words"),
    [
        (lambda: ValueError("held a lock", threading.Lock()), "ValueError"),
        (lambda: WillNotLoad("odd"), "WillNotLoad"),
    ],
    ids=["pickled", "unpickled"],
)
def test_an_exception_that_cannot_travel_is_still_described(local, make_error, words):
    @tenure.remote
    def raise_it():
        raise make_error()

    with pytest.raises(TaskError) as caught:
        get(raise_it.remote())
    assert words in str(caught.value)
    assert "in raise_it" in printed(caught.value)
    assert get(echo.remote(1)) == 1


@pytest.mark.privileged
def test_a_task_is_killed_before_its_machine_runs_out_of_memory(cluster, trace, tmp_path):
    """The node is shown a `/proc/meminfo` of the test's making, so that the real machine is in no danger."""

    def leave_available(kib: int) -> None:
        meminfo.write_text(f"MemTotal: 16000000 kB\nMemAvailable: {kib} kB\n")

    meminfo = tmp_path / "meminfo"
    leave_available(15_000_000)
    [node] = cluster.start(prefix=with_mount("--bind", meminfo, "/proc/meminfo"))
    held = tenure.remote(noise).remote(1)
    finish(held)
    hog = gated.options(name="hog", max_retries=0).remote(trace, "gate", bytes(64 * MIB))
    trace.wait_for("gate")
    leave_available(1000)
    for reader in (hog, echo.remote(hog)):
        with pytest.raises(OutOfMemoryError, match="hog"):
            get(reader)
    leave_available(15_000_000)
    node.check_running()
    assert get(digest_of.remote(held)) == digest(noise(1))
