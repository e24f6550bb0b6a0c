"""Each call of a random program gives what a fork of its caller gives, or raises `StateError`."""

import json
import subprocess
import sys
from pathlib import Path

import pytest

import support

SOURCES = Path(support.__path__[0]) / "fork_oracle"
CALL_COUNTS = {
    "tasks": 150,
    "batches": 40,
    "per_worker_objects": 60,
    "actors": 80,
    "executors": 40,
    "executors_maps": 20,
    "executors_of_one_process": 40,
    "joblib_calls": 20,
    "dask_graphs": 12,
}
LONG_CALL_COUNT = 20_000

OPEN_CASES = {"test_an_argument_shares_an_object_with_a_module_as_in_a_fork": "draws-1"}

LEFT_OUT = {"script": [], "module": ["Holder"]}
"""By where the variables are. A module's `Holder` has a test of its own, so that it hides no other bug."""


def compare_with_forks(folder, place, interface, seed, count, left_out):
    steps, program = ((SOURCES / name).read_text() for name in ("steps.py", "program.py"))
    if place == "module":
        (folder / "steps.py").write_text(steps)
        steps = "from steps import *\n"
    (folder / "job.py").write_text(steps + program)
    command = [sys.executable, "job.py", interface, str(seed), str(count), *left_out]
    run = subprocess.run(command, cwd=folder, capture_output=True, text=True)
    if run.returncode != 0:
        raise RuntimeError(run.stderr)
    findings = json.loads(run.stdout.splitlines()[-1])
    verdicts = findings["verdicts"]
    print(verdicts)
    assert not findings["differences"], "\n".join([str(verdicts), *findings["differences"][:8]])
    assert verdicts["right"] >= count / 2, "To refuse most calls is not to agree with the forks."


@pytest.mark.timeout(600)
@pytest.mark.parametrize("place", LEFT_OUT)
@pytest.mark.parametrize("interface", CALL_COUNTS)
def test_calls_agree_with_forks(tmp_path, place, interface):
    compare_with_forks(tmp_path, place, interface, 1, CALL_COUNTS[interface], LEFT_OUT[place])


@pytest.mark.lengthy
@pytest.mark.timeout(3600)
@pytest.mark.parametrize("place", LEFT_OUT)
@pytest.mark.parametrize("interface", CALL_COUNTS)
def test_many_calls_agree_with_forks(tmp_path, place, interface):
    """Together, the cases make `LONG_CALL_COUNT` calls."""
    count = -(-LONG_CALL_COUNT * CALL_COUNTS[interface] // (2 * sum(CALL_COUNTS.values())))
    compare_with_forks(tmp_path, place, interface, 2, count, LEFT_OUT[place])


@pytest.mark.timeout(600)
def test_an_argument_shares_an_object_with_a_module_as_in_a_fork(tmp_path):
    compare_with_forks(tmp_path, "module", "tasks", 1, 40, left_out=[])
