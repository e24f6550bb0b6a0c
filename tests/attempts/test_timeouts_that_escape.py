"""A read's time limit may expire for a fault, half-way through filling a table that later tasks use."""

import pytest

import tenure
from support.marks import REPRODUCTION
from support.tasks import gated, get
from tenure.exceptions import GetTimeoutError

pytestmark = REPRODUCTION


@pytest.mark.parametrize("wraps", [False, True], ids=["as_it_is", "wrapped"])
def test_a_task_that_a_reads_timeout_ends_leaves_no_half_table(project, cluster, trace, wraps):
    node, other = cluster.start(2, cpus=1)
    project.write({"tables.py": "table = []"})
    import tables

    stalled = gated.options(**other.pin)

    @tenure.remote(**node.pin)
    def total(stalls):
        if not tables.table:
            tables.table.extend([1] * 50)
            try:
                if stalls:
                    tenure.get(stalled.remote(trace, "gate"), timeout=0.1)
            except GetTimeoutError as error:
                if wraps:
                    raise TimeoutError("The rates could not be loaded.") from error
                raise
            tables.table.extend([1] * 50)
        return sum(tables.table)

    with pytest.raises(TimeoutError):
        get(total.remote(True))
    assert get(total.remote(False)) == 100
