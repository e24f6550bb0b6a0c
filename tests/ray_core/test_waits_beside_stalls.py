"""A wait neither passes a task that has yet to run, nor fails for one that it does not need."""

import contextlib
import os
import pickle
import signal
import time

import tenure
from support.actors import Log, answer, start
from tenure.exceptions import OwnerLostError


@contextlib.contextmanager
def paused_lender(cluster, script, making="tenure.put(5)"):
    """The name of another job's handle, and a function that pauses its driver until the block ends."""
    lender = script(f"""
        import pickle, time, tenure
        tenure.init({cluster.address!r})
        print(pickle.dumps(handle := {making}).hex(), "lent")
        time.sleep(600)
    """)
    lender.wait_for_output("lent")
    try:
        yield bytes.fromhex(lender.stdout.split()[0]), lambda: os.kill(lender.process.pid, signal.SIGSTOP)
    finally:
        os.kill(lender.process.pid, signal.SIGCONT)


@tenure.remote
def note(trace, _input):
    return trace.note("ran")


def test_a_wait_that_another_task_can_meet_outlasts_a_stall(cluster, script, trace):
    cluster.start(1)
    with paused_lender(cluster, script) as (name, pause):
        five = pickle.loads(name)
        pause()
        stalled, slow = note.remote(trace, five), tenure.remote(time.sleep).remote(18)
        assert tenure.wait([stalled, slow]) == ([slow], [stalled])
    assert answer(stalled) == 1


def test_a_method_keeps_no_fallback_for_a_wait_on_a_stalled_task(cluster, script, trace):
    def count(parts):
        with contextlib.suppress(OwnerLostError):
            tenure.wait(parts)
        return trace.count("ran")

    cluster.start(1)
    log = start(Log)
    with paused_lender(cluster, script) as (name, pause):
        five = pickle.loads(name)
        pause()
        counted = log.call.remote(count, [note.remote(trace, five)])
        time.sleep(17)
    assert answer(counted) == 1


def test_a_wait_does_not_pass_a_running_task_whose_name_was_loaded_during_a_pause(cluster, script):
    cluster.start(1)
    with paused_lender(cluster, script, "tenure.remote(time.sleep).remote(600)") as (name, pause):
        pause()
        sleeping = pickle.loads(name)
    time.sleep(3)
    with contextlib.suppress(OwnerLostError):
        assert tenure.wait([sleeping], timeout=2) == ([], [sleeping])
