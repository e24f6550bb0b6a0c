"""By default a task starts again only if it hangs or its node fails, and no repeat is left half done."""

import importlib
import subprocess
import sys
import threading
import time

import psutil
import pytest

import tenure
from support.tasks import get
from support.trace import eventually, this_node

LONG_S = 28  # A stall is acted on after 20 s, and noticed within 6 more.
TICK = f"import time\nfor _ in range({LONG_S}): time.sleep(1)"


@tenure.remote(num_cpus=0.25)
def call(trace, name, function):
    trace.note(name)
    function()


def show_what_is_usual(trace):
    get([call.remote(trace, "short", lambda: time.sleep(0.01)) for _ in range(10)])


def tick():
    for _ in range(LONG_S):
        time.sleep(1)


def tick_in_a_thread():
    (thread := threading.Thread(target=tick)).start()
    thread.join()


def test_a_long_task_runs_once_however_little_it_does(pair, trace):
    ways = {
        "ticks": tick,
        "thread": tick_in_a_thread,
        "subprocess": lambda: subprocess.run([sys.executable, "-c", TICK], check=True),
        "orphan": lambda: subprocess.check_output(f"{sys.executable} -c '{TICK}' &", shell=True),
        # It does nothing, but it would outlive the worker and have its effects beside the next attempt's.
        "detached": lambda: subprocess.run(["sleep", str(LONG_S)], check=True, start_new_session=True),
        "get": lambda: tenure.get(tenure.remote(num_cpus=0)(time.sleep).remote(LONG_S)),
    }
    show_what_is_usual(trace)
    handles = [call.remote(trace, name, way) for name, way in ways.items()]
    for name, option in [("backup", False), ("timeout", 100)]:
        handles.append(call.options(**{name: option}).remote(trace, name, lambda: time.sleep(LONG_S)))
    get(handles)
    assert {trace.count(name) for name in [*ways, "backup", "timeout"]} == {1}


def test_a_task_that_hangs_is_dead_before_it_starts_on_another_node(pair, trace):
    def hang_at_first():
        first = trace.notes("odd")[0]
        if this_node() != first.node:
            assert not psutil.pid_exists(first.pid)
            return
        for library in ("numpy", "polars", "pyarrow"):  # Their idle threads must not hide the hang.
            importlib.import_module(library)
        time.sleep(1000)

    show_what_is_usual(trace)
    get(call.options(max_retries=0).remote(trace, "odd", hang_at_first))
    assert trace.count("odd") == 2


def test_a_task_that_hangs_is_stopped_though_an_earlier_one_left_a_detached_helper(pair, trace):
    def start_helper():
        helper = subprocess.Popen(["sleep", "300"], start_new_session=True)
        time.sleep(1.5)
        return helper.pid

    def hang_at_first():
        if trace.count("odd") == 1:
            time.sleep(1000)

    show_what_is_usual(trace)
    # It is not known which worker will hang, so each of them gets a helper.
    helpers = get([tenure.remote(num_cpus=0.25)(start_helper).remote() for _ in range(16)])
    try:
        get(call.remote(trace, "odd", hang_at_first))
    finally:
        for helper in helpers:
            psutil.Process(helper).kill()


WRITER = """
    import ctypes, pathlib
    path = pathlib.Path(sys.argv[1], "out")

    def rows():
        return path.read_bytes().count(b"\\n")

    def write(delay_s=0, runs_awaited=1, is_native=False):
        with open(path.with_suffix(".runs"), "a") as runs: print(os.environ["ACCEPTANCE_NODE"], file=runs)
        for _ in range(int(100 * delay_s)): time.sleep(0.01)
        with open(ctypes.CDLL(None).creat(bytes(path), 0o644) if is_native else path, "w") as file:
            for row in range(300):
                print(row, file=file, flush=True)
                while row == 250 and len(path.with_suffix(".runs").read_text().split()) < runs_awaited:
                    time.sleep(0.01)
                time.sleep(0.01)
        return bytes(1 << 20)

    # Its worker owns the task, and it stays off the nodes that are paused.
    nested = tenure.remote(num_cpus=0, resources={"parents": 1})(lambda submit: tenure.get(submit()))
    task = tenure.remote(write)
"""


def start_writer(site, script):
    """Returns the driver, the nodes of the runs so far, and the first of those."""
    nodes = {node.name: node for node in site.add_nodes(2)}
    site.add_nodes(cpus=0.5, resources={"parents": 1})
    driver = site.start(WRITER + script)
    file = driver.folder / "out.runs"

    def runs():
        return file.read_text().split() if file.exists() else []

    return driver, runs, nodes[eventually(runs, "the first run")[0]]


def rows_of(driver):
    return (driver.folder / "out").read_bytes().count(b"\n")


@pytest.mark.parametrize(
    "read",
    [
        "tenure.get(task.remote(0, 2)) and rows()",
        "tenure.get(tenure.remote(lambda _: rows()).remote(task.remote(0, 2)))",
        "tenure.get(nested.remote(lambda: task.remote(0, 2))) and rows()",
    ],
    ids=["driver", "next task", "nested"],
)
def test_a_file_is_whole_once_its_task_has_returned_though_two_attempts_overlapped(site, read):
    driver, runs, node = start_writer(site, f"    report({read})")
    eventually(lambda: (driver.folder / "out").exists() and rows_of(driver) > 250, "most rows")
    node.pause()
    eventually(lambda: len(runs()) == 2, "the second run")
    node.resume()
    assert driver.read() == 300


def bring_back_a_late_attempt(site, handle):
    driver, _, node = start_writer(site, f"    report(len(tenure.get({handle}))); pause()")
    site.cluster.head.pause()  # There is then no verdict, however long the second run takes.
    node.pause()
    driver.read()
    node.resume()
    site.cluster.head.resume()
    return driver


@pytest.mark.parametrize("handle", ["{}", "nested.remote(lambda: {})"], ids=["driver", "nested"])
@pytest.mark.parametrize("is_native", [False, True], ids=["python", "native"])
def test_an_attempt_whose_node_comes_back_after_its_task_has_returned_leaves_the_file_whole(
    site, handle, is_native
):
    driver = bring_back_a_late_attempt(site, handle.format(f"task.remote(1, is_native={is_native})"))
    assert not site.watch(lambda: rows_of(driver) != 300, 3)
    driver.go_on()
    driver.finish()
    assert rows_of(driver) == 300


def test_a_rebuild_that_proves_needless_finishes_before_the_job_ends(site):
    script = """
    tenure.wait([handle := task.remote()], fetch_local=False)
    report("written")
    pause()
    tenure.get(handle)
    """
    driver, runs, node = start_writer(site, script)
    driver.read()
    node.pause()
    driver.go_on()
    eventually(lambda: len(runs()) == 2 and rows_of(driver) < 300, "the rebuild")
    node.resume()
    driver.finish()
    assert rows_of(driver) == 300
