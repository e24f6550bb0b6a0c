"""A submitted link must not lead to other data than the submitter's."""

import subprocess

import pytest
from cluster import MIB, program
from test_inner_links_of_submissions import outcome

from support.processes import command
from support.scenes.operators import office as office
from support.trace import eventually


def on_own_machine(mnt, quote, has_data_disk):
    steps = f"mount -t tmpfs root {mnt}; mkdir {mnt}/data; "
    steps += f"mount -t tmpfs disk {mnt}/data; " * has_data_disk
    steps += f'echo {quote} > {mnt}/data/quote; exec "$@"'
    return "unshare", "--mount", "sh", "-ec", steps, "sh", program("tenure")


@pytest.mark.privileged
@pytest.mark.parametrize("has_data_disk", [True, pytest.param(False, id="control")])
def test_a_link_to_a_disk_does_not_lead_to_the_nodes_own_disk_at_that_path(office, has_data_disk):
    (mnt := office.root / "mnt").mkdir()
    office.head()
    flags = f"--host={office.host}", "--cpus=1", f"--store-memory={64 * MIB}"
    node = office.start("node", *on_own_machine(mnt, "stale", has_data_disk), "node", *flags)
    eventually(lambda: node.check_running() or "joined the cluster" in node.log.read_text(), "the node")
    script = office.write("desk/risk.py", "print(open('data/quote').read())")
    script.with_name("data").symlink_to(mnt / "data")
    argv = *on_own_machine(mnt, "today", True), "submit", f"--run={office.root}/run", script
    job = subprocess.check_output(argv, text=True).strip()
    assert "today" in command("logs", "-f", job).stdout.splitlines()


@pytest.mark.parametrize("name", ["latest", pytest.param("monday", id="control")])
def test_a_link_to_ignored_data_does_not_become_an_empty_folder(office, name):
    set_up = """
        git init -q; echo data > .gitignore; mkdir -p data/monday data/tuesday
        echo 5 | tee data/monday/swap > data/tuesday/swap; ln -s tuesday data/latest
    """
    source = (
        f"import pathlib\nprint(sum(int(it.read_text()) for it in pathlib.Path('data/{name}').iterdir()))"
    )
    status, lines = outcome(office, set_up, source)
    assert status != 0 or lines == ["5"]
