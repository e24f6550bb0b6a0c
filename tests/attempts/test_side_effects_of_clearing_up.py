"""What guards against the remains of lost attempts does no harm to a program that loses none."""

import contextlib
import os
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import pytest

import tenure
from support.privileges import require
from support.processes import is_running
from support.scenes.late_faults import comes_true
from support.tasks import get
from support.trace import eventually

# Drafts


@pytest.mark.parametrize("suffix", [".csv", ".tmp"], ids=["same_name", "control"])
def test_a_scratch_file_beside_a_draft_replaces_no_other_file(tmp_path, suffix):
    (tmp_path / "trades.csv").write_text("all trades")
    with pytest.raises(OSError, match=f"trades{suffix}"), tenure.output(tmp_path / "trades.parquet") as draft:
        draft.with_suffix(suffix).write_text("some trades")
        draft.write_text("converted")
    assert (tmp_path / "trades.csv").read_text() == "all trades"


@pytest.mark.parametrize("times", [2, 1], ids=["again", "control"])
def test_a_report_with_a_folder_beside_it_can_be_written(tmp_path, times):
    for number in range(times):
        with tenure.output(tmp_path / "report.html") as draft:
            (figures := draft.with_name(f"{draft.stem}_files")).mkdir(exist_ok=True)
            (figures / "curve.png").write_text("curve")
            draft.write_text(str(number))
    assert (tmp_path / "report.html").read_text() == str(times - 1)
    assert (tmp_path / "report_files/curve.png").exists()


@pytest.mark.parametrize("user", [65534, 0], ids=["another", "control"])
def test_a_command_that_runs_as_another_user_can_write_a_draft_in_an_open_folder(user):
    require(os.geteuid() == 0, "root")
    with tempfile.TemporaryDirectory(dir="/tmp") as folder:
        os.chmod(folder, 0o1777)
        with tenure.output(Path(folder, "dump")) as draft:
            assert subprocess.run(["touch", draft], user=user, check=False).returncode == 0


# Processes


def start_a_daemon():
    daemon = subprocess.Popen(["sleep", "100"], start_new_session=True)
    return os.getpid(), daemon.pid


@pytest.mark.parametrize("starter", ["actor", pytest.param("task", id="control")])
def test_a_finished_calls_daemon_outlives_its_worker(local, starter):
    @tenure.remote
    class Launcher:
        def start(self):
            return start_a_daemon()

    if starter == "actor":
        worker, daemon = get(Launcher.remote().start.remote())
    else:
        worker, daemon = get(tenure.remote(max_calls=1)(start_a_daemon).remote())
    eventually(lambda: not is_running(worker), "the worker's end")
    assert not comes_true(lambda: not is_running(daemon), 5)
    os.kill(daemon, signal.SIGKILL)


@pytest.mark.parametrize("has_handler", [True, False], ids=["handler", "control"])
def test_a_task_can_give_its_children_groups_while_others_exit(local, has_handler):
    def count_moved():
        before = signal.signal(signal.SIGCHLD, (lambda *_: None) if has_handler else signal.SIG_DFL)
        children, moved = [], 0
        for _ in range(300):
            if not (child := os.fork()):
                time.sleep(0.01)
                os._exit(0)
            children.append(child)
            with contextlib.suppress(InterruptedError):
                os.setpgid(child, child)
                moved += 1
        for child in children:
            os.waitpid(child, 0)
        signal.signal(signal.SIGCHLD, before)
        return moved

    assert get(tenure.remote(count_moved).remote()) == 300


@pytest.mark.parametrize("has_groups", [True, False], ids=["groups", "control"])
def test_a_node_starts_workers_while_a_task_runs_many_commands(cluster, trace, has_groups):
    @tenure.remote
    def run_many():
        commands = [subprocess.Popen(["sleep", "100"], start_new_session=has_groups) for _ in range(520)]
        trace.stop_at("running")
        for command in commands:
            command.kill()
            command.wait()

    @tenure.remote
    class Pricer:
        def price(self):
            return 5

    cluster.start(1, cpus=2, prefix=["prlimit", "--nofile=1024:1024"])
    running = run_many.remote()
    trace.wait_for("running")
    pricers = [Pricer.remote() for _ in range(4)]
    ready, _ = tenure.wait([it.price.remote() for it in pricers], num_returns=4, timeout=15)
    trace.open("running")
    get(running)
    assert len(ready) == 4


@pytest.mark.xfail(reason="remains-6: a signal interrupts the wait for the seccomp listener")
def test_a_subprocess_with_a_timer_can_make_itself_a_group(local):
    source = """if True:
        import ctypes, signal
        signal.signal(signal.SIGALRM, lambda *_: None)
        signal.setitimer(signal.ITIMER_REAL, 0.0005, 0.0005)
        libc = ctypes.CDLL(None)
        print(any(libc.setpgid(0, 0) for _ in range(100_000)))
        signal.setitimer(signal.ITIMER_REAL, 0)
        """
    run = tenure.remote(lambda: subprocess.check_output([sys.executable, "-c", source]))
    assert tenure.get(run.remote(), timeout=120) == b"False\n"
