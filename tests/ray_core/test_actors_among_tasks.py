"""Actors that tasks create or call, and the tasks and results that an actor makes."""

import contextlib
import os
import signal
import time

import pytest

import tenure
from support import RECLAIM_LIMIT_S
from support.actors import Log, answer, await_provisional_error, start
from support.processes import is_running
from support.tasks import digest, get, noise
from support.trace import eventually


def outcome(handle, within_s=RECLAIM_LIMIT_S):
    try:
        return tenure.get(handle, timeout=within_s)
    except tenure.exceptions.TenureError as error:
        return type(error).__name__


def comes_true(condition, within_s=RECLAIM_LIMIT_S) -> bool:
    deadline = time.monotonic() + within_s
    while not condition() and time.monotonic() < deadline:
        time.sleep(0.05)
    return condition()


@tenure.remote
def open_log(trace, options, stays):
    log = start(Log, name="log", get_if_exists=True, max_restarts=-1, **options)
    get(log.pid.remote())
    if stays:
        trace.stop_at("opened")
    return log


@tenure.remote
def open_log_in_a_child(trace, options):
    log = get(open_log.options(**options).remote(trace, options, False))
    trace.stop_at("opened")
    return log


@pytest.mark.parametrize("end", ["returns", "is_cancelled"])
def test_a_shared_actor_outlives_the_task_that_created_it(pair, trace, end):
    task = open_log.remote(trace, {}, True)
    creator = trace.wait_for("opened")
    log = tenure.get_actor("log")
    get(log.add.remote("the driver's entry"))
    trace.open("opened") if end == "returns" else tenure.cancel(task)
    eventually(lambda: tenure.available_resources()["CPU"] == 4, "the task to end")
    comes_true(lambda: outcome(log.pid.remote()) == "ActorDiedError", 3)
    assert is_running(creator.pid)
    assert outcome(log.read.remote()) == ["the driver's entry"]


@tenure.remote
def lend_a_log(trace, board):
    get(board.add.remote(start(Log)))
    trace.stop_at("lent")


def test_so_does_one_with_no_name_that_others_have_called(pair, trace):
    task = lend_a_log.remote(trace, board := start(Log))
    trace.wait_for("lent")
    [log] = get(board.read.remote())
    get(tenure.remote(lambda: get(log.add.remote("another task's entry"))).remote())
    tenure.cancel(task)
    eventually(lambda: tenure.available_resources()["CPU"] == 4, "the task to end")
    comes_true(lambda: outcome(log.pid.remote()) == "ActorDiedError", 3)
    assert outcome(log.read.remote()) == ["another task's entry"]


@pytest.mark.parametrize("grandparent", ["has_returned", "is_running"])
def test_a_shared_actor_outlives_a_node_that_has_neither_it_nor_its_creator(cluster, trace, grandparent):
    doomed, sound = cluster.start(2)
    task = open_log_in_a_child.options(**doomed.pin).remote(trace, sound.pin)
    trace.wait_for("opened")
    log = tenure.get_actor("log")
    get(log.add.remote("the driver's entry"))
    if grandparent == "has_returned":
        trace.open("opened")
        get(task)
    doomed.kill()
    cluster.wait_for_nodes()
    comes_true(lambda: outcome(log.pid.remote()) == "ActorDiedError", 5)
    assert outcome(log.read.remote()) == ["the driver's entry"]


@tenure.remote
def report(trace):
    trace.stop_at("begun")
    trace.note("reported")


def submit_reports(trace):
    for _ in range(10):
        report.remote(trace)
    return os.getpid()


def load_table():
    return os.getpid(), tenure.put(noise(1))


def in_a_process_that_retires(kind, function, *args):
    if kind == "actor":
        return get(start(Log).call.remote(function, *args))
    return get(tenure.remote(max_calls=1)(function).remote(*args))


@pytest.mark.parametrize("kind", ["task", "actor"])
def test_tasks_run_though_their_submitter_is_retired(pair, trace, kind):
    submitter = in_a_process_that_retires(kind, submit_reports, trace)
    comes_true(lambda: not is_running(submitter), 10)
    trace.open("begun")
    comes_true(lambda: trace.count("reported") == 10, 20)
    assert trace.count("reported") == 10


@pytest.mark.parametrize("kind", ["task", "actor"])
def test_a_held_put_is_readable_though_its_owner_is_retired(pair, kind):
    owner, table = in_a_process_that_retires(kind, load_table)
    comes_true(lambda: not is_running(owner), 10)
    assert outcome(tenure.remote(digest).remote(table)) == digest(noise(1))


@tenure.remote
def count_entries(log):
    return len(tenure.get(log.read.remote()))


@tenure.remote
def add_the_count(log):
    return log.add.remote(count_entries.remote(log))


@pytest.mark.parametrize("options", [{"max_calls": 1}, {}], ids=["new_worker", "same_worker"])
def test_a_call_does_not_wait_behind_one_of_its_workers_last_task(cluster, options):
    cluster.start(1, cpus=1)
    added = get(add_the_count.options(**options).remote(start(Log)))
    assert outcome(added, 20) == 1


class HangsOnce:
    def __init__(self, trace, place):
        if trace.note("born") == 1 and place == "constructor":
            trace.stop_at("hung")

    def hang(self, trace):
        trace.stop_at("hung")


@pytest.mark.parametrize("place", ["method", "constructor"])
def test_a_kill_that_allows_a_restart_ends_a_hung_actor(pair, trace, place):
    actor = start(HangsOnce, trace, place, max_restarts=1)
    actor.hang.remote(trace)
    hung = trace.wait_for("hung")
    tenure.kill(actor, no_restart=False)
    assert comes_true(lambda: not is_running(hung.pid), 15)


class Litterer:
    def litter(self, handles):
        handles.append(handles)
        time.sleep(8)  # The call outlasts the 5 s after which its actor collects garbage.


class AsyncLitterer(Litterer):
    async def rest(self):
        pass


@pytest.mark.parametrize("kind", ["plain", "threaded", "async"])
def test_a_handle_in_the_garbage_of_a_quiet_actor_is_let_go(pair, kind):
    litterer = start(AsyncLitterer if kind == "async" else Litterer, max_concurrency=1 + (kind != "plain"))
    log = start(Log)
    pid = get(log.pid.remote())
    get(litterer.litter.remote([log]))
    del log
    assert comes_true(lambda: not is_running(pid))


@pytest.mark.parametrize("how", ["remote", "map"])
def test_finished_results_do_not_hold_the_handles_among_their_arguments(pair, how):
    log = start(Log)
    pid = get(log.pid.remote())
    counts = count_entries.map([log] * 4) if how == "map" else [count_entries.remote(it) for it in [log] * 4]
    assert get(counts) == [0] * 4
    del log
    assert comes_true(lambda: not is_running(pid))


# Drivers that are paused

PREAMBLE = """
    import os
    from pathlib import Path
    import tenure
    from support.actors import Log, start
    from support.tasks import get
    from support.trace import Trace

    tenure.init(os.environ["ADDRESS"], namespace="shared")
    trace = Trace(Path(os.environ["TRACE"]))
"""


@pytest.fixture
def driver(cluster, script, trace):
    """Starts another driver, and returns it once it has come to the gate "ready"."""

    def begin(source):
        program = script(PREAMBLE + source, ADDRESS=cluster.address, TRACE=str(trace.folder))
        trace.wait_for("ready")
        return program

    return begin


def pause_until_verdict(cluster, program):
    program.process.send_signal(signal.SIGSTOP)

    def is_declared_dead():
        time.sleep(1)  # Each look starts a process.
        return not all(member["alive"] for member in cluster.members())

    eventually(is_declared_dead, "the driver's verdict")


class Register:
    def __init__(self):
        self.writes = []

    def write(self, value, trace=None):
        self.writes.append(value)
        if trace:
            trace.stop_at("written")

    def read(self):
        return self.writes


WRITER = """
    register = tenure.get_actor("register")
    first = register.write.remote("old", trace)
    trace.wait_for("written")
    get(register.write.remote("new"))
    trace.note("ready")
    tenure.wait([first])
"""


@pytest.mark.parametrize("pause", ["short", "past_the_verdict"])
def test_a_call_does_not_run_again_after_a_later_one_in_the_same_process(cluster, trace, driver, pause):
    cluster.start(2)
    register = start(Register, name="register", namespace="shared", max_task_retries=1, max_concurrency=4)
    writer = driver(WRITER)
    if pause == "short":
        writer.process.send_signal(signal.SIGSTOP)
        time.sleep(3)
    else:
        pause_until_verdict(cluster, writer)
    trace.open("written")
    writer.process.send_signal(signal.SIGCONT)
    writer.succeed()
    assert get(register.read.remote()) == ["old", "new"]


HOLDER = """
    def create():
        return start(Log, max_restarts=-1, max_task_retries=-1)

    log = {}
    get(log.pid.remote())
    trace.stop_at("ready")
    try:
        print(get(log.read.remote()))
    except tenure.exceptions.ActorDiedError:
        print("dead for good")
"""


@pytest.mark.parametrize("creator", ["driver", "task"])
def test_a_driver_that_returns_finds_its_actor_restarted(cluster, trace, driver, creator):
    cluster.start(2)
    holder = driver(
        HOLDER.format("create()" if creator == "driver" else "get(tenure.remote(create).remote())")
    )
    pause_until_verdict(cluster, holder)
    time.sleep(8)  # Its holds end 4 s after its verdict.
    holder.process.send_signal(signal.SIGCONT)
    trace.open("ready")
    assert holder.succeed().splitlines()[-1] == "[]"


CREATOR = """
    log = start(Log, "entry", name="log")
    get(log.pid.remote())
    trace.stop_at("ready")
"""


def through_a_pause(program, seconds, submit):
    program.process.send_signal(signal.SIGSTOP)
    handle = submit()
    time.sleep(seconds)
    program.process.send_signal(signal.SIGCONT)
    return handle


@pytest.mark.parametrize("seconds", [2, 15])
def test_a_call_with_retries_waits_out_a_pause_of_its_actors_creator(cluster, driver, seconds):
    cluster.start(2)
    creator = driver(CREATOR)
    read = tenure.get_actor("log", "shared").read.options(max_task_retries=-1)
    assert outcome(through_a_pause(creator, seconds, read.remote)) == ["entry"]


@tenure.remote
def read_or_fall_back(trace, log):
    trace.stop_at("reading")
    try:
        return tenure.get(log.read.remote())
    except tenure.exceptions.TenureError:
        return ["fallback"]


@pytest.mark.parametrize("seconds", [2, 15])
def test_a_task_cannot_turn_an_unavailable_actor_into_a_value(cluster, trace, driver, seconds):
    cluster.start(2)
    creator = driver(CREATOR)
    task = read_or_fall_back.remote(trace, tenure.get_actor("log", "shared"))
    trace.wait_for("reading")
    through_a_pause(creator, seconds, lambda: trace.open("reading") or task)
    assert answer(task) == ["entry"]


def read_log(log, tries):
    for _ in range(tries):
        with contextlib.suppress(tenure.exceptions.ActorUnavailableError):
            return tenure.get(log.read.remote())
    return ["fallback"]


def test_nor_can_a_method_though_it_may_try_again(cluster, driver):
    cluster.start(2)
    readers = start(Log), start(Log)
    get([it.pid.remote() for it in readers])
    creator = driver(CREATOR)
    log = tenure.get_actor("log", "shared")
    creator.process.send_signal(signal.SIGSTOP)
    once, often = readers[0].call.remote(read_log, log, 1), readers[1].call.remote(read_log, log, 100)
    await_provisional_error(once, often)
    creator.process.send_signal(signal.SIGCONT)
    assert answer([once, often]) == [["entry"]] * 2


class Cache:
    entries = None

    def read(self, log):
        self.entries = self.entries or read_log(log, 1)
        return self.entries


def test_a_method_cannot_store_a_fallback_for_an_unavailable_actor(cluster, driver):
    cluster.start(2)
    cache, creator = start(Cache), driver(CREATOR)
    log = tenure.get_actor("log", "shared")
    assert answer(through_a_pause(creator, 15, lambda: cache.read.remote(log))) == ["entry"]
    assert get(cache.read.remote(log)) == ["entry"]


BUILDER = """
    class Pricer:
        def __init__(self, trace, rates):
            trace.stop_at("ready")
            try:
                self.rate = tenure.get(rates[0])
            except tenure.exceptions.TenureError:
                self.rate = "fallback"
            trace.note("built")

        def read(self):
            return self.rate

    print(get(start(Pricer, trace, [tenure.put(5)]).read.remote()))
"""


@pytest.mark.parametrize("seconds", [2, 15])
def test_a_constructor_cannot_turn_its_drivers_pause_into_state(cluster, trace, driver, seconds):
    cluster.start(2)
    builder = driver(BUILDER)
    builder.process.send_signal(signal.SIGSTOP)
    trace.open("ready")
    comes_true(lambda: trace.count("built") > 0, seconds)
    builder.process.send_signal(signal.SIGCONT)
    assert builder.succeed().splitlines()[-1] == "5"


def test_nor_for_one_whose_node_is_silent_with_no_head(cluster):
    sound, paused = cluster.start(2)
    cache, log = start(Cache, **sound.pin), start(Log, "entry", max_restarts=-1, **paused.pin)
    get([it.__ray_ready__.remote() for it in (cache, log)])
    cluster.head.kill()
    paused.pause()
    await_provisional_error(first := cache.read.remote(log))
    paused.resume()
    assert answer([first, cache.read.remote(log)]) == [["entry"]] * 2


class Supervisor:
    is_down = False

    def check(self, worker):
        try:
            tenure.get(worker.pid.remote())
        except tenure.exceptions.ActorError:
            self.is_down = True
        return self.is_down


def test_a_supervisor_may_record_that_a_workers_machine_is_lost(cluster):
    sound, paused = cluster.start(2)
    supervisor, worker = start(Supervisor, **sound.pin), start(Log, **paused.pin)
    assert not get(supervisor.check.remote(worker))
    paused.pause()
    assert outcome(supervisor.check.remote(worker), 20) is True
    assert get(supervisor.__ray_ready__.remote())
