"""A worker's environment, signals, descriptors and terminal."""

import _thread
import contextlib
import multiprocessing
import os
import pty
import signal
import sys
import threading
import time
import zipfile

import tenure
from support.tasks import get

# A local cluster's fork server that starts late: for a job's own packages, or after 30 s with no worker

THREE_DAYS = """
    import os
    import tenure

    tenure.init(num_cpus=2, runtime_env={runtime_env!r})
    as_of = tenure.remote(lambda: os.environ["AS_OF"])
    for day in ["07", "08", "09"]:
        os.environ["AS_OF"] = day
        try:
            print(tenure.get(as_of.remote()))
        except tenure.exceptions.StateError:
            print(day)
    """


def days_that_tasks_see(script, folder, runtime_env):
    files = {
        "tiny.py": "",
        "tiny-1.0.dist-info/METADATA": "Metadata-Version: 2.1\nName: tiny\nVersion: 1.0\n",
        "tiny-1.0.dist-info/WHEEL": "Wheel-Version: 1.0\nRoot-Is-Purelib: true\nTag: py3-none-any\n",
        "tiny-1.0.dist-info/RECORD": "",
    }
    folder.mkdir()
    with zipfile.ZipFile(folder / "tiny-1.0-py3-none-any.whl", "w") as wheel:
        for name, text in files.items():
            wheel.writestr(name, text)
    offline = {"UV_OFFLINE": "1", "UV_NO_INDEX": "1", "UV_FIND_LINKS": str(folder)}
    return script(THREE_DAYS.format(runtime_env=runtime_env), **offline).succeed().split()


def test_a_task_has_the_drivers_variable_in_a_job_with_its_own_packages(script, tmp_path):
    assert days_that_tasks_see(script, tmp_path / "wheels", {"pip": ["tiny"]}) == ["07", "08", "09"]


def test_control_a_task_has_the_drivers_variable_in_a_job_without_its_own_packages(script, tmp_path):
    assert days_that_tasks_see(script, tmp_path / "wheels", None) == ["07", "08", "09"]


NEXT_DAY = """
    import os, time
    import tenure

    tenure.init(num_cpus=2)
    as_of = tenure.remote(lambda: os.environ["AS_OF"])
    os.environ["AS_OF"] = "2027-01-07"
    # This worker exits at once, as a GPU task's does. An ordinary one exits after five idle minutes.
    tenure.get(as_of.options(max_calls=1).remote())
    time.sleep({pause})
    os.environ["AS_OF"] = "2027-01-08"
    try:
        print(tenure.get(as_of.remote()))
    except tenure.exceptions.StateError:
        print("refused")
    """


def test_a_task_has_the_drivers_variable_after_a_local_cluster_has_been_idle(script):
    assert script(NEXT_DAY.format(pause=34)).succeed() in ("2027-01-08\n", "refused\n")


def test_control_a_task_has_the_drivers_variable_after_a_shorter_pause(script):
    assert script(NEXT_DAY.format(pause=20)).succeed() == "2027-01-08\n"


DRIVER_OFF_THE_GPUS = """
    import os, time
    import tenure

    os.environ.pop("CUDA_VISIBLE_DEVICES", None)
    tenure.init(num_cpus=2, num_gpus=2)
    time.sleep(1)
    os.environ["CUDA_VISIBLE_DEVICES"] = ""
    train = tenure.remote(num_gpus=1)(lambda: os.environ["CUDA_VISIBLE_DEVICES"])
    tenure.get(train.remote())
    time.sleep({pause})
    print(tenure.get(train.remote()))
    """


def test_a_task_sees_its_gpu_after_a_local_cluster_has_been_idle(script):
    assert script(DRIVER_OFF_THE_GPUS.format(pause=34)).succeed() in ("0\n", "1\n")


def test_control_a_task_sees_its_gpu_after_a_shorter_pause(script):
    assert script(DRIVER_OFF_THE_GPUS.format(pause=20)).succeed() in ("0\n", "1\n")


# SIGINT in a worker


def solve_with_a_watchdog():
    threading.Timer(0.3, _thread.interrupt_main).start()
    try:
        for _ in range(300):
            time.sleep(0.01)
    except KeyboardInterrupt:
        return "gave up"
    return "ran to the end"


def test_a_tasks_own_watchdog_interrupts_it(local):
    assert get(tenure.remote(solve_with_a_watchdog).remote()) == "gave up"


def test_control_a_functions_own_watchdog_interrupts_it_in_one_process():
    assert solve_with_a_watchdog() == "gave up"


def listen(is_ready):
    with contextlib.suppress(KeyboardInterrupt):
        is_ready.set()
        while True:
            time.sleep(0.05)


def stop_a_helper(number):
    is_ready = multiprocessing.Event()
    (helper := multiprocessing.Process(target=listen, args=[is_ready])).start()
    is_ready.wait()
    os.kill(helper.pid, number)
    helper.join(10)
    has_ended = not helper.is_alive()
    helper.kill()
    return has_ended


def test_a_task_can_stop_its_forked_helper_with_sigint(local):
    assert get(tenure.remote(stop_a_helper).remote(signal.SIGINT))


def test_control_a_task_can_stop_its_forked_helper_with_sigterm(local):
    assert get(tenure.remote(stop_a_helper).remote(signal.SIGTERM))


# A task that sends its output to a file

REPORT = """
    import os, subprocess, sys
    import tenure

    def report(path):
        sys.stdout.flush()
        saved = os.dup(1)
        with open(path, "w") as file:
            os.dup2(file.fileno(), 1)
            print("from Python", flush=True)
            subprocess.run(["echo", "from a solver"])
            os.dup2(saved, 1)

    tenure.init(num_cpus=1)
    tenure.get(tenure.remote(report).remote({path!r})) if {is_remote} else report({path!r})
    """


def redirected_report(script, path, is_remote):
    script(REPORT.format(path=str(path), is_remote=is_remote)).succeed()
    return path.read_text()


def test_a_task_that_redirects_descriptor_1_has_its_prints_in_the_file(script, tmp_path):
    assert redirected_report(script, tmp_path / "report", True) == "from Python\nfrom a solver\n"


def test_control_a_function_that_redirects_descriptor_1_has_its_prints_in_the_file(script, tmp_path):
    assert redirected_report(script, tmp_path / "report", False) == "from Python\nfrom a solver\n"


# A local cluster in a terminal

IN_A_LOGIN_SHELL = """
import subprocess, tenure

def run():
    line = ["bash", "--norc", "{flags}", "echo done"]
    return subprocess.run(line, stdin=subprocess.DEVNULL, capture_output=True, text=True).stdout

tenure.init(num_cpus=2)
try:
    print("gave", tenure.get(tenure.remote(run).remote(), timeout=25))
except tenure.exceptions.GetTimeoutError:
    print("hung")
except tenure.exceptions.TenureError:
    print("gave an error")
"""


def run_in_a_terminal(folder, flags):
    (program := folder / "program.py").write_text(IN_A_LOGIN_SHELL.format(flags=flags))
    pid, terminal = pty.fork()
    if pid == 0:
        os.execvp("bash", ["bash", "--norc", "-mc", f"{sys.executable} {program}; true"])
    shown = b""
    with contextlib.suppress(OSError):
        while data := os.read(terminal, 4096):
            shown += data
    os.waitpid(pid, 0)
    os.close(terminal)
    return shown.decode()


def test_a_task_that_runs_an_interactive_shell_ends_when_its_driver_has_a_terminal(tmp_path):
    assert "gave" in run_in_a_terminal(tmp_path, "-ic")


def test_control_a_task_that_runs_a_plain_shell_ends_when_its_driver_has_a_terminal(tmp_path):
    assert "gave done" in run_in_a_terminal(tmp_path, "-c")
