"""Any change to a random graph of objects changes a digest and is seen by the check, and nothing else does."""

import os
import subprocess
import sys
from pathlib import Path

import pytest

import support
from support.scenes.other_pythons import environment_of

FUZZER = Path(support.__path__[0]) / "graph_fuzzer.py"


@pytest.fixture(params=["this", "3.12", "3.13", "3.14"])
def python(request, tmp_path):
    return sys.executable if request.param == "this" else environment_of(request.param, tmp_path / "venv")


def fuzz(python, *arguments, hash_seed=0):
    environment = os.environ | {"PYTHONHASHSEED": str(hash_seed)}
    command = [python, "-P", FUZZER, *map(str, arguments)]
    run = subprocess.run(command, env=environment, capture_output=True, text=True, timeout=280)
    assert run.returncode == 0, run.stderr
    return run.stdout.splitlines()


@pytest.mark.parametrize("first_seed", [0, 150])
@pytest.mark.parametrize("watches_pages", ["never", "1"])
@pytest.mark.matrix
def test_every_change_and_only_a_change_makes_a_difference(python, first_seed, watches_pages, monkeypatch):
    monkeypatch.setenv("TENURE_WATCH_PAGES", watches_pages)
    [real_changes] = fuzz(python, "changes", first_seed, 150)
    assert int(real_changes) > 1000


def test_a_keeper_hides_no_change(monkeypatch):
    monkeypatch.setenv("TENURE_WATCH_PAGES", "fork")
    [real_changes] = fuzz(sys.executable, "changes", 300, 15)
    assert int(real_changes) > 50


def test_two_builds_of_one_graph_agree_under_different_hash_seeds(python):
    first, second = (fuzz(python, "digests", 0, 600, hash_seed=it) for it in (1, 2))
    assert len(first) > 5000
    assert first == second
