"""Counts a case of an open bug as expected to fail only if it fails for that bug.

A case is marked with `xfail`, or listed in its file's `OPEN_CASES`, which gives the bug's id for each case's name.
It shows its bug if it comes as far as its own comparison, with no error on the way, and that comparison fails.
If the bug is itself an error, or the case runs in a sandbox, the file's `EXPECTED_ERRORS` has the text that shows
it, for a case or for a test with all its cases. A tuple has alternatives. Any other failure fails the run.

A case that passes fails the run too, unless its mark says `strict=False` or its id ends in `?`.
Those are for races alone.
`make test-marks` checks that no case counts as expected when the runtime is broken.
"""

import re
import traceback
from pathlib import Path
from typing import NamedTuple

import pytest

# What `outcome` in `support.sites` prints for an error that it has caught.
CAUGHT_ERROR = re.compile(r"^(TaskError\(\w+\)|\w+Error|BrokenProcessPool) ", re.MULTILINE)
SCRIPTS_OWN_ASSERTION = re.compile(r"^\s*AssertionError\b", re.MULTILINE)


class BugShown(AssertionError):
    """A case of an open bug has failed for that bug."""


class Expectation(NamedTuple):
    bug: str
    strict: bool
    raises: type[Exception] = AssertionError
    text: str | tuple[str, ...] = ""


EXPECTATION = pytest.StashKey[Expectation]()


def listed_expectation(item) -> Expectation | None:
    bug = getattr(item.module, "OPEN_CASES", {}).get(item.name)
    return Expectation(bug.rstrip("?"), strict=not bug.endswith("?")) if bug else None


def inline_expectation(item) -> Expectation | None:
    if not (mark := item.get_closest_marker("xfail")):
        return None
    options = mark.kwargs
    return Expectation(options["reason"], options.get("strict", True), options.get("raises", AssertionError))


@pytest.hookimpl(tryfirst=True)  # so that `-m xfail` selects the listed cases too
def pytest_collection_modifyitems(items):
    for item in items:
        if expected := listed_expectation(item) or inline_expectation(item):
            texts = getattr(item.module, "EXPECTED_ERRORS", {})
            text = texts.get(item.name) or texts.get(item.name.partition("[")[0], "")
            raises = Exception if text and expected.raises is AssertionError else expected.raises
            item.stash[EXPECTATION] = expected._replace(text=text, raises=raises)
            narrow = pytest.mark.xfail(reason=expected.bug, raises=BugShown, strict=expected.strict)
            item.add_marker(narrow, append=False)  # Only a case's first mark counts.


@pytest.hookimpl(wrapper=True)
def pytest_runtest_call(item):
    try:
        return (yield)
    except Exception as error:
        expected = item.stash.get(EXPECTATION, None)
        if expected and isinstance(error, expected.raises) and shows_the_bug(item, error, expected.text):
            raise BugShown(expected.bug) from error
        raise


def shows_the_bug(item, error: Exception, text: str | tuple[str, ...]) -> bool:
    drivers = item.funcargs["site"].drivers if "site" in item.funcargs else []
    output = "\n".join(driver.output() for driver in drivers)
    if text:
        shown = f"{type(error).__name__}: {error}\n{output}"
        return any(it in shown for it in ([text] if isinstance(text, str) else text))
    return is_comparison(error) and not CAUGHT_ERROR.search(output)


def is_comparison(error: Exception) -> bool:
    """A driver that crashes or a cluster that does not start fails inside `support`, and shows no bug."""
    place = traceback.extract_tb(error.__traceback__)[-1]
    if (Path(place.filename).name, place.name) == ("processes.py", "succeed"):
        return bool(SCRIPTS_OWN_ASSERTION.search(str(error)))
    file = Path(place.filename)
    return file.name.startswith("test_") or file.parent.name == "scenes"
