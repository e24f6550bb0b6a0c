"""Runs that the last release saved, and runs that an operator has copied."""

import json
import shutil
import sys
from pathlib import Path

import pytest

from support.processes import Program, command
from support.scenes.operators import office as office


@pytest.mark.parametrize("kind", ["day", "shock", "control"])
def test_a_half_saved_run_of_format_1_gives_all_desks_one_input(tmp_path, kind):
    sample = Path(__file__).with_name("samples") / "format-1-imports-and-caches"
    copy = shutil.copytree(sample, tmp_path / "copy")
    (copy / "market.txt").rename(copy / "market.py")
    launch = Program(
        [sys.executable, copy / "script.txt"], tmp_path / "launch", KINDS=kind, DESKS="ab", DAY="Tuesday"
    )
    if not (kind == "day" and launch.exit_code() == 1 and "market.TODAY" in launch.stderr):
        assert len(set(json.loads(launch.succeed()))) == 1


@pytest.mark.parametrize("backup", ["checked", "control"])
def test_a_job_keeps_its_status_after_its_backup_has_been_checked(office, backup):
    office.head()
    office.node()
    job = office.submit("desk/risk.py", "", f"--run={office.root}/run")
    command("wait", job).check_returncode()
    copy = shutil.copytree(office.root / "run", office.root / "copy")
    if backup == "checked":
        command("wait", job, f"--run={copy}").check_returncode()
    shutil.rmtree(copy)
    assert (done := command("wait", job)).returncode == 0, done.stderr


def test_a_run_of_format_1_takes_no_seed_twice(tmp_path):
    copy = shutil.copytree(Path(__file__).with_name("samples") / "format-1-seeds", tmp_path / "copy")
    argv = [sys.executable, copy / "script.txt"]
    assert Program(argv, tmp_path / "first", NAMES="abc").succeed() == "[1, 2, 3]\n"
    assert Program(argv, tmp_path / "second", NAMES="abc").succeed() == "[1, 2, 3]\n"


FIRST_STEPS = {
    "valuation_date": "2026-05-05 2026-05-05 2026-05-05",
    "environment": "rates rates rates",
    "calibrated_model": "5 5 5",
    "cleaned_frame": "6.0 6.0 6.0",
    "seed": "874 664 249",
    "in_a_later_call": "0 1 1",
}


@pytest.mark.parametrize("kind", FIRST_STEPS)
def test_an_upgraded_run_has_what_its_first_checkpoint_had_set(tmp_path, kind):
    copy = shutil.copytree(Path(__file__).with_name("samples") / "format-1-first-steps", tmp_path / "copy")
    launch = Program([sys.executable, copy / "script.txt"], tmp_path / "launch", KIND=kind, NAMES="abc")
    assert launch.succeed().strip() == FIRST_STEPS[kind]
