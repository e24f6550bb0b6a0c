"""`tenure tasks` and `tenure stack`, and what a driver sees of a task that is still running."""

import json
import time

import pytest

import tenure
from support.looking import ask, fetch, say
from support.processes import command
from support.tasks import echo, gated, get
from support.trace import eventually


def calls(cluster, kind: str, *flags: str) -> list[tuple]:
    return [(it["name"], it["arguments"], it["reason"]) for it in ask(cluster, "tasks", kind, *flags)[kind]]


def test_each_waiting_task_has_its_reason(cluster, trace):
    cluster.start(cpus=1)
    running = gated.remote(trace, "gate", value=1.5)
    trace.wait_for("gate")
    waiting = [
        echo.options(name="after").remote(running),
        echo.options(name="licensed", resources={"licence": 1}).remote(None),
        echo.options(name="crowded").remote(b"abc"),
    ]
    lists = eventually(lambda: len((it := ask(cluster, "tasks"))["waiting"]) == 3 and it, "all to be listed")
    assert [task["id"] for task in lists["waiting"]] == [ref.hex() for ref in waiting]
    after, licensed, crowded = ((task["arguments"], task["reason"]) for task in lists["waiting"])
    assert after == ("<handle>", f"waits for its input {running.hex()}")
    assert licensed[0] == "None" and "licence=1. No live node does" in licensed[1]
    assert crowded[0] == "<3 bytes>" and ("CPU=1 to be free" in crowded[1] or "its turn" in crowded[1])
    [task] = lists["running"]
    assert task["id"] == running.hex() and task["arguments"].endswith(", 'gate', value=1.5")


def test_the_slowest_runs_outlast_a_flood_of_fast_ones(cluster):
    cluster.start(2)
    nap = tenure.remote(time.sleep)
    get([nap.remote(3), *(nap.remote(0.002) for _ in range(500))])
    assert calls(cluster, "slowest", "-n1") == [("sleep", "3", None)]
    assert calls(cluster, "slowest", "--task=other") == []


def test_a_failure_names_its_trade_but_only_to_those_who_have_the_secret(cluster, script, tmp_path):
    cluster.start()
    source = """
        import dataclasses, datetime, os, numpy, tenure

        @dataclasses.dataclass
        class Trade:
            id: str
            matures: datetime.date

        class Effect:
            def __reduce__(self):
                return os.mkdir, (os.environ["MADE"],)

        @tenure.remote
        def price(trade, *more, book):
            raise KeyError("no curve")

        trade = Trade("SECRET-17", datetime.date(2031, 3, 1))
        bad = price.remote(trade, numpy.ones(3), {"fx": [1, 2]}, Effect(), book="\\x1b[2Jrates")
        dependents = [tenure.remote(abs).remote(bad) for _ in range(1000)]
        large = price.remote(18, list(range(20_000)), book="x" * 1000)
        tenure.wait([*dependents, large], num_returns=1001)
        print("ready")
        __import__("time").sleep(600)
    """
    script(source, TENURE_ADDRESS=cluster.address, MADE=str(tmp_path / "made")).wait_for_output("ready")
    (tmp_path / "made").rmdir()

    *roots, (_, _, consequence) = calls(cluster, "failed", "-n3")
    large, small = sorted(arguments for _, arguments, _ in roots)
    assert small.startswith(
        "Trade(id='SECRET-17', matures=datetime.date(2031, 3, 1)), <ndarray>, {'fx': [1, 2]}, mk"
    )
    assert large == f"18, <object>, book='{'x' * 60}...'"
    assert all("raised KeyError: 'no curve'" in reason for reason in [consequence, *(it[2] for it in roots)])
    assert "\x1b" not in say(cluster, "tasks")
    assert not (tmp_path / "made").exists(), "describing an argument ran its code"
    page = fetch(tenure.dashboard_url() + "api/tasks?list=failed")[1]
    assert len(json.loads(page)["failed"]) == 50 and "SECRET" not in page and "arguments" not in page


def test_the_stack_of_a_task_that_is_stuck_with_the_gil(cluster, trace):
    def solve():
        import ctypes

        trace.note("stuck")
        ctypes.PyDLL(None).sleep(600)

    cluster.start()
    stuck = tenure.remote(lambda: solve()).options(name="calibrate").remote()
    trace.wait_for("stuck")
    for task in ("calibrate", stuck.hex()):
        assert f"solve ({__file__}:" in say(cluster, "stack", task)
    assert tenure.wait([stuck], timeout=0)[0] == [], "looking interrupted its system call"
    refusal = command("stack", "nobody", f"--address={cluster.address}")
    assert refusal.returncode == 1 and "no running task" in refusal.stderr


@pytest.mark.parametrize("write", ["sys.stderr.write(text)", "os.write(2, text.encode())"])
def test_a_progress_line_shows_before_it_is_ended(script, trace, write):
    driver = script(f"""
        import os, pathlib, sys, tenure
        from support.trace import Trace

        @tenure.remote
        def simulate():
            for gate, text in [("half", "\\r10% done\\r50% done"), ("most", "\\r90% done\\r")]:
                {write}
                Trace(pathlib.Path({str(trace.folder)!r})).stop_at(gate)

        tenure.get(simulate.remote())
    """)
    driver.wait_for_output(") 50% done\n")
    trace.open("half")
    driver.wait_for_output(") 90% done\n")
    trace.open("most")
    driver.succeed()
    assert "10%" not in driver.stderr


def test_tasks_log_at_the_drivers_level_and_may_still_configure_their_own(script, tmp_path):
    driver = script(f"""
        import logging, tenure
        logging.basicConfig(level=logging.INFO)

        @tenure.remote
        def price():
            logging.getLogger("desk").info("shown")
            logging.getLogger("desk").debug("hidden")
            logging.basicConfig(filename={str(tmp_path / "own.log")!r}, level=logging.DEBUG)
            logging.getLogger("desk").debug("filed")

        tenure.get(price.remote())
    """)
    driver.succeed()
    assert driver.stderr.count("shown") == 1 and "hidden" not in driver.stderr
    assert "filed" in (tmp_path / "own.log").read_text()
