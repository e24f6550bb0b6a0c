"""A cluster on which two attempts of one task overlap. The second is confined, unless the task has asked for backups."""

import textwrap

import pytest

from support.trace import eventually

# A task calls `begin`, and learns which attempt it is. The driver calls `await_both_nodes` after submitting.
OVERLAP = """
import contextlib, itertools, os, pathlib, time
import tenure

SIGNS, CASE = pathlib.Path(os.environ["SIGNS"]), os.environ["CASE"]

def until(name):
    while not (SIGNS / name).exists():
        time.sleep(0.02)

def begin():
    open(SIGNS / os.environ["ACCEPTANCE_NODE"], "a").close()
    for attempt in itertools.count(1):
        with contextlib.suppress(FileExistsError):
            (SIGNS / f"attempt{attempt}").touch(exist_ok=False)
            return attempt

def await_both_nodes():
    until("resumed")
    for node in ("n0", "n1"):
        tenure.get(tenure.remote(num_cpus=0, resources={node: 1})(int).remote())
    (SIGNS / "both_answer").touch()

tenure.init(object_store_memory=64 << 20)
"""


@pytest.fixture
def overlapping(cluster, script, tmp_path):
    """Pauses a task's node until it has started on the other. Returns the program, and that other node."""
    nodes = cluster.add_nodes(2, cpus=1, store_bytes=64 << 20)
    cluster.wait_for_nodes()

    def start(source: str, case: str):
        source = OVERLAP + textwrap.dedent(source)
        program = script(source, TENURE_ADDRESS=cluster.address, SIGNS=str(tmp_path), CASE=case)
        eventually((tmp_path / "attempt1").exists, "the first attempt")
        first, other = nodes if (tmp_path / nodes[0].name).exists() else reversed(nodes)
        first.pause()
        eventually((tmp_path / "attempt2").exists, "the second attempt")
        first.resume()
        (tmp_path / "resumed").touch()
        eventually((tmp_path / "both_answer").exists, "the node to be back")
        return program, other

    return start
