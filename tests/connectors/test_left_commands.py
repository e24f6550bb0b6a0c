"""R151: a command that a pool's call has started outlives the pool, and ends with the job."""

import textwrap

import pytest

from support.marks import REPRODUCTION

pytestmark = REPRODUCTION

PRELUDE = """
import json, os, subprocess, sys, time
import psutil, tenure

CASE = os.environ["CASE"]

def await_end(*pids):
    for pid in pids:
        try:
            while psutil.Process(pid).status() != psutil.STATUS_ZOMBIE:
                time.sleep(0.02)
        except psutil.NoSuchProcess:
            pass

def call(function, *args):
    with tenure.Executor(2) as pool:
        return pool.submit(function, *args).result()

os.chdir(os.path.dirname(__file__))
"""


@pytest.fixture
def printed(script, cluster):
    def run(source: str, case: str = "") -> str:
        cluster.add_node(cpus=2)
        start = f"tenure.init({cluster.address!r})\nADDRESS = '--address={cluster.address}'\n"
        program = script(PRELUDE + start + textwrap.dedent(source), CASE=case)
        program.succeed()
        return program.stdout.splitlines()[-1]

    return run


@pytest.mark.parametrize("case", ["prints", "reads_its_input"])
def test_a_left_command_finishes_its_work(printed, case):
    source = """
        def upload():
            global command
            steps = {"prints": "seq 100000 && seq 100000 >&2", "reads_its_input": "cat"}[CASE]
            line = f"until [ -e go ]; do sleep 0.05; done; sleep 0.5; {steps} && touch uploaded"
            command = subprocess.Popen(line, shell=True, stdin=subprocess.PIPE)
            return os.getpid(), command.pid

        worker, pid = call(upload)
        await_end(worker)
        open("go", "w").close()
        await_end(pid)
        print(os.path.exists("uploaded"))
    """
    assert printed(source, case) == "True"


def test_control_a_left_command_ends_with_its_job(printed):
    source = """
        worker, pid = call(lambda: (os.getpid(), subprocess.Popen(["sleep", "1000"]).pid))
        await_end(worker)
        tenure.shutdown()
        await_end(pid)
        print("ended")
    """
    assert printed(source) == "ended"


@pytest.mark.parametrize("case", ["no_view", "view"])
def test_a_left_fork_finishes_its_work(printed, case):
    source = """
        import numpy

        def save(handles):
            values = tenure.get(handles[0]) if CASE == "view" else numpy.ones(1 << 20)
            if pid := os.fork():
                return os.getpid(), pid
            while not os.path.exists("go"):
                time.sleep(0.05)
            time.sleep(0.5)
            numpy.save("saved", values)
            os._exit(0)

        worker, pid = call(save, [tenure.put(numpy.ones(1 << 20))])
        await_end(worker)
        open("go", "w").close()
        await_end(pid)
        print(os.path.exists("saved.npy"))
    """
    assert printed(source, case) == "True"


def test_a_left_forks_view_keeps_its_bytes_until_that_fork_ends(printed):
    source = """
        import numpy

        def stored():
            status = subprocess.check_output([sys.executable, "-m", "tenure", "status", "--json", ADDRESS])
            return sum(node["store_bytes"] for node in json.loads(status)["nodes"])

        def save(handles):
            values = tenure.get(handles[0])
            if pid := os.fork():
                return os.getpid(), pid
            while not os.path.exists("go"):
                time.sleep(0.05)
            numpy.save("saved", values)
            os._exit(0)

        fill = tenure.remote(lambda number: numpy.full(1 << 20, number))
        worker, pid = call(save, [fill.remote(-1)])
        await_end(worker)
        for number in range(40):  # These would be given the memory of that value, if it had been freed.
            tenure.wait([fill.remote(number)], fetch_local=False)
            time.sleep(0.05)
        open("go", "w").close()
        await_end(pid)
        while stored() >= 8 << 20:
            time.sleep(0.2)
        print(numpy.unique(numpy.load("saved.npy")))
    """
    assert printed(source) == "[-1]"
