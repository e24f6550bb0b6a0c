"""Task options, retries, and what a cluster says of itself."""

import os
import time
from collections import Counter
from pathlib import Path

import pytest

import tenure
from support import GLANCE_S, MIB, WARNING_LIMIT_S
from support.clusters import ON_MODEL
from support.tasks import add, digest, echo, fail, gated, get, noise, where
from support.trace import eventually
from tenure.exceptions import TaskError, WorkerCrashedError


def test_num_returns_gives_a_handle_for_each_value(local):
    small, large = tenure.remote(num_returns=2)(lambda: (1, noise(2))).remote()
    assert get(add.remote(small, 1)) == 2
    assert digest(get(large)) == digest(noise(2))


def test_a_task_with_no_returns_runs_and_gives_no_handle(local, trace):
    assert tenure.remote(num_returns=0)(lambda: trace.note("ran") and None).remote() is None
    trace.wait_for("ran")


@pytest.mark.parametrize("returned", [(1, 2, 3), None])
def test_the_wrong_number_of_values_fails_every_handle(local, returned):
    for handle in echo.options(num_returns=2).remote(returned):
        with pytest.raises(TaskError, match="num_returns"):
            get(handle)


def test_a_call_with_more_inputs_than_a_message_holds_is_refused(local):
    handle = tenure.put(1)
    with pytest.raises(ValueError, match="Pass them in a list"):
        tenure.remote(lambda *values: len(values)).remote(*[handle] * 2**20)


def test_options_add_to_the_decorators_and_leave_them_alone(pair):
    a, b = pair
    twice = tenure.remote(num_returns=2, **a.pin)(lambda: [os.environ["ACCEPTANCE_NODE"]] * 2)
    assert get(twice.options(**b.pin).remote()) == [b.name, b.name]
    assert get(twice.remote()) == [a.name, a.name]


@pytest.mark.parametrize(
    ("options", "at_once"),
    [
        ({}, 2),
        ({"num_cpus": 2}, 1),
        ({"num_cpus": 0.5}, 4),
        ({"num_cpus": 0, "resources": {"licence": 1}}, 3),
        ({"num_cpus": 0, "resources": {"licence": 0.5}}, 6),
        ({"resources": {"licence": 2}}, 1),
    ],
    ids=str,
)
def test_as_many_tasks_run_at_once_as_fit(cluster, trace, options, at_once):
    cluster.start(cpus=2, resources={"licence": 3})
    handles = [gated.options(**options).remote(trace, "gate") for _ in range(8)]
    trace.wait_for("gate", times=at_once)
    time.sleep(GLANCE_S)
    assert trace.count("gate") == at_once
    trace.open("gate")
    get(handles)


def test_an_offer_and_a_need_are_rounded_alike():
    tenure.init(num_cpus=1, resources={"dust": 1e-6})
    assert get(echo.options(resources={"dust": 1e-6}).remote(1)) == 1


def test_a_task_that_needs_no_cpu_runs_on_a_full_node(local, trace):
    gated.options(num_cpus=2).remote(trace, "gate")
    trace.wait_for("gate")
    assert get(echo.options(num_cpus=0).remote(1)) == 1


def test_memory_is_a_resource_that_nodes_offer(local, trace):
    most = int(tenure.cluster_resources()["memory"] * 0.6)
    handles = [gated.options(memory=most).remote(trace, "gate") for _ in range(2)]
    trace.wait_for("gate")
    time.sleep(GLANCE_S)
    assert trace.count("gate") == 1
    trace.open("gate")
    get([*handles, echo.options(memory=MIB).remote()])


def test_resources_choose_the_node(pair):
    for node in pair:
        assert set(get([where.options(**node.pin).remote() for _ in range(20)])) == {node.name}


def test_spread_uses_every_node_even_when_one_would_do(cluster):
    nodes = cluster.start(3, cpus=4)
    used = Counter(get(where.options(scheduling_strategy="SPREAD").remote()) for _ in range(30))
    assert set(used) == {node.name for node in nodes}


def test_no_task_waits_behind_a_long_one_while_a_core_is_idle(pair, trace):
    get([echo.remote() for _ in range(1000)])
    for _ in range(3):
        gated.remote(trace, "gate")
    assert get([echo.remote(number) for number in range(200)]) == list(range(200))
    trace.wait_for("gate", times=3)


def test_name_is_what_errors_call_the_task(local):
    with pytest.raises(TaskError, match="price-the-book"):
        get(fail.options(name="price-the-book").remote(ValueError()))


def test_a_task_that_no_node_can_fit_warns_and_waits_for_one(cluster, script):
    cluster.add_node()
    driver = script(
        """
        import tenure
        handle = tenure.remote(resources={"abacus": 1})(lambda: 6 * 7).remote()
        print("submitted")
        print("answer", tenure.get(handle))
        """,
        TENURE_ADDRESS=cluster.address,
    )
    driver.wait_for_output("submitted")
    driver.wait_for_output("abacus", WARNING_LIMIT_S)
    cluster.add_node(resources={"abacus": 1})
    assert "answer 42" in driver.succeed()


@tenure.remote
def crash_until(trace, run: int):
    if trace.note("run") < run:
        os._exit(1)
    return "survived"


@tenure.remote
def raise_until(trace, run: int):
    if trace.note("run") < run:
        raise KeyError("not yet")
    return "survived"


@pytest.mark.parametrize(
    ("options", "runs"), [({}, 4), ({"max_retries": 0}, 1), ({"max_retries": 5}, 6)], ids=str
)
def test_a_crashing_task_is_retried_max_retries_times(local, trace, options, runs):
    with pytest.raises(WorkerCrashedError, match="max_retries"):
        get(crash_until.options(**options).remote(trace, 100))
    assert trace.count("run") == runs


@pytest.mark.parametrize(("options", "runs"), [({}, 4), ({"max_retries": -1}, 12)], ids=str)
def test_a_task_may_succeed_on_its_last_retry(local, trace, options, runs):
    assert get(crash_until.options(**options).remote(trace, runs)) == "survived"


@pytest.mark.parametrize(
    ("options", "runs"),
    [
        ({}, 1),
        ({"retry_exceptions": True}, 4),
        ({"retry_exceptions": True, "max_retries": 1}, 2),
        ({"retry_exceptions": [LookupError]}, 4),
        ({"retry_exceptions": [OSError]}, 1),
    ],
    ids=str,
)
def test_exceptions_are_retried_only_when_asked(local, trace, options, runs):
    with pytest.raises(KeyError):
        get(raise_until.options(**options).remote(trace, 100))
    assert trace.count("run") == runs


def test_a_retried_exception_is_forgotten_on_success(local, trace):
    assert get(raise_until.options(retry_exceptions=True).remote(trace, 3)) == "survived"


def test_a_crash_uses_no_retry_of_the_tasks_queued_behind_it(cluster, trace):
    cluster.start(cpus=1)
    fragile = echo.options(max_retries=0)
    get([fragile.remote() for _ in range(500)])
    handles = []
    for number in range(500):
        if number % 100 == 0:
            tenure.remote(max_retries=0)(os._exit).remote(1)
        handles.append(fragile.remote(number))
    assert get(handles) == list(range(500))


def test_a_lost_node_uses_no_retry(cluster, trace):
    node = cluster.start_model()
    handle = gated.options(max_retries=0, **ON_MODEL).remote(trace, "gate", "survived")
    for run in (1, 2):
        trace.wait_for("gate", times=run)
        node = cluster.replace_model(node)
    trace.open("gate")
    assert get(handle) == "survived"


def entry_of(node) -> dict:
    [entry] = [entry for entry in tenure.nodes() if node.name in entry["Resources"]]
    return entry


def test_nodes_lists_the_living_and_the_dead(cluster, pair):
    def alive():
        return {entry["NodeID"]: entry["Alive"] for entry in tenure.nodes()}

    a, b = map(entry_of, pair)
    assert {a["NodeID"], b["NodeID"]} == {member["id"] for member in cluster.members() if member["cpus"]}
    assert (a["NodeManagerAddress"], a["NodeManagerHostname"]) == (cluster.host, os.uname().nodename)
    assert alive() == {a["NodeID"]: True, b["NodeID"]: True}
    pair[1].kill()
    eventually(lambda: alive() == {a["NodeID"]: True, b["NodeID"]: False}, "the verdict")
    assert tenure.cluster_resources()["CPU"] == 2


def test_available_resources_are_the_clusters_less_what_runs(cluster, trace):
    def available():
        resources = tenure.available_resources()
        return resources.get("CPU", 0), resources.get("licence", 0)

    cluster.start(2, cpus=2, resources={"licence": 1.5})
    handle = gated.options(num_cpus=1.5, resources={"licence": 1}).remote(trace, "gate")
    eventually(lambda: available() == (2.5, 2), "the task to be counted")
    total = tenure.cluster_resources()
    assert (total["CPU"], total["licence"]) == (4, 3)
    trace.open("gate")
    get(handle)
    eventually(lambda: available() == (4, 3), "its resources to come back")


def test_a_task_sees_the_cluster_too(pair):
    look = tenure.remote(
        lambda: (len(tenure.nodes()), tenure.cluster_resources()["CPU"], tenure.is_initialized())
    )
    assert get(look.remote()) == (2, 4, True)


def test_the_runtime_context_names_the_job_the_node_and_the_task(pair):
    def identify():
        context = tenure.get_runtime_context()
        return context.get_job_id(), context.get_node_id(), context.get_task_id()

    job, _, no_task = identify()
    assert no_task is None
    tasks = set()
    for node in pair * 2:
        its_job, its_node, task = get(tenure.remote(**node.pin)(identify).remote())
        assert (its_job, its_node) == (job, entry_of(node)["NodeID"])
        tasks.add(task)
    assert len(tasks - {None}) == 4


@pytest.mark.usefixtures("pair")
def test_workers_give_way_to_every_other_process_of_the_machine():
    def niceness():
        """This process's, and its session's if the kernel shares CPU among sessions first."""
        group = Path("/proc/self/autogroup")
        if not group.exists():
            return os.nice(0), None
        # The file is empty in the session that the machine began with, which cannot be made nice.
        return os.nice(0), int(group.read_text().rpartition(" ")[2] or 0)

    (mine, my_sessions), (its, its_sessions) = niceness(), get(tenure.remote(niceness).remote())
    assert its > mine or mine == 19
    # The kernel lets only root do this more than ten times a second.
    if my_sessions is not None and os.geteuid() == 0:
        assert its_sessions > my_sessions


def test_workers_stay_in_a_session_that_their_node_shares(local):
    if os.getsid(0) != os.getpid():
        assert get(tenure.remote(lambda: os.getsid(0)).remote()) == os.getsid(0)
