"""Drivers die or pause, and storage fails. The answer is right or there is a clear error, and never a mixture."""

import itertools
import json
import os
import re
import signal
import subprocess
import sys
from pathlib import Path

import pytest

from support.launches import Launcher
from support.processes import Program
from support.trace import Trace, eventually

FAULTY_STORAGE = """
from tenure._storage import open_address

def faulty(operation, writes=[]):
    def run(storage, path, *data):
        # Renewals in a row count as one, so that a slow machine has no more writes than a fast one.
        writes.extend({path} - {*writes[-1:]})
        if len(writes) == int(env("KILL_AT_WRITE", 0)):
            os.kill(os.getpid(), signal.SIGKILL)
        time.sleep(float(env("DELAY", 0)))
        return operation(storage, path, *data)
    return run

kind = type(open_address(RUN))
for name in "create", "write", "remove":
    setattr(kind, name, faulty(getattr(kind, name)))
"""

# Every stage has the random number of the first, so a mixture of two launches' numbers would show.
STAGES = """
draw = tenure.remote(verify=False)(lambda: trace.note("stage0") and os.urandom(8).hex())
extend = tenure.remote(lambda number, stage: trace.note(f"stage{stage}") and f"{number} {stage}")

def wait_until_saved(count):
    from tenure._resume.command import Run, open_address, summarize
    while env("ONE_BY_ONE") and summarize(Run(open_address(RUN))).checkpoints < count:
        time.sleep(0.02)

init()
stages = [tenure.checkpoint("stage0", draw.remote)]
for stage in 1, 2:
    wait_until_saved(stage)
    if env("STOP_BEFORE") == str(stage):
        trace.stop_at("gate")
    stages.append(tenure.checkpoint(f"stage{stage}", extend.remote, stages[0], stage))
number, *others = tenure.get(stages)
assert others == [f"{number} 1", f"{number} 2"], "mixed"
if env("FINISH"):
    tenure.finish_run()
print("right")
"""


def executions(trace):
    return [trace.count(f"stage{it}") for it in range(3)]


@pytest.mark.cores(2)
def test_a_driver_is_killed_between_every_two_writes(any_night, trace):
    any_night.write(FAULTY_STORAGE + STAGES)
    folder = any_night.address
    # Each launch on a bucket takes seconds to import its client, and makes the same writes.
    for write in itertools.count(2, 3) if "://" in folder else itertools.count(1):
        any_night.address = f"{folder}/{write}"
        killed = any_night.start(KILL_AT_WRITE=str(write), ONE_BY_ONE="1", FINISH="1")
        if killed.exit_code() == 0:
            break
        assert killed.exit_code() == -signal.SIGKILL, killed.output
        saved = sum(it["checkpoints"] for it in any_night.listed() if it["state"] != "finished")
        before = executions(trace)
        assert any_night.succeed(FINISH="1") == "right"
        assert executions(trace)[:saved] == before[:saved]
    assert write > 10


def test_a_name_enters_the_index_only_after_those_that_were_ready_before_it(night, trace):
    night.write("""
        class Number(str):
            def __reduce__(self):
                if env("HANG") and tenure.get_runtime_context().get_task_name() == "save_checkpoints":
                    trace.stop_at("saving")
                return Number, (str(self),)

        init()
        number = tenure.checkpoint("number", lambda: tenure.put(Number(os.urandom(8).hex())))
        # It is too large to share a file with the number.
        copies = tenure.checkpoint("copies", tenure.remote(lambda it: it * (3 << 20)).remote, number)
        print(tenure.get(copies).startswith(tenure.get(number)))
        if env("HANG"):
            trace.wait_for("saving")
            time.sleep(2)  # For the other name to enter the index, if it could.
            os.kill(os.getpid(), signal.SIGKILL)
    """)
    assert night.start(HANG="1").exit_code() == -signal.SIGKILL
    assert night.succeed() == "True"


def test_a_second_driver_is_refused_while_the_first_lives(any_night, trace):
    any_night.write(STAGES)
    first = any_night.start(STOP_BEFORE="2", FINISH="1")
    trace.wait_for("gate")
    assert f"has a live driver: process {first.process.pid} on" in any_night.fail()
    trace.open("gate")
    assert (first.succeed(), executions(trace)) == ("right\n", [1, 1, 1])


def test_of_drivers_that_start_together_only_one_gets_the_run(any_night, trace):
    any_night.write(FAULTY_STORAGE + "trace.stop_at('start')" + STAGES)
    drivers = [any_night.start(STOP_BEFORE="1", DELAY="0.2") for _ in range(3)]
    trace.wait_for("start", 3)
    trace.open("start")
    eventually(lambda: sum(it.process.poll() is not None for it in drivers) == 2, "two to be refused")
    trace.open("gate")
    assert sorted((it.exit_code(), "ResumeError" in it.stderr) for it in drivers) == [
        (0, False),
        (1, True),
        (1, True),
    ]
    assert executions(trace) == [1, 1, 1]


def test_a_paused_driver_that_wakes_stops_and_changes_nothing(any_night, trace):
    any_night.write(STAGES)
    paused = any_night.start(STOP_BEFORE="2", ONE_BY_ONE="1", FINISH="1")
    trace.wait_for("gate")
    paused.process.send_signal(signal.SIGSTOP)
    assert (any_night.succeed(), executions(trace)) == ("right", [1, 1, 1])
    trace.open("gate")
    paused.process.send_signal(signal.SIGCONT)
    assert paused.exit_code() == 1 and "A later launch has taken over the run" in paused.stderr
    before = executions(trace)
    assert (paused.stdout, any_night.succeed(), executions(trace)) == ("", "right", before)


def test_a_driver_leaves_only_once_slow_storage_has_what_is_ready(night, trace):
    night.write(FAULTY_STORAGE + STAGES)
    assert night.succeed(DELAY="1") == night.succeed() == "right"
    assert executions(trace) == [1, 1, 1]


TWO_PHASES = """
init()
print(tenure.get(tenure.checkpoint("before", square.remote, 2)))
trace.stop_at("outage")
large = tenure.remote(lambda: trace.note("large") and os.urandom(4 << 20))
print(len(tenure.get(tenure.checkpoint("during", large.remote))))
trace.stop_at("end")
"""


def survive_an_outage(night, begin, end):
    """The job goes on while its storage fails, and what became ready meanwhile is saved afterwards."""
    night.write(TWO_PHASES)
    driver = night.start()
    night.wait_until_saved(1)
    begin()
    night.trace.open("outage")
    driver.wait_for_output("4194304")
    driver.wait_for_output("Cannot save checkpoints at")
    end()
    night.wait_until_saved(2)
    driver.process.kill()
    driver.exit_code()
    night.trace.open("end")
    assert (night.succeed(), night.trace.count("square"), night.trace.count("large")) == ("4\n4194304", 1, 1)


def test_a_folder_is_away_for_a_while(night):
    here, away = night.address, f"{night.address}-away"
    os.mkdir(away)
    os.symlink(away, here)

    def point_to(target):
        os.symlink(target, f"{here}-next")
        os.replace(f"{here}-next", here)

    survive_an_outage(night, lambda: point_to(os.environ["HOME"]), lambda: point_to(away))


def test_a_bucket_is_away_for_a_while(night, s3):
    os.environ["AWS_MAX_ATTEMPTS"] = "1"
    night.address = f"{s3.address}/run"
    survive_an_outage(night, s3.stop, s3.start)


def fill_a_small_disk(folder):
    disk = Path(folder, "disk")
    disk.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=16m", "tmpfs", disk], check=True)

    def fill():
        with pytest.raises(OSError, match="No space left"):
            (disk / "filler").write_bytes(bytes(16 << 20))

    night = Launcher(Path(folder, "project"), Trace(Path(folder, "trace")), disk / "run")
    survive_an_outage(night, fill, (disk / "filler").unlink)


@pytest.mark.privileged
def test_a_disk_is_full_for_a_while(sandboxed, tmp_path, trace):
    sandboxed(fill_a_small_disk, str(tmp_path))


def test_saving_stops_and_lets_go_of_its_values_if_storage_fails_for_too_long(night, cluster, trace):
    night.write("import tenure._resume.values\ntenure._resume.values.PATIENCE_S = 5" + TWO_PHASES)
    cluster.add_node()
    driver = night.start(TENURE_ADDRESS=cluster.address)
    trace.wait_for("outage")
    os.rename(night.address, f"{night.address}-away")
    trace.open("outage")
    driver.wait_for_output("No more checkpoints will be saved, and the job goes on")
    trace.wait_for("end")
    cluster.wait_until_empty()
    trace.open("end")
    assert driver.succeed() == "4\n4194304\n"


def test_saving_goes_on_once_storage_that_failed_for_long_is_back(night, trace):
    night.write("""
        import tenure._resume.values
        init()
        tenure._resume.values.PATIENCE_S = 0
        trace.stop_at("outage")
        large = tenure.checkpoint("large", tenure.remote(lambda: os.urandom(4 << 20)).remote)
        start = tenure.checkpoint("start", tenure.remote(lambda it: int.from_bytes(it[:8])).remote, large)
        tenure.get(tenure.checkpoint("during", square.remote, 2))
        trace.stop_at("back")
        print(tenure.get(tenure.checkpoint("after", square.remote, 3)), int.from_bytes(tenure.get(large)[:8]) == tenure.get(start))
    """)
    driver = night.start()
    trace.wait_for("outage")
    os.rename(f"{night.address}/launch-1", away := f"{night.address}-away")
    trace.open("outage")
    driver.wait_for_output("until the storage is back")
    trace.wait_for("back")
    os.rename(away, f"{night.address}/launch-1")
    night.wait_until_saved(1)
    trace.open("back")
    assert (driver.succeed(), night.succeed(), trace.count("square")) == ("9 True\n", "9 True", 2)


def flip_a_bit(path):
    data = bytearray(path.read_bytes())
    data[-6] ^= 1
    path.write_bytes(data)


DAMAGE = {"flipped": flip_a_bit, "cut short": lambda it: os.truncate(it, 20), "missing": os.remove}


def values_of_segment(night, number):
    [segment] = Path(night.address).glob(f"1-*/index/{number}")
    return Path(night.address, re.search(r"1-\w+/values/\w+", segment.read_text())[0])


@pytest.mark.parametrize("damage", DAMAGE)
@pytest.mark.parametrize("stage", [0, 1])
@pytest.mark.parametrize("part", ["index", "index_and_its_copy", "values"])
def test_damage_costs_only_the_stages_that_may_stem_from_it(night, trace, part, stage, damage):
    night.write(STAGES)
    night.succeed(ONE_BY_ONE="1")
    file = values_of_segment(night, stage)
    if part == "index_and_its_copy":
        DAMAGE[damage](file.parents[1] / "index-copy" / str(stage))
    DAMAGE[damage](file := file if part == "values" else file.parents[1] / "index" / str(stage))
    if part == "values" and damage != "missing":
        assert f"{file}, which is damaged or missing. Launch the script again." in night.fail()
    launch = night.start()
    assert launch.succeed() == "right\n" and f"{file} is " in launch.stderr
    repeated = {"index": [], "index_and_its_copy": range(stage, 3), "values": [1] if stage else range(3)}[
        part
    ]
    assert (night.succeed(), executions(trace)) == ("right", [1 + (it in repeated) for it in range(3)])


def test_a_missing_part_of_a_batch_costs_no_other_part(night, trace):
    night.write("""
        @tenure.remote
        def draw(item):
            if item == 1 and os.environ.get("DOWN"):
                raise ConnectionError
            return trace.note(f"draw{item}") and os.urandom(8)
        init()
        drawn = tenure.checkpoint("drawn", lambda: draw.map(range(2), chunksize=1))
        tenure.wait(drawn)
        if not env("DOWN"):
            print(tenure.get(tenure.checkpoint("copy", lambda: tenure.put(tenure.get(drawn)))) == tenure.get(drawn))
    """)
    assert [night.succeed(DOWN="1"), night.succeed()] == ["", "True"]
    segments = (json.loads(it.read_text().splitlines()[1]) for it in Path(night.address).glob("2-*/index/*"))
    [path] = [
        path for it in segments for path, _, entries in it["files"] if "drawn" in [row[0] for row in entries]
    ]
    Path(night.address, path).unlink()
    assert [night.succeed(), night.succeed(), trace.count("draw0"), trace.count("draw1")] == [
        "True",
        "True",
        1,
        2,
    ]


def test_once_a_load_has_met_damage_the_next_launch_finds_all_of_it(night, trace):
    night.write("""
        init()
        for i in map(int, env("NAMES")):
            print(tenure.get(tenure.checkpoint(str(i), square.remote, i)))
    """)
    night.succeed(NAMES="2")
    night.succeed(NAMES="3")
    for file in Path(night.address).glob("*/values/*"):
        file.write_bytes(b"")
    assert "which is damaged" in night.fail(NAMES="3")
    assert night.succeed(NAMES="23") == "4\n9"


def test_a_value_that_is_cut_short_in_a_bucket_is_computed_again(night, s3):
    night.address = f"{s3.address}/run"
    night.write(STAGES)
    night.succeed()
    emptying = "import s3fs\nfor it in (s3 := s3fs.S3FileSystem()).glob('bucket/run/*/values/*'): s3.pipe_file(it, b'')"
    subprocess.run([sys.executable, "-c", emptying], check=True)
    assert "which is damaged" in night.fail()
    assert night.succeed() == "right"


def test_a_damaged_claim_with_a_damaged_copy_is_refused_and_can_be_pruned(night):
    night.write(STAGES)
    night.succeed()
    flip_a_bit(Path(night.address, "launch-1"))
    flip_a_bit(*Path(night.address).glob("1-*/claim"))
    assert "launch-1 is damaged. To start afresh" in night.fail()
    night.listed("--prune")
    assert night.succeed() == "right"


@pytest.mark.cores(2)
def test_the_example_is_killed_and_resumes(night, tmp_path):
    argv = [sys.executable, Path(__file__).parents[2] / "examples/overnight.py", night.address]
    killed = Program(argv, tmp_path / "killed")
    night.wait_until_saved(3)
    killed.process.kill()
    assert killed.exit_code() == -signal.SIGKILL
    skipped, answer = Program(argv, tmp_path / "resumed").succeed().splitlines()
    assert int(re.match(r"Skipped (\d+) of 40 scenarios", skipped)[1]) >= 2
    assert answer == "The worst loss is 11.20."
