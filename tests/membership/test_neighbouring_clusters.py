"""A second cluster that has a copy of the first one's folder, or the same path for its own."""

import contextlib
import os
import shutil
import subprocess
import time

import pytest
from cluster import Machine, program
from harness.sandbox import scratch

from support import RECLAIM_LIMIT_S
from support.clusters import members
from support.marks import REPRODUCTION
from support.processes import command
from support.standbys import HEAD_PORT, Site
from support.trace import eventually

pytestmark = REPRODUCTION

LONGER_THAN_A_VERDICT_TAKES_S = 8


def comes_to_have(address: str, count: int, seconds: float = 60) -> bool:
    def has_them() -> bool:
        with contextlib.suppress(AssertionError):
            return sum(it["alive"] and not it["has_driver"] for it in members(address)) == count
        return False

    with contextlib.suppress(AssertionError):
        return eventually(has_them, "the nodes", seconds)
    return False


def restart_the_head_beside_a_second_cluster(is_copy: bool) -> None:
    site = Site(heads=1, nodes=2, has_etcd=False)
    [head], first, host, folder = site.heads, site.address, site.network.add_host(), scratch() / "second"
    if is_copy:
        shutil.copytree(head.folder, folder)
    arguments = ["head", f"--host={host.address}", f"--dir={folder}"]
    Machine("second", [*host.prefix, program("tenure"), *arguments], folder)
    site.address = f"{host.address}:{HEAD_PORT}"
    for number in range(6):
        site.start_node(f"m{number}", site.network.add_host())
    assert comes_to_have(site.address, 8 if is_copy else 6)
    time.sleep(LONGER_THAN_A_VERDICT_TAKES_S)
    head.kill()
    time.sleep(LONGER_THAN_A_VERDICT_TAKES_S)
    head.start()
    assert comes_to_have(first, 2)
    site.nodes[0].pause()
    assert comes_to_have(first, 1, RECLAIM_LIMIT_S), "the first cluster's silent node has no verdict"


@pytest.mark.parametrize("is_copy", [True, False], ids=["copied", "control"])
def test_a_copy_of_its_folder_does_not_delay_a_heads_verdicts(sandboxed, is_copy):
    """Members of the second cluster that probed the first one's nodes would count against its head's quorum."""
    sandboxed(restart_the_head_beside_a_second_cluster, is_copy)


def run_down_in_a_chroot(has_own_folder: bool) -> None:
    temporary, root = scratch() / "tmp", scratch() / "root"
    for folder in (temporary, root):
        folder.mkdir(mode=0o755)
    os.environ["TMPDIR"] = str(temporary)
    subprocess.run(["mount", "--rbind", "/", root], check=True)
    if has_own_folder:
        subprocess.run(["mount", "-t", "tmpfs", "tmp", f"{root}{temporary}"], check=True)
    up = command("up", "--cpus=1")
    up.check_returncode()
    subprocess.run(["chroot", root, program("tenure"), "down"], check=True)
    is_up = command("status", f"--address={up.stdout.strip()}").returncode == 0
    assert is_up == has_own_folder


@pytest.mark.parametrize("has_own_folder", [True, False], ids=["own_folder", "control"])
def test_down_in_a_chroot_stops_only_the_cluster_of_its_own_temporary_folder(sandboxed, has_own_folder):
    """A chroot has its host's mount namespace, but may mean another folder by the same path."""
    sandboxed(run_down_in_a_chroot, has_own_folder)
