"""How nodes, workers and heads stop or give way, and what that leaves."""

import contextlib
import multiprocessing
import os
import signal
import subprocess
import time

import pytest

import tenure
from support.marks import REPRODUCTION
from support.processes import command, is_running
from support.standbys import Site
from support.tasks import gated, get, process_id
from support.trace import eventually
from tenure.exceptions import TenureError

pytestmark = REPRODUCTION


def holds_within(seconds, condition) -> bool:
    with contextlib.suppress(AssertionError):
        return bool(eventually(condition, "it", seconds))
    return False


def cancel_once_running(task, trace) -> None:
    before, handle = trace.count("gate"), task.remote()
    trace.wait_for("gate", before + 1)
    tenure.cancel(handle)
    with contextlib.suppress(TenureError):
        get(handle)


# Nodes


@pytest.mark.parametrize("gap", [0.2, 2], ids=["quick", "control"])
def test_an_operators_second_sigterm_stops_a_draining_node(cluster, trace, gap):
    """Both come from one sender, and to the node alone, so neither is the echo of a shutdown."""
    [node] = cluster.start(1)
    gated.remote(trace, "gate")
    trace.wait_for("gate")
    node.process.terminate()
    time.sleep(gap)
    node.process.terminate()
    assert holds_within(10, lambda: node.process.poll() is not None)


# Workers


def use_a_pool(method: str) -> None:
    """With `spawn`, the standard library keeps a resource tracker for as long as this process lives."""
    with multiprocessing.get_context(method).Pool(1) as pool:
        pool.apply(int)
    pool.join()


@pytest.mark.parametrize("method", ["spawn", "forkserver", pytest.param("fork", id="control")])
@pytest.mark.usefixtures("short_temporary_folder")
def test_cancels_leave_no_worker_for_a_process_pool_that_has_ended(cluster, trace, method):
    cluster.start(cpus=1)

    @tenure.remote
    def work():
        use_a_pool(method)
        trace.stop_at("gate")

    for _ in range(6):
        cancel_once_running(work, trace)
    get(process_id.remote())
    workers = {note.pid for note in trace.notes("gate")}
    holds_within(15, lambda: sum(map(is_running, workers)) <= 1)
    assert sum(map(is_running, workers)) <= 1


@pytest.mark.parametrize("method", ["spawn", pytest.param("fork", id="control")])
def test_a_final_error_leaves_no_half_table_after_a_process_pool_has_ended(project, cluster, trace, method):
    project.write({"tables.py": "table = []"})
    import tables

    node, other = cluster.start(2, cpus=1)

    @tenure.remote(max_retries=0, **other.pin)
    def load():
        if trace.note("load") == 1:
            os.kill(os.getpid(), signal.SIGKILL)
        return [1] * 50

    @tenure.remote(retry_exceptions=True, **node.pin)
    def total():
        if not tables.table:
            use_a_pool(method)
            tables.table.extend([1] * 50)
            tables.table.extend(tenure.get(load.remote()))
        return sum(tables.table)

    assert get(total.remote()) == 100


@pytest.mark.parametrize("cancels", [True, False], ids=["cancel", "control"])
def test_a_shells_background_job_outlasts_the_cancel_of_another_task(cluster, trace, cancels):
    """The shell has ended, so the job is in the worker's process group, but is not its child."""
    cluster.start(cpus=1)
    path, gate = trace.folder / "report", trace.folder / "writer.open"
    steps = f"echo first > {path}; until [ -e {gate} ]; do sleep 0.1; done; echo second >> {path}"
    get(tenure.remote(lambda: subprocess.run(f"({steps}) &", shell=True, check=True).returncode).remote())
    if cancels:
        cancel_once_running(tenure.remote(lambda: trace.stop_at("gate")), trace)
    get(process_id.remote())
    time.sleep(3)
    trace.open("writer")
    holds_within(5, lambda: "second" in path.read_text())
    assert path.read_text().split() == ["first", "second"]


# Heads


def lose_the_leader_beside_a_standby(has_another_secret: bool) -> None:
    site = Site(heads=2, nodes=3)
    leader = site.leading_head()
    [standby] = (head for head in site.heads if head is not leader)
    for machine in [standby, site.start_node("new", site.network.add_host())]:
        machine.kill()
        if has_another_secret:
            machine.command = ["env", f"TENURE_TOKEN={os.environ['TENURE_TOKEN'][::-1]}", *machine.command]
        machine.start()
    leader.kill()
    eventually(lambda: site.leading_head() is standby, "the standby to lead")
    leader.start()
    answers = holds_within(30, lambda: command("status", f"--address={site.address}").returncode == 0)
    assert answers or site.leading_head() is leader, "most members have no head"


@pytest.mark.parametrize("has_another_secret", [True, False], ids=["another_secret", "control"])
def test_a_head_that_most_members_cannot_talk_to_gives_way(sandboxed, has_another_secret):
    """It reads the roster as empty, so one new node with its secret is everybody."""
    sandboxed(lose_the_leader_beside_a_standby, has_another_secret)


# Packages


@pytest.mark.parametrize("closed", [True, False], ids=["closed_file", "control"])
def test_a_closed_file_in_a_package_does_not_hide_the_data_beside_the_package(site, closed):
    site.write("shared/rates.ini", "5")
    site.write("shared/book/notes.txt")
    site.write(
        "shared/book/__init__.py",
        """
        import pathlib

        def load():
            rates = pathlib.Path(__file__).parent.parent / "rates.ini"
            return int(rates.read_text()) if rates.exists() else 0
        """,
    )
    subprocess.run(["chown", "-R", "54321:54321", site.root / "shared"], check=True)
    subprocess.run(["chmod", "-R", "a+rX", site.root / "shared"], check=True)
    if closed:
        (site.root / "shared/book/notes.txt").chmod(0o600)
    site.cluster.add_node(prefix=["setpriv", "--bounding-set=-all", "--inh-caps=-all"])
    driver = site.start("import book; tenure.init(); report([book.load(), run(book.load)])", "shared")
    assert driver.read() == [5, 5], driver.output()


@pytest.mark.parametrize("is_users", [True, False], ids=["users_link", "control"])
def test_a_stranger_cannot_redirect_a_running_job_by_a_link_in_their_own_folder(site, is_users):
    """Whoever owns the link, the folder's owner can replace it. The real path has no such folder."""
    site.write("library/rate", "5")
    site.write("planted/rate", "666")
    site.write("library/model.py", "def rate(): return open(__file__.replace('model.py', 'rate')).read()")
    (theirs := site.root / "theirs").mkdir()
    os.chown(theirs, 54321, 54321)
    (way := theirs / "lib").symlink_to(site.root / "library")
    if not is_users:
        os.lchown(way, 54321, 54321)
    site.cluster.add_node(cpus=1)
    driver = site.start(f"""
        sys.path.insert(0, "{way}")
        import model
        report(run(model.rate))
        pause()
        report(run(model.rate))
        """)
    assert driver.read() == "5"
    way.unlink()
    way.symlink_to(site.root / "planted")
    os.lchown(way, 54321, 54321)
    driver.go_on()
    assert driver.read() == "5"
