"""Where the runtime meets the interpreter and the operating system: limits, interrupts, polling and
futures."""

import os
import signal
import subprocess
import time

import psutil
import pytest
from cluster import MIB

from support.marks import REPRODUCTION

pytestmark = REPRODUCTION

# The limit on processes does not bind root, so a node that is to meet it runs as another user.
UNPRIVILEGED = [
    "setpriv", "--reuid=54399", "--regid=54399", "--clear-groups",
    "--inh-caps=+dac_override,+dac_read_search", "--ambient-caps=+dac_override,+dac_read_search",
]  # fmt: skip
needs_root = pytest.mark.skipif(os.geteuid() != 0, reason="it needs root")


def limit_threads(node, most):
    """As when tasks have used up `ulimit -u`, `TasksMax` or a container's limit on processes."""
    subprocess.run([*UNPRIVILEGED, "prlimit", f"--pid={node.process.pid}", f"--nproc={most}:"], check=True)


@needs_root
def test_node_rejoins_after_it_could_start_no_thread_while_the_head_restarted(site_on_localhost):
    """At d808c23 looking up the head's name needs a new thread, and the task that dials the head panics
    without one. The node neither rejoins nor exits, long after the shortage is over."""
    site = site_on_localhost
    cluster = site.cluster
    cluster.address = cluster.address.replace("127.0.0.1", "localhost")
    node = cluster.add_node(prefix=UNPRIVILEGED)
    cluster.wait_for_nodes()
    time.sleep(12)  # The thread of its first look-up ends after 10 s.
    limit_threads(node, 1)
    cluster.head.kill()
    cluster.head.start()
    time.sleep(3)
    limit_threads(node, 1000)
    time.sleep(10)
    assert site.start("report(run(abs, -7))").read() == 7


@needs_root
def test_node_outlasts_a_task_that_uses_up_its_memory_and_its_threads(site):
    """At d808c23 the node needs a new thread to find the worker with the most memory, and panics without
    one."""
    meminfo = site.write("meminfo", "MemTotal: 2000000 kB\nMemAvailable: 1500000 kB\n")
    mount = ["unshare", "--mount", "sh", "-c", f'mount --bind {meminfo} /proc/meminfo && exec "$@"', "sh"]
    node = site.cluster.add_node(store_bytes=64 * MIB, prefix=[*mount, *UNPRIVILEGED])
    driver = site.start("""
        report(run(abs, -7))
        tenure.get(tenure.remote(time.sleep).remote(600))
        """)
    assert driver.read() == 7
    limit_threads(node, 1)
    with meminfo.open("r+") as file:
        file.write("MemTotal: 2000000 kB\nMemAvailable:    1000 kB\n")
    time.sleep(5)
    assert node.process.poll() is None, node.log.read_text()[-500:]


def test_cancel_does_not_fail_the_next_task_of_the_same_worker(site):
    """At d808c23 the SIGINT for a task that has just ended reaches its successor. Polars has its own handler,
    so about one in 500 tasks that nobody cancelled fails for good, with a KeyboardInterrupt that ends the
    driver."""
    site.add_nodes()
    driver = site.start("""
        import random

        tenure.local("__main__.QUERY")

        @tenure.remote
        def largest():
            import polars as pl
            global QUERY
            if "QUERY" not in globals():
                QUERY = pl.DataFrame({"a": range(20_000)}).lazy().select(pl.col("a").sort(descending=True).first())
            return QUERY.collect().item()

        tenure.get(largest.remote())
        began = time.monotonic()
        tenure.get([largest.remote() for _ in range(200)])
        each = (time.monotonic() - began) / 200
        seen, end = set(), time.monotonic() + 30
        while len(seen) < 2 and time.monotonic() < end:
            tasks = [largest.remote() for _ in range(20)]
            for unwanted in tasks[::2]:
                time.sleep(each * random.uniform(0.3, 2))
                tenure.cancel(unwanted)
            for wanted in tasks[1::2]:
                try:
                    seen.add(str(tenure.get(wanted, timeout=20)))
                except BaseException as error:
                    seen.add(type(error).__name__)
        report(sorted(seen))
        """)
    assert driver.read() == ["19999"]


def test_cancel_interrupts_a_blocked_task_in_a_worker_that_has_imported_polars(site):
    """At d808c23 Polars has made system calls restart after SIGINT, so the cancelled task keeps its CPU for
    ever."""
    site.add_nodes()
    driver = site.start(f"""
        import threading

        @tenure.remote
        def stuck():
            import polars
            open("{site.root}/running", "w").close()
            threading.Event().wait()

        unwanted = stuck.remote()
        pause()
        time.sleep(0.5)
        tenure.cancel(unwanted)
        report(run(abs, -7, timeout=20))
        """)
    assert site.watch((site.root / "running").exists, 30)
    driver.go_on()
    assert driver.read() == 7


def test_futures_work_in_a_worker_after_one_of_its_tasks_was_cancelled(site):
    """At d808c23 an interrupt inside `future()` can leave that future locked. The one thread that resolves
    futures then blocks on it, and those of all later tasks on that worker never finish."""
    site.add_nodes()
    driver = site.start("""
        import random

        @tenure.remote(backup=False)
        def unwanted(box):
            for _ in range(100):
                futures = [handle.future() for handle in box]
                time.sleep(0.0005)

        @tenure.remote(backup=False)
        def wanted(box):
            return box[0].future().result()

        box = [tenure.put("curve") for _ in range(50)]
        for _ in range(500):
            task = unwanted.remote(box)
            time.sleep(random.uniform(0.005, 0.02))
            tenure.cancel(task)
            time.sleep(0.005)
            if (value := outcome(lambda: tenure.get(wanted.remote(box), timeout=15))) != "curve":
                break
        report(value)
        """)
    assert driver.read() == "curve"


@pytest.mark.parametrize(
    "call", ["tenure.put(7).future()", "pool.submit(abs, -7)"], ids=["future", "executor"]
)
def test_futures_finish_and_the_driver_exits_after_ctrl_c(site, call):
    """At d808c23 a Ctrl-C that lands in `future()` or `Executor.submit` makes later futures wait for ever, or
    the executor's `shutdown`, which also runs at exit."""
    site.add_nodes()
    driver = site.start(f"""
        import random, signal
        pool, is_armed = tenure.Executor(2), False

        def interrupt(number, frame):
            global is_armed
            if is_armed:
                is_armed = False  # Or the timer of the round before could interrupt the `except` below.
                raise KeyboardInterrupt

        signal.signal(signal.SIGALRM, interrupt)
        for _ in range(3000):
            try:
                is_armed = True
                signal.setitimer(signal.ITIMER_REAL, random.uniform(1e-6, 1e-3))
                for _ in range(20):
                    {call}
                is_armed = False
            except (KeyboardInterrupt, RuntimeError):  # `threading` may turn the one into the other.
                is_armed = False
            if (value := outcome(lambda: {call}.result(timeout=15))) != 7:
                break
        report(value)
        """)
    assert driver.read() == 7
    assert site.watch(driver.has_ended, 20), "the driver does not exit"


def test_ctrl_c_in_the_first_call_does_not_make_tasks_run_the_nodes_copy_of_a_module(site):
    """At d808c23 a Ctrl-C while the driver packs its modules leaves them unannounced for the rest of the
    session. Tasks then silently import the old copy that is installed on the node."""
    site.write("node/site-packages/pricing/__init__.py", "def version(): return 'old'")
    site.write("home/job/pricing/__init__.py", "def version(): return 'new'")
    for number in range(2000):  # So that packing takes long enough to be hit.
        site.write(f"home/job/pricing/table{number}.py", f"TABLE = {os.urandom(4000).hex()!r}")
    site.add_nodes()
    driver = site.start("""
        import signal
        import pricing
        tenure.init()
        signal.signal(signal.SIGALRM, signal.default_int_handler)
        try:
            signal.setitimer(signal.ITIMER_REAL, 0.05)
            tenure.remote(pricing.version).remote()
            time.sleep(1)
        except KeyboardInterrupt:
            report(run(pricing.version))
        """)
    assert driver.read() == "new"


def test_task_that_polls_for_its_child_without_waiting_finishes(site):
    """At d808c23 `wait(timeout=0)` never gives the CPU away, so the child never starts. Ray runs this
    program."""
    site.add_nodes()
    driver = site.start("""
        def parent():
            child = tenure.remote(abs).remote(-7)
            while not tenure.wait([child], timeout=0)[0]:
                time.sleep(0.05)
            return tenure.get(child)
        report(run(parent, timeout=20))
        """)
    assert driver.read() == 7


def test_tasks_that_wait_in_short_steps_let_the_awaited_task_start(site):
    """At d808c23 each new `wait` counts as one that is about to end, so no worker is ever started for the
    task that they wait for, though the CPU is idle. Ray runs this program."""
    site.add_nodes()
    driver = site.start("""
        @tenure.remote
        def follow(box):
            while not tenure.wait(box, timeout=0.01)[0]:
                pass
            return tenure.get(box[0])

        download = tenure.remote(num_cpus=0)(time.sleep).remote(3)
        curve = tenure.remote(lambda _: 7).remote(download)
        followers = [follow.remote([curve]) for _ in range(4)]
        report(outcome(lambda: tenure.get(followers, timeout=25)))
        """)
    assert driver.read() == [7] * 4


@pytest.mark.parametrize("step_s", [0.01, 0.05])
def test_task_that_waits_in_short_steps_lends_its_resources_to_the_awaited_task(site, step_s):
    """At d808c23 they are lent only after one read has lasted 0.1 s, so with shorter reads both tasks wait
    for ever."""
    site.add_nodes(cpus=2, resources={"licence": 1})
    driver = site.start(f"""
        def parent():
            child = tenure.remote(resources=dict(licence=1))(abs).remote(-7)
            while not tenure.wait([child], timeout={step_s})[0]:
                pass
            return tenure.get(child)
        report(run(parent, timeout=20, resources=dict(licence=1)))
        """)
    assert driver.read() == 7


@pytest.mark.parametrize(
    "work",
    [
        "joblib.Parallel(-1, backend='tenure')(joblib.delayed(abs)(x) for x in (-1, -2))",
        "list(tenure.Executor().map(abs, (-1, -2)))",
    ],
    ids=["joblib", "executor"],
)
def test_a_restart_of_the_head_fails_no_pool(site, work):
    """At d808c23 each `Parallel` and `Executor` asks the head to count the CPUs, and fails at once without
    one."""
    site.add_nodes(cpus=2)
    driver = site.start(f"""
        import joblib
        tenure.init()
        report({work})
        pause()
        report(outcome(lambda: {work}))
        """)
    assert driver.read() == [1, 2]
    site.cluster.head.kill()
    driver.go_on()
    time.sleep(2)
    site.cluster.head.start()
    assert driver.read() == [1, 2]


def test_joblib_can_take_its_inputs_from_an_executor(site):
    """At d808c23 joblib reads its next input on the one thread that resolves every future, and so waits for
    itself. With `ProcessPoolExecutor` and joblib's own backend this works."""
    site.add_nodes(cpus=2)
    driver = site.start("""
        import joblib
        def load(x):
            time.sleep(0.05)
            return x
        with tenure.Executor(1) as pool:
            calls = (joblib.delayed(abs)(x) for x in pool.map(load, range(40)))
            report(joblib.Parallel(2, backend="tenure")(calls))
        """)
    assert driver.read(60) == list(range(40))


def test_tasks_leave_a_node_whose_fork_server_is_stuck(site):
    """At d808c23 they wait for a worker for ever, in spite of their time limit and of the idle node beside
    them."""
    stuck, _ = site.add_nodes(2)
    driver = site.start("""
        tenure.init()
        report("joined")
        pause()
        nap = tenure.remote(timeout=2, scheduling_strategy="SPREAD")(lambda x: time.sleep(0.2) or x)
        report(outcome(lambda: tenure.get([nap.remote(x) for x in range(2)], timeout=75)))
        """)
    driver.read()
    for process in stuck.processes()[1:]:  # It has no workers yet.
        process.send_signal(signal.SIGSTOP)
    driver.go_on()
    assert driver.read() == [0, 1]


@needs_root
def test_node_that_is_a_containers_first_process_leaves_no_zombies(site):
    """At d808c23 it never waits for the orphans that it inherits, so each worker that used `multiprocessing`
    leaves a process in the table for as long as the node runs."""
    node = site.cluster.add_node(prefix=["unshare", "--pid", "--fork", "--mount-proc"])
    driver = site.start("""
        def in_a_pool():
            import multiprocessing
            with multiprocessing.get_context("spawn").Pool(1) as pool:
                return pool.apply(abs, [-7])
        for _ in range(5):
            report(run(in_a_pool))
            tenure.shutdown()
        """)
    assert [driver.read() for _ in range(5)] == [7] * 5
    time.sleep(10)
    assert [process.pid for process in node.processes() if process.status() == psutil.STATUS_ZOMBIE] == []


@needs_root
def test_node_that_can_start_no_thread_serves_values_from_its_disk_and_drains(site):
    node = site.cluster.add_node(store_bytes=64 * MIB, prefix=UNPRIVILEGED)
    driver = site.start("""
        spilled = run(lambda: [tenure.put(bytes([n]) * 20_000_000) for n in range(8)])
        report(len(spilled))
        pause()
        report(outcome(lambda: [value[-1] for value in tenure.get(spilled, timeout=60)]))
        """)
    assert driver.read() == 8
    limit_threads(node, 1)
    driver.go_on()
    assert driver.read() == list(range(8)), node.log.read_text()
    driver.finish()
    node.process.terminate()
    assert node.process.wait(60) == 0, node.log.read_text()
