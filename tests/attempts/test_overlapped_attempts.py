"""What becomes of a task's first attempt, once its second has raised (R112)."""

import pytest

from support.marks import REPRODUCTION
from support.scenes.overlapping import overlapping as overlapping

pytestmark = REPRODUCTION


@pytest.mark.parametrize("first", ["hangs", "polls", "works"])
def test_with_default_options_a_task_ends_after_its_second_attempt_has_raised(overlapping, first):
    """A first attempt that polls for ever looks like one that works, which alone can remove its scratch folder."""
    program, _ = overlapping(
        """
        import threading

        @tenure.remote
        def simulate():
            attempt = begin()
            if attempt == 1 and CASE == "works":
                (SIGNS / "scratch").mkdir()
            until("both_answer")
            if attempt == 2:
                raise FileExistsError
            if attempt == 1 and CASE == "hangs":
                threading.Event().wait()
            if attempt == 1:
                until("finish")
                (SIGNS / "scratch").rmdir()
            (SIGNS / "scratch").mkdir()
            (SIGNS / "scratch").rmdir()
            return "paths"

        paths = simulate.remote()
        await_both_nodes()
        if CASE == "works":
            tenure.wait([paths], timeout=12)
            (SIGNS / "finish").touch()
        ready, _ = tenure.wait([paths], timeout=15 if CASE == "polls" else 70)
        print(tenure.get(paths) if ready else "timeout")
        """,
        first,
    )
    outcome = program.succeed().strip()
    assert outcome == "paths"


OPEN_CASES = {
    "test_with_default_options_a_task_ends_after_its_second_attempt_has_raised[polls]": "R112?",
}
