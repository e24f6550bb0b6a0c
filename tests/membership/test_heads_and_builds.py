"""Builds that differ only in their Python, and two heads that list the same node."""

import json
import os
import shutil
import signal
import subprocess
import sys
from pathlib import Path

import pytest
from cluster import MIB, Cluster, wait_until

import tenure
from support.marks import REPRODUCTION
from support.processes import command

pytestmark = REPRODUCTION


@pytest.mark.parametrize(
    ("edited", "is_refused"),
    [("exceptions.py", True), ("_code/sources.py", True), (".#exceptions.py", False), (None, False)],
)
def test_a_driver_is_refused_if_any_module_of_its_build_differs(site, tmp_path, edited, is_refused):
    """The pinned messages do not describe what Python pickles, and the protocol's number is the same."""
    package = tmp_path / "build" / "tenure"
    shutil.copytree(Path(tenure.__file__).parent, package)
    if edited:
        with open(package / edited, "a") as module:
            module.write("FIELD = 1\n")
    script = (
        f"import tenure; assert tenure.__path__ == [{str(package)!r}]; tenure.init({site.cluster.address!r})"
    )
    driver = subprocess.run(
        [sys.executable, "-c", script],
        env=os.environ | {"PYTHONPATH": str(package.parent)},
        capture_output=True,
        text=True,
        timeout=120,
    )
    assert (driver.returncode != 0) == is_refused, driver.stderr
    assert ("install the same versions" in driver.stderr) == is_refused, driver.stderr


def live_pids(cluster: Cluster) -> set[int]:
    status = command("status", "--json", f"--address={cluster.address}")
    nodes = json.loads(status.stdout)["nodes"] if status.returncode == 0 else []
    return {node["pid"] for node in nodes if node["alive"]}


def test_a_head_gives_no_verdict_on_a_node_that_has_another_head_but_does_on_its_own(site):
    """The node would have been told that it was dead, as soon as it moved to that head."""
    site.add_nodes(1)
    wait_until(lambda: live_pids(site.cluster), 60, "the first cluster's node")
    [foreign] = live_pids(site.cluster)
    with Cluster("tenure", site.cluster.host) as second:
        second.head.kill()
        shutil.copytree(site.cluster.head.folder, second.head.folder, dirs_exist_ok=True)
        second.head.start()
        second.add_nodes(3, store_bytes=64 * MIB)
        wait_until(lambda: len(live_pids(second) - {foreign}) == 3, 60, "the second cluster's nodes")
        paused = min(live_pids(second) - {foreign})
        os.kill(paused, signal.SIGSTOP)
        try:
            wait_until(lambda: len(live_pids(second) - {foreign}) == 2, 60, "the paused node's verdict")
            assert foreign in live_pids(second)
        finally:
            os.kill(paused, signal.SIGCONT)
        wait_until(lambda: "has another head" in second.head.log.read_text(), 60, "the warning")
