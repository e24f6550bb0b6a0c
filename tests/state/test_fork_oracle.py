"""Each call of a random program gives what a fork of its caller gives, or raises `StateError`."""

import json
import os
import subprocess
import sys
from pathlib import Path

import pytest

import support

SOURCES = Path(support.__path__[0]) / "fork_oracle"
CALL_COUNTS = {
    "tasks": 150,
    "tasks_with_caches": 150,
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

PLACES = "script", "module"
"""Where the variables are."""


def compare_with_forks(folder, place, interface, seed, count):
    steps, program = ((SOURCES / name).read_text() for name in ("steps.py", "program.py"))
    if interface == "tasks_with_caches":
        steps += (SOURCES / "cached_steps.py").read_text()
    if place == "module":
        (folder / "steps.py").write_text(steps)
        steps = "from steps import *\n"
    (folder / "job.py").write_text(steps + program)
    command = [sys.executable, "job.py", interface, str(seed), str(count)]
    run = subprocess.run(command, cwd=folder, capture_output=True, text=True)
    if run.returncode != 0:
        raise RuntimeError(run.stderr)
    findings = json.loads(run.stdout.splitlines()[-1])
    verdicts = findings["verdicts"]
    print(verdicts)
    assert not findings["differences"], "\n".join([str(verdicts), *findings["differences"][:8]])
    assert verdicts["right"] >= count / 2, "To refuse most calls is not to agree with the forks."


@pytest.mark.timeout(600)
@pytest.mark.parametrize("place", PLACES)
@pytest.mark.parametrize("interface", CALL_COUNTS)
def test_calls_agree_with_forks(tmp_path, place, interface):
    compare_with_forks(tmp_path, place, interface, 1, CALL_COUNTS[interface])


@pytest.mark.lengthy
@pytest.mark.timeout(3600)
@pytest.mark.parametrize("place", PLACES)
@pytest.mark.parametrize("interface", CALL_COUNTS)
def test_many_calls_agree_with_forks(tmp_path, place, interface):
    """Together, the cases make `LONG_CALL_COUNT` calls."""
    count = -(-LONG_CALL_COUNT * CALL_COUNTS[interface] // (2 * sum(CALL_COUNTS.values())))
    compare_with_forks(tmp_path, place, interface, int(os.environ.get("FORK_ORACLE_SEED", "2")), count)
