"""Once a task's value has counted, no descendant of its other attempts reopens its files."""

import os
import time

from cluster import wait_until

import tenure
from support import GLANCE_S
from support.tasks import get


def test_children_of_a_replaced_confined_attempt_stay_confined(cluster, tmp_path, only_own_module_checked):
    """The first attempt returns just after the third has started, while the second has a child that waits to write."""
    starts, opens, file, finish = (tmp_path / name for name in ("starts", "opens", "file", "finish"))

    @tenure.remote(resources={"child": 1})
    def write():
        with open(opens, "a") as log:
            log.write("x")
        with open(file, "w") as rows:
            time.sleep(1)
            rows.write("whole")

    @tenure.remote(resources={"top": 1})
    def top():
        with open(starts, "a") as log:
            log.write(os.environ["ACCEPTANCE_NODE"] + "\n")
        tenure.get(write.remote())
        while not finish.exists():
            time.sleep(0.02)

    def node_of(attempt):
        wait_until(lambda: len(starts.read_text().split()) >= attempt, 60, f"attempt {attempt}")
        return nodes[starts.read_text().split()[attempt - 1]]

    nodes = {node.name: node for node in cluster.add_nodes(3, resources={"top": 1})}
    cluster.start(cpus=3, resources={"child": 3})
    result = top.remote()
    wait_until(lambda: file.exists() and file.read_text() == "whole", 60, "the file")
    # With no head, a paused node gets no verdict.
    cluster.head.kill()
    (first := node_of(1)).pause()
    finish.touch()
    wait_until(lambda: len(opens.read_text()) > 1, 60, "the second attempt's child")
    (second := node_of(2)).pause()
    node_of(3)
    first.resume()
    get(result)
    written = file.stat().st_mtime_ns
    second.resume()
    time.sleep(2 + GLANCE_S)
    assert (file.read_text(), file.stat().st_mtime_ns) == ("whole", written)
