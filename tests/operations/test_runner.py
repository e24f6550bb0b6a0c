"""The runner of `make test` reports every failure, runs the cases that it should, and does not overload the machine."""

import select
import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace

import pytest

from runner import durations
from runner.__main__ import everything, only_failed
from runner.cpu_time import counting_cpu
from runner.report import report
from runner.selection import in_order
from runner.stages import Stage, run_stages
from support.processes import MARK, is_running, new_mark

MAKEFILE = """
good: ; echo "test result: ok. 7 passed; 0 failed;"
bad: ; echo "test a::b ... FAILED"; echo "test result: FAILED. 2 passed; 1 failed;"; false
silent: ; @false
later: ; touch later.ran
dependent: ; touch dependent.ran
cases: ; cp cases.junit cases.xml; echo file.py::test_b > cases.failed; false
"""
JUNIT = """<testsuite>
<testcase classname="file" name="test_a[1]" time="40.5"><properties><property name="cpu_s" value="3"/></properties></testcase>
<testcase classname="file" name="test_a[2]" time="1"><properties><property name="cpu_s" value="0.5"/></properties></testcase>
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


def test_a_run_with_no_failed_stage_passes(folder, capsys, monkeypatch):
    monkeypatch.setattr("runner.stages.LOCK_FILE", folder / "lock")
    assert report(run_stages([Stage("good"), Stage("later", needs=["good"], reserved=1)], folder, 2))
    assert capsys.readouterr().out.endswith("\n8 passed, 0 failed\n")


@pytest.mark.parametrize("count", [1, 2, 15, 16, 32, 128])
def test_a_stage_waits_only_for_earlier_ones_on_any_machine(count):
    cores = list(range(count))
    earlier = set()
    for stage in everything(["3.12"], cores):
        assert {*stage.needs, *stage.after} <= earlier
        earlier.add(stage.target)


def test_a_second_run_has_the_failed_stages_and_what_they_need(folder, capsys):
    stages = [Stage("good"), Stage("later"), Stage("cases", needs=["good"], after=["later"])]
    run_stages(stages, folder, 1)
    assert "FAILED  cases                 file.py::test_b\n" in capsys.readouterr().out
    assert only_failed(stages, folder) == [Stage("good"), Stage("cases", needs=["good"])]


def test_the_record_has_a_tests_longest_case_and_the_cpu_of_all(folder):
    assert durations.measure([folder / "cases.junit"]) == {
        "test_a": (40, 3.5),
        "test_b": (2, 0),
        "test_c": (0, 0),
    }


def test_the_longest_cases_start_first_on_a_worker_each_and_no_long_one_is_left_for_the_end():
    lengths = [*[1] * 100, *[60] * 20, 200, 300]
    cases = [
        SimpleNamespace(name=f"test_{number}", seconds=seconds) for number, seconds in enumerate(lengths)
    ]
    ordered = in_order(cases, lambda case: case.seconds, workers=2)
    assert sorted(map(id, ordered)) == sorted(map(id, cases))
    assert [case.seconds for case in ordered[:4]] == [300, 1, 200, 1]
    assert {case.seconds for case in ordered[-30:]} == {1}


SUITE = """
import pytest

@pytest.mark.matrix
@pytest.mark.parametrize("number", [*range(60), pytest.param(60, marks=pytest.mark.xfail)])
def test_matrix(number):
    assert number not in (7, 60)

@pytest.mark.parametrize("number", range(30))
def test_listed(number): ...

@pytest.mark.skipif(False, reason='it needs one of the Pythons')
def test_single(): ...
"""
ON_VERSION = """
import sys, types, pytest, runner.plugin
runner.plugin.sys = types.SimpleNamespace(version_info=types.SimpleNamespace(minor=int(sys.argv[1])))
runner.plugin.LOCK_FILE = runner.plugin.Path("lock")
pytest.main(["-v", "-p", "no:cacheprovider", *sys.argv[2:]], plugins=[runner.plugin])
"""


def cases_run(folder, *options, minor=11) -> set[str]:
    (folder / "test_suite.py").write_text(SUITE)
    output = subprocess.check_output([sys.executable, "-c", ON_VERSION, str(minor), *options], text=True)
    return {
        line.split()[0].partition("::")[2]
        for line in output.splitlines()
        if line.startswith("test_suite.py::")
    }


def test_the_samples_of_three_pythons_have_every_case_and_each_has_the_expected_failures(folder):
    whole = cases_run(folder)
    samples = [cases_run(folder, "--sample=all", minor=minor) for minor in (12, 13, 14)]
    assert len(whole) == 92 and set.union(*samples) == whole
    for sample in samples:
        assert len(sample) < len(whole) / 2
        assert {"test_matrix[60]", "test_single"} <= sample
    left_out = whole - cases_run(folder, "--sample=matrices")
    assert {durations.function_of(case) for case in left_out} == {"test_matrix"}


def test_only_the_listed_failures_run_again(folder):
    cases_run(folder, "--list-failures=failed")
    assert cases_run(folder, "--only=failed", "--sample=all") == {"test_matrix[7]"}


def test_an_id_that_a_thread_or_another_runners_child_has_taken_is_not_running():
    with ThreadPoolExecutor(1) as pool:
        assert not is_running(pool.submit(threading.get_native_id).result())
    for mark, is_ours in [({}, True), ({MARK: new_mark()}, True), ({MARK: "1-another"}, False)]:
        with subprocess.Popen(
            ["cat"], stdin=subprocess.PIPE, stdout=subprocess.PIPE, env=mark, bufsize=0
        ) as child:
            assert child.stdin.write(b"x") and child.stdout.read(1)
            assert is_running(child.pid) == is_ours
        assert not is_running(child.pid)


def test_the_cpu_of_a_grandchild_that_nobody_waits_for_is_counted():
    burn = "import os, time\nif os.fork() == 0:\n    while time.process_time() < 0.5: pass"
    with counting_cpu() as cpu_s:
        subprocess.run([sys.executable, "-c", burn], capture_output=True, check=True)
        if not cpu_s():
            pytest.skip("The kernel does not allow the counter.")
        assert cpu_s() > 0.4


CASE = """
import os, pathlib, sys, time
from runner import admission
lock, idle_cores, way = pathlib.Path(sys.argv[1]), float(sys.argv[2]), sys.argv[3]
admission.idle_s_since_boot = lambda cores: time.monotonic() * idle_cores
os.sched_setaffinity = lambda pid, cores: print(*sorted(cores), flush=True)
with getattr(admission, way)(lock, {0, 1, 2, 3}, int(sys.argv[4])):
    print("started", flush=True)
    sys.stdin.read()
"""


@pytest.fixture
def start_case(tmp_path, monkeypatch):
    """A case on a machine with four cores, of which it is told that so many are idle."""
    monkeypatch.delenv("SPARE_CORES", raising=False)

    def start(idle_cores=0, way="sharing_cores", count=0) -> subprocess.Popen:
        command = [sys.executable, "-c", CASE, tmp_path / "lock", str(idle_cores), way, str(count)]
        return subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)

    return start


def is_waiting(case: subprocess.Popen) -> bool:
    return select.select([case.stdout], [], [], 3)[0] == []


def test_on_a_busy_machine_a_case_waits_for_a_slot_and_gets_that_of_a_killed_worker(start_case):
    first, second = start_case(), start_case()
    assert first.stdout.readline() == second.stdout.readline() == "started\n"
    sharing = start_case(idle_cores=3)
    assert sharing.stdout.readline() == "started\n"
    waiting = start_case(idle_cores=1)
    assert is_waiting(waiting)
    first.kill()
    assert waiting.stdout.readline() == "started\n"


def test_no_case_starts_on_the_idle_cores_that_another_has_reserved(start_case):
    holder = start_case(count=2)
    assert holder.stdout.readline() == "started\n"
    assert is_waiting(start_case(idle_cores=3))


def test_pinned_cases_share_no_core(start_case):
    first = start_case(way="pinned_to_cores", count=3)
    assert first.stdout.readline() == "0 1 2\n"
    second = start_case(way="pinned_to_cores", count=1)
    assert second.stdout.readline() == "3\n"
    whole = start_case(way="pinned_to_cores", count=8)
    assert is_waiting(whole)
    first.kill(), second.kill()
    assert whole.stdout.readline() == "0 1 2 3\n"
