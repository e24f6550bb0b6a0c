"""A task or a call that changes nothing costs next to nothing, and any other is checked in full."""

import collections
import decimal
import gc
import json
import os
import random
import re
import shutil
import subprocess
import sys
import textwrap
import threading
import warnings

import numpy as np
import pytest

import tenure
from support import MIB

WARM_UP = 70
"""After so many like tasks, a worker runs the next on the fast path."""


@pytest.fixture
def one_worker():
    tenure.init(num_cpus=1, object_store_memory=256 * MIB)


COUNTED = """
import collections, json, os, subprocess, sys
import numpy as np
import tenure

def work(value, action=None):
    if action == "start":
        def note(frame, event, _):
            if event == "call" and frame.f_globals["__name__"] != "__main__":
                note.frames.append(f"{frame.f_globals['__name__']}.{frame.f_code.co_qualname}")
        note.frames = []
        sys.setprofile(note)
    elif action == "stop":
        note = sys.getprofile()
        sys.setprofile(None)
        return dict(collections.Counter(note.frames))
    return os.getpid() if action == "pid" else value

class Actor:
    def call(self, value, action=None):
        return work(value, action)

tenure.init(num_cpus=1, object_store_memory=100 << 20)
call = tenure.remote(work).remote if sys.argv[1] == "task" else tenure.remote(Actor).remote().call.remote
value = eval(sys.argv[2])
tenure.get([call(value) for _ in range(70)])
"""
"""It is a script, since the counts depend on the modules that a worker has."""


def output_of(folder, ending, *arguments):
    (folder / "counted.py").write_text(COUNTED + textwrap.dedent(ending))
    command = [sys.executable, "counted.py", *arguments]
    return subprocess.run(command, cwd=folder, stdout=subprocess.PIPE, text=True, check=True).stdout


def for_each_call(counts, call_count):
    """It leaves out what happens only now and then."""
    return sum(round(it / call_count) for it in counts.values() if it > call_count / 2)


@pytest.mark.parametrize(
    ("kind", "argument", "most"),
    [
        ("task", "1", 0),
        ("task", "(1, {'rate': 0.5})", 0),
        ("task", "tenure.put(np.arange(1000.0))", 0),
        ("task", "np.arange(1000.0)", 1),
        ("actor", "1", 5),
    ],
)
def test_the_python_frames_of_an_empty_call_are_counted(tmp_path, kind, argument, most):
    ending = """
        calls = [call(0, "start"), *(call(value) for _ in range(1000)), call(0, "stop")]
        print(json.dumps(tenure.get(calls)[-1]))
        """
    frames = json.loads(output_of(tmp_path, ending, kind, argument))
    assert for_each_call(frames, 1000) <= most, str(frames)


@pytest.mark.skipif(not shutil.which("strace"), reason="It needs strace.")
@pytest.mark.parametrize(("kind", "most"), [("task", 5), ("actor", 3)])
def test_the_system_calls_and_messages_of_an_empty_call_are_counted(tmp_path, kind, most):
    ending = """
        command = ["strace", "-o", "log", "-xx", "-s999", "-p", str(tenure.get(call(0, "pid")))]
        with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as tracer:
            print(tracer.stderr.readline())
            for _ in range(200):  # One at a time, so that each message goes through the socket.
                assert tenure.get(call(1)) == 1
            tracer.terminate()
        """
    if "attached" not in output_of(tmp_path, ending, kind, "1"):
        pytest.skip("This machine lets no process trace another.")
    log = (tmp_path / "log").read_text()
    # From a call's arrival to its answer. How the worker then waits depends on the machine's load.
    spans = re.findall(r'^recvfrom\(\d+, ".*?^sendto', log, re.MULTILINE | re.DOTALL)
    calls = collections.Counter(re.findall(r"^(?!recvfrom)(\w+)\(", "\n".join(spans), re.MULTILINE))
    assert len(spans) >= 190
    assert for_each_call(calls, 200) <= most, calls
    for direction in "recvfrom", "sendto":
        pieces = re.findall(rf'^{direction}\(\d+, "(.*?)"', log, re.MULTILINE)
        assert round(count_messages(bytes.fromhex("".join(pieces).replace("\\x", ""))) / 200) == 1


def count_messages(stream):
    """Each starts with its length."""
    count = 0
    while stream:
        count, stream = count + 1, stream[4 + int.from_bytes(stream[:4], "little") :]
    return count


TABLE = {"rate": 1}
WEIGHTS = np.ones(3)


class Model:
    scale = 1


def change_table():
    TABLE["rate"] += 1


def change_weights():
    WEIGHTS[1] += 1


def change_class():
    Model.scale += 1


def change_decimals():
    decimal.getcontext().prec += 1


def change_environment():
    os.environ["TENURE_TEST_MARK"] = "set"


def change_on_a_thread():
    threading.Timer(0.05, change_table).start()


CHANGES = {
    "a module's dict": change_table,
    "a module's array": change_weights,
    "a module's class": change_class,
    "a library's option": change_decimals,
    "the environment": change_environment,
    "the umask": lambda: os.umask(0o077),
    "the directory": lambda: os.chdir("/"),
    "the command line": lambda: sys.argv.append("more"),
    "a filter": lambda: warnings.simplefilter("error"),
    "a thread's": change_on_a_thread,
}


@pytest.mark.parametrize("change", [*CHANGES, "a closure", "a local class", "a finalizer's"])
def test_a_change_on_the_fast_path_ends_with_its_task(one_worker, change):
    seen = []

    class Local:
        count = 0

    class Value(int):
        def __reduce__(self):
            return int, (0,)

        def __del__(self):
            change_table()

    @tenure.remote
    def look(change=None):
        if change == "a closure":
            seen.append(1)
        elif change == "a local class":
            Local.count += 1
        elif change == "a finalizer's":
            return Value()
        elif change is not None:
            CHANGES[change]()
        os.umask(umask := os.umask(0o022))
        of_modules = TABLE, WEIGHTS.tolist(), Model.scale, decimal.getcontext().prec
        of_process = (
            os.environ.get("TENURE_TEST_MARK"),
            umask,
            os.getcwd(),
            len(sys.argv),
            warnings.filters[0][0],
        )
        return repr((seen, Local.count, of_modules, of_process))

    for _ in range(2):
        [expected] = set(tenure.get([look.remote() for _ in range(WARM_UP)]))
        changed, *later = tenure.get([look.remote(change), *(look.remote() for _ in range(5))])
        assert changed != expected or change == "a thread's"
        assert later == [expected] * 5


def test_tasks_on_the_fast_path_have_their_own_random_numbers(one_worker):
    @tenure.remote
    def draw(is_wanted):
        return f"{random.gauss()} {np.random.normal()}" if is_wanted else ""

    drawn = [
        it for each in tenure.get([draw.remote(it % 3 == 0) for it in range(300)]) for it in each.split()
    ]
    assert len(set(drawn)) == 200


def test_a_file_that_a_task_on_the_fast_path_leaves_open_is_flushed(one_worker, tmp_path):
    @tenure.remote
    def write(path=None):
        if path is not None:
            vars(threading.current_thread())["log"] = log = open(path, "w")  # noqa: SIM115
            log.write("row")

    tenure.get([write.remote() for _ in range(WARM_UP)])
    tenure.get(write.remote(str(tmp_path / "log")))
    assert (tmp_path / "log").read_text() == "row"


def test_a_change_between_two_paths_into_the_jobs_folder_ends_with_its_task(count_workers):
    """The worker's ledger starts from the reading for its proof, in which such a path is relative."""
    source = """
        import os
        PATHS = {"data": os.path.join(os.path.dirname(__file__), "data")}
        def work(number):
            found, PATHS["data"] = PATHS["data"], "<code>/data"
            return found.startswith("<code>")
        """
    assert count_workers(source) == 1


def test_a_change_by_the_finalizer_of_an_argument_ends_with_its_task(one_worker):
    class Argument:
        is_loaded = False

        def __del__(self):
            if self.is_loaded:
                change_table()

    @tenure.remote
    def look(argument=None):
        if argument is not None:
            argument.is_loaded = True
        return TABLE["rate"]

    [expected] = set(tenure.get([look.remote() for _ in range(WARM_UP)]))
    for _ in range(4):
        tenure.get(look.remote(Argument()))
        assert tenure.get(look.remote()) == expected


@pytest.mark.parametrize(
    "holder",
    ["closure", "default", pytest.param("cycle", marks=pytest.mark.xfail(strict=True, reason="worker-74"))],
)
def test_a_change_by_the_finalizer_of_what_an_argument_holds_ends_with_its_task(one_worker, holder):
    class Lease:
        is_loaded = False

        def __del__(self):
            if self.is_loaded:
                change_table()

    def getter_of(lease):
        lease.itself = lease if holder == "cycle" else None
        return (lambda: lease) if holder == "closure" else (lambda held=lease: held)

    @tenure.remote
    def look(get=None):
        if get is not None:
            get().is_loaded = True
        elif holder == "cycle":
            gc.collect()
        return TABLE["rate"]

    expected = tenure.get(look.remote())
    for _ in range(4):
        tenure.get(look.remote(getter_of(Lease())))
        assert tenure.get(look.remote()) == expected
