"""A worker's imports do not make a task that kills its node at once pass for a slow one."""

SLOW_MODULE = """
import time

import psutil

time.sleep(1.2)

def poison(nodes):
    next(it for it in psutil.Process().parents() if it.pid in nodes).kill()
    time.sleep(600)
"""


def test_task_that_kills_its_node_after_slow_imports_costs_four_nodes(site):
    nodes = site.add_nodes(10, cpus=1)
    site.write("home/job/slow_to_import.py", SLOW_MODULE)
    driver = site.start(f"""
        from slow_to_import import poison
        report(run(poison, {[node.process.pid for node in nodes]}, timeout=100))
        """)

    def dead():
        return sum(node.process.poll() is not None for node in nodes)

    site.watch(lambda: driver.has_ended() or dead() > 4, 110)
    assert dead() == 4
    assert driver.read() == "error"
