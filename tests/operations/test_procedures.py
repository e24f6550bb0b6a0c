"""Restarts, upgrades, drains, shutdowns and preloading, as an operator carries them out."""

import concurrent.futures
import contextlib
import ctypes
import importlib.metadata
import os
import shutil
import signal
import subprocess
import time
from pathlib import Path

import psutil
import pytest
from cluster import program

import tenure
from support import GLANCE_S, KIB, MIB, PATIENCE_S
from support.marks import REPRODUCTION
from support.processes import Program
from support.remedies import local
from support.tasks import digest, finish, gated, get, is_readable, lend, make, noise
from support.trace import eventually

pytestmark = REPRODUCTION


def with_flags(flags: str) -> list[str]:
    """The prefix of a node's command that adds these to its end."""
    return ["sh", "-c", f'exec "$@" {flags}', "sh"]


def begin_drain(cluster, node) -> None:
    node.process.terminate()
    eventually(
        lambda: any(it["draining"] for it in cluster.members() if it["pid"] == node.process.pid),
        "the drain to begin",
    )


# Heads


def next_release(folder: Path) -> Path:
    """A folder for `PYTHONPATH`, with a copy of this release that has another version number."""
    ours = importlib.metadata.version("tenure")
    [library] = shutil.copytree(Path(tenure.__file__).parent, folder / "tenure").glob("*.so")
    library.write_bytes(library.read_bytes().replace(ours[:4].encode(), f"9{ours[1:4]}".encode()))
    return folder


def restart(head, command: list[str]) -> None:
    head.process.terminate()
    head.process.wait(PATIENCE_S)
    starts = head.log.read_text().count("is listening")
    head.command = command
    head.start()
    eventually(lambda: head.log.read_text().count("is listening") > starts, "the head to listen")


@pytest.mark.parametrize("slip", ["no_secret", "next_release", "control"])
def test_a_head_that_is_started_wrongly_and_then_rightly_costs_no_value(cluster, trace, tmp_path, slip):
    """The wrong head takes each failed handshake for a death, and saves that for the right one to announce.

    So every handle that a task has made is lost, and every finished task runs again.
    """
    nodes = cluster.start(2)
    lent = [get(lend.options(**node.pin).remote())[1] for node in nodes]
    made = [make.remote(trace, seed) for seed in range(8)]
    finish(*made)
    right = cluster.head.command
    prefixes = {
        "no_secret": ["env", "-u", "TENURE_TOKEN"],
        "next_release": ["env", f"PYTHONPATH={next_release(tmp_path / 'release')}"],
        "control": [],
    }
    restart(cluster.head, [*prefixes[slip], *right])
    time.sleep(4)
    restart(cluster.head, right)
    eventually(lambda: sum(it["alive"] for it in cluster.members()) == 3, "the members to be back")
    get(made)
    assert ([is_readable(handle) for handle in lent], trace.count("make")) == ([True, True], 8)


# Drains


@pytest.mark.parametrize("drains", [True, False], ids=["drain", "control"])
def test_a_drain_does_not_repeat_a_task_whose_owner_is_still_fetching_its_results(cluster, trace, drains):
    """An heir gets them first and the draining node frees them. The owner then runs the task again."""

    @tenure.remote(num_returns=16)
    def split(handles):
        trace.stop_at("gate")
        return [(handles[0], noise(seed, 8 * MIB)) for seed in range(16)]

    leaver = cluster.add_node()
    tenure.init(address=cluster.address, object_store_memory=16 * MIB)
    parts = split.remote([tenure.put(1)])
    trace.wait_for("gate")
    cluster.add_nodes(2)
    cluster.wait_for_nodes()
    if drains:
        begin_drain(cluster, leaver)
    trace.open("gate")
    finish(*parts)
    assert trace.count("gate") == 1


@pytest.mark.parametrize("drains", [True, False], ids=["drain", "control"])
def test_a_drain_keeps_a_result_whose_outcome_waits_for_a_slow_lender(cluster, trace, drains):
    """The node offers the result before it has reported it, is told to free it, and the task runs again."""

    @tenure.remote(resources={"model": 1})
    def annotate(handles, gate):
        trace.stop_at(gate)
        return handles[0], noise(1)

    [lender] = cluster.start(1)
    _, lent = get(lend.remote())
    leaver = cluster.start_model()
    trace.open("warm_up")
    get(annotate.remote([None], "warm_up"))
    lender.pause()
    annotated = annotate.remote([lent], "gate")
    trace.wait_for("gate")
    if drains:
        leaver.process.terminate()
    trace.open("gate")
    time.sleep(0.6)
    lender.resume()
    cluster.add_node(resources={"model": 1})
    get(annotated)
    assert trace.count("gate") == 1


@pytest.mark.parametrize("pauses", [True, False], ids=["paused", "control"])
def test_a_drain_hands_over_a_jobs_results_though_other_jobs_are_paused(cluster, trace, script, pauses):
    """Offers to the paused drivers fill the window, so the running job's results are never offered.

    A node takes the owners in no fixed order, so there are several of each kind.
    """
    owners = 8
    leaver = cluster.add_node(cpus=2, prefix=with_flags("--drain-timeout=5"))
    source = f"""
        import time, tenure
        tenure.init(address={cluster.address!r})
        held = [tenure.remote(bytes).remote(8192) for _ in range(600)]
        tenure.wait(held, num_returns=len(held), fetch_local=False)
        print("ready")
        time.sleep(600)
    """
    others = [script(source) for _ in range(4)]
    for other in others:
        other.wait_for_output("ready")
    [stayer] = cluster.start(1, cpus=owners)
    there = leaver.pin

    @tenure.remote
    def submit(seed):
        trace.stop_at("gate")
        return make.options(**there).remote(trace, seed, 8 * KIB)

    parents = [submit.options(**stayer.pin).remote(seed) for seed in range(owners)]
    trace.wait_for("gate", times=owners)
    trace.open("gate")
    made = get(parents)
    finish(*made)
    for other in others if pauses else []:
        other.process.send_signal(signal.SIGSTOP)
    leaver.process.terminate()
    leaver.process.wait(PATIENCE_S)
    cluster.add_node(resources={leaver.name: owners})
    get(made)
    assert trace.count("make") == owners


@pytest.mark.parametrize("drains", [True, False], ids=["drain", "control"])
def test_a_read_ends_though_the_last_node_of_its_platform_is_draining(cluster, drains):
    """The rebuild waits for that node, which waits for the job to drop a handle. Nobody is warned."""
    [maker] = cluster.start(1)
    value = tenure.remote(lambda: os.environ.get("OPENBLAS_CORETYPE", "-") * 8 * KIB).remote()
    get(tenure.remote(len).remote(value))
    [leaver] = cluster.start(1)
    _, _lent = get(lend.options(**leaver.pin).remote())
    cluster.start(1, prefix=["env", "OPENBLAS_CORETYPE=Nehalem"])
    if drains:
        name = next(it["id"] for it in cluster.members() if it["pid"] == leaver.process.pid)
        drain = [program("tenure"), "drain", f"--address={cluster.address}", name]
        Program(drain, cluster.folder / "drain").wait_for_output("waits for")
    maker.kill()
    done, _ = concurrent.futures.wait([value.future()], timeout=25)
    assert done


# Shutdowns


@pytest.mark.parametrize("pauses", [True, False], ids=["paused", "control"])
def test_a_node_that_stops_leaves_the_file_of_a_task_whole(cluster, trace, script, tmp_path, pauses):
    """It says goodbye, and waits for a paused peer before it kills its workers.

    Meanwhile the task succeeds elsewhere. The first attempt then empties the file in native code, and is killed.
    """
    report = tmp_path / "report"

    @tenure.remote
    def write_report():
        is_slow = trace.note("attempt") == 1
        if is_slow:
            trace.stop_at("gate")
        with open(ctypes.CDLL(None).creat(os.fsencode(report), 0o600), "w", buffering=1) as file:
            file.write("first\n")
            time.sleep(600 if is_slow else 0)
            file.write("second\n")

    leaver = cluster.add_node(prefix=with_flags("--drain-timeout=1"))
    other = script(f"""
        import time, tenure
        tenure.init(address={cluster.address!r})
        held = tenure.remote(bytes).remote(8192)
        print(len(tenure.get(held)))
        time.sleep(600)
    """)
    other.wait_for_output("8192")
    cluster.connect()
    written = write_report.remote()
    trace.wait_for("gate")
    [stayer] = cluster.start(1)
    get(tenure.remote(trace.note).options(**stayer.pin).remote("warm_up"))
    if pauses:
        other.process.send_signal(signal.SIGSTOP)
    leaver.process.terminate()
    get(written)
    time.sleep(0.1)
    trace.open("gate")
    leaver.process.wait(PATIENCE_S)
    assert report.read_text() == "first\nsecond\n"


@pytest.mark.parametrize("signalled", ["every_process", "all_but_the_worker", "control"])
def test_a_node_in_a_container_drains_when_a_shutdown_signals_it(cluster, trace, signalled):
    """The container's first process passes its own signal on. The node takes that for a second, and stops."""
    container = cluster.add_node(prefix=["unshare", "--pid", "--fork", "--mount-proc"])
    cluster.connect()
    finish(made := make.options(keep=False).remote(trace, 0))
    running = gated.options(max_retries=0).remote(trace, "gate", 7)
    trace.wait_for("gate")
    cluster.start(1)
    [first] = container.process.children()
    [node] = first.children()
    others = [node, *node.children(recursive=signalled == "every_process")]
    for process in [] if signalled == "control" else others:
        process.terminate()
    time.sleep(0.05)
    # With no task left to wait for, the drain may have ended already.
    with contextlib.suppress(psutil.NoSuchProcess):
        first.terminate()
    time.sleep(GLANCE_S)
    trace.open("gate")
    assert (get(running), trace.count("gate")) == (7, 2 if signalled == "every_process" else 1)
    # Only a drain hands the value over, so that it is not made again.
    assert container.process.wait(PATIENCE_S) == 0
    assert (digest(get(made)), trace.count("make")) == (digest(noise(0)), 1)


@pytest.mark.parametrize("is_to_all", [True, False], ids=["every_process", "control"])
def test_a_shutdown_does_not_cut_short_what_native_code_reads(cluster, trace, tmp_path, is_to_all):
    """If the worker handled the signal, the read could fail with EINTR, and half the sum would stand."""

    @tenure.remote
    def total(path):
        if trace.note("total") > 1:  # The first run has taken part of the pipe's input.
            path = os.fsencode(tmp_path / "whole")
        libc = ctypes.CDLL(None)
        libc.fopen.restype = ctypes.c_void_p
        file, number, numbers = ctypes.c_void_p(libc.fopen(path, b"r")), ctypes.c_int(), []
        while libc.fscanf(file, b"%d", ctypes.byref(number)) == 1:
            numbers.append(number.value)
            trace.note("number")
        return sum(numbers)

    [node] = cluster.start(1)
    (tmp_path / "whole").write_text("1\n2\n")
    os.mkfifo(path := tmp_path / "feed")
    with open(path, "r+b", buffering=0) as feed:
        summed = total.options(max_retries=0).remote(os.fsencode(path))
        feed.write(b"1\n")
        trace.wait_for("number")
        cluster.start(1)
        time.sleep(GLANCE_S)
        for process in node.processes() if is_to_all else [node.process]:
            process.terminate()
        time.sleep(GLANCE_S)
        feed.write(b"2\n")
    assert (get(summed), trace.count("total")) == (3, 1 + is_to_all)


# How a node is started


@pytest.mark.parametrize("prefix", [["env", "--ignore-signal=CHLD"], []], ids=["ignored", "control"])
def test_a_task_sees_its_subprocess_fail_though_the_nodes_launcher_ignores_sigchld(cluster, prefix):
    """Workers inherit that, so the kernel discards each exit status, and `subprocess` reports success."""
    cluster.start(1, prefix=prefix)
    assert get(tenure.remote(lambda: subprocess.run(["sh", "-c", "exit 3"]).returncode).remote()) == 3


@pytest.mark.parametrize("closed", ["book/rates.ini", "book/curves", None], ids=["file", "folder", "control"])
def test_tasks_get_a_packages_data_that_only_the_drivers_user_may_read(site, closed):
    """The data is sent, but `__file__` leads to the driver's own copy, where it seems absent to the node.

    The node has no privileges and does not own the files, like the user that deploy/ gives it.
    """
    site.write("shared/book/rates.ini", "[rates]\nbase = 5")
    site.write("shared/book/curves/eur.csv")
    site.write(
        "shared/book/__init__.py",
        """
        import configparser, glob, os

        def load():
            here, rates = os.path.dirname(__file__), configparser.ConfigParser()
            rates.read(f"{here}/rates.ini")
            return rates.getint("rates", "base", fallback=0), len(glob.glob(f"{here}/curves/*.csv"))
        """,
    )
    subprocess.run(["chown", "-R", "54321:54321", site.root / "shared"], check=True)
    subprocess.run(["chmod", "-R", "a+rX", site.root / "shared"], check=True)
    if closed:
        subprocess.run(["chmod", "go=", site.root / "shared" / closed], check=True)
    site.cluster.add_node(prefix=["setpriv", "--bounding-set=-all", "--inh-caps=-all"])
    driver = site.start("import book; tenure.init(); report(book.load()); report(run(book.load))", "shared")
    assert driver.read() == [5, 1]
    assert driver.read() == [5, 1]


# Preloading

PRELOADS = pytest.mark.parametrize("flags", ["--preload=book", ""], ids=["preloaded", "control"])


def add_node_with_checkout(site, flags: str) -> None:
    """It sees `deployed/`, but not the driver's files. It has run a task, so it has done its preloading."""
    mount = f'mount --bind {site.root}/node/home {site.root}/home && exec "$@" {flags}'
    prefix = ["env", "-C", "/", f"PYTHONPATH={site.root}/deployed", "unshare", "--mount"]
    site.cluster.add_node(prefix=[*prefix, "sh", "-c", mount, "sh"])
    warm_up = site.start("tenure.init(); report(run(int))", "home/warm_up")
    assert warm_up.read() == 0
    warm_up.finish()


def write_package(site, source: str) -> None:
    for folder in ("home/job", "deployed"):
        site.write(f"{folder}/book/__init__.py", source)


@PRELOADS
def test_a_preloaded_module_has_the_file_that_it_reads_as_that_is_when_the_job_starts(site, flags):
    """Tasks have what the file held when the node imported the module, and the driver has what it holds."""
    rates = site.write("rates.txt", "3")
    source = f"import os\n_IMPORTED_BY = os.getpid()\nwith open({str(rates)!r}) as it: _RATE = int(it.read())"
    for folder in ("driver/site-packages", "deployed"):  # A module that is sent is never the preloaded one.
        site.write(f"{folder}/book.py", source)
    add_node_with_checkout(site, flags)
    first = site.start("import book; report(run(lambda: book._IMPORTED_BY != os.getpid()))")
    assert first.read() == bool(flags)
    rates.write_text("5")
    driver = site.start("import book; tenure.init(); report(book._RATE); report(run(lambda: book._RATE))")
    assert driver.read() == 5
    assert driver.read() == 5


READS_ITS_DATA = """
    import pathlib

    def rate():
        return int((pathlib.Path(__file__).parent / "rate.csv").read_text())
"""


@PRELOADS
def test_a_job_keeps_its_packages_data_when_a_node_that_preloads_it_gets_a_new_checkout(site, flags):
    """`__file__` still leads to the node's checkout, so the same call gives 3 and then 5."""
    write_package(site, READS_ITS_DATA)
    site.write("home/job/book/rate.csv", "3")
    site.write("deployed/book/rate.csv", "3")
    add_node_with_checkout(site, flags)
    driver = site.start("import book; tenure.init(); report(run(book.rate)); pause(); report(run(book.rate))")
    assert driver.read() == 3
    site.write("deployed/book/rate.csv", "5")
    driver.go_on()
    assert driver.read() == 3


@PRELOADS
def test_a_task_never_gets_the_nodes_old_copy_of_a_file_that_was_not_sent(site, flags):
    """With preloading it reads the ignored file of the node's checkout. Without, it raises as it should."""
    write_package(site, READS_ITS_DATA)
    for folder, rate in [("home/job", "5"), ("deployed", "3")]:
        site.write(f"{folder}/book/rate.csv", rate)
        site.write(f"{folder}/.gitignore", "*.csv\n")
        subprocess.run(["git", "init", "--quiet", site.root / folder], check=True)
    add_node_with_checkout(site, flags)
    driver = site.start("import book; tenure.init(); report(book.rate()); report(run(book.rate))")
    assert driver.read() == 5
    assert driver.read() in (5, "error")


@PRELOADS
def test_a_preloaded_modules_generators_of_one_seed_draw_the_same_numbers(site, flags):
    """Each is seeded afresh by itself, so a bump with common random numbers is lost in noise."""
    write_package(
        site,
        """
        import numpy as np

        SEED = np.random.SeedSequence()
        BASE, BUMPED = np.random.default_rng(SEED), np.random.default_rng(SEED)

        def delta():
            return round((1 + BUMPED.normal()) - BASE.normal(), 9)
        """,
    )
    add_node_with_checkout(site, flags)
    driver = site.start("import book; tenure.init(); report(run(book.delta))")
    assert driver.read() == 1


REMEDIES = {
    "test_a_preloaded_modules_generators_of_one_seed_draw_the_same_numbers": local(
        "book.SEED", "book.BASE", "book.BUMPED"
    ).naming("book.SEED"),
}
