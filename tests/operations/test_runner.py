"""The runner of `make test` reports every failure, and its queue gives no core to two cases at once."""

import select
import subprocess
import sys
from pathlib import Path

import pytest

from runner import durations
from runner.__main__ import divide, everything
from runner.plugin import UNRECORDED_S, position, taking_cores
from runner.report import report
from runner.stages import Stage, run_stages

MAKEFILE = """
good: ; echo "test result: ok. 7 passed; 0 failed;"
bad: ; echo "test a::b ... FAILED"; echo "test result: FAILED. 2 passed; 1 failed;"; false
silent: ; @false
later: ; touch later.ran
dependent: ; touch dependent.ran
cases: ; cp cases.junit cases.xml; false
"""
JUNIT = """<testsuite>
<testcase classname="file" name="test_a[1]" time="40.5"/><testcase classname="file" name="test_a[2]" time="1"/>
<testcase classname="file" name="test_b" time="2"><failure message="wrong"/></testcase>
<testcase classname="file" name="test_c" time="0"><skipped/></testcase>
</testsuite>"""


@pytest.fixture
def folder(tmp_path, monkeypatch):
    (tmp_path / "Makefile").write_text(MAKEFILE)
    (tmp_path / "cases.junit").write_text(JUNIT)
    monkeypatch.chdir(tmp_path)
    monkeypatch.delenv("MAKEFLAGS", raising=False)
    return tmp_path


@pytest.mark.parametrize("at_once", [1, 6])
def test_a_failed_stage_stops_only_the_stages_that_need_it(folder, capsys, at_once):
    stages = [Stage(it) for it in ["good", "bad", "silent", "cases"]]
    stages += [Stage("later", after=["bad"]), Stage("dependent", needs=["bad"])]
    assert not report(run_stages(stages, folder, at_once))
    assert [it.name for it in folder.glob("*.ran")] == ["later.ran"]
    failures = capsys.readouterr().out.partition("===== Failures\n")[2].splitlines()
    assert [it.partition(":")[0] for it in failures[:4]] == ["bad", "silent", "cases", "dependent"]
    assert "a::b" in failures[0] and "file::test_b: wrong" in failures[2]
    assert failures[-1] == "12 passed, 4 failed"


def test_a_run_with_no_failed_stage_passes(folder, capsys):
    assert report(run_stages([Stage("good"), Stage("later", needs=["good"])], folder, 2))
    assert capsys.readouterr().out.endswith("\n8 passed, 0 failed\n")


@pytest.mark.parametrize("count", [1, 2, 15, 16, 32, 128])
def test_stages_that_measure_time_have_cores_on_any_machine(count):
    cores = list(range(count))
    shares = divide(cores)
    assert all(shares)
    assert shares == (cores, cores, cores) or sorted(core for it in shares for core in it) == cores
    earlier = set()
    for stage in everything(["3.12"], cores):
        assert {*stage.needs, *stage.after} <= earlier
        earlier.add(stage.target)


def test_long_cases_come_first_and_unrecorded_ones_before_short_ones(folder):
    assert durations.measure([folder / "cases.junit"]) == {"test_a": 40, "test_b": 2, "test_c": 0}
    seconds = {"short": 1, "new": UNRECORDED_S, "longest": 200, "long": 40}
    assert sorted(seconds, key=lambda it: position(it, seconds[it])) == ["longest", "long", "new", "short"]


TAKER = """
import sys, pathlib
from runner.plugin import taking_cores
with taking_cores(pathlib.Path(sys.argv[1]), {0, 1, 2}, int(sys.argv[2])) as cores:
    print(*sorted(cores), flush=True)
    sys.stdin.read()
"""


def start_taker(path: Path, count: int) -> subprocess.Popen:
    command = [sys.executable, "-c", TAKER, path, str(count)]
    return subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)


def test_a_case_waits_for_its_cores_and_gets_those_of_a_killed_worker(tmp_path):
    with start_taker(tmp_path / "lock", 2) as holder:
        assert holder.stdout.readline() == "0 1\n"
        with taking_cores(tmp_path / "lock", {0, 1, 2}, 1) as cores:
            assert cores == {2}
        with start_taker(tmp_path / "lock", 8) as waiter:
            assert select.select([waiter.stdout], [], [], 2)[0] == []
            holder.kill()
            assert waiter.stdout.readline() == "0 1 2\n"
