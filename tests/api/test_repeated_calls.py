"""A driver repeats a call natively while nothing has changed. That takes few frames and system calls, and misses nothing."""

import collections
import shutil
import subprocess
import sys
import textwrap

import pytest

pytestmark = pytest.mark.by_version

START = """
import os, sys
import tenure

tenure.init(num_cpus=1)
RATE = [1]

@tenure.remote
def step(state, by=0):
    return state + by * RATE[0]

@tenure.remote
def call(function):
    return function()

@tenure.remote
class Desk:
    def echo(self, value):
        return value
    def call(self, function):
        return function()

def frames_of(submit):
    names = []
    sys.setprofile(lambda frame, event, _: event == "call" and names.append(frame.f_code.co_name))
    handle = submit()
    sys.setprofile(None)
    return names[1:], handle

def repeat(submit):
    \"""Until it has a shortcut. Returns its last handle.\"""
    for _ in range(2000):
        names, handle = frames_of(submit)
        if names in (["remote"], ["__getattr__", "__init__", "remote"]):
            return handle
    raise AssertionError(names)
"""


@pytest.fixture
def run(script):
    return lambda program: script(START + textwrap.dedent(program)).succeed(within_s=110)


def test_a_repeated_call_takes_one_python_frame_and_an_actors_takes_three(run):
    run("""
        desk, first = Desk.remote(), step.remote(1)
        assert tenure.get(repeat(lambda: step.remote(1))) == 1
        assert tenure.get(repeat(lambda: step.remote(first, by=2))) == 3
        assert tenure.get(repeat(lambda: desk.echo.remote("text"))) == "text"
        assert tenure.get(repeat(lambda: desk.echo.remote(first))) == 1
        other = step.options(max_retries=1)
        repeat(lambda: other.remote(1))
        assert frames_of(lambda it=step.options(max_retries=1): it.remote(1))[0] == ["remote"]
        """)


@pytest.mark.skipif(not shutil.which("strace"), reason="it needs strace")
def test_a_repeated_call_makes_one_system_call_of_its_own_and_an_actors_makes_none(tmp_path):
    (program := tmp_path / "job.py").write_text(
        START
        + textwrap.dedent("""
        desk = Desk.remote()
        for submit in lambda: step.remote(1), lambda: desk.echo.remote(1):
            tenure.get(repeat(submit))
            os.getsid(0)
            handles = [submit() for _ in range(1000)]
            os.getsid(0)
            assert tenure.get(handles) == [1] * 1000
        """)
    )
    subprocess.run(["strace", "-o", trace := tmp_path / "trace", sys.executable, program], check=True)
    *_, of_tasks, _, of_the_actor, _ = trace.read_text().split("getsid(0)")

    def counts(lines: str) -> dict[str, int]:
        # How often the loop must be woken, and memory found, depends on the machine's load.
        others = {"futex", "write", "sched_yield", "brk", "mmap", "munmap", "mremap", "mprotect", "madvise"}
        names = collections.Counter(it.partition("(")[0] for it in lines.splitlines()[1:])
        return {name: round(it / 1000) for name, it in names.items() if name not in others and it > 100}

    assert counts(of_tasks) == {"getcwd": 1}
    assert counts(of_the_actor) == {}


def test_a_call_of_another_shape_is_still_checked(run):
    run("""
        desk = Desk.remote()
        repeat(lambda: step.remote(1, by=1)), repeat(lambda: desk.echo.remote(value=1))
        for submit in lambda: step.remote(1, at=1), lambda: step.remote(), lambda: desk.echo.remote(other=1):
            try:
                submit()
            except TypeError:
                continue
            raise AssertionError("it was submitted")
        """)


def test_a_call_has_the_global_that_the_code_behind_its_handle_reads(run):
    run("""
        FEE = 1
        @tenure.remote
        def make():
            return lambda: FEE
        plain, made = tenure.put(int), repeat(lambda: make.remote())
        assert tenure.get(repeat(lambda: call.remote(plain))) == 0
        FEE = 2
        assert tenure.get(call.remote(made)) == 2
        assert tenure.get(repeat(lambda: call.remote(made))) == 2
        FEE = 3
        assert tenure.get(call.remote(made)) == 3
        """)


def test_an_actors_call_raises_once_the_code_behind_its_handle_is_out_of_date(run):
    run("""
        FEE, desk = 1, Desk.remote()
        stored = tenure.put(lambda: FEE)
        assert tenure.get(repeat(lambda: desk.call.remote(stored))) == 1
        FEE = 2
        try:
            tenure.get(desk.call.remote(stored))
        except tenure.exceptions.StateError:
            pass
        else:
            raise AssertionError("it has used the old value")
        """)


def test_the_records_of_results_stay_bounded_and_a_chain_stays_right(run):
    run("""
        from tenure._script_globals import puts
        puts._MOST_HANDLES, state, total = 50, step.remote(0), 0
        for count in range(1000):
            RATE[0] = count // 300
            state, total = step.remote(state, 1), total + RATE[0]
            assert len(puts._recent) <= 51
        assert tenure.get(state) == total
        """)


def test_a_shortcut_ends_with_its_session(run):
    run("""
        for _ in range(2):
            desk = Desk.remote()
            assert tenure.get([step.remote(1), desk.echo.remote(1)]) == [1, 1]
            repeat(lambda: step.remote(1)), repeat(lambda: desk.echo.remote(1))
            tenure.shutdown()
            tenure.init(num_cpus=1)
        """)


def test_a_workers_later_tasks_repeat_a_call_with_the_quick_check_which_still_notices_a_new_seed(run):
    run("""
        import random
        draw = tenure.remote(lambda: random.random())
        @tenure.remote
        def parent(seeds_again):
            names, _ = frames_of(child.remote)
            if seeds_again:
                random.seed(7)
                tenure.get(draw.remote())
            return "_check_and_submit" in names
        child = tenure.remote(num_cpus=0)(lambda: None)
        assert not all([tenure.get(parent.remote(False)) for _ in range(100)][-10:])
        try:
            tenure.get(parent.remote(True))
        except tenure.exceptions.StateError:
            sys.exit()
        raise AssertionError("it was not refused")
        """)


def test_a_call_is_repeated_with_any_number_of_64_bits_and_right_with_larger_ones(run):
    run("""
        desk = Desk.remote()
        for number in -(2**63), 2**63 - 1, 2**63, 2**64 - 1:
            assert tenure.get(repeat(lambda: step.remote(0, by=number))) == number
            assert tenure.get(repeat(lambda: desk.echo.remote(number))) == number
        for number in -(2**63) - 1, 2**64:
            assert tenure.get([step.remote(0, by=number), desk.echo.remote(number)]) == [number] * 2
        """)


def test_a_task_that_copies_a_small_input_from_the_store_wakes_no_other_thread(run):
    run("""
        import pathlib, time
        @tenure.remote
        def count_wakes(data):
            time.sleep(0.001)
            threads = pathlib.Path("/proc/self/task").iterdir()
            flushers = [it for it in threads if (it / "comm").read_text() == "tenure-flush\\n"]
            return sum(int((it / "status").read_text().split()[-3]) for it in flushers)
        data = tenure.put(bytes(8000))
        counts = tenure.get([count_wakes.remote(data) for _ in range(200)])
        assert counts[-1] - counts[100] < 50, counts
        """)
