"""Further cases of the fixes for a node's folder, for an upgrade under a driver, and for `tenure drain`."""

import os
import shutil
import subprocess
import sysconfig
from pathlib import Path

import pytest
from cluster import program

import tenure
from support import PATIENCE_S
from support.marks import REPRODUCTION
from support.processes import Program
from support.scenes.restarts import USES_A_FEATURE_LATE, live_nodes, restart_with
from support.sites import UNSHARE
from support.tasks import gated
from support.trace import eventually

pytestmark = [pytest.mark.trusts_local_users, *REPRODUCTION]


def harden(site, node) -> None:
    """Neither its folder nor its memory allows execution."""
    mounts = [f"mount -t tmpfs -o noexec,mode=700 none {it}" for it in (node.folder, "/dev/shm")]
    steps = " && ".join([*mounts, 'exec "$@"'])
    restart_with(site.cluster, node, prefix=[*UNSHARE, "--mount", "sh", "-c", steps, "sh"])


def test_a_hardened_node_runs_a_task_that_starts_none_of_its_jobs_programs(site):
    site.write("home/job/book/tool", "#!/bin/sh\n").chmod(0o755)
    site.write("home/job/book/__init__.py", "import os\ndef total(): return 42 + os.system('true')")
    harden(site, *site.add_nodes())
    assert site.start("import book; report(run(book.total, max_retries=0))").read() == 42


USES = {
    "program": "int(subprocess.check_output([HERE + '/tool']))",
    "library": "ctypes.CDLL(HERE + '/native.so').rate()",
    "module": "__import__('book.native').native.RATE",
}
NATIVE = """
#include <Python.h>
int rate() { return 5; }
static PyModuleDef definition = {PyModuleDef_HEAD_INIT, "native"};
PyMODINIT_FUNC PyInit_native() {
    PyObject *module = PyModule_Create(&definition);
    PyModule_AddIntConstant(module, "RATE", 5);
    return module;
}
"""


@pytest.mark.parametrize("use", USES)
def test_a_task_leaves_a_hardened_node_and_does_not_take_its_fallback(site, use):
    tool = site.write("home/job/book/tool", "#!/bin/sh\necho 5\n")
    tool.chmod(0o755)
    headers, source = sysconfig.get_path("include"), site.write("native.c", NATIVE)
    if not os.path.exists(f"{headers}/Python.h"):
        pytest.skip("it needs Python's headers")
    subprocess.run(
        ["cc", "-shared", "-fPIC", "-I", headers, "-o", tool.parent / "native.so", source], check=True
    )
    site.write(
        "home/job/book/__init__.py",
        f"""
        import ctypes, os, subprocess
        HERE = os.path.dirname(__file__)

        def rate():
            try:
                return {USES[use]}
            except (ImportError, OSError):
                return 0
        """,
    )
    harden(site, site.add_nodes(2)[0])
    driver = site.start("""
        import book
        rate = tenure.remote(book.rate).options(scheduling_strategy="SPREAD", max_retries=0)
        report(tenure.get([rate.remote() for _ in range(8)], timeout=60))
    """)
    assert driver.read() == [5] * 8


def test_an_edit_that_is_undone_with_its_time_still_runs_the_task_again(site, trace):
    site.write("home/job/rates.py", "RATE = 0.05")
    [node] = site.add_nodes()
    driver = site.start(f"""
        import rates

        def price():
            with open({str(trace.folder / "price.notes")!r}, "a") as notes:
                print("n0", os.getpid(), file=notes)
            pause()
            return rates.RATE

        report(run(price, max_retries=0, timeout=60))
    """)
    trace.wait_for("price")
    [file] = node.folder.glob("tenure.code/**/rates.py")
    original = shutil.copy2(file, site.root / "original")
    file.write_text("RATE = 0.01")
    shutil.copy2(original, file)
    driver.go_on()
    assert (driver.read(), trace.count("price")) == (0.05, 2)


@pytest.mark.parametrize("feature", ["error", "executor"])
def test_a_running_job_outlasts_the_removal_of_its_drivers_package(cluster, script, tmp_path, feature):
    cluster.add_node()
    package = shutil.copytree(Path(tenure.__file__).parent, tmp_path / "site-packages/tenure")
    job = script(
        USES_A_FEATURE_LATE,
        PYTHONPATH=str(package.parent),
        TENURE_ADDRESS=cluster.address,
        GATE=str(tmp_path / "go"),
        FEATURE=feature,
    )
    job.wait_for_output("paused")
    shutil.rmtree(package)
    (tmp_path / "go").touch()
    assert job.succeed().splitlines()[-1] == "EUR"


def test_drain_fails_if_its_node_crashes_before_it_is_restarted(cluster, trace, tmp_path):
    [node] = cluster.start(1)
    handle = gated.remote(trace, "gate")
    trace.wait_for("gate")
    argv = [program("tenure"), "drain", os.uname().nodename, f"--address={cluster.address}"]
    drain = Program(argv, tmp_path / "drain")
    eventually(lambda: all(it["draining"] for it in live_nodes(cluster)), "the drain to begin")
    node.kill()
    assert drain.exit_code() == 1
    assert "ended before they had drained" in drain.output
    del handle


def test_a_node_that_has_a_result_drains_after_a_shutdown_has_ended_its_owner(cluster, script):
    node = cluster.add_node()
    restart_with(cluster, node, drain_timeout=6)
    source = """
        import time, tenure
        tenure.init()
        tenure.wait([held := tenure.remote(bytes).remote(1 << 20)])
        print("paused")
        time.sleep(600)
    """
    job = script(source, TENURE_ADDRESS=cluster.address)
    job.wait_for_output("paused")
    for process in (cluster.head.process, job.process, node.process):
        process.terminate()
        code = process.wait(PATIENCE_S)
    assert code == 0
