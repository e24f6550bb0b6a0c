"""A task with `backup=True` gets a backup attempt if it runs far longer than others of its function."""

import os
import signal
import socket
import time

import psutil
import pytest

import tenure
from support.tasks import digest, get, noise
from support.trace import eventually


@pytest.fixture(params=["one machine", "one node", "three nodes"])
def anywhere(request):
    if request.param == "one machine":
        request.addfinalizer(tenure.shutdown)
        tenure.init(num_cpus=2)
    else:
        request.getfixturevalue("cluster").start(1 if request.param == "one node" else 3)


@tenure.remote(backup=True)
def work(trace, value, mishap=None):
    """Takes 50 ms. The mishap, which is given the number of the run, comes first."""
    if mishap:
        mishap(trace.note("odd"))
    time.sleep(0.05)
    return value + 1


def stall(run):
    if run == 1:
        time.sleep(1000)


def freeze(run):
    if run == 1:
        os.kill(os.getpid(), signal.SIGSTOP)


@pytest.mark.parametrize("mishap", [stall, freeze])
def test_a_backup_finishes_the_job_and_the_loser_is_killed(anywhere, trace, mishap):
    handles = [work.remote(trace, number, mishap if number == 20 else None) for number in range(60)]
    assert get(handles) == list(range(1, 61))
    assert trace.count("odd") == 2
    eventually(lambda: not psutil.pid_exists(trace.notes("odd")[0].pid), "the loser's worker to end")


def test_the_chain_behind_a_frozen_task_goes_on(anywhere, trace):
    value = 0
    for step in range(30):
        value = work.remote(trace, value, freeze if step == 10 else None)
    assert get(value) == 30


@pytest.mark.parametrize("seconds", [0, 0.05])
def test_a_worker_that_froze_between_tasks_holds_nothing_up(anywhere, trace, seconds):
    @tenure.remote(backup=False)
    def process():
        time.sleep(seconds)
        return os.getpid()

    pid = get([process.remote() for _ in range(40)])[-1]
    os.kill(pid, signal.SIGSTOP)
    try:
        for _ in range(3):
            assert pid not in get([process.remote() for _ in range(40)])
    finally:
        os.kill(pid, signal.SIGCONT)


def test_the_results_that_the_losers_earlier_tasks_own_survive_it(cluster, trace):
    @tenure.remote(backup=True)
    def lend(is_odd=False):
        if is_odd:
            freeze(trace.note("odd"))
        time.sleep(0.05)
        return os.getpid(), tenure.put(noise(0))

    cluster.start(1)
    earlier = get([lend.remote() for _ in range(20)])
    get(lend.remote(True))
    loser = trace.notes("odd")[0].pid
    eventually(lambda: not psutil.pid_exists(loser), "the loser's worker to end")
    assert {digest(get(handle)) for pid, handle in earlier if pid == loser} == {digest(noise(0))}


def test_a_backup_that_fails_does_not_fail_its_task(cluster, trace):
    def crash_if_second(run):
        if run > 1:
            os._exit(1)
        trace.wait_for("odd", 2)
        time.sleep(1)

    cluster.start(2)
    get([work.remote(trace, 0) for _ in range(20)])
    assert get(work.options(max_retries=0).remote(trace, 1, crash_if_second)) == 2


def test_a_backup_may_call_a_server_if_its_task_has_asked_for_backups(cluster, trace):
    def call_or_spin(run):
        while run == 1:
            time.sleep(0.01)
        with socket.create_connection(address) as connection:
            connection.sendall(b"request")

    with socket.create_server(("127.0.0.1", 0)) as server:
        address = ("localhost", server.getsockname()[1])
        cluster.start(2)
        get([work.remote(trace, 0) for _ in range(20)])
        assert get(work.remote(trace, 1, call_or_spin)) == 2
        with server.accept()[0] as connection:
            assert connection.recv(7) == b"request"


def test_a_straggler_finishes_the_file_that_its_backup_has_found_and_skipped(cluster, trace, tmp_path):
    def write_unless_there(run):
        if not (tmp_path / "rows").exists():
            with open(tmp_path / "rows", "w") as file:
                trace.stop_at("opened")
                file.write("whole")

    cluster.start(2)
    get([work.remote(trace, 0) for _ in range(20)])
    assert get(work.remote(trace, 1, write_unless_there)) == 2
    get([work.remote(trace, 0) for _ in range(20)])
    trace.open("opened")
    eventually(lambda: (tmp_path / "rows").read_text() == "whole", "the straggler to finish")


def test_a_backup_creates_no_file_that_it_could_leave_short(cluster, trace, tmp_path):
    def create(run):
        if run == 1:
            backup = trace.wait_for("odd", 2).pid
            eventually(lambda: not psutil.pid_exists(backup), "the backup's worker to end")
        with open(tmp_path / "rows", "x") as file:
            file.write(f"run {run}")

    cluster.start(2)
    get([work.remote(trace, 0) for _ in range(20)])
    assert get(work.options(max_retries=0).remote(trace, 1, create)) == 2
    assert (tmp_path / "rows").read_text() == "run 1"


def test_a_task_with_backups_turned_off_runs_once(cluster, trace):
    cluster.start(2)
    get([work.remote(trace, 0) for _ in range(20)])
    assert get(work.options(backup=False).remote(trace, 1, lambda _: time.sleep(4))) == 2
    assert trace.count("odd") == 1


def test_so_does_one_that_is_blocked_in_get(cluster, trace):
    cluster.start(2)
    get([work.remote(trace, 0) for _ in range(20)])
    assert get(work.remote(trace, 1, lambda _: tenure.get(tenure.remote(time.sleep).remote(4)))) == 2
    assert trace.count("odd") == 1


@pytest.mark.parametrize("when", ["before it is late", "after its backup has begun"])
def test_a_child_runs_once_though_its_parent_may_have_a_backup(cluster, trace, when):
    def parent(run):
        if run == 1 and when == "after its backup has begun":
            trace.wait_for("odd", 2)
            time.sleep(1)
        tenure.get(tenure.remote(backup=False)(lambda: trace.note("child")).remote())
        time.sleep(4)

    cluster.start(2)
    get([work.remote(trace, 0) for _ in range(20)])
    assert get(work.remote(trace, 1, parent)) == 2
    assert (trace.count("odd"), trace.count("child")) == (1 if when == "before it is late" else 2, 1)


def test_long_tasks_among_short_ones_get_one_backup_between_them(cluster, trace):
    cluster.start(2, cpus=4)
    get([work.remote(trace, 0) for _ in range(40)])
    get([work.remote(trace, 1, lambda _: time.sleep(4)) for _ in range(4)])
    assert trace.count("odd") <= 4 + 1


def freeze_twice(run):
    freeze(1 if run <= 2 else run)


@pytest.mark.parametrize("mishap", [freeze, freeze_twice])
@pytest.mark.parametrize("backup", [None, True])
def test_a_frozen_task_that_holds_the_only_cpu_and_resource_starts_again(cluster, trace, mishap, backup):
    cluster.start(1, cpus=1)
    [resource] = [name for name in tenure.cluster_resources() if name.startswith("n")]
    everything = {resource: tenure.cluster_resources()[resource]}
    assert get(work.options(max_retries=0, resources=everything, backup=backup).remote(trace, 1, mishap)) == 2
    assert not psutil.pid_exists(trace.notes("odd")[0].pid)


def test_a_frozen_parent_and_its_frozen_child_both_start_again(anywhere, trace):
    @tenure.remote(max_retries=0)
    def parent():
        value = tenure.get(work.remote(trace, 1, freeze))
        freeze(trace.note("parent"))
        return value

    assert get(parent.remote()) == 2


@pytest.mark.parametrize("options", [{}, {"backup": False}, {"timeout": 2, "max_retries": 0}])
def test_a_worker_that_freezes_as_it_starts_holds_nothing_up(site, options):
    site.write(
        "startup/sitecustomize.py",
        f"""
        import os, signal

        def freeze_the_first():
            if not os.path.exists({str(site.root / "frozen")!r}):
                open({str(site.root / "frozen")!r}, "w").close()
                os.kill(os.getpid(), signal.SIGSTOP)

        os.register_at_fork(after_in_child=freeze_the_first)
        """,
    )
    site.cluster.add_node(1, prefix=["env", f"PYTHONPATH={site.root / 'startup'}"])
    driver = site.start(f"report(tenure.get(tenure.remote(abs).options(**{options}).remote(-1), timeout=30))")
    assert driver.read() == 1
    assert (site.root / "frozen").exists()


@pytest.mark.parametrize("when", ["at its start", "in its task"])
def test_a_task_leaves_a_node_on_which_every_worker_freezes(site, when):
    hook = (
        "import os, signal; os.register_at_fork(after_in_child=lambda: os.kill(os.getpid(), signal.SIGSTOP))"
    )
    site.write("startup/sitecustomize.py", hook if when == "at its start" else "")
    site.cluster.add_node(1, prefix=["env", f"PYTHONPATH={site.root / 'startup'}"])
    driver = site.start("""
        import signal

        @tenure.remote(max_retries=0)
        def task():
            if os.environ["ACCEPTANCE_NODE"] == "n0":
                os.kill(os.getpid(), signal.SIGSTOP)
            return 1

        handle = task.remote()
        report(len(tenure.wait([handle], timeout=1)[0]))
        report(tenure.get(handle, timeout=30))
        """)
    assert driver.read() == 0
    site.add_nodes()
    assert driver.read() == 1


def test_a_frozen_task_with_backups_turned_off_is_waited_for(cluster, trace):
    cluster.start(1)
    handle = work.options(backup=False).remote(trace, 1, freeze)
    worker = trace.wait_for("odd").pid
    assert tenure.wait([handle], timeout=4) == ([], [handle])
    os.kill(worker, signal.SIGCONT)
    assert (get(handle), trace.count("odd")) == (2, 1)


def test_a_backup_may_not_submit_from_a_finalizer_after_its_function_has_returned(cluster, trace):
    @tenure.remote(backup=False)
    def child():
        trace.note("child")

    class Submits:
        def __reduce__(self):
            return int, ()

        def __del__(self):
            tenure.get(child.remote())
            if os.getpid() == trace.notes("odd")[1].pid:
                trace.wait_for("child", 2)  # or the backup would win before the straggler's call

    @tenure.remote(backup=True)
    def parent(is_odd=False):
        if not is_odd:
            return time.sleep(0.05)
        if trace.note("odd") == 1:
            trace.wait_for("odd", 2)
            backup = trace.notes("odd")[1].pid
            eventually(lambda: not psutil.pid_exists(backup) or trace.count("child"), "the backup's call")
        return Submits()

    cluster.start(2)
    get([parent.remote() for _ in range(20)])
    assert get(parent.remote(True)) == 0
    assert trace.count("child") == 1
