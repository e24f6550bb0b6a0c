"""Programs that were broken by the fixes for K40, R35, R112 and R132."""

import signal
import threading

import pytest
from cluster import MIB

from support.marks import REPRODUCTION
from support.scenes.overlapping import overlapping as overlapping
from support.scenes.stores import add_node, members
from support.trace import eventually

pytestmark = REPRODUCTION


@pytest.mark.parametrize(
    ("first", "error"),
    [
        pytest.param("ends", "passes", id="control"),
        ("hangs", "passes"),
        ("hangs", "lasts"),
        ("polls", "lasts"),
    ],
)
def test_a_task_whose_second_attempt_raises_ends_although_its_first_hangs(cluster, overlapping, first, error):
    """The first attempt waits for an answer that was lost while its node was paused."""
    program, _ = overlapping(
        f"""
        import threading

        @tenure.remote(retry_exceptions=True, max_retries=1)
        def query():
            attempt = begin()
            until("both_answer")
            if attempt == 1 and {first == "hangs"}:
                threading.Event().wait()
            if attempt == 1 and {first == "polls"}:
                until("answer")
            if attempt <= 2 or {error == "lasts"}:
                raise ConnectionError("The server is busy.")
            return "rows"

        rows = query.remote()
        await_both_nodes()
        try:
            print(tenure.get(rows, timeout=70))
        except (ConnectionError, tenure.exceptions.GetTimeoutError) as error:
            print("raised" if isinstance(error, ConnectionError) else "timeout")
        """,
        first,
    )
    cluster.add_nodes(
        2, cpus=1, store_bytes=64 * MIB
    )  # A retry keeps off the nodes where the task has failed.
    outcome = program.succeed().strip()
    assert outcome == ("rows" if error == "passes" else "raised")


@pytest.mark.parametrize("store_mib", [pytest.param(512, id="control"), pytest.param(8, id="small_store")])
def test_a_task_returns_many_small_outputs_that_exceed_its_nodes_store(site, store_mib):
    add_node(site, store_mib)
    driver = site.start("""
        def split():
            return [bytes([n % 256]) * 5000 for n in range(8000)]

        parts = tenure.remote(num_returns=8000)(split).remote()
        report(outcome(lambda: tenure.get(parts, timeout=60) == split()))
        """)
    assert driver.read() is True, driver.output()[-400:]


@pytest.mark.parametrize(
    "end",
    [
        pytest.param("child.terminate()", id="control"),
        pytest.param("child.send_signal(signal.SIGHUP)", id="hangup"),
    ],
)
@pytest.mark.parametrize("how", ["command", "signal"])
def test_only_a_shutdown_repeats_a_task_that_ends_its_own_subprocess(site, end, how):
    (node,) = site.add_nodes(1)
    runs = site.root / "runs"
    driver = site.start(f"""
        import signal, subprocess

        def session():
            with open("{runs}", "a") as runs:
                print("run", file=runs)
            while not os.path.exists("{site.root}/go"):
                time.sleep(0.05)
            child = subprocess.Popen(["sleep", "60"])
            {end}
            return child.wait() < 0

        report(run(session, timeout=60, max_retries=0))
        """)
    eventually(runs.exists, "the task")
    site.add_nodes(1)
    if how == "signal":
        node.process.terminate()
    else:
        [name] = (member["id"] for member in members(site) if member["pid"] == node.process.pid)
        threading.Thread(target=site.tenure, args=["drain", name], daemon=True).start()
    eventually(lambda: any(member.get("draining") for member in members(site)), "the drain")
    (site.root / "go").touch()
    assert driver.read() is True, driver.output()[-400:]
    assert runs.read_text().split() == ["run"] * (2 if how == "signal" else 1)


@pytest.mark.parametrize("name", [pytest.param("SIGTERM", id="control"), "SIGHUP"])
def test_a_signal_ends_a_tasks_forked_child_that_is_in_native_code(site, name):
    site.add_nodes(1)
    driver = site.start(f"""
        import multiprocessing, signal

        def compute(begun):
            begun.set()
            sum(range(1 << 60))

        def supervise():
            context = multiprocessing.get_context("fork")
            child = context.Process(target=compute, args=[begun := context.Event()])
            child.start()
            begun.wait()
            time.sleep(0.5)
            os.kill(child.pid, signal.{name})
            child.join(10)
            code = child.exitcode
            child.kill()
            return code

        report(run(supervise))
        """)
    assert driver.read() == -signal.Signals[name]


@pytest.mark.parametrize("puts", [pytest.param(0, id="control"), pytest.param(30, id="after_puts")])
def test_mirrors_leave_a_nodes_disk_to_its_tasks(site, puts):
    """The node's disk has 150 MiB, and the task writes 100 MB. The driver has a disk of its own."""
    node = add_node(site, store_mib=20, disk_mib=150)
    driver = site.start(f"""
        def write_table():
            with open("{node.folder}/table", "wb") as file:
                return file.write(bytes(100_000_000))

        tenure.init(object_store_memory=20_000_000)
        held = [tenure.put(bytes([n]) * 4_000_000) for n in range({puts})]
        report("put")
        pause()
        report(run(write_table))
        """)
    driver.read()
    site.watch(lambda: sum(it["disk_bytes"] for it in members(site) if it["cpus"]) >= 3 * puts * MIB, 20)
    driver.go_on()
    assert driver.read() == 100_000_000, driver.output()[-400:]
