"""A higher priority starts at once: beside the lower one, or in its place if it needs what that one holds.

Tasks wait at gates, so each test shows an order or an outcome. `acceptance/accounts.py` has the times.
"""

import os
import re
import resource
import time
from pathlib import Path

import pytest

from support.firms import POLICY, Firm
from support.processes import is_running
from support.trace import eventually

LICENCE = {"resources": {"licence": 1}}


@pytest.fixture
def firm(cluster, script, trace):
    return Firm(cluster, script, trace)


def classes(pid):
    return {os.sched_getscheduler(int(thread)) for thread in os.listdir(f"/proc/{pid}/task")}


def wait_until_yielding(pid):
    eventually(lambda: classes(pid) == {os.SCHED_IDLE}, "every thread to yield")


def holding(gate, count=1, **options):
    return f"tenure.get([held.options(**{options!r}).remote({gate!r}) for _ in range({count})])"


# Running beside

MODEL_WITH_A_SOLVER = """
    @tenure.remote(max_retries=0)
    def model():
        threading.Thread(target=hold, args=["thread"], daemon=True).start()
        with subprocess.Popen(["cat"], stdin=subprocess.PIPE) as solver:
            note("solver", solver.pid)
            return hold("research")

    print(tenure.get(model.remote()))
    """


def test_a_task_yields_with_its_threads_and_subprocesses_and_loses_no_work(firm, trace):
    firm.start()
    research = firm.job(MODEL_WITH_A_SOLVER, account="research")
    pids = [trace.wait_for("research").pid, trace.wait_for("solver").pid]
    production = firm.job(holding("production"), account="production")
    assert classes(trace.wait_for("production").pid) == {os.SCHED_OTHER}
    for pid in pids:
        wait_until_yielding(pid)
    trace.open("production")
    production.succeed()
    if os.geteuid() == 0 or resource.getrlimit(resource.RLIMIT_NICE)[0] >= 15:
        eventually(lambda: all(classes(pid) == {os.SCHED_OTHER} for pid in pids), "them to be restored")
    trace.open("research")
    assert research.succeed() == "research\n"
    assert trace.count("research") == 1


@pytest.fixture
def delegated_group():
    """Beneath this process's own, and marked as systemd does."""
    own = re.search(r":cpu(?:,\w+)?:/(.*)", Path("/proc/self/cgroup").read_text())
    if own is None or os.geteuid() or not os.access(parent := Path("/sys/fs/cgroup/cpu", own[1]), os.W_OK):
        pytest.skip("it needs root, and a writable CPU controller of version 1")
    (group := parent / f"tenure-test-{os.getpid()}").mkdir()
    os.setxattr(group, "user.delegate", b"1")
    yield group
    for folder in [*group.glob("tenure-yielding-*"), group]:
        eventually(lambda it=folder: not (it / "tasks").read_text(), "the node's processes to end")
        folder.rmdir()


def test_an_unprivileged_node_has_tasks_yield_by_a_delegated_groups_weight(delegated_group, firm, trace):
    enter = ["sh", "-c", f'echo $$ > {delegated_group}/cgroup.procs && exec "$@"', "sh"]
    firm.start(prefix=[*enter, "prlimit", "--nice=0", "setpriv", "--bounding-set=-sys_nice"])
    (light,) = delegated_group.glob("tenure-yielding-*")
    research = firm.job(MODEL_WITH_A_SOLVER, account="research")
    pids = {trace.wait_for("research").pid, trace.wait_for("solver").pid}
    production = firm.job(holding("production"), account="production")
    trace.wait_for("production")
    eventually(lambda: set(map(int, (light / "cgroup.procs").read_text().split())) == pids, "them to yield")
    assert (light / "cpu.shares").read_text() == "2\n"
    assert all(classes(pid) == {os.SCHED_OTHER} for pid in pids)
    trace.open("production")
    production.succeed()
    eventually(lambda: not (light / "tasks").read_text(), "them to be restored")
    trace.open("research")
    assert research.succeed() == "research\n"
    assert trace.count("research") == 1


@pytest.mark.skipif(not os.path.exists("/proc/self/autogroup"), reason="the kernel does not group sessions")
def test_a_session_gives_way_as_a_whole_unless_the_higher_priority_is_in_it(firm, trace):
    def niceness(note):
        return int(Path(f"/proc/{note.pid}/autogroup").read_text().split()[-1])

    firm.start()
    firm.job(
        """
        def model():
            with subprocess.Popen(["cat"], stdin=subprocess.PIPE, start_new_session=True) as solver:
                note("solver", solver.pid)
                hold("research")

        tenure.get(tenure.remote(model).remote())
        """,
        account="research",
    )
    solver = trace.wait_for("solver")
    firm.job(holding("production"), account="production")
    eventually(lambda: niceness(solver) == 19, "the solver's session to give way")
    assert niceness(trace.wait_for("production")) < 19
    trace.open("production")
    if os.geteuid() == 0:
        eventually(lambda: niceness(solver) == 0, "it to be restored")


def test_with_no_policy_any_priority_may_be_asked_for_and_an_equal_one_waits(firm, trace):
    firm.start(None)
    firm.job(holding("lowest"), priority=-1_000)
    lowest = trace.wait_for("lowest")
    firm.job(holding("ordinary", 2))
    ordinary = trace.wait_for("ordinary")
    wait_until_yielding(lowest.pid)
    firm.job(holding("highest"), priority=1_000)
    trace.wait_for("highest")
    wait_until_yielding(ordinary.pid)
    assert trace.count("ordinary") == 1


@pytest.mark.parametrize("head", ["alive", "dead"])
def test_nested_tasks_get_every_cpu_from_nested_tasks_that_fill_the_fleet(firm, trace, head):
    firm.start(nodes=2, cpus=2)
    nested = """
        hold(GATE + " may begin")
        parent = tenure.remote(lambda: tenure.get([held.remote(GATE) for _ in range(20)]))
        tenure.get([parent.options(num_cpus=0, resources={node: 1}).remote() for node in ("n0", "n1")])
        """
    jobs = [firm.job(nested.replace("GATE", repr(name)), account=name) for name in ("research", "production")]
    trace.wait_for("production may begin")
    trace.open("research may begin")
    trace.wait_for("research", 4)
    if head == "dead":
        firm.cluster.head.kill()
    trace.open("production may begin")
    trace.wait_for("production", 4)
    for name in ("production", "research"):
        trace.open(name)
        jobs.pop().succeed()
        assert trace.count(name) == 40


def test_a_new_policy_changes_the_priority_of_a_running_job(firm, trace):
    firm.start()
    firm.job(holding("production"), account="production")
    production = trace.wait_for("production")
    firm.job("ref = held.remote('research'); note('submitted'); tenure.get(ref)", account="research")
    trace.wait_for("submitted")
    firm.rewrite(POLICY + "[accounts.unrelated]\n")
    assert trace.count("research") == 0
    firm.rewrite(POLICY.replace("[accounts.research]", "[accounts.research]\npriority = 11"))
    trace.wait_for("research")
    wait_until_yielding(production.pid)


@pytest.mark.cores(2)
def test_starved_time_counts_toward_no_timeout(firm, trace):
    firm.start()
    production = firm.job("hold('ready'); " + holding("production"), account="production")
    trace.wait_for("ready")
    research = firm.job(
        """
        parent = tenure.remote(max_retries=0, timeout=8)(lambda: tenure.get(held.options(timeout=8).remote("child")))
        print(tenure.get(parent.remote()))
        """,
        account="research",
    )
    trace.wait_for("child")
    trace.open("ready")
    trace.wait_for("production")
    time.sleep(9)
    trace.open("production")
    trace.open("child")
    production.succeed()
    assert research.succeed() == "child\n"


@pytest.mark.parametrize(
    "wait",
    [
        "tenure.get(ref)",
        "tenure.get(tenure.remote(abs).remote(ref))",
        "tenure.get(tenure.remote(lambda refs: tenure.get(refs[0])).remote([ref]))",
    ],
    ids=["driver", "argument", "task"],
)
def test_work_that_a_higher_priority_waits_for_inherits_it(firm, trace, wait):
    firm.start()
    firm.job(holding("production"), account="production")
    trace.wait_for("production")
    firm.job(
        f"""
        import pickle
        unrelated = [held.remote("unrelated") for _ in range(20)]
        nested = tenure.remote(lambda: tenure.get(tenure.remote(abs).remote(-20)))
        curve = tenure.remote(lambda value: value + 1).remote(nested.remote())
        with open("{trace.folder}/curve", "wb") as file:
            pickle.dump(curve, file)
        hold("published")
        """,
        account="research",
    )
    trace.wait_for("published")
    source = f"import pickle; ref = pickle.load(open('{trace.folder}/curve', 'rb')); print({wait})"
    assert firm.job(source, account="urgent").succeed() == "21\n"
    assert trace.count("unrelated") == 0


@pytest.mark.privileged
def test_a_worker_that_cannot_be_restored_is_not_used_to_preempt_another(firm, trace):
    firm.start(prefix=["prlimit", "--nice=0", "setpriv", "--bounding-set=-sys_nice", "--inh-caps=-sys_nice"])
    firm.job(f"{holding('first')}; hold('between'); {holding('second')}", account="production")
    first = trace.wait_for("first")
    firm.job(holding("urgent"), account="urgent")
    wait_until_yielding(first.pid)
    trace.open("urgent")
    trace.open("first")
    firm.job(holding("research"), account="research")
    research = trace.wait_for("research")
    trace.open("between")
    assert classes(trace.wait_for("second").pid) == {os.SCHED_OTHER}
    wait_until_yielding(research.pid)


# Killing


@pytest.mark.parametrize("needs", [LICENCE, {"memory": 1 << 30}], ids=["licence", "memory"])
def test_the_youngest_holder_is_killed_and_runs_again_without_using_a_retry(firm, trace, needs):
    firm.start(cpus=4, resources={"licence": 2, "memory": 2 << 30})
    research = firm.job(
        f"""
        old = held.options(**{needs}).remote("old")
        hold("between")
        young = held.options(**{needs}).remote("young")
        hold("later")
        print(tenure.get([old, young, held.remote("bystander")]))
        """,
        account="research",
    )
    for task, gate in [("old", "between"), ("young", "later"), ("bystander", "production")]:
        trace.wait_for(task)
        trace.open(gate)
    firm.job(holding("production", **needs), account="production").succeed()
    assert not is_running(trace.notes("young")[0].pid)
    for gate in ("old", "young", "bystander"):
        trace.open(gate)
    assert research.succeed() == "['old', 'young', 'bystander']\n"
    assert [trace.count(task) for task in ("old", "young", "bystander")] == [1, 2, 1]


# It prints how many tasks got the licence, until one had waited four times as long as a kill takes.
TAKE_THE_LICENCE = f"""
    for taken in range(5):
        hold(f"turn{{taken}}")
        ref = tenure.remote(**{LICENCE})(abs).remote(0)
        if not tenure.wait([ref], timeout=8 if taken == EXPECTED else None)[0]:
            break
    print("taken", taken)
    tenure.get(ref)
    """


def test_a_task_that_has_been_killed_three_times_is_left_to_finish(firm, trace):
    firm.start(cpus=2, **LICENCE)
    research = firm.job(holding("research", **LICENCE), account="research")
    production = firm.job(TAKE_THE_LICENCE.replace("EXPECTED", "3"), account="production")
    for turn in range(4):
        trace.wait_for("research", turn + 1)
        trace.open(f"turn{turn}")
    production.wait_for_output("taken 3")
    trace.open("research")
    research.succeed()
    production.succeed()
    assert trace.count("research") == 4


@pytest.mark.parametrize(
    "source",
    [
        f"tenure.get(tenure.remote(**{LICENCE})(lambda: [tenure.put(1), hold('research')][1]).remote())",
        holding("research", backup=False, **LICENCE),
        f"""
        @tenure.remote(max_restarts=-1, max_task_retries=-1, **{LICENCE})
        class Model:
            def run(self):
                hold("research")

        tenure.get(Model.remote().run.remote())
        """,
    ],
    ids=["owns a result", "may not be repeated", "is an actor"],
)
def test_a_task_whose_death_would_cost_more_than_time_is_never_killed(firm, trace, source):
    firm.start(cpus=2, **LICENCE)
    research = firm.job(source, account="research")
    trace.wait_for("research")
    trace.open("turn0")
    production = firm.job(TAKE_THE_LICENCE.replace("EXPECTED", "0"), account="production")
    production.wait_for_output("taken 0")
    trace.open("research")
    research.succeed()
    production.succeed()
    assert trace.count("research") == 1
