"""Actors, their names and their callers go on while a head or a driver is away."""

import asyncio
import contextlib
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor, wait

import pytest

import tenure
from support.actors import Log, start
from support.clusters import ON_MODEL
from support.standbys import Site
from support.tasks import get
from tenure.exceptions import ActorUnavailableError
from tenure.util.queue import Empty, Queue

PAST_A_LEASE_S = 28


def call_without_the_head(namespace, fault):
    site = Site(heads=1, nodes=1, has_etcd=False)
    log = start(Log, name="log", namespace=namespace)
    get(log.read.remote())
    (head,) = site.heads
    if fault == "machine":
        site.unplug(head)
    else:  # It dies with messages unread, so its connections are reset.
        head.pause()
        time.sleep(2)
        head.kill()
    time.sleep(PAST_A_LEASE_S)
    assert tenure.get(log.add.remote("trade"), timeout=15) == 1


@pytest.mark.privileged
@pytest.mark.parametrize("namespace", ["desk", None], ids=["shared", "control"])
@pytest.mark.parametrize("fault", ["machine", "process"])
def test_a_named_actor_outlasts_the_only_head(sandboxed, fault, namespace):
    sandboxed(call_without_the_head, namespace, fault)


def wait_long_for_the_head():
    site = Site(heads=1, nodes=1, has_etcd=False)
    log = start(Log, name="log", namespace="desk")
    get(log.add.remote("first"))
    heal = site.unplug(*site.heads)
    time.sleep(PAST_A_LEASE_S)
    log.add.remote("unread")
    time.sleep(70)
    heal()
    assert get(log.read.remote()) == ["first", "unread"]


@pytest.mark.lengthy
@pytest.mark.privileged
def test_a_call_that_is_made_long_after_the_heads_loss_runs(sandboxed):
    sandboxed(wait_long_for_the_head)


def start_other_job(cluster, script, trace):
    other = script(f"""
        from pathlib import Path
        import tenure
        from support.actors import Log, start
        from support.trace import Trace

        tenure.init({cluster.address!r}, namespace="desk")
        log = start(Log, name="log")
        tenure.get(log.read.remote())
        Trace(Path({str(trace.folder)!r})).stop_at("exit")
    """)
    trace.wait_for("exit")
    return other


@pytest.mark.lengthy
@pytest.mark.parametrize("looks_first", [True, False], ids=["look-up", "control"])
def test_the_name_of_a_driver_whose_machine_has_died_is_found_to_be_free(cluster, script, trace, looks_first):
    cluster.start()
    start_other_job(cluster, script, trace).process.send_signal(signal.SIGSTOP)
    time.sleep(PAST_A_LEASE_S)
    if looks_first:
        with pytest.raises(ValueError, match="Failed to look up"):
            tenure.get_actor("log", namespace="desk")
    assert get(start(Log, name="log", namespace="desk").add.remote("trade")) == 1


@pytest.mark.parametrize("has_ended", [True, False], ids=["ended", "control"])
def test_a_claim_of_a_shared_name_waits_for_a_head(cluster, script, trace, has_ended):
    """annals-4: a driver that cannot be reached might have the name."""
    cluster.start()
    other = start_other_job(cluster, script, trace)
    cluster.head.kill()
    if has_ended:
        trace.open("exit")
        other.succeed()
    with ThreadPoolExecutor(1) as pool:
        claim = pool.submit(start, Log, name="cache", namespace="elsewhere")
        assert not wait([claim], timeout=5).done
        cluster.head.start()
        assert get(claim.result().add.remote("trade")) == 1


@pytest.mark.lengthy
@pytest.mark.parametrize("leaves_a_call", [True, False], ids=["left", "control"])
def test_with_no_head_a_retry_calls_its_actor_though_an_earlier_trys_node_is_dead(
    cluster, trace, leaves_a_call
):
    @tenure.remote(retry_exceptions=True, **ON_MODEL)
    def book(log):
        tries = trace.note("book")
        if tries == 1:
            call = log.call.remote(time.sleep, 2)
            if not leaves_a_call:
                get(call)
            raise LookupError
        if tries == 2:
            trace.stop_at("second")
        return tenure.get(log.add.remote("trade"))

    (safe,) = cluster.start()
    node = cluster.start_model()
    booked = book.remote(start(Log, **safe.pin))
    trace.wait_for("second")
    cluster.start_model()
    cluster.head.kill()
    node.kill()
    assert tenure.get(booked, timeout=70) == 1


@pytest.mark.parametrize("pause_s", [12, 0])
def test_a_consumer_keeps_its_items_through_a_pause_of_its_driver(cluster, script, trace, pause_s):
    cluster.start()
    driver = script(f"""
        from pathlib import Path
        import tenure
        from support.trace import Trace
        from tenure.util.queue import Queue

        @tenure.remote(max_retries=0)
        def consume(trace, trades, market):
            total = 0
            while not trades.empty():
                if (trade := trades.get()) == 3:
                    trace.stop_at("price")
                total += trade * tenure.get(market["rate"])
            return total

        tenure.init({cluster.address!r})
        trades = Queue()
        trades.put_nowait_batch([1, 2, 3, 4, 5])
        trace = Trace(Path({str(trace.folder)!r}))
        print(tenure.get(consume.remote(trace, trades, dict(rate=tenure.put(1)))))
    """)
    trace.wait_for("price")
    driver.process.send_signal(signal.SIGSTOP)
    trace.open("price")
    time.sleep(pause_s)
    driver.process.send_signal(signal.SIGCONT)
    assert int(driver.succeed()) == 15


def call_through_a_cut(cut_s):
    """This process is alone on the hub."""
    site = Site(heads=1, nodes=1, has_etcd=False)
    log = start(Log)
    get(log.read.remote())
    call = log.call.remote(time.sleep, 2)
    time.sleep(0.5)  # It reaches the actor.
    heal = site.network.unplug(site.network.hub)
    time.sleep(cut_s)
    heal()
    assert get(call) is None


@pytest.mark.privileged
@pytest.mark.parametrize("cut_s", [12, 0])
def test_a_call_that_finishes_while_its_driver_is_cut_off_is_answered(sandboxed, cut_s):
    sandboxed(call_through_a_cut, cut_s)


async def _get_within(trades, seconds):
    return await asyncio.wait_for(trades.get_async(), seconds)


@pytest.mark.parametrize("use", ["get", "get_async", "put", "cancel early", "cancel late"])
def test_a_queue_loses_and_repeats_nothing_while_its_node_and_the_head_are_silent(cluster, use):
    (node,) = cluster.start()
    trades, taken = Queue(), []
    trades.put_nowait_batch([0, 1] if use == "put" else [0, 1, 2])
    calls = {
        "get": lambda: taken.append(trades.get(timeout=20)),
        "get_async": lambda: taken.append(asyncio.run(trades.get_async(timeout=20))),
        "put": lambda: trades.put(2),
    }
    cluster.head.pause()
    node.pause()
    back = threading.Timer(12, node.resume)
    back.start()
    if use in calls:
        _until_answered(calls[use])
    else:
        with pytest.raises(TimeoutError):
            asyncio.run(_get_within(trades, 3 if use == "cancel early" else 10))
    back.join()
    cluster.head.resume()
    with pytest.raises(Empty):
        while True:
            _until_answered(lambda: taken.append(trades.get(timeout=3)))
    assert sorted(taken) == [0, 1, 2]


def _until_answered(call):
    while True:
        with contextlib.suppress(ActorUnavailableError):
            return call()
