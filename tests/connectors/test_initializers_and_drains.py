"""Drains (R59), an initializer's second run (R157), a task's defaults (R142) and mocks (W256)."""

import textwrap

import pytest

from support.marks import REPRODUCTION
from support.remedies import local

pytestmark = REPRODUCTION

PRELUDE = """
import os, sys, tenure
os.chdir(os.path.dirname(__file__))
tenure.init(num_cpus=1, object_store_memory=64 << 20)

def run(function):
    return tenure.get(tenure.remote(function).remote())
"""


@pytest.fixture
def printed(script, tmp_path):
    def run(main: str, case: str = "", **modules: str) -> str:
        for name, source in modules.items():
            (tmp_path / f"{name}.py").write_text(textwrap.dedent(source))
        return script(PRELUDE + textwrap.dedent(main), CASE=case).succeed(within_s=90).strip()

    return run


def add_node(site, drain_timeout_s):
    prefix = ["sh", "-c", f'exec "$@" --drain-timeout={drain_timeout_s}', "sh"]
    return site.cluster.add_node(cpus=2, prefix=prefix)


@pytest.mark.parametrize("trigger", ["drain", "control"])
@pytest.mark.parametrize("server", ["thread", "command"])
def test_a_running_task_keeps_the_server_of_an_idle_worker_through_a_drain(site, server, trigger):
    node, root = add_node(site, 60), site.root
    driver = site.start(f"""
        import socket, subprocess, threading

        def serve():
            listener = socket.create_server(("127.0.0.1", 0))
            if "{server}" == "thread":
                threading.Thread(target=listener.accept, daemon=True).start()
            else:
                subprocess.Popen(["sleep", "600"], pass_fds=[listener.fileno()])
            with open("{root}/port", "w") as file:
                print(listener.getsockname()[1], file=file)

        def ask():
            open("{root}/started", "w").close()
            while not os.path.exists("{root}/gate"):
                time.sleep(0.05)
            socket.create_connection(("127.0.0.1", int(open("{root}/port").read()))).close()
            return "answered"

        asked = tenure.remote(ask).remote()
        while not os.path.exists("{root}/started"):
            time.sleep(0.05)
        report(run(serve))
        report(outcome(lambda: tenure.get(asked, timeout=60)))
        """)
    assert driver.read() is None
    if trigger == "drain":
        node.process.terminate()
        site.watch(lambda: node.process.poll() is not None, 2)
    (root / "gate").touch()
    assert driver.read() == "answered", driver.output()


@pytest.mark.parametrize("stop", ["hook", "control"])
def test_a_drain_ends_a_thread_that_the_exit_stops(site, stop):
    node = add_node(site, 30)
    driver = site.start(f"""
        import threading

        def start():
            stopped = threading.Event()
            threading.Thread(target=stopped.wait).start()
            {"stopped.set()" if stop == "control" else "threading._register_atexit(stopped.set)"}

        report(run(lambda _: None, tenure.per_worker(start)))  # A task would wait for its own threads.
        pause()
        """)
    assert driver.read() is None
    node.process.terminate()
    assert node.process.wait(60) == 0


@pytest.mark.parametrize("case", ["replaces_connect", "renames_its_own_folder", "control"])
def test_a_call_that_kills_its_worker_does_not_run_the_initializer_again(printed, case):
    main = """
        import functools, pathlib, sqlite3, tempfile

        def begin():
            if os.environ["CASE"] == "replaces_connect":
                sqlite3.connect = functools.partial(sqlite3.connect, isolation_level=None)
            if os.environ["CASE"] == "renames_its_own_folder":
                pathlib.Path(staging := tempfile.mkdtemp(dir="."), "model").touch()
                os.rename(staging, f"installed{os.getpid()}")

        def level():
            return sqlite3.connect(":memory:").isolation_level

        def die_once():
            if not os.path.exists("died"):
                pathlib.Path("died").touch()
                os.kill(os.getpid(), 9)
            return level()

        with tenure.Executor(1, begin) as pool:
            first = pool.submit(level).result()
            second = pool.submit(die_once)
            print(first, type(second.exception()).__name__, len(list(pathlib.Path().glob("installed*"))))
        """
    level = "None " if case == "replaces_connect" else ""
    assert printed(main, case) == f"{level}BrokenProcessPool {int(case == 'renames_its_own_folder')}"


FEES = """
    import mimetypes, tenure

    def surcharges():
        return mimetypes.knownfiles.count("fee")

    @tenure.remote
    def price(done=[]):
        if not done:
            done.append(mimetypes.knownfiles.append("fee"))
        return surcharges()

    @tenure.remote
    def book(depth, done=[]):
        if not done:
            done.append(mimetypes.knownfiles.append("fee"))
        return tenure.get(TASKS["book"].remote(0)) if depth else surcharges()

    TASKS = {"book": book}
    """
CALLS = {
    "control": "[fees.price.remote(), fees.price.remote()]",
    "from_two_callers": "[fees.price.remote(), *run(lambda: [fees.price.remote()])]",
    "child_through_a_table": "[fees.book.remote(1), fees.book.remote(1)]",
}


@pytest.mark.parametrize("calls", CALLS.values(), ids=CALLS)
def test_a_set_up_that_a_task_notes_in_a_default_runs_once_in_each_worker(printed, calls):
    assert printed(f"import fees\nprint(tenure.get({calls}))", fees=FEES) == "[1, 1]"


@pytest.mark.parametrize("case", ["plain", "with_a_spec", "control"])
def test_a_task_sees_a_mocks_new_return_value(printed, case):
    main = """
        import rates
        from unittest import mock

        for value in (5, 6):
            if value == 5 or os.environ["CASE"] == "control":
                rates.CURVE = mock.Mock(spec=rates.Curve if os.environ["CASE"] == "with_a_spec" else None)
            rates.CURVE.rate.return_value = value
            print(run(rates.price))
        """
    rates = "class Curve:\n    def rate(self): return 0\nCURVE = Curve()\ndef price(): return CURVE.rate()"
    assert printed(main, case, rates=rates).split() == ["5", "6"]


ONCE = "test_a_set_up_that_a_task_notes_in_a_default_runs_once_in_each_worker"
REMEDIES = {
    f"{ONCE}[child_through_a_table]": local("fees.book", "fees.TASKS"),
}
