"""A task that avoids a node still runs if no other has room."""

import contextlib
import os
import signal

from cluster import wait_until

import tenure
from support.scenes.single_attempts import first_or_instant
from support.tasks import get
from support.trace import this_node

# A task that is kept for a node which an actor fills


@tenure.remote
class Server:
    def where(self):
        return this_node()


def serve(cluster, cpus):
    """Two nodes of two CPUs, and an actor that holds so many on one of them."""
    cluster.start(2)
    server = Server.options(num_cpus=cpus).remote()
    get(server.where.remote())
    return server


def wait_for_a_slow_query(cluster, trace, actors_cpus):
    _server = serve(cluster, actors_cpus)
    query = tenure.remote(first_or_instant)
    get([query.remote(trace, "quick", 0) for _ in range(4)])
    # The attempt is stopped after 24 s, and the guide says that its node is then avoided for a minute.
    assert tenure.get(query.remote(trace, "slow", 28), timeout=100) == "done"


def test_a_task_that_waits_for_28_s_finishes_though_an_actor_fills_the_other_node(cluster, trace):
    wait_for_a_slow_query(cluster, trace, actors_cpus=2)


def test_control_a_task_that_waits_for_28_s_finishes_if_the_other_node_has_room(cluster, trace):
    wait_for_a_slow_query(cluster, trace, actors_cpus=1)


def lose_one_worker(cluster, trace, actors_cpus):
    _server = serve(cluster, actors_cpus)
    handle = tenure.remote(max_retries=1)(first_or_instant).remote(trace, "try", 100)
    os.kill(trace.wait_for("try").pid, signal.SIGKILL)
    with contextlib.suppress(tenure.exceptions.WorkerCrashedError):
        assert tenure.get(handle, timeout=45) == "done"


def test_a_last_try_ends_though_an_actor_fills_the_other_node(cluster, trace):
    lose_one_worker(cluster, trace, actors_cpus=2)


def test_control_a_last_try_ends_if_the_other_node_has_room(cluster, trace):
    lose_one_worker(cluster, trace, actors_cpus=1)


def test_a_last_try_ends_though_an_actor_has_the_other_nodes_licence(cluster, trace):
    cluster.start(2, resources={"licence": 1})
    server = Server.options(num_cpus=0, resources={"licence": 1}).remote()
    get(server.where.remote())
    handle = tenure.remote(max_retries=1, resources={"licence": 1})(first_or_instant).remote(
        trace, "try", 100
    )
    os.kill(trace.wait_for("try").pid, signal.SIGKILL)
    assert tenure.get(handle, timeout=45) == "done"


def test_a_last_try_ends_though_its_driver_has_not_heard_of_the_actor(cluster, trace, script):
    cluster.start(2, resources={"licence": 1})
    other_job = script(f"""
        import time, tenure
        tenure.init(address="{cluster.address}")
        server = tenure.remote(num_cpus=0, resources={{"licence": 1}})(type("Server", (), {{}})).remote()
        tenure.get(server.__ray_ready__.remote())
        print("serving", flush=True)
        time.sleep(600)
        """)
    wait_until(lambda: "serving" in other_job.output, 60, "the actor")
    task = tenure.remote(max_retries=1, resources={"licence": 1})(first_or_instant)
    handle = task.remote(trace, "try", 100)
    os.kill(trace.wait_for("try").pid, signal.SIGKILL)
    assert tenure.get(handle, timeout=45) == "done"
