"""`tenure kill`."""

import signal
import socket

import pytest

import tenure
from support.looking import ask, say
from support.processes import command, is_running
from support.scenes.histories import past_job
from support.tasks import echo, gated, get
from support.trace import eventually

HOG = """
    import os, subprocess, time, tenure
    tenure.init(name=os.environ["NAME"])

    @tenure.remote
    def hog():
        # Its parent exits, and it has a session of its own and no environment.
        shell = "env -i setsid /bin/sleep 300 >/dev/null 2>&1 & echo $!"
        daemon = int(subprocess.check_output(shell, shell=True))
        kept = tenure.put(bytes(8 << 20))
        time.sleep(1)
        print("pids", os.getpid(), daemon, "end")
        time.sleep(3600)

    nested = tenure.remote(lambda: tenure.get(hog.remote()))
    tenure.get(nested.remote())
"""


def start_hog(cluster, script, name):
    driver = script(HOG, TENURE_ADDRESS=cluster.address, NAME=name)
    driver.wait_for_output(" end")
    return driver, [int(pid) for pid in driver.stdout.split()[-3:-1]]


def kill(cluster, job):
    return command("kill", job, f"--address={cluster.address}", LOGNAME="olive")


@pytest.mark.parametrize("paused", ["nothing", "driver", "node"])
def test_a_killed_job_leaves_nothing_and_its_driver_is_told_who_did_it(cluster, script, paused):
    node = cluster.add_node(cpus=2)
    driver, pids = start_hog(cluster, script, "hog")
    _, spared = start_hog(cluster, script, "bystander") if paused != "node" else (None, [])
    if paused == "driver":
        driver.process.send_signal(signal.SIGSTOP)
    elif paused == "node":
        node.pause()

    assert kill(cluster, "hog").returncode == 0
    node.resume()
    eventually(lambda: not any(map(is_running, pids)), "the job's processes to end")
    left = len(spared) // 2
    eventually(
        lambda: (cluster.total("cpus_in_use"), cluster.total("store_bytes") >> 23) == (left, left),
        "its CPU and memory to be free",
    )
    assert all(map(is_running, spared))

    driver.process.send_signal(signal.SIGCONT)
    olive = f"olive@{socket.gethostname()}"
    assert driver.exit_code() == 1 and f"JobKilledError: This job was killed by {olive}" in driver.stderr
    job = past_job(cluster, "hog")
    assert (job["state"], job["reason"]) == ("killed", olive)
    assert job["functions"]["hog"]["busy_seconds"] >= 1
    assert f"was killed by {olive}." in say(cluster, "jobs")


def test_every_call_of_a_killed_driver_raises_until_it_starts_another_job(cluster, trace):
    cluster.start()
    done, pending = echo.remote(1), gated.remote(trace, "gate")
    future = pending.future()
    get(done)
    assert kill(cluster, tenure.get_runtime_context().get_job_id()[:6]).returncode == 0
    calls = [future.result, lambda: get(pending), lambda: get(done), lambda: tenure.wait([pending])]
    for call in [*calls, echo.remote, lambda: tenure.put(1)]:
        with pytest.raises(tenure.exceptions.JobKilledError, match="olive"):
            call()
    tenure.shutdown()
    tenure.init(cluster.address)
    assert get(echo.remote(2)) == 2


def test_an_ambiguous_or_unknown_job_is_refused_and_nothing_is_killed(cluster, script):
    source = "import time, tenure; tenure.init(name='twin'); print('ready'); time.sleep(600)"
    for _ in range(2):
        script(source, TENURE_ADDRESS=cluster.address).wait_for_output("ready")
    ids = sorted(job["id"] for job in ask(cluster, "jobs")["jobs"])
    assert ", ".join(ids) in kill(cluster, "twin").stderr
    for job in ["", ids[0][:1], "nobody"]:
        refusal = kill(cluster, job)
        assert refusal.returncode == 1 and "no running job" in refusal.stderr
    assert [job["state"] for job in ask(cluster, "jobs")["jobs"]] == ["running"] * 2
    assert [kill(cluster, job).returncode for job in (ids[0], ids[0], "twin")] == [0, 1, 0]
