"""A small job's short task starts beside other jobs' long ones. Only CPU is overbooked, and by one task."""

import pytest

from support.firms import Firm

BATCH = "tenure.get([held.options(**{options!r}).remote('batch') for _ in range(50)])"

# The second task needs nothing, so by its end the first has had its chance to start.
TRY = """
    first = held.options(**{options!r}).remote({gate!r})
    for _ in range(20):
        tenure.get(tenure.remote(num_cpus=0)(time.sleep).remote(0.02))
    note("tried " + {gate!r})
    tenure.get(first)
    """


@pytest.fixture
def firm(cluster, script, trace):
    return Firm(cluster, script, trace)


def test_a_small_jobs_tasks_do_not_wait_for_a_batch_task(firm, trace):
    firm.start(None, cpus=2)
    firm.job(BATCH.format(options={}), user="batch")
    trace.wait_for("batch", 2)
    small = firm.job("print(sum(tenure.get([tenure.remote(abs).remote(-n) for n in range(5)])))")
    assert small.succeed() == "10\n"
    assert trace.count("batch") == 2


def test_only_one_task_runs_beyond_the_cpus(firm, trace):
    firm.start(None)
    firm.job(BATCH.format(options={}), user="batch")
    trace.wait_for("batch")
    firm.job("tenure.get(held.remote('first'))", user="first")
    trace.wait_for("first")
    second = firm.job(TRY.format(options={}, gate="second"), user="second")
    trace.wait_for("tried second")
    assert trace.count("second") == 0
    trace.open("second")
    trace.open("first")
    second.succeed()


def test_a_licence_is_not_overbooked(firm, trace):
    licence = {"resources": {"licence": 1}}
    firm.start(None, **licence)
    firm.job(BATCH.format(options=licence), user="batch")
    trace.wait_for("batch")
    firm.job(TRY.format(options=licence, gate="small"))
    trace.wait_for("tried small")
    assert trace.count("small") == 0
