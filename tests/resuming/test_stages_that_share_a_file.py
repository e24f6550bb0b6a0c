"""A name's second stage adds to its first stage's file, and runs again."""

import pytest

from support.scenes.nights import computed
from support.trace import eventually

OPEN_CASES = {
    "test_a_stage_that_runs_again_adds_its_line_once[one launch]": "eddy-1",
}


@pytest.mark.parametrize(
    ("is_killed", "total"),
    [(True, "2"), (False, "2"), (True, "1")],
    ids=["two launches", "one launch", "control"],
)
def test_a_stage_that_runs_again_adds_its_line_once(night, is_killed, total):
    night.write("""
        report = pathlib.Path(RUN + "-report")
        @tenure.remote
        def draft():
            return report.write_text("header;")
        @tenure.remote
        def finish(length, total):
            if os.environ["HANGING"]:
                trace.stop_at("gate")
            with open(report, "a") as file:
                return file.write(f"total {total};")
        def write():
            lengths.append(tenure.get(draft.remote()))
            return finish.remote(lengths[0], os.environ["TOTAL"])
        lengths = []
        init()
        tenure.get(tenure.checkpoint("report", write))
        print(report.read_text())
    """)
    if is_killed:
        first = night.start(HANGING="1", TOTAL="1")
        night.trace.wait_for("gate")
        eventually(lambda: computed(night.address), "the draft to be saved")
        first.process.kill()
        first.process.wait()
    assert night.succeed(HANGING="", TOTAL="1") == "header;total 1;"
    assert night.succeed(HANGING="", TOTAL=total) == f"header;total {total};"
