"""A path that a block of `tenure.output` makes from its draft leads where it would from the final path."""

import pytest

from support.scenes.one_process_values import check as check

INIT = "num_cpus=1"

JOB = """
    import os
    from pathlib import Path

    DAY = Path(__file__).parent / "reports/today"
    DAY.mkdir(parents=True)
    (DAY / "override.txt").write_text("right")

    def override(path):
        file = Path(path).parent / "override.txt"
        return file.read_text() if file.exists() else "the default"

    def link(path):
        return "right" if (it := os.path.relpath(DAY / "chart.png", path.parent)) == "chart.png" else it

    def pointer(path):
        (path.parent.parent / "latest.txt").write_text("right")
        return ""

    @tenure.remote
    def export(write, uses_the_draft):
        with tenure.output(DAY / "report.txt") as draft:
            draft.write_text(write(draft if uses_the_draft else DAY / "report.txt"))

    def run(write, uses_the_draft):
        tenure.get(export.remote(write, uses_the_draft))
        return "".join(it.read_text() for it in [DAY / "report.txt", *DAY.parent.glob("latest.txt")])
"""


@pytest.mark.parametrize("start", ["final", "draft"])
@pytest.mark.parametrize("write", ["override", "link", "pointer"])
def test_a_path_made_from_a_draft_leads_to_the_outputs_folder(check, write, start):
    check(JOB, f"report('right', lambda: run({write}, {start == 'draft'}))")


OPEN_CASES = {
    "test_a_path_made_from_a_draft_leads_to_the_outputs_folder[override-draft]": "traders-3",
}
