"""`submit`, `kill`, `wait`, `drain` and `runs --prune` run together while nodes fail.

Their exit codes are judged against what the scripts did, and against what is left in their runs.
"""

import contextlib
import random
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from cluster import program

from support.processes import Program, command
from support.scenes.operators import ask
from support.scenes.operators import office as office

SCRIPT = """
    import logging, pathlib, sys, time, tenure
    try:
        tenure.init(resume=True)
        tenure.get(tenure.checkpoint("first", tenure.put, 1))
        time.sleep(float(sys.argv[1]))
        tenure.put(2)
        pathlib.Path(sys.argv[2]).touch()
    except tenure.exceptions.JobKilledError:
        logging.exception("It exits with 0 even so.")
"""


def follow_jobs(office, desk, until):
    """Returns each job's name, whether a kill succeeded, and the status of `wait`. Desk 0's runs are pruned."""
    dice, record = random.Random(f"1 {desk}"), []
    script = str(office.write(f"desk{desk}/job.py", SCRIPT))
    while time.monotonic() < until:
        name = f"desk{desk}-{len(record)}"
        run = f"--run={office.root}/{'kept' if desk else 'pruned'}/{name}"
        submitted = command("submit", run, script, str(dice.uniform(0, 2)), f"{office.root}/{name}.finished")
        if submitted.returncode:
            record.append((name, False, None))
            continue
        waiting = Program(
            [program("tenure"), "wait", job := submitted.stdout.strip(), run], office.root / name
        )
        time.sleep(dice.uniform(0, 2.5))
        is_killed = dice.random() < 0.6 and command("kill", job).returncode == 0
        record.append((name, is_killed, waiting.process.wait(120)))
        print(record[-1], waiting.output)
    return record


def disturb(office, nodes, until):
    dice = random.Random("1")
    while time.monotonic() < until:
        time.sleep(dice.uniform(2, 5))
        node, fault = dice.choice(nodes), dice.choice(["pause", "kill", "drain"])
        if fault == "pause":
            node.pause()
            time.sleep(dice.choice([1, 4, 13]))
            node.resume()
            continue
        if fault == "kill":
            node.kill()
        else:
            with contextlib.suppress(AssertionError):  # It may have been declared dead during its last pause.
                office.drain(node)
                fault = "drained"
            assert node.process.wait(30) == 0 if fault == "drained" else node.kill() is None
        nodes[nodes.index(node)] = office.node()


def prune(office, until):
    while time.monotonic() < until:
        assert command("runs", "--prune", f"{office.root}/pruned").returncode == 0


@pytest.mark.cores(4)
def test_exit_codes_agree_with_what_happened(office):
    office.head(f"--history={office.root}/history")
    nodes, until = [office.node() for _ in range(3)], time.monotonic() + 45
    with ThreadPoolExecutor(6) as threads:
        others = threads.submit(disturb, office, nodes, until), threads.submit(prune, office, until)
        record = [
            it for jobs in threads.map(lambda desk: follow_jobs(office, desk, until), range(4)) for it in jobs
        ]
    for other in others:
        other.result()
    for name, is_killed, status in (it for it in record if it[2] is not None):
        # A kill that failed may yet have been recorded, as its error says.
        assert status == 137 if is_killed else status in (0, 137), name
        assert status or (office.root / f"{name}.finished").exists(), name
        if claims := sorted(office.root.glob(f"kept/{name}/launch-*")):
            assert (b'"is_end":true' in claims[-1].read_bytes()) == (status == 0), name
    assert {0, 137} <= {status for _, _, status in record}
    assert ask("jobs", "--past")["troubles"] == []
