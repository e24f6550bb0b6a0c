"""An actor's answer waits for room."""

import os
import subprocess
import time

import pytest

import tenure
from support import MIB
from support.marks import REPRODUCTION
from support.privileges import with_mount
from support.tasks import finish, get

pytestmark = REPRODUCTION


# An actor's call meets a store that is full for a while.


@tenure.remote(max_restarts=-1, max_task_retries=-1)
class Outbox:
    def __init__(self):
        self.sizes = [20 * MIB]

    def count(self):
        return len(self.sizes)

    def take(self):
        return b"x" * self.sizes.pop()


@pytest.mark.parametrize("full_of", ["results", "other_files"])
@pytest.mark.parametrize("way", ["call", pytest.param("task", id="control")])
def test_an_actors_answer_waits_for_room(cluster, tmp_path, way, full_of):
    """The store is full for 10 s, or the disk is full of other files for 40 s."""
    size = "8m" if full_of == "results" else "200m"
    mount = with_mount("-t", "tmpfs", "-o", f"size={size},mode=700", "disk", cluster.folder / "n0")
    [node] = cluster.start(store_bytes=32 * MIB, prefix=mount)
    make, outbox = tenure.remote(lambda: b"x" * (20 * MIB)), Outbox.remote()
    assert get(outbox.count.remote()) == 1
    finish(held := make.remote())
    other = f"/proc/{node.process.pid}/root{node.folder}/other"
    if full_of == "other_files":
        subprocess.run(["dd", "if=/dev/zero", f"of={other}", "bs=1M", "count=200"], check=False)
    ref = (outbox.take if way == "call" else make).remote()
    if full_of == "results":
        time.sleep(10)
        del held
    else:
        time.sleep(40)
        os.remove(other)
    assert len(get(ref)) == 20 * MIB
