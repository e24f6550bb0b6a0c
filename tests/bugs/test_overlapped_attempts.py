"""What becomes of a task's first attempt, once its second has raised (R112)."""

import pytest
from cluster import MIB

from .test_client_programs import overlapping  # noqa: F401


@pytest.mark.parametrize("first", ["hangs", "polls", "works"])
def test_with_default_options_a_task_ends_after_its_second_attempt_has_raised(overlapping, first):  # noqa: F811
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


def test_a_task_that_retries_exceptions_gets_its_first_childs_lock(cluster, overlapping):  # noqa: F811
    program, _ = overlapping(
        """
        import fcntl

        @tenure.remote(num_cpus=0)
        def save(attempt):
            with open(SIGNS / "store", "a") as store:
                fcntl.flock(store, fcntl.LOCK_EX | fcntl.LOCK_NB)
                (SIGNS / "locked").touch()
                if attempt == 1:
                    until("answer")
            return "saved"

        @tenure.remote(retry_exceptions=True, max_retries=-1)
        def night():
            attempt = begin()
            until("both_answer" if attempt == 1 else "locked")
            return tenure.get(save.remote(attempt))

        saved = night.remote()
        await_both_nodes()
        print(tenure.get(saved) if tenure.wait([saved], timeout=60)[0] else "timeout")
        """,
        "polls",
    )
    cluster.add_nodes(
        2, cpus=1, store_bytes=64 * MIB
    )  # A retry keeps off the nodes where the task has failed.
    outcome = program.succeed().strip()
    assert outcome == "saved"
