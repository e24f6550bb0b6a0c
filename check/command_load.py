"""Operators who submit, kill and wait for jobs, prune their runs and drain nodes, while members fail."""

import itertools
import random
import secrets
import subprocess
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress

import psutil
from cluster import program
from faults import HERE, NODES, Stage
from record import log, scratch


def order(stage: Stage, key: str, verb: str, *arguments: str) -> str:
    line = ["timeout", "150", program("tenure"), verb, f"--address={stage.address}", *arguments]
    began, done = time.monotonic(), subprocess.run(line, capture_output=True, text=True, check=False)
    log("order", key=key, verb=verb, began=began, code=done.returncode, text=done.stderr[-400:])
    return done.stdout.strip()


def run_errands(stage: Stage, name: str, chance: random.Random, is_over: threading.Event) -> None:
    for key in (
        f"{name}-{it}" for it in itertools.takewhile(lambda _: not is_over.wait(1), itertools.count())
    ):
        script = str(HERE / "errand.py"), key, chance.choice("003"), chance.choice("1369")
        if job := order(stage, key, "submit", run := f"--run={scratch('errands')}/{key}", *script):
            if chance.random() < 0.4:
                time.sleep(chance.uniform(0, 8))
                order(stage, key, "kill", job, run)
            order(stage, key, "wait", job, run)


def prune(stage: Stage, is_over: threading.Event) -> None:
    while not is_over.wait(2):
        order(stage, "", "runs", "--prune", str(scratch("errands")))


@contextmanager
def operators(stage: Stage) -> Iterator[None]:
    scratch("errands").mkdir()
    is_over = threading.Event()
    with ThreadPoolExecutor() as pool:
        chances = {name: random.Random(stage.random.random()) for name in "abc"}
        shifts = [pool.submit(run_errands, stage, *it, is_over) for it in chances.items()]
        shifts.append(pool.submit(prune, stage, is_over))
        try:
            yield
        finally:
            is_over.set()
    for shift in shifts:
        shift.result()


def drain(stage: Stage, kills_it: bool) -> None:
    """A node is drained, or is killed as that begins. It then starts again."""
    name, id = stage.random.choice(sorted(set(NODES) - stage.busy)), secrets.token_hex(4)
    machine = stage.machines[name]
    for row in (it for it in stage.status if it["alive"] and it["pid"] == machine.process.pid):
        log("fault", id=id, kind="kill" if kills_it else "term", on=[name], folder="same", spilled=0)
        killer = threading.Timer(0.2, machine.kill if kills_it else int)
        killer.start()
        order(stage, id, "drain", row["id"])
        killer.join()
        with suppress(psutil.TimeoutExpired):
            machine.process.wait(5)
        log("drained", key=id, code=machine.process.poll())
        machine.kill()
        machine.start()
        log("heal", id=id)
