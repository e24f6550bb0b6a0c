"""What docs/actors.md promises beyond Ray's cases. The simulator's `--actors` has the long faults."""

import asyncio
import atexit
import contextlib
import decimal
import os
import signal
import subprocess
import time

import numpy as np
import pytest
from cluster import MIB, program

import tenure
from support.actors import Log, await_death, await_restart, other_driver, start
from support.ray_cases import LARGE, await_exit, is_running, run, until
from support.tasks import get
from tenure.exceptions import ActorDiedError, ActorError, ActorUnavailableError, TaskCancelledError

pytestmark = pytest.mark.usefixtures("two_nodes")


class Tidy(Log):
    def __init__(self, tally):
        self.tally = tally
        atexit.register(tally.add, "atexit")

    def __ray_shutdown__(self):
        self.tally.add("shutdown")

    def __del__(self):
        self.tally.add("del")


def outcome(ref):
    try:
        return get(ref)
    except ActorError as error:
        return error


def test_a_constructors_error_reaches_every_call_and_uses_no_restart(tally):
    class Broken(Log):
        def __init__(self):
            raise LookupError(f"try {tally.add()}")

    actor = start(Broken, max_restarts=3)
    for _ in range(2):
        with pytest.raises(ActorDiedError, match="LookupError: try 1"):
            get(actor.pid.remote())


@pytest.mark.parametrize("how", ["dropped", "exit_actor", "terminate", "killed"])
def test_exit_handlers_run_unless_it_is_killed(tally, how):
    actor = start(Tidy, tally, max_restarts=1)
    pid = get(actor.pid.remote())
    if how == "dropped":
        del actor
    elif how == "exit_actor":
        actor.call.remote(tenure.actor.exit_actor)
    elif how == "terminate":
        actor.__ray_terminate__.remote()
    else:
        tenure.kill(actor)
    await_exit(pid)
    assert tally.notes() == ([] if how == "killed" else ["shutdown", "del", "atexit"])


def test_tasks_that_race_for_a_name_share_one_actor(gate):
    def join(number):
        gate.enter()
        log = start(Log, name="shared", get_if_exists=True)
        get(log.add.remote(number))
        return log

    refs = [run(join, number) for number in range(6)]
    gate.await_arrivals(6)
    gate.open()
    (log,) = set(get(refs))
    assert sorted(get(log.read.remote())) == list(range(6))


def test_a_name_passes_on_straight_after_a_kill_but_never_beside_the_old_process():
    class Heir(Log):
        def __init__(self, old_pid):
            self.entries = old_pid is not None and is_running(old_pid)

    pid = None
    for _ in range(5):
        actor = start(Heir, pid, name="one")
        assert get(actor.read.remote()) is False
        pid = get(actor.pid.remote())
        tenure.kill(actor)


def test_an_actor_knows_its_name_and_whether_it_has_restarted():
    def look():
        context = tenure.get_runtime_context()
        return context.get_actor_name(), context.was_current_actor_reconstructed

    actor = start(Log, name="phoenix", max_restarts=1)
    assert get(actor.call.remote(look)) == ("phoenix", False)
    os.kill(pid := get(actor.pid.remote()), signal.SIGKILL)
    await_restart(actor, pid)
    assert get(actor.call.remote(look)) == ("phoenix", True)


def test_cancel_reaches_a_call_that_is_awaiting(tally):
    class Sleeper:
        async def sleep(self):
            tally.add("began")
            with contextlib.suppress(asyncio.CancelledError):
                await asyncio.Event().wait()
            tally.add("cancelled")

    actor = start(Sleeper)
    ref = actor.sleep.remote()
    until(tally.notes, "the call to begin")
    tenure.cancel(ref)
    with pytest.raises(TaskCancelledError):
        get(ref)
    until(lambda: tally.notes() == ["began", "cancelled"], "the call to be cancelled")


def test_a_script_can_decorate_a_class_that_uses_its_globals_and_itself(cluster):
    script = """
        STEP = 3
        @ray.remote
        def double(x):
            return 2 * x
        @ray.remote
        class Tree:
            def __init__(self, depth):
                super().__init__()
                self.child = Tree.remote(depth - 1) if depth else None
            def total(self):
                return ray.get(double.remote(STEP)) + (ray.get(self.child.total.remote()) if self.child else 0)
        tree = Tree.remote(2)
        @ray.remote
        def ask():
            return ray.get(tree.total.remote())
        say(ray.get(ask.remote()))
    """
    assert other_driver(cluster, script) == ["18"]


def test_more_passes_through_an_actor_than_its_store_holds():
    actor = start(Log)
    refs = [actor.call.remote(np.sum, np.full(MIB, float(number))) for number in range(48)]
    assert get(refs) == [number * MIB for number in range(48)]


def test_a_result_outlives_its_actors_node(cluster):
    actor = start(Log, **cluster.nodes[0].pin)
    ref = actor.call.remote(np.arange, LARGE)
    tenure.wait([ref], fetch_local=False)
    cluster.nodes[0].kill()
    await_death(actor)
    assert np.array_equal(get(ref), np.arange(LARGE))


def test_a_crash_loses_no_answer_of_an_earlier_call():
    actor = start(Log)
    refs = [actor.add.remote(number) for number in range(5_000)]
    actor.call.remote(os._exit, 1)
    later = [actor.add.remote(number) for number in range(1_000)]
    assert get(refs) == list(range(1, 5_001))
    assert all(isinstance(outcome(ref), ActorDiedError) for ref in later)


@pytest.mark.parametrize("retries", [0, -1])
def test_a_flood_of_calls_keeps_its_order_through_crashes(tally, retries):
    class Scribe:
        def __init__(self):
            self.file, self.count = tally.path.open("ab", buffering=0), 0

        def write(self, caller, number):
            self.file.write(f"{caller}:{number}\n".encode())
            self.count += 1
            if self.count == 4_000:
                os._exit(1)

    def flood(scribe, caller):
        refs = [scribe.write.remote(caller, number) for number in range(6_000)]
        return {number for number, ref in enumerate(refs) if outcome(ref) is None}

    scribe = start(Scribe, max_restarts=-1, max_task_retries=retries)
    answered = get([run(flood, scribe, caller) for caller in range(3)])
    notes = [tuple(map(int, note.split(":"))) for note in tally.notes()]
    assert len(notes) > 8_000
    for caller in range(3):
        ran = [number for who, number in notes if who == caller]
        assert ran == sorted(ran)
        assert answered[caller] <= set(ran)
        assert len(answered[caller]) == 6_000 if retries else len(ran) == len(set(ran))


def test_a_call_with_one_retry_waits_for_a_slow_restart(cluster, gate):
    actor = start(Log, max_restarts=1, resources={"licence": 1})
    retried = actor.call.options(max_task_retries=1).remote(gate.enter, "again")
    gate.await_arrivals()
    cluster.nodes[0].kill()
    for _ in range(2):  # The first may be sent, and fail at once. The second waits for as long as any does.
        assert isinstance(outcome(actor.pid.remote()), ActorUnavailableError)
    cluster.add_node(store_bytes=64 * MIB, resources={"licence": 1})
    gate.open()
    assert get(retried) == "again"


def test_an_actor_that_is_dropped_is_not_listed_as_a_failed_task(cluster):
    actor = start(Log, "kept")
    get(actor.pid.remote())
    await_exit(get(start(Log).pid.remote()))
    listing = subprocess.check_output([program("tenure"), "tasks", "--address", cluster.address], text=True)
    assert "Log(<as an actor>, 'kept')" in listing
    assert "Failed: none" in listing


@pytest.mark.parametrize("namespace", [None, "shared"])
def test_actors_and_their_names_need_no_head(cluster, namespace):
    """Only giving out a shared name does, and moving its actor to another node."""
    options = dict(name="headless", namespace=namespace, max_restarts=1, **cluster.nodes[0].pin)
    actor = start(Log, **(options if namespace else {}))
    assert get(actor.add.remote("before")) == 1
    cluster.head.kill()
    actor = actor if namespace else start(Log, **options)
    pid = get(run(lambda: get(tenure.get_actor("headless", namespace).pid.remote())))
    os.kill(pid, signal.SIGKILL)
    await_restart(actor, pid)


def test_tasks_go_round_actors_that_hold_a_whole_node(cluster):
    holders = [start(Log, num_cpus=1, **cluster.nodes[0].pin) for _ in range(4)]
    refs = [run(time.sleep, 0.001) for _ in range(200)]
    get([holder.pid.remote() for holder in holders])
    get(refs + [run(time.sleep, 0.001) for _ in range(200)])


def test_a_burst_of_actors_can_take_every_cpu():
    for _ in range(2):
        actors = [start(Log, num_cpus=1) for _ in range(8)]
        assert len(set(get([actor.pid.remote() for actor in actors]))) == 8


def test_a_call_runs_code_that_its_driver_loaded_after_the_actor_began(tmp_path, monkeypatch):
    actor = start(Log)
    get(actor.pid.remote())
    (tmp_path / "latecomer.py").write_text("def answer():\n    return 42\n")
    monkeypatch.syspath_prepend(tmp_path)
    assert get(actor.call.remote(__import__("latecomer").answer)) == 42


def test_an_argument_brings_its_classes_and_globals_as_they_are_at_the_call(cluster):
    script = """
        BUMP = BASE = 1
        class Model:
            scale = 1
            def __call__(self):
                return 10 * self.scale + BUMP
        @ray.remote
        class Pricer:
            count = 0
            def call(self, function):
                type(self).count += 1
                return function()
            def reset(self):
                global BASE
                BASE = 0
            def own(self):
                return f"{BASE},{self.count}"
        pricer = Pricer.remote()
        for BUMP in 1, 2:
            Model.scale = BUMP
            for function in Model(), ray.put(Model()), lambda: BUMP:
                say(ray.get(pricer.call.remote(function)))
        BASE = 2
        try:
            say(ray.get(pricer.call.remote(lambda: BASE)))
        except ray.exceptions.StateError:
            say("refused")
        say(ray.get(pricer.own.remote()))
    """
    assert other_driver(cluster, script) == ["11", "11", "1", "22", "22", "2", "refused", "1,6"]


def test_a_module_that_differs_fails_every_call_even_if_that_is_caught(cluster, tmp_path):
    (tmp_path / "late.py").write_text("TABLE = {'a': 1}")
    script = f"""
        import sys
        sys.path.insert(0, {str(tmp_path)!r})
        import late
        late.TABLE["a"] = 5
        @ray.remote
        class Reader:
            def read(self, name):
                try:
                    return __import__(name).TABLE["a"]
                except Exception:
                    return "fallback"
        reader = Reader.remote()
        for _ in range(2):
            try:
                say(ray.get(reader.read.remote("late")))
            except ray.exceptions.StateError:
                say("refused")
    """
    assert other_driver(cluster, script) == ["refused"] * 2


def test_an_actors_threads_have_its_creators_options():
    with decimal.localcontext(prec=3), np.errstate(divide="raise"):
        actor = start(Log, max_concurrency=2)
    look = actor.call.remote(lambda: (decimal.getcontext().prec, np.geterr()["divide"]))
    assert get(look) == (3, "raise")


def test_a_method_that_was_called_does_not_keep_its_ended_session(script):
    program = """
        import gc, psutil, tenure

        def use_an_actor(name):
            tenure.init(num_cpus=1)
            tenure.get(tenure.remote(type(name, (), {})).remote().__ray_ready__.remote())
            tenure.shutdown()
            gc.collect()
            return psutil.Process().memory_info().vms >> 40

        terabytes = [use_an_actor(name) for name in "ABC"]
        assert terabytes[0] == terabytes[-1], terabytes
    """
    script(program).succeed()
