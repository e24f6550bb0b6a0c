"""The tasks of a launch whose machine has fallen silent do not run beside the next launch."""

import signal

import pytest

from support.processes import is_running
from support.scenes.nights import desk as desk
from support.trace import eventually

# It is a race, since a slow second launch may begin after the verdict on the first.
OPEN_CASES = {"test_no_task_of_the_last_launch_writes_beside_the_next[silent]": "nightshift-8?"}


@pytest.mark.parametrize("fault", [signal.SIGSTOP, signal.SIGKILL], ids=["silent", "control"])
def test_no_task_of_the_last_launch_writes_beside_the_next(desk, night, trace, tmp_path, fault):
    """A paused driver stands for one whose machine has lost power."""
    night.write(f"""
        @tenure.remote
        def price(desk):
            trace.stop_at("pricing")
            with open("{tmp_path}/rows", "a") as rows:
                print(desk, file=rows)
        if env("IS_SECOND"):
            trace.stop_at("start")
        init()
        open("{tmp_path}/rows", "w").close()
        if env("IS_SECOND"):
            trace.open("pricing")
        tenure.get(tenure.checkpoint("rates", price.remote, "rates"))
        """)
    desk.start(nodes=2)
    first, second = night.start(), night.start(IS_SECOND="1")
    worker = trace.wait_for("pricing").pid
    trace.wait_for("start")
    first.process.send_signal(fault)
    if fault == signal.SIGKILL:
        first.process.wait()
        eventually(lambda: not is_running(worker), "the first launch's worker to end")
    trace.open("start")
    second.succeed()
    assert (tmp_path / "rows").read_text().split() == ["rates"]
