"""What a later launch skips, what it gets back, and how a run ends."""

import os
import pickletools
import shutil
import sys
from pathlib import Path

import pytest

import tenure
from support.processes import Program, command
from support.scenes.nights import computed
from tenure._resume import documents

SQUARES = """
init()
squares = [tenure.checkpoint(f"square/{i}", square.remote, i) for i in range(int(env("COUNT", 5)))]
print(tenure.get_runtime_context().resumed, sum(tenure.get(squares)))
if env("STAY"):
    trace.stop_at("end")
if env("FINISH"):
    tenure.finish_run()
"""

SAMPLE = Path(__file__).with_name("samples") / "format-1"


def test_without_a_run_the_function_is_only_called(local):
    assert [tenure.checkpoint("same", divmod, 7, 2) for _ in range(2)] == [(3, 1)] * 2
    assert tenure.get_runtime_context().resumed is False
    tenure.finish_run()


@pytest.mark.by_version
def test_later_launches_skip_what_was_saved_until_the_run_is_finished(any_night, trace):
    any_night.write(SQUARES)
    assert (any_night.succeed(COUNT="3"), trace.count("square")) == ("False 5", 3)
    assert (any_night.succeed(), trace.count("square")) == ("True 30", 5)
    assert [(it["state"], it["checkpoints"]) for it in any_night.listed()] == [("abandoned", 5)]
    last = any_night.start(FINISH="1")
    assert (last.succeed(), last.stderr, trace.count("square")) == ("True 30\n", "", 5)
    assert [it["state"] for it in any_night.listed()] == ["finished"]
    assert list(any_night.folder.parent.glob("**/run/*/values/*")) == []
    assert (any_night.succeed(), trace.count("square")) == ("False 30", 10)


def test_a_rebuild_after_finish_run_still_finds_the_saved_value(night, cluster, trace):
    night.write("""
        big = tenure.remote(keep=False)(lambda: trace.note("big") and bytes(1 << 20))
        init(keep=False)
        value = tenure.checkpoint("big", big.remote)
        tenure.wait([value], fetch_local=False)
        if env("FINISH"):
            tenure.finish_run()
            trace.stop_at("finished")
            print(len(tenure.get(value)))
    """)
    first = cluster.add_node()
    night.succeed(TENURE_ADDRESS=cluster.address)
    second = night.start(TENURE_ADDRESS=cluster.address, FINISH="1")
    trace.wait_for("finished")
    first.kill()
    cluster.add_node()
    trace.open("finished")
    assert (second.succeed(), trace.count("big")) == ("1048576\n", 1)


@pytest.mark.by_version
def test_values_come_back_equal_from_pickles_that_name_nothing_of_tenures(night, trace):
    night.write("class Curve:\n    def __init__(self, rate):\n        self.rate = rate", "curves.py")
    night.write("""
        import collections, dataclasses, datetime, decimal, enum
        import numpy as np, pandas as pd
        import curves

        @dataclasses.dataclass
        class Result:
            class Side(enum.Enum):
                BUY = 1
            side: Side
            price: decimal.Decimal

        Row = collections.namedtuple("Row", "a b")

        def values():
            frame = pd.DataFrame({"x": [1.5, None], "day": pd.to_datetime(["2027-01-01", None]), "desk": ["a", "b"]})
            plain = {"set": {1, "a"}, "date": datetime.date(2027, 1, 1), "none": None}
            return [Result(Result.Side.BUY, decimal.Decimal("1.10")), Row(1, 2), plain, np.arange(1e6).reshape(4, -1).T, frame, curves.Curve(0.5)]

        make = tenure.remote(lambda i: trace.note("make") and values()[i])
        init()
        got, wanted = tenure.get([tenure.checkpoint(str(i), make.remote, i) for i in range(6)]), values()
        assert got[:3] == wanted[:3] and list(map(type, got)) == list(map(type, wanted))
        assert np.array_equal(got[3], wanted[3]) and got[4].equals(wanted[4]) and got[5].rate == 0.5
    """)
    for _ in range(2):
        launch = night.start()
        assert (launch.succeed(), launch.stderr, trace.count("make")) == ("", "", 6)
    for path in Path(night.address).glob("*/values/*"):
        with path.open("rb") as file:
            while file.peek(1):
                assert not any(str(it).startswith("tenure") for _, it, _ in pickletools.genops(file))


@pytest.mark.parametrize(
    ("value", "reason"),
    [
        ("1 / 0", None),
        ("[tenure.put(1)]", "it contains a handle"),
        ("(lambda: 1)", "which no later launch could find"),
        ("Old()", "a class Twice that the script does not have under that name"),
        ("with_unit()", "pickle does not keep all of it"),
    ],
)
def test_what_cannot_be_saved_is_computed_again_and_holds_up_no_other(night, trace, value, reason):
    night.write(f"""
        import numpy as np
        class Twice: pass
        Old = Twice
        class Twice: pass
        class Amounts(np.ndarray): pass
        def with_unit():
            (amounts := np.zeros(2).view(Amounts)).unit = "EUR"
            return amounts
        odd = tenure.remote(lambda: trace.note("odd") and {value})
        init()
        tenure.wait([tenure.checkpoint("odd", odd.remote)])
        print(tenure.get(tenure.checkpoint("square", square.remote, 3)))
    """)
    first = night.start()
    assert first.succeed() == "9\n" and night.succeed() == "9"
    assert (trace.count("odd"), trace.count("square")) == (2, 1)
    assert reason is None or ("'odd' is not saved" in first.stderr and reason in first.stderr)


def test_saved_results_are_freed_once_the_script_drops_them(night, cluster, trace):
    night.write("""
        zeros, size = tenure.remote(bytes), tenure.remote(len)
        init()
        inputs = [tenure.checkpoint("zeros", zeros.remote, 1 << 20)]
        tenure.get(tenure.checkpoint("size", lambda: size.remote(inputs[0])))
        trace.stop_at("held")
        del inputs
        trace.stop_at("dropped")
    """)
    cluster.add_node()
    night.start(TENURE_ADDRESS=cluster.address)
    cluster.wait_until_stored()
    trace.open("held")
    trace.wait_for("dropped")
    cluster.wait_until_empty()


def test_results_are_saved_while_the_jobs_other_tasks_fill_every_cpu(night, cluster, trace):
    night.write("""
        init()
        first = tenure.checkpoint("first", tenure.remote(bytes).remote, 1 << 20)
        tenure.get([tenure.remote(lambda _: trace.stop_at("busy")).remote(first) for _ in range(50)])
    """)
    cluster.add_node()
    night.start(TENURE_ADDRESS=cluster.address)
    night.wait_until_saved(1)


@pytest.mark.parametrize(
    ("mistake", "error"),
    [
        ("[tenure.checkpoint('a', square.remote, 1) for _ in 'ab']", "ValueError: This launch has a checkpoint named 'a'"),
        ("tenure.checkpoint(1, square.remote, 1)", "TypeError: A checkpoint's name must be a string"),
        ("tenure.checkpoint('a', abs, 1)", "TypeError: The function of the checkpoint 'a' must return a handle"),
        ("tenure.finish_run(); tenure.checkpoint('a', tenure.put, 1)", "comes after finish_run()"),
        ("tenure.shutdown(); tenure.init(resume='ftp://host')", "ValueError: 'ftp://host' is neither"),
        ("tenure.shutdown(); tenure.init(resume=__file__)", "ResumeError: Cannot open the run at"),
        ("tenure.shutdown(); tenure.init(resume=RUN, resume_despite='script')", "must be a list of names"),
    ],
)  # fmt: skip
def test_a_mistake_raises_at_once(night, mistake, error):
    night.write(f"init()\n{mistake}")
    assert error in night.fail()


def test_pruning_deletes_only_the_runs_that_have_no_driver(any_night, trace):
    any_night.write(SQUARES)
    folder = any_night.address
    any_night.succeed(RUN=f"{folder}/monday")
    live = any_night.start(RUN=f"{folder}/a/tuesday", STAY="1", FINISH="1")
    trace.wait_for("end")
    assert f"{folder}/monday" in command("runs", folder).stdout
    assert any_night.listed("--prune", "--older-than=1")[1]["state"] == "abandoned"
    assert [it["state"] for it in any_night.listed("--prune")] == ["running", "pruned"]
    assert [it["address"] for it in any_night.listed()] == [f"{folder}/a/tuesday"]
    trace.open("end")
    live.succeed()


def test_pruning_leaves_the_users_own_files(night):
    night.write(SQUARES)
    night.succeed()
    Path(night.address, "report.csv").touch()
    night.listed("--prune")
    assert os.listdir(night.address) == ["report.csv"]


@pytest.mark.by_version
def test_the_run_that_the_first_release_saved_is_resumed(tmp_path):
    """Never make this sample again. A new format gets a new one beside it."""
    copy = shutil.copytree(SAMPLE, tmp_path / "sample")
    launch = Program([sys.executable, copy / "script.txt"], tmp_path / "launch")
    assert (launch.succeed(), launch.stderr) == ("resumed, and called 4 functions\n", "")
    assert computed(copy / "run") == []


@pytest.mark.by_version
def test_format_1_is_used_where_it_has_covered_every_input(tmp_path):
    copy = shutil.copytree(SAMPLE.with_name("format-1-handles"), tmp_path / "sample")
    for also in ["after an actor", "of an actor"], []:
        Program([sys.executable, copy / "script.txt"], tmp_path / "launch").succeed()
        assert computed(copy / "run") == sorted(["half batch", *also])


@pytest.mark.by_version
def test_the_sample_of_format_2_is_resumed(tmp_path):
    copy = shutil.copytree(SAMPLE.with_name("format-2"), tmp_path / "sample")
    launch = Program([sys.executable, copy / "script.txt"], tmp_path / "launch")
    launch.succeed()
    assert (computed(copy / "run"), launch.stderr) == (["error", "half batch"], "")


def test_a_run_of_a_later_format_is_refused(night, monkeypatch):
    night.write(SQUARES)
    monkeypatch.setattr(documents, "VERSION", 7)
    os.mkdir(night.address)
    Path(night.address, "launch-1").write_bytes(documents.encode("launch-1", {}))
    assert "has format 7, and this release of tenure reads formats up to 6" in night.fail()


BEHIND_A_HANDLE = {
    "put": ("tenure.put(n)", "square.remote, side"),
    "task": ("tenure.remote(abs).remote(-n)", "square.remote, side"),
    "variable": ("[tenure.put(0), tenure.put(n)]", "lambda: square.remote(side[1])"),
    "nested": ("tenure.put([tenure.put(n)])", "lambda: square.remote(tenure.get(side)[0])"),
    "repeated": (
        "[two := tenure.put(2), three := tenure.put(3), two if n == 2 else three]",
        "lambda: square.remote(side[2])",
    ),
    "repeated_holder": (
        "[two := [tenure.put(2)], three := [tenure.put(3)], two if n == 2 else three]",
        "lambda: square.remote(side[2][0])",
    ),
    "batch": ("tenure.remote(abs).map([7] * 500 + [n])", "lambda: square.remote(side[500])"),
    "per_worker": ("tenure.per_worker(lambda: n)", "square.remote, side"),
    "checkpoint": ("tenure.checkpoint(f'side {n}', tenure.put, n)", "square.remote, side"),
}


@pytest.mark.parametrize("kind", BEHIND_A_HANDLE)
def test_another_value_behind_a_plain_handle_does_not_get_the_saved_result(night, kind):
    side, call = BEHIND_A_HANDLE[kind]
    night.write(f"""
        init()
        n = int(env("SIDE"))
        side = {side}
        area = tenure.checkpoint("area", {call})

        def follow(area):
            print("computing")
            return square.remote(area)

        print("answer", tenure.get(tenure.checkpoint("later", follow, area)))
    """)
    night.succeed(SIDE="2")
    same = night.start(SIDE="2")
    assert same.exit_code() == 0
    assert "answer 16" in same.stdout and "computing" not in same.stdout
    other = night.start(SIDE="3")
    assert other.exit_code() == 1
    assert "answer" not in other.stdout
    assert "The checkpoint 'area' was saved with other inputs: handles in" in other.stderr


def test_a_variable_that_was_changed_in_place_does_not_get_the_saved_result(night):
    night.write("""
        init()
        sides = [1]
        follow = lambda: square.remote(sides[0])
        tenure.get(tenure.checkpoint("first", follow))
        sides[0] = int(env("SIDE"))
        print("area", tenure.get(tenure.checkpoint("area", follow)))
    """)
    night.succeed(SIDE="2")
    later = night.start(SIDE="3")
    later.exit_code()
    assert "area 4" not in later.stdout


def test_an_actor_with_another_state_does_not_get_the_saved_result(night):
    night.write("""
        @tenure.remote
        class Side:
            def __init__(self, length):
                self.length = length

            def read(self):
                return self.length

        init()
        side = Side.remote(int(env("SIDE")))
        print("area", tenure.get(tenure.checkpoint("area", lambda: square.remote(side.read.remote()))))
    """)
    night.succeed(SIDE="2")
    later = night.start(SIDE="3")
    later.exit_code()
    assert "area 4" not in later.stdout
