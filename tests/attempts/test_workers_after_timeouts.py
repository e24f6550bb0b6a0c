"""What a review found of the last fixes of R14, R18 and W96."""

import builtins
import contextlib
import pickle

import pytest

import tenure
from support import MIB
from support.marks import REPRODUCTION
from support.processes import is_running
from support.remedies import send
from support.tasks import gated, get
from support.trace import eventually
from tenure.exceptions import GetTimeoutError

pytestmark = REPRODUCTION


@pytest.mark.parametrize("case", ["name", "control_no_name", "control_wrapped"])
def test_tasks_that_a_timeout_ends_do_not_each_leave_a_process(cluster, trace, case):
    node, other = cluster.start(2, cpus=1)
    stalled = gated.options(**other.pin).remote(trace, "gate")

    @tenure.remote(**node.pin)
    def poll(handles):
        trace.note("poll")
        if not hasattr(builtins, "table"):
            builtins.table = tenure.put(bytes(MIB))
            if case != "control_no_name":
                pickle.dumps(builtins.table)
        try:
            tenure.get(handles, timeout=0.01)
        except GetTimeoutError:
            if case == "control_wrapped":
                raise TimeoutError from None
            raise

    for _ in range(8):
        with pytest.raises(TimeoutError):
            get(poll.remote([stalled]))
    workers = {note.pid for note in trace.notes("poll")}

    def left():
        return sum(map(is_running, workers))

    with contextlib.suppress(AssertionError):
        eventually(lambda: left() <= 4, "the workers to exit", within_s=20)
    assert left() <= 4


@pytest.mark.parametrize("drops", [True, False], ids=["dropped_row", "control"])
def test_a_late_import_finds_a_long_list_in_step_with_its_frame(site, drops):
    site.add_nodes(1)
    site.write("home/job/book.py", """
        import pandas
        DESKS = [row % 7 for row in range(20_000)]
        TRADES = pandas.DataFrame(dict(size=[100 * desk for desk in DESKS]))
        """)  # fmt: skip
    site.write("home/job/limits.py", """
        import book
        BY_DESK = dict(zip(book.DESKS, book.TRADES["size"].tolist()))
        """)  # fmt: skip
    driver = site.start(f"""
        import book, limits

        def drop_first():
            if {drops}:
                del book.DESKS[0]
                book.TRADES.drop(index=0, inplace=True)

        with tenure.Executor(1) as pool:
            pool.submit(drop_first).result()
            report(pool.submit(lambda: limits.BY_DESK[3]).result())
        """)
    assert driver.read() == 300


REMEDIES = {
    "test_a_late_import_finds_a_long_list_in_step_with_its_frame[dropped_row]": send("limits.BY_DESK"),
}
