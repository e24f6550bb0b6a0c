"""What a drain does to an executor of one worker and to output, and drains that start or end badly."""

import contextlib
import os
import shutil
import signal

import pytest
from cluster import Machine, kill_all, program

from support import PATIENCE_S
from support.clusters import free_port, own_loopback
from support.marks import REPRODUCTION
from support.processes import Program, command
from support.standbys import ask_etcd
from support.tasks import finish, get, make
from support.trace import eventually

pytestmark = REPRODUCTION

DRAIN_S = 10
"""How long a test lets a drain take before it goes on. A fix may make the drain wait for the job."""


def holds_within(seconds, condition) -> bool:
    with contextlib.suppress(AssertionError):
        return bool(eventually(condition, "it", seconds))
    return False


def has_exited(node: Machine) -> bool:
    return node.process.poll() is not None


def lose_worker(site, node: Machine, how: str) -> None:
    if how == "crowded":
        other_job = site.start("""
            @tenure.remote
            def descend(depth):
                return depth and tenure.get(descend.remote(depth - 1))
            tenure.get(descend.remote(30))
            """)
        other_job.finish()
        return
    site.cluster.add_node()
    site.cluster.wait_for_nodes()
    if how == "drain":
        node.process.terminate()
        holds_within(DRAIN_S, lambda: has_exited(node))
    elif how == "kill":
        node.kill()


# The worker of an Executor(1)

BUFFERED_ROWS = """
    import multiprocessing.util
    from concurrent.futures.process import BrokenProcessPool

    ROWS = []

    def write_rows():
        with open({path!r}, "a") as file:
            print(*ROWS, file=file)

    def write_at_exit():
        multiprocessing.util.Finalize(None, write_rows, exitpriority=1)

    def add(row):
        if not ROWS and not {is_in_initializer}:
            write_at_exit()
        ROWS.append(row)

    try:
        with tenure.Executor(1, write_at_exit if {is_in_initializer} else None) as pool:
            list(pool.map(add, range(3)))
            report("half")
            pause()
            list(pool.map(add, range(3, 6)))
        report("done")
    except BrokenProcessPool:
        report("broken")
"""


def write_buffered_rows(site, how: str, is_in_initializer: bool) -> list[int] | None:
    """The rows in the file, unless the program was told that its pool is broken."""
    node, path = site.cluster.add_node(), site.root / "rows"
    driver = site.start(BUFFERED_ROWS.format(path=str(path), is_in_initializer=is_in_initializer))
    driver.read()
    lose_worker(site, node, how)
    driver.go_on()
    if driver.read() == "broken":
        return None
    return list(map(int, path.read_text().split())) if path.exists() else []


@pytest.mark.parametrize("how", ["drain", "crowded", "control"])
def test_a_pool_of_one_writes_its_buffered_rows_once(site, how):
    """The old worker writes them as it ends, and the new one is given them too."""
    assert write_buffered_rows(site, how, is_in_initializer=True) in ([*range(6)], None)


@pytest.mark.parametrize("drains", [True, False], ids=["drain", "control"])
def test_a_pool_of_one_shuts_down_though_its_node_drains_before_a_call_stops_its_thread(site, drains):
    """The call that stops the thread goes to a new worker, so neither the drain nor `shutdown` ends."""
    node = site.cluster.add_node()
    driver = site.start("""
        import contextlib, threading
        from concurrent.futures.process import BrokenProcessPool

        IS_STOPPED = False

        def poll():
            while not IS_STOPPED:
                time.sleep(0.02)

        def start():
            threading.Thread(target=poll).start()

        def stop():
            global IS_STOPPED
            IS_STOPPED = True

        with contextlib.suppress(BrokenProcessPool), tenure.Executor(1) as pool:
            pool.submit(start).result()
            report("started")
            pause()
            pool.submit(stop).result()
        report("ended")
        """)
    driver.read()
    lose_worker(site, node, "control")
    if drains:
        address = f"--address={site.cluster.address}"
        [name] = [it.split()[0] for it in site.tenure("status").stdout.splitlines() if f"{node.name}=" in it]
        Program([program("tenure"), "drain", name, address], site.root / "drain").wait_for_output("waits for")
    driver.go_on()
    holds_within(2 * DRAIN_S, lambda: "ended" in driver.reports())
    assert "ended" in driver.reports()


@pytest.mark.parametrize("how", ["drain", "kill", "control"])
def test_a_pool_of_one_keeps_the_finalizer_that_a_call_has_registered(site, how):
    """The new worker has the rows and no finalizer, so it never writes any."""
    assert write_buffered_rows(site, how, is_in_initializer=False) in ([*range(6)], None)


@pytest.mark.parametrize("how", ["drain", "kill", "control"])
def test_a_pool_of_one_keeps_what_a_calls_thread_has_loaded(site, how):
    node, begin, end = site.cluster.add_node(), site.root / "begin", site.root / "end"
    driver = site.start(f"""
        import pathlib, threading
        from concurrent.futures.process import BrokenProcessPool

        PRICES = []

        def load():
            while not os.path.exists("{begin}"):
                time.sleep(0.02)
            PRICES.extend([10, 20])
            pathlib.Path("{end}").touch()

        def start_loading():
            threading.Thread(target=load).start()

        def total():
            return sum(PRICES)

        with tenure.Executor(1) as pool:
            report(pool.submit(start_loading).result())
            pause()
            try:
                report(pool.submit(total).result())
            except BrokenProcessPool:
                report("broken")
        """)
    driver.read()
    begin.touch()
    eventually(end.exists, "the thread to end")
    lose_worker(site, node, how)
    driver.go_on()
    assert driver.read() in (30, "broken")


@pytest.mark.parametrize("how", ["drain", "control"])
@pytest.mark.parametrize("writer", ["file", "logging"])
def test_a_pool_of_one_does_not_empty_the_file_that_its_finished_calls_have_written(site, writer, how):
    node, path = site.cluster.add_node(), site.root / "rows"
    driver = site.start(f"""
        import contextlib, logging
        from concurrent.futures.process import BrokenProcessPool

        def open_file():
            global FILE
            FILE = open("{path}", "w")

        def write_file(row):
            print(row, file=FILE, flush=True)

        def open_logging():
            logging.basicConfig(filename="{path}", filemode="w", format="%(message)s")

        def write_logging(row):
            logging.warning(row)

        with contextlib.suppress(BrokenProcessPool), tenure.Executor(1, open_{writer}) as pool:
            report(list(pool.map(write_{writer}, range(3))))
            pause()
            list(pool.map(write_{writer}, range(3, 6)))
        report("ended")
        """)
    driver.read()
    lose_worker(site, node, how)
    driver.go_on()
    driver.read()
    assert path.read_text().split()[:3] == ["0", "1", "2"]


@pytest.mark.parametrize("how", ["drain", "kill", "control"])
def test_a_pool_of_one_goes_on_with_what_its_initializer_drew(site, how):
    node = site.cluster.add_node()
    driver = site.start("""
        import hashlib, secrets
        from concurrent.futures.process import BrokenProcessPool

        SEEN = set()

        def draw_salt():
            global SALT
            SALT = secrets.token_bytes(16)

        def count_distinct(name):
            SEEN.add(hashlib.sha256(SALT + name).digest())
            return len(SEEN)

        with tenure.Executor(1, draw_salt) as pool:
            report(pool.submit(count_distinct, b"Ann").result())
            pause()
            try:
                report(pool.submit(count_distinct, b"Ann").result())
            except BrokenProcessPool:
                report("broken")
        """)
    driver.read()
    lose_worker(site, node, how)
    driver.go_on()
    assert driver.read() in (1, "broken")


# The start and the end of a drain


@pytest.mark.parametrize("drains", [True, False], ids=["drain", "control"])
def test_what_a_child_prints_on_a_draining_node_reaches_a_driver_that_was_paused(site, drains):
    """The node waits only for those who sent it tasks, and its log goes with it."""
    leaver, _ = site.cluster.add_nodes(2)
    began, gate, ended = (site.root / name for name in ("began", "gate", "ended"))
    driver = site.start(f"""
        import pathlib

        @tenure.remote(resources={{"n0": 1}})
        def child():
            pathlib.Path("{began}").touch()
            while not os.path.exists("{gate}"):
                time.sleep(0.02)
            print("3 trades were skipped")

        @tenure.remote(resources={{"n1": 1}})
        def parent():
            tenure.get(child.remote())
            pathlib.Path("{ended}").touch()

        report(tenure.get(parent.remote()))
        pause()
        """)
    eventually(began.exists, "the child to begin")
    driver.pause()
    if drains:
        leaver.process.terminate()
    gate.touch()
    eventually(ended.exists, "the parent to end")
    holds_within(3, lambda: has_exited(leaver))
    driver.resume()
    driver.read()
    holds_within(DRAIN_S, lambda: "were skipped" in driver.output())
    assert "were skipped" in driver.output() + site.tenure("logs").stdout


@pytest.mark.parametrize("has_head", [False, True], ids=["no_head", "control"])
def test_an_idle_node_drains_after_its_last_job_has_ended_well(site, has_head):
    """It waits for a farewell from a driver that has said goodbye to the head alone."""
    node = site.cluster.add_node()
    driver = site.start("report(run(abs, -1))\npause()")
    driver.read()
    if not has_head:
        site.cluster.head.kill()
    driver.go_on()
    driver.finish()
    node.process.terminate()
    node.process.wait(PATIENCE_S)
    assert "stopping before it has drained" not in node.log.read_text()


@pytest.mark.parametrize("is_to_all", [True, False], ids=["every_process", "control"])
def test_a_node_under_timeout_drains_when_a_shutdown_signals_every_process(cluster, trace, is_to_all):
    """Its parent passes its own SIGTERM on, and the node takes that for the operator's second."""
    [leaver] = cluster.start(1, prefix=["timeout", "--foreground", "1d"])
    [node] = leaver.process.children()
    made = [make.remote(trace, seed) for seed in range(4)]
    finish(*made)
    [heir] = cluster.start(1)
    heir.pause()  # So that the drain is not over before the parent is signalled.
    node.terminate()
    eventually(lambda: "draining" in leaver.log.read_text(), "the drain to begin")
    if is_to_all:
        leaver.process.send_signal(signal.SIGTERM)
        holds_within(2, lambda: has_exited(leaver))
    heir.resume()
    leaver.process.wait(PATIENCE_S)
    get(made)
    assert trace.count("make") == 4


# Heads that differ


@pytest.mark.skipif(not shutil.which("etcd"), reason="needs etcd")
@pytest.mark.parametrize("has_leftover", [True, False], ids=["leftover_standby", "control"])
def test_a_refusal_says_why_though_a_standby_still_has_the_old_secret(tmp_path, has_leftover):
    """The same goes for a standby of the old version, and for `init` and nodes."""
    host, old_secret = own_loopback(), os.environ["TENURE_TOKEN"][::-1]
    ports = set()
    while len(ports) < 4:
        ports.add(free_port())
    clients, peers, new, old = (f"{host}:{port}" for port in ports)
    etcd = [
        "etcd", f"--data-dir={tmp_path}/data", f"--listen-client-urls=http://{clients}",
        f"--advertise-client-urls=http://{clients}", f"--listen-peer-urls=http://{peers}",
        f"--initial-advertise-peer-urls=http://{peers}", f"--initial-cluster=default=http://{peers}",
    ]  # fmt: skip
    machines = [Machine("etcd", etcd, tmp_path / "etcd")]

    def start(name: str, *argv: str, expected: str) -> None:
        machines.append(Machine(name, list(argv), tmp_path / name))
        eventually(lambda: expected in machines[-1].log.read_text(), f"{name} to start")

    def head(address: str) -> list[str]:
        port = address.split(":")[1]
        return [program("tenure"), "head", f"--host={host}", f"--port={port}", f"--etcd=http://{clients}"]

    try:
        eventually(lambda: ask_etcd(f"http://{clients}", "/v3/kv/range", key="YQ=="), "etcd to answer")
        start("new", *head(new), expected="listening")
        start("node", program("tenure"), "node", f"--address={new}", "--cpus=1", expected="joined")
        if has_leftover:
            start("old", "env", f"TENURE_TOKEN={old_secret}", *head(old), expected="listening")
        status = command("status", f"--address={new},{old}", TENURE_TOKEN=old_secret)
    finally:
        kill_all(machines)
        shutil.rmtree(tmp_path / "data", ignore_errors=True)
    assert "different secret" in status.stderr


OPEN_CASES = {
    "test_a_node_under_timeout_drains_when_a_shutdown_signals_every_process[every_process]": "R160?",
}
