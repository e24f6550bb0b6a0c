"""What becomes of a task's first attempt, once its second has raised (R112)."""

import pytest

from support.marks import REPRODUCTION
from support.scenes.overlapping import overlapping as overlapping

pytestmark = REPRODUCTION


@pytest.mark.parametrize("first", ["hangs", "polls", "works"])
def test_with_default_options_a_task_ends_after_its_second_attempt_has_raised(overlapping, first):
    """A first attempt that only waits is stopped, but not at once, since it alone can remove its scratch folder."""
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
        ready, _ = tenure.wait([paths], timeout=70)
        print(tenure.get(paths) if ready else "timeout")
        """,
        first,
    )
    outcome = program.succeed().strip()
    assert outcome == "paths"


@pytest.mark.parametrize("case", ["sleeps-raises", "polls-writes"])
def test_a_sound_first_attempt_that_waits_for_long_is_not_stopped_after_a_pause(overlapping, case):
    """The second attempt raises, or is ended for its write."""
    program, _ = overlapping(
        """
        @tenure.remote
        def simulate():
            attempt = begin()
            open(SIGNS / "output", "x" if "raises" in CASE else "w").close()
            for pause in [35] if "sleeps" in CASE else [0.1] * 350:
                time.sleep(pause if attempt == 1 else 0)
            return attempt

        attempt = simulate.remote()
        await_both_nodes()
        print(tenure.get(attempt))
        """,
        case,
    )
    assert program.succeed().strip() == "1"
