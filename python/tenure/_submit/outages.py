"""A supervisor outlasts every failure of its storage."""

import time
from collections.abc import Callable
from typing import TypeVar

from tenure._resume.documents import DamagedError
from tenure._resume.notices import warn

T = TypeVar("T")

TICK_S = 1.0


def despite_outages(job: str, step: Callable[[], T]) -> T:
    """Repeats the step until it succeeds. Only damage is raised, since that does not pass."""
    has_warned = False
    while True:
        try:
            return step()
        except DamagedError:
            raise
        except Exception as error:
            if not has_warned:
                warn(f"The supervisor of job {job} will try again: {error}")
            has_warned = True
            time.sleep(TICK_S)
