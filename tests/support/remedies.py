"""Runs a case twice if its program needs a declaration: once as it is written, and once with the remedy.

A file's `REMEDIES` has a remedy for each such case, or for a test with all its cases:

    REMEDIES = {
        "test_bumps[curve]": send("market.CURVE"),
        "test_annuities": local("rates._memo") + setup("config.load(PATH)", names="config.VALUES"),
    }

Under its own name, the case has the remedy and must pass. With `[undeclared]` added to its name, it has none,
and a `StateError` that names the remedy's variables must end its program. So neither accepts a wrong value.
A program whose calls each lack another variable goes on until all have been named.

Scripts get the remedy from `Site.start` and `Program.script`, and this process has its declarations too. A test
that starts a script in another way passes it through `applied`.
"""

import ast
import json
import re
import traceback
from pathlib import Path
from typing import NamedTuple

import pytest

import tenure


class Remedy(NamedTuple):
    names: tuple[str, ...] = ()
    """What the error must name."""
    send: tuple[str, ...] = ()
    local: tuple[str, ...] = ()
    edits: tuple[tuple[str, str], ...] = ()

    def __add__(self, other):
        return Remedy(*(mine + others for mine, others in zip(self, other, strict=True)))

    def naming(self, *names):
        """For a program that stops at its first error, before it comes to the other variables."""
        return self._replace(names=names)


def send(*names):
    return Remedy(names, send=names)


def local(*names):
    return Remedy(names, local=names)


def edit(old, new, names=""):
    """Replaces a text wherever the script has it. `names` are separated by spaces."""
    return Remedy(tuple(names.split()), edits=((old, new),))


def setup(call, names=""):
    """Makes this call of the script's through `tenure.setup`."""
    function = ast.get_source_segment(call, ast.parse(call, mode="eval").body.func)
    return edit(call, f"__import__('tenure').setup({function}, {call[len(function) + 1 :]}", names)


def as_set_up(statement, imports, names=""):
    """Runs a statement of the script's as a set-up, which first imports these modules."""
    return edit(
        statement, f"__import__('tenure').setup(exec, {f'import {imports}; {statement}'!r}, {{}})", names
    )


def cases(test, remedies):
    """Entries of `REMEDIES` for one test, from a table by the ids of its cases."""
    return {f"{test.__name__}[{case}]": it for case, it in remedies.items()}


REMEDY = pytest.StashKey[Remedy]()
UNDECLARED = "[undeclared]"

ENDED = "The program has ended with: "
_NOTE_ENDING = f"""
import sys
def is_state_error(error):
    return any(it.__name__ == "StateError" for it in type(error).__mro__)
def note(kind, error, trace):
    sys.__excepthook__(kind, error, trace)
    if is_state_error(error):
        print({ENDED!r}, *str(error).split(), file=sys.stderr, flush=True)
def end_if_awaited(error):
    if is_state_error(error):
        AWAITED[:] = [it for it in AWAITED if it not in str(error)]
        if not AWAITED:
            raise error
sys.excepthook, sys.end_if_awaited = note, end_if_awaited
"""

__tenure_local__ = ["_current", "_made_edits", "awaited", "outputs"]

_current = Remedy()
_made_edits = set()
awaited = []
"""In a case with no remedy, the names with which `outcome` is to end the script."""
outputs = []
"""Functions that return what this case's scripts have printed."""


def applied(source: str, folder: Path) -> str:
    """The script with this case's remedy. It writes the declarations to the script's folder."""
    if _current.send or _current.local:
        lines = f"send = {json.dumps(_current.send)}\nlocal = {json.dumps(_current.local)}\n"
        folder.mkdir(parents=True, exist_ok=True)
        (folder / "tenure.toml").write_text(lines)
    for old, new in _current.edits:
        _made_edits.update([old] if old in source else [])
        source = source.replace(old, new)
    return f"exec({_NOTE_ENDING!r}, dict(AWAITED={awaited}))\n{source}" if awaited else source


@pytest.hookimpl(wrapper=True)  # so that the new cases can be selected, and are sorted, like the others
def pytest_collection_modifyitems(items):
    for item in list(items):
        table = getattr(item.module, "REMEDIES", {})
        if remedy := table.get(item.name) or table.get(item.originalname):
            assert remedy.names, f"The remedy of {item.name} does not say what the error must name."
            twin = pytest.Function.from_parent(
                item.parent,
                name=item.name + UNDECLARED,
                callspec=getattr(item, "callspec", None),
                callobj=item.obj,
                fixtureinfo=item._fixtureinfo,
                originalname=item.originalname,
            )
            item.stash[REMEDY] = twin.stash[REMEDY] = remedy
            items.insert(items.index(item), twin)
    return (yield)


@pytest.fixture(autouse=True)
def declarations(request):
    """Declarations and set-ups last for their process, and this one runs many tests."""
    global _current
    remedy = request.node.stash.get(REMEDY, Remedy())
    _current = Remedy() if request.node.name.endswith(UNDECLARED) else remedy
    _made_edits.clear(), outputs.clear()
    awaited[:] = remedy.names if request.node.name.endswith(UNDECLARED) else ()
    before = tenure._inspection.declarations.called
    tenure.send(*_current.send), tenure.local(*_current.local)
    yield
    tenure._inspection.declarations.called = before
    tenure._inspection.declarations.gather({})
    tenure._state.caller._set_ups.clear()
    tenure._state.caller._later_globals.__init__()


@pytest.hookimpl(wrapper=True)
def pytest_runtest_call(item):
    if not item.name.endswith(UNDECLARED):
        try:
            result = yield
        except BaseException:
            item.add_report_section("call", "stdout", "\n".join(output()[-3000:] for output in outputs))
            raise
        assert _made_edits == {old for old, _ in _current.edits}, "The script lacks the text of the remedy."
        return result
    try:
        yield
    except (Exception, pytest.fail.Exception) as error:
        text = "\n".join([*traceback.format_exception(error), *(output() for output in outputs)])
        headlines = " ".join(re.findall(r"StateError\b.*", text))
        if lacking := [it for it in item.stash[REMEDY].names if it not in headlines]:
            raise AssertionError(f"No StateError names {', '.join(lacking)}.") from error
        if not any(name in it for it in _endings(error) for name in item.stash[REMEDY].names):
            raise AssertionError("The StateError did not end the program.") from error
        return None
    pytest.fail("It passes with no remedy.")


def _endings(error) -> list[str]:
    """The headline of each `StateError` that has ended this case or one of its scripts."""
    if isinstance(error, tenure.exceptions.StateError):
        return [str(error)]
    return [it for output in outputs for it in re.findall(f"{ENDED}(.*)", output())]
