"""A limit on how often a refused task is handed to another worker.

A worker that has run other tasks hands a refused one back, and takes no more. So the task reaches a fresh
worker in the end, unless each attempt's children leave a used one behind. The driver counts those attempts.
"""

import collections

from tenure._code import questions
from tenure._code.unsent import places
from tenure._values import classes

_MOST_HAND_BACKS = 16


class HandBacks:
    """The driver's count, by the tasks' lineages."""

    def __init__(self) -> None:
        self._counts = collections.Counter[int]()

    def note(self, lineage: int) -> int:
        self._counts[lineage] += 1
        return self._counts[lineage]


def is_used_up() -> bool:
    """The running task has been refused. Returns whether this worker is to report that."""
    if (task := classes.running) is None or not task.has_children or places.driver is None:
        return False
    return (questions.ask(places.driver, "handed_back", task.lineage) or 0) > _MOST_HAND_BACKS
