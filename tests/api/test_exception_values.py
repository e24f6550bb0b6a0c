"""An exception is a value like any other: it holds the handles inside, and a large one is in the store."""

import gc
import os
import pickle

import pytest

import tenure
from support import MIB, PATIENCE_S
from support.clusters import ON_MODEL
from support.processes import memory_mib
from support.tasks import digest, digest_of, echo, finish, get, noise
from support.trace import eventually
from tenure.exceptions import OwnerLostError, TaskError

pytestmark = pytest.mark.by_version


class Rejected(Exception):
    pass


@tenure.remote
def reject(seed: int, size: int = MIB):
    raise Rejected("bad trades", noise(seed, size))


@tenure.remote
def reject_with_handle(seed: int):
    raise Rejected("bad trades", tenure.put(noise(seed)))


@pytest.fixture(autouse=True)
def no_collector():
    """An idle driver never runs it, so reading an error must leave no cycle that holds a handle."""
    gc.disable()
    yield
    gc.enable()


def payload_of(handle):
    try:
        get(handle)
    except Rejected as error:
        return error.args[1]
    pytest.fail("it did not raise")


def test_handle_inside_a_raised_exception_keeps_its_result(site):
    site.add_nodes()
    driver = site.start("""
        def validate():
            raise ValueError("bad trades", tenure.put(list(range(100_000))))
        failed = tenure.remote(validate).remote()
        tenure.wait([failed])
        time.sleep(10)
        try:
            tenure.get(failed)
        except ValueError as error:
            report(outcome(lambda: len(tenure.get(error.cause.args[1], timeout=20))))
        """)
    assert driver.read() == 100_000, driver.output()


def test_large_exceptions_do_not_fill_the_drivers_private_memory(site):
    site.add_nodes(cpus=2)
    driver = site.start("""
        tenure.init(object_store_memory=100_000_000)
        parse = tenure.remote(lambda: json.loads("x" * 10_000_000))
        refs = [parse.remote() for _ in range(50)]
        report(len(tenure.wait(refs, num_returns=50, timeout=60, fetch_local=False)[0]))
        pause()
        """)
    assert driver.read() == 50
    assert memory_mib(driver.process.pid, "RssAnon") < 350


def test_exception_from_deep_recursion_reaches_the_driver(site):
    site.add_nodes()
    driver = site.start("""
        def descend(depth):
            if depth == 0: raise ValueError("bad trade")
            descend(depth - 1)
        try: tenure.get(tenure.remote(descend).remote(800), timeout=30)
        except Exception as error: report([isinstance(error, ValueError), type(error).__name__])
        """)
    is_original_class, name = driver.read()
    assert is_original_class, name


def test_endless_recursion_is_reported_with_its_class_and_its_frames(local):
    def ping():
        return pong()

    def pong():
        return ping()

    with pytest.raises(RecursionError, match="in pong") as caught:
        get(tenure.remote(max_retries=0)(ping).remote())
    assert caught.value.cause.__traceback__ is not None


@pytest.mark.parametrize("size", [16_000, MIB])
def test_a_large_exception_outlives_the_node_that_raised_it_and_goes_with_its_handle(cluster, size):
    model = cluster.start_model()
    failed = reject.options(**ON_MODEL).remote(1, size)
    finish(failed)
    model.kill()
    assert digest(payload_of(failed)) == digest(noise(1, size))
    cluster.wait_until_stored(1)
    del failed
    cluster.wait_until_empty()


def test_dependents_and_sibling_results_keep_the_exception_after_its_own_handle_has_gone(pair, cluster):
    first, second = reject_with_handle.options(num_returns=2).remote(1)
    dependent = echo.remote(echo.remote(first))
    finish(dependent)
    del first
    assert digest(get(payload_of(second))) == digest(noise(1))
    del second
    assert get(digest_of.remote(payload_of(dependent))) == digest(noise(1))
    cluster.wait_until_stored(1)
    del dependent
    cluster.wait_until_empty()


def test_a_dependent_of_another_owner_keeps_the_exception(pair):
    failed = reject_with_handle.remote(1)
    [dependent] = get(tenure.remote(lambda box: [echo.remote(box[0])]).remote([failed]))
    finish(dependent)
    del failed
    assert digest(get(payload_of(dependent))) == digest(noise(1))


def test_a_handle_inside_an_exception_passes_up_through_nested_gets_and_futures(pair):
    @tenure.remote
    def relay(depth):
        return tenure.get(relay.remote(depth - 1) if depth else reject_with_handle.remote(1))

    error = relay.remote(2).future().exception(PATIENCE_S)
    assert digest(get(error.args[1])) == digest(noise(1))
    assert get(tenure.remote(lambda error: digest(get(error.args[1]))).remote(error)) == digest(noise(1))
    assert isinstance(pickle.loads(pickle.dumps(error)), Rejected)


def test_the_exceptions_of_tries_that_were_repeated_are_freed(pair, cluster):
    failed = reject_with_handle.options(max_retries=3, retry_exceptions=True).remote(1)
    assert digest(get(payload_of(failed))) == digest(noise(1))
    cluster.wait_until_stored(1)
    del failed
    cluster.wait_until_empty()


def test_an_exception_that_no_store_fits_is_abridged(cluster):
    cluster.start(store_bytes=16 * MIB)
    with pytest.raises(Rejected, match=r"(?s)bad trades.*abridged") as caught:
        get(reject.remote(1, 32 * MIB))
    assert isinstance(caught.value, TaskError)


def test_a_dependent_has_the_whole_exception_once_the_exceptions_owner_has_died(pair):
    worker, [failed] = get(tenure.remote(lambda: (os.getpid(), [reject.remote(1)])).remote())
    dependent = echo.remote(failed)
    finish(dependent)
    os.kill(worker, 9)
    eventually(lambda: isinstance(failed.future().exception(PATIENCE_S), OwnerLostError), "the owner's death")
    assert digest(payload_of(dependent)) == digest(noise(1, MIB))
