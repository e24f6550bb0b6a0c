"""Drains and damage lose no line or count, and a drain says how it ended."""

import signal
import time

import pytest
from cluster import kill_all, program

from support.processes import Program, command
from support.scenes.operators import ask
from support.scenes.operators import office as office
from support.trace import eventually

# `tenure logs` leaves lines out


def check_the_log(printed):
    """Each line must be there, once and in order. A warning of a gap does not make up for one."""
    shown = [it["text"] for it in ask("logs", "--job=job.py", "-n", "100000")["lines"]]
    assert len(shown) == len(printed)
    assert shown == printed


def forget_all_but_the_history(office, head):
    kill_all([it for it in office.machines if it is not head])
    head.process.terminate()
    head.process.wait(30)
    office.head(f"--history={office.root}/history")


@pytest.mark.parametrize("case", ["drained", "control"])
def test_a_running_jobs_saved_lines_are_shown_after_their_node_has_left(office, case):
    office.head(f"--history={office.root}/history")
    node = office.node()
    driver = office.run("tenure.init()\ntenure.get(tenure.remote(lambda: print('a line')).remote())\npause()")
    driver.wait_for_output("a line")
    eventually(lambda: list(office.root.glob("history/logs/*/*.jsonl")), "the line to be saved")
    if case == "drained":
        office.drain(node)
    check_the_log(["a line"])


@pytest.mark.parametrize("case", ["drained", "control"])
def test_a_drain_loses_no_line_of_a_job_that_has_a_history(office, case):
    office.head(f"--history={office.root}/history")
    node = office.node()
    driver = office.run("""
        tenure.init()
        for number in range(100):
            tenure.get(tenure.remote(lambda it: print("line", it)).remote(number))
            time.sleep(0.2)
        print("printed")
        pause()
        """)
    driver.wait_for_output("printed")
    if case == "drained":
        office.drain(node)
    office.go_on()
    driver.succeed()
    time.sleep(3)
    check_the_log([f"line {it}" for it in range(100)])


@pytest.mark.parametrize("width", [1000, pytest.param(10, id="control")])
def test_the_history_keeps_20_mib_of_output(office, width):
    """That is within the 64 MiB that the history keeps, and the 24 MiB that `tenure logs` shows."""
    head = office.head(f"--history={office.root}/history")
    office.node()
    office.run(f"""
        tenure.init(log_to_driver=False)
        def report(part):
            for number in range(1000):
                print(part, number, "x" * {width})
        time.sleep(17)
        for part in range(20):
            tenure.get(tenure.remote(report).remote(part))
            time.sleep(0.2)
        """).succeed()
    time.sleep(4)
    forget_all_but_the_history(office, head)
    check_the_log([f"{part} {number} {'x' * width}" for part in range(20) for number in range(1000)])


@pytest.mark.parametrize("case", ["cut_short", "stray_file", "control"])
def test_a_damaged_file_of_a_saved_log_hides_no_other(office, case):
    head = office.head(f"--history={office.root}/history")
    office.node()
    driver = office.run("""
        tenure.init()
        say = tenure.remote(lambda it: print(it))
        tenure.get(say.remote("first line"))
        pause()
        tenure.get(say.remote("last line"))
        """)
    (first,) = eventually(lambda: list(office.root.glob("history/logs/*/*.jsonl")), "the first file")
    office.go_on()
    driver.succeed()
    eventually(lambda: len(list(first.parent.glob("*.jsonl"))) > 1, "the second file")
    forget_all_but_the_history(office, head)
    if case == "cut_short":
        first.write_bytes(first.read_bytes()[:-20])
    elif case == "stray_file":
        first.with_name(".DS_Store").write_bytes(b"\0\0\0\1Bud1")
    shown = command("logs", "--job=job.py")
    assert "last line" in shown.stdout, shown.stderr


# `tenure jobs` forgets what a drained node's workers had submitted


@pytest.mark.parametrize("case", ["drained", "control"])
def test_a_running_jobs_counts_do_not_fall(office, case):
    office.head()
    node = office.node()
    office.run("""
        tenure.init()
        leaf = tenure.remote(lambda it: it)
        print(tenure.get(tenure.remote(lambda: sum(tenure.get([leaf.remote(it) for it in range(100)]))).remote()))
        pause()
        """).wait_for_output("4950")
    time.sleep(3)
    if case == "drained":
        office.drain(node)
    (job,) = ask("jobs")["jobs"]
    assert job["tasks"]["succeeded"] == 101


# `tenure drain` succeeds though the node gave up


@pytest.mark.parametrize(
    "sent", [pytest.param(signal.SIGTERM, id="timed_out"), pytest.param(signal.SIGKILL, id="control")]
)
def test_a_drain_fails_if_its_node_stops_before_it_has_drained(office, sent):
    office.head()
    node = office.node("--drain-timeout=2")
    office.run("""
        tenure.init()
        (held,) = tenure.get(tenure.remote(lambda: [tenure.put(b"x" * 100_000)]).remote())
        print("holding")
        pause()
        """).wait_for_output("holding")
    (id,) = (it["id"] for it in ask("status")["nodes"] if it["pid"] == node.process.pid)
    drain = Program([program("tenure"), "drain", id], office.root / "drain")
    drain.wait_for_output("results that its workers own")
    node.process.send_signal(sent)
    assert node.process.wait(30) != 0
    assert drain.exit_code() != 0, drain.output
