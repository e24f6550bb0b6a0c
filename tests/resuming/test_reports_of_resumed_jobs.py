"""A resumed job's report has the part that its first launch did."""

import os
import signal

import pytest

from support.processes import command
from support.scenes.nights import desk as desk


@pytest.mark.parametrize("place", ["'out'", "RUN + '-out'"], ids=["own_folder", "control"])
def test_a_relaunched_job_finds_the_files_of_the_calls_that_it_skips(desk, night, trace, place):
    night.write(f"""
        (out := pathlib.Path({place})).mkdir(exist_ok=True)
        def price(desk):
            (out / f"{{desk}}.csv").write_text(str(tenure.get(loss := square.remote(desk))))
            return loss
        tenure.init(resume=True)
        for desk in 1, 2, 3:
            tenure.get(tenure.checkpoint(str(desk), price, desk))
            if desk == 2:
                trace.stop_at("gate")
        print("total", sum(int(it.read_text()) for it in out.glob("*.csv")))
        """)
    desk.start()
    job = desk.submit()
    night.wait_until_saved(2)
    os.kill(trace.wait_for("gate").pid, signal.SIGKILL)
    trace.open("gate")
    status, lines = desk.status(job), command("logs", "-f", job).stdout.splitlines()
    assert (status, [it for it in lines if it.startswith("total")]) == (0, ["total 14"])


WRITES = {"print": "print(*rows, file=report)", "control": "report.write(' '.join(rows))"}


@pytest.mark.parametrize("write", WRITES)
def test_a_report_file_has_the_rows_of_skipped_calls(night, tmp_path, write):
    night.write(f"""
        rows = []
        def price(desk):
            rows.append(f"{{desk}},{{tenure.get(loss := square.remote(int(desk)))}}")
            return loss
        init()
        tenure.get([tenure.checkpoint(it, price, it) for it in env("DESKS", "123")])
        with open("{tmp_path}/report", "w") as report:
            {WRITES[write]}
        """)
    night.succeed(DESKS="12")
    night.succeed()
    assert (tmp_path / "report").read_text().split() == ["1,1", "2,4", "3,9"]
