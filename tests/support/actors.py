"""The actors that many tests use, and ways to wait for what becomes of them."""

import contextlib
import os
import signal
import subprocess
import sys
import textwrap
import time

import tenure as ray
from support import PATIENCE_S
from support.ray_cases import until
from support.tasks import get


def start(cls, *args, **options):
    """Starts `cls(*args)` as an actor."""
    return ray.remote(cls).options(**options).remote(*args)


def await_restart(actor, old_pid):
    """Returns the actor's new process id. Calls that are made during a restart may fail."""
    pids = [old_pid]

    def answers_from_another_process():
        with contextlib.suppress(ray.exceptions.RayActorError):
            pids.append(get(actor.pid.remote()))
        return pids[-1] != old_pid

    until(answers_from_another_process, "the actor to restart")
    return pids[-1]


def await_death(actor):
    def is_reported_dead():
        try:
            get(actor.pid.remote())
        except ray.exceptions.RayActorError as error:
            return isinstance(error, ray.exceptions.ActorDiedError)
        return False

    until(is_reported_dead, "calls to raise ActorDiedError")


def is_provisional(error):
    return "not confirmed" in str(error) or "still pending" in str(error)


def answer(source, read=get):
    """Reads on through provisional errors, as they advise."""
    deadline = time.monotonic() + PATIENCE_S
    while True:
        try:
            return read(source)
        except ray.exceptions.TenureError as error:
            if not is_provisional(error) or time.monotonic() > deadline:
                raise
        time.sleep(0.1)


def await_provisional_error(*handles):
    """Each is held up by a silent node for long enough that its readers are told."""
    for handle in handles:
        try:
            value = get(handle)
        except ray.exceptions.TenureError as error:
            assert is_provisional(error), error
        else:
            raise AssertionError(f"{value!r} was answered during the silence")


def is_named(name):
    try:
        ray.get_actor(name)
    except ValueError:
        return False
    return True


def crash():
    os.kill(os.getpid(), signal.SIGKILL)


def fail(message):
    raise LookupError(message)


def other_driver(cluster, script, **options):
    """Runs a script as a second driver, to its end, and returns the words that it passed to `say`."""
    preamble = f"""
        import tenure as ray
        ray.init({cluster.address!r}, **{options!r})
        def say(word): print("said", word, flush=True)
    """
    command = [sys.executable, "-c", textwrap.dedent(preamble) + textwrap.dedent(script)]
    output = subprocess.check_output(command, text=True, timeout=2 * PATIENCE_S)
    return [line.split()[1] for line in output.splitlines() if line.startswith("said ")]


class Log:
    """The actor of most cases: a list, and a way to run any function in its process."""

    def __init__(self, *entries):
        self.entries = list(entries)

    def add(self, entry):
        self.entries.append(entry)
        return len(self.entries)

    def read(self):
        return self.entries

    def pid(self):
        return os.getpid()

    def call(self, function, *args):
        return function(*args)


class Parent:
    """An actor that creates another, and so owns it."""

    def create(self, **options):
        self.child = start(Log, **options)
        return self.child

    def pid(self):
        return os.getpid()
