"""Calls and tasks wait for a driver that is paused."""

import pickle
import signal
import time

import pytest

import tenure
from support.scenes.disturbed_streams import total
from support.tasks import get
from support.trace import eventually

# 4. An actor's method reads a handle of its own driver, which is paused for 12 s.

PAUSED_DRIVER = """
    import os, time
    from pathlib import Path
    import tenure

    folder = Path(os.environ["FOLDER"])
    way = os.environ["WAY"]

    def read(handles):
        with open(folder / "began", "a") as file:
            print("a run", file=file)
        while not (folder / "paused").exists():
            time.sleep(0.01)
        try:
            return len(tenure.get(handles[0]))
        except tenure.exceptions.OwnerLostError:
            if way.endswith("fallback"):
                return -1
            raise

    retries = 0 if "no retries" in way else -1

    @tenure.remote(max_restarts=retries, max_task_retries=retries)
    class Reader:
        def read(self, handles):
            return read(handles)

    tenure.init()
    curve = tenure.put(bytes(5000))
    if way.startswith("actor"):
        reader = Reader.remote()
        answer = reader.read.remote([curve])
    else:
        answer = tenure.remote(read).remote([curve])
    while not (folder / "resumed").exists():
        time.sleep(0.05)
    for _ in range(10):  # The error says that the read may be repeated.
        try:
            outcome = tenure.get(answer, timeout=20)
            break
        except tenure.exceptions.OwnerLostError as error:
            outcome = type(error).__name__
            time.sleep(1)
    print("answer:", outcome)
"""


def answer_after_a_pause(cluster, script, folder, way, pause_s=12):
    cluster.start(2)
    driver = script(PAUSED_DRIVER, TENURE_ADDRESS=cluster.address, FOLDER=str(folder), WAY=way)
    eventually((folder / "began").exists, "the read to be near")
    driver.process.send_signal(signal.SIGSTOP)
    (folder / "paused").touch()
    time.sleep(pause_s)
    driver.process.send_signal(signal.SIGCONT)
    (folder / "resumed").touch()
    return driver.succeed().strip()


@pytest.mark.parametrize("way", ["actor", "actor with a fallback"])
def test_an_actors_read_of_its_drivers_handle_outlasts_a_pause_of_12_s(cluster, script, tmp_path, way):
    assert answer_after_a_pause(cluster, script, tmp_path, way) == "answer: 5000"


@pytest.mark.parametrize("way", ["task", "task with a fallback"])
def test_control_a_tasks_read_of_its_drivers_handle_outlasts_a_pause_of_12_s(cluster, script, tmp_path, way):
    assert answer_after_a_pause(cluster, script, tmp_path, way) == "answer: 5000"


NO_RETRIES = pytest.mark.parametrize("way", ["actor with no retries", "actor with no retries and a fallback"])


def read_only_once(cluster, script, folder, way, pause_s):
    """This call may not run again, so its read has to wait."""
    assert answer_after_a_pause(cluster, script, folder, way, pause_s) == "answer: 5000"
    assert (folder / "began").read_text().splitlines() == ["a run"]


@NO_RETRIES
def test_an_actors_read_with_no_retries_outlasts_a_pause_of_12_s(cluster, script, tmp_path, way):
    read_only_once(cluster, script, tmp_path, way, pause_s=12)


@NO_RETRIES
def test_control_an_actors_read_with_no_retries_outlasts_a_pause_of_1_s(cluster, script, tmp_path, way):
    read_only_once(cluster, script, tmp_path, way, pause_s=1)


# 5. A call's argument belongs to another driver, which is paused for 10 s.

LENDER = """
    import os, pickle, time
    import tenure

    tenure.init()
    curve = tenure.put(bytes(5000))
    with tenure.output(os.environ["NAME"]) as draft:
        draft.write_bytes(pickle.dumps(curve))
    time.sleep(600)
"""


@tenure.remote(max_restarts=-1, max_task_retries=-1)
class Measurer:
    def measure(self, value):
        return len(value)


def measure_during_a_pause(cluster, script, folder, submit, pause_s=10, recovery_s=6):
    lender = script(LENDER, TENURE_ADDRESS=cluster.address, NAME=str(folder / "name"))
    eventually((folder / "name").exists, "the handle's name")
    curve = pickle.loads((folder / "name").read_bytes())
    lender.process.send_signal(signal.SIGSTOP)
    time.sleep(0.2)
    answer = submit(curve)
    dependent = total.remote(answer)
    time.sleep(pause_s)
    lender.process.send_signal(signal.SIGCONT)
    time.sleep(recovery_s)
    assert len(get(curve)) == 5000
    assert get([answer, dependent]) == [5000, 5000]


def test_a_call_whose_arguments_owner_was_paused_for_10_s_runs(cluster, script, tmp_path):
    cluster.start(2)
    actor = Measurer.remote()
    assert get(actor.measure.remote("up")) == 2
    measure_during_a_pause(cluster, script, tmp_path, actor.measure.remote)


def test_control_a_task_whose_arguments_owner_was_paused_for_10_s_runs(cluster, script, tmp_path):
    cluster.start(2)
    measure_during_a_pause(cluster, script, tmp_path, tenure.remote(lambda value: len(value)).remote)


# 10. A task that reads a silent driver's handle itself is given up after 5 minutes, and not after an hour.


@pytest.mark.timeout(600)
@pytest.mark.lengthy
def test_a_task_that_reads_a_handle_waits_6_minutes_for_its_driver(cluster, script, tmp_path):
    cluster.start(2)
    task = tenure.remote(lambda handles: len(tenure.get(handles[0])))
    measure_during_a_pause(cluster, script, tmp_path, lambda curve: task.remote([curve]), 370, 40)


@pytest.mark.timeout(600)
@pytest.mark.lengthy
def test_control_a_task_that_is_given_a_value_waits_6_minutes_for_its_driver(cluster, script, tmp_path):
    cluster.start(2)
    measure_during_a_pause(cluster, script, tmp_path, tenure.remote(lambda value: len(value)).remote, 370, 40)
