"""Counts a case of an open bug as expected to fail only if it fails for that bug.

A case is marked with `xfail`, or listed in tests/bugs/open.txt. It shows its bug if it comes as far as its
own comparison, with no error on the way, and that comparison fails. If the bug is itself an error, or the
case runs in a sandbox, tests/expected_errors.txt has the text that shows it. Any other failure fails the run.

A case that passes fails the run too, unless its mark says `strict=False`, which is for races alone.
`make test-marks` checks that no case counts as expected when the runtime is broken.
"""

import re
import traceback
from pathlib import Path
from typing import NamedTuple

import pytest

TESTS = Path(__file__).parent.parent

# What `outcome` in `support.sites` prints for an error that it has caught.
CAUGHT_ERROR = re.compile(r"^(TaskError\(\w+\)|\w+Error|BrokenProcessPool) ", re.MULTILINE)
SCRIPTS_OWN_ASSERTION = re.compile(r"^\s*AssertionError\b", re.MULTILINE)


class BugShown(AssertionError):
    """A case of an open bug has failed for that bug."""


class Expectation(NamedTuple):
    bug: str
    strict: bool
    raises: type[Exception] = AssertionError
    text: str = ""


EXPECTATION = pytest.StashKey[Expectation]()


def lines_of(path: Path) -> list[str]:
    return [line for line in path.read_text().splitlines() if line and not line.startswith("#")]


def read_open_cases() -> dict[str, Expectation]:
    cases = {}
    for line in lines_of(TESTS / "bugs/open.txt"):
        bug, rest = line.split(" ", 1)
        case, _, text = rest.partition(" | ")
        cases[f"bugs/{case}"] = Expectation(bug.rstrip("?"), strict=not bug.endswith("?"), text=text)
    return cases


def inline_expectation(item) -> Expectation | None:
    if not (mark := item.get_closest_marker("xfail")):
        return None
    options = mark.kwargs
    return Expectation(options["reason"], options.get("strict", True), options.get("raises", AssertionError))


@pytest.hookimpl(tryfirst=True)  # so that `-m xfail` selects the listed cases too
def pytest_collection_modifyitems(items):
    open_cases = read_open_cases()
    texts = dict(line.split(" | ", 1) for line in lines_of(TESTS / "expected_errors.txt"))
    for item in items:
        case = f"{item.path.relative_to(TESTS)}::{item.name}"
        if expected := open_cases.get(case) or inline_expectation(item):
            text = expected.text or texts.get(case) or texts.get(case.partition("[")[0], "")
            item.stash[EXPECTATION] = expected._replace(text=text)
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


def shows_the_bug(item, error: Exception, text: str) -> bool:
    drivers = item.funcargs["site"].drivers if "site" in item.funcargs else []
    output = "\n".join(driver.output() for driver in drivers)
    if text:
        return text in str(error) or text in output
    return is_comparison(error) and not CAUGHT_ERROR.search(output)


def is_comparison(error: Exception) -> bool:
    """A driver that crashes or a cluster that does not start fails inside `support`, and shows no bug."""
    place = traceback.extract_tb(error.__traceback__)[-1]
    if (Path(place.filename).name, place.name) == ("processes.py", "succeed"):
        return bool(SCRIPTS_OWN_ASSERTION.search(str(error)))
    return Path(place.filename).name.startswith("test_")
