"""Under a cap, a blocked task goes on beside the actors and long tasks that only it would end."""

import pytest

import tenure
from support.actors import Log, start
from support.tasks import echo, gated


def start_with_cap(cluster, tmp_path, cap, cpus):
    (policy := tmp_path / "policy.toml").write_text("[accounts.default]\n" + f"max_cpus = {cap}" * bool(cap))
    cluster.head.kill()
    cluster.head.command.append(f"--policy={policy}")
    cluster.head.start()
    cluster.start(cpus=cpus)


@tenure.remote
def desk():
    actors = [start(Log, index, num_cpus=1) for index in range(2)]
    return tenure.get([actor.read.remote() for actor in actors])


@pytest.mark.parametrize(
    ("cap", "cpus"), [(100, 2), (2, 4), (None, 2)], ids=["far below the cap", "at the cap", "control"]
)
def test_a_capped_task_goes_on_though_its_actors_have_all_the_cpus(cluster, tmp_path, cap, cpus):
    start_with_cap(cluster, tmp_path, cap, cpus)
    assert tenure.get(desk.remote(), timeout=25) == [[0], [1]]


@tenure.remote
def first_to_converge(trace):
    solvers = [echo.remote(7), gated.remote(trace, "never"), gated.remote(trace, "never")]
    (first,), rest = tenure.wait(solvers)
    tenure.wait(rest, timeout=2)
    checked = tenure.get(echo.options(num_cpus=0).remote(first))
    for solver in rest:
        tenure.cancel(solver)
    return checked


@pytest.mark.parametrize("cap", [100, None], ids=["far below the cap", "control"])
def test_a_capped_task_goes_on_to_cancel_the_long_tasks_that_fill_its_node(cluster, tmp_path, trace, cap):
    start_with_cap(cluster, tmp_path, cap, 2)
    assert tenure.get(first_to_converge.remote(trace), timeout=25) == 7
