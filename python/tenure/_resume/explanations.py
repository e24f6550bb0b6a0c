"""Tells a relaunch that differs because some name was computed again from one that differs by mistake.

Nothing shows where a script has passed a value that it has read. So once it may have read a new one, a later
name with other inputs is computed again, and is not refused. **That excuses no input which the script
already had before then**, such as the date of a restart after midnight.
"""

import datetime
import inspect
import sys
from collections.abc import Callable, Iterator

from tenure._interpreter.main_module import script_globals
from tenure._resume.digests import Digests, is_own
from tenure._resume.index import Stamp
from tenure._resume.inputs import HANDLES, Reach
from tenure._resume.reruns import Reruns
from tenure._resume.rewrites import Rewrites

_LARGEST_SHARED_INTEGER, _LONGEST_TEXT = 256, 1000


class Explanations:
    def __init__(self, reruns: Reruns, rewrites: Rewrites) -> None:
        self._reruns, self._rewrites = reruns, rewrites
        self._has_other_changes = False
        self._constants: dict[int, object] = {}
        self._settings: Digests = {}

    def note_constants(self, settings: Digests) -> None:
        """Call it before anything that may give the script a new value."""
        if not self._may_have_new_values():
            self._constants = {id(it): it for it in _values_of_the_script() if _is_a_distinct_constant(it)}
            self._settings = settings

    def note_other_changes(self) -> None:
        """A call may have left other values in the script's variables than it did before."""
        self._has_other_changes = True

    def judge_for(self, stamp: Stamp, reach: Reach) -> Callable[[list[str]], bool] | None:
        """It says whether a difference in all these inputs may be explained. `None` if none can be."""
        if not self._may_have_new_values():
            return None

        def is_explained(inputs: list[str]) -> bool:
            if any(self._is_older(it, reach) for it in inputs):
                return False
            has_only_handles = all(it.startswith(HANDLES) for it in inputs)  # Tasks read without the script.
            return (
                self._has_other_changes
                or self._rewrites.cause_for(stamp) is not None
                or self._reruns.may_explain(stamp, must_be_awaited=not has_only_handles)
            )

        is_possible = self._has_other_changes or self._rewrites or self._reruns.has_any_before(stamp)
        return is_explained if is_possible else None

    def _may_have_new_values(self) -> bool:
        return bool(self._has_other_changes or self._reruns or self._rewrites)

    def _is_older(self, input_: str, reach: Reach) -> bool:
        if input_ in reach.settings:
            return reach.settings[input_] == self._settings.get(input_)
        value = reach.readings[input_].value if input_ in reach.readings else reach.arguments.get(input_)
        return id(value) in self._constants


def _is_a_distinct_constant(value: object) -> bool:
    """Python shares small numbers and single letters, so those may be new though the script had them."""
    if type(value) is str:
        return 1 < len(value) < _LONGEST_TEXT
    return value > _LARGEST_SHARED_INTEGER if type(value) is int else issubclass(type(value), datetime.date)


def _values_of_the_script() -> Iterator[object]:
    """Its globals, and the variables of its functions that are running."""
    yield from list(script_globals().values())
    frame = inspect.currentframe()
    while frame := frame and frame.f_back:
        is_a_function = frame.f_code.co_flags & inspect.CO_OPTIMIZED
        if (
            is_a_function
            and is_own(frame.f_globals.get("__name__"))
            and "locals" not in frame.f_code.co_names
        ):
            yield from list((variables := frame.f_locals).values())
            if sys.version_info < (
                3,
                13,
            ):  # The frame keeps that copy, which would keep results from being freed.
                variables.clear()
