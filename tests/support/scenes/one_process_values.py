"""Programs that compare a task with one process."""

import json
import textwrap

import pytest

PRELUDE = '''
import json

import tenure

tenure.init({})


def outcome(read):
    """A clear refusal keeps the promise as well as the right value does."""
    try:
        return read()
    except tenure.exceptions.StateError:
        return "StateError"


def report(expected, read):
    print("REPORT", json.dumps([expected, outcome(read)]))
'''


@pytest.fixture
def check(script, tmp_path, request):
    """Runs a driver, each of whose reports must show what one process gives, or a `StateError`.

    A file's `INIT` replaces the arguments of `tenure.init`.
    """
    prelude = PRELUDE.format(getattr(request.module, "INIT", "num_cpus=2"))

    def run(*parts: str, may_refuse: bool = True, **modules: str) -> None:
        for name, text in modules.items():
            (tmp_path / f"{name}.py").write_text(textwrap.dedent(text))
        output = script("\n".join(map(textwrap.dedent, (prelude, *parts)))).succeed(120)
        reports = [json.loads(it[7:]) for it in output.splitlines() if it.startswith("REPORT ")]
        assert reports, output
        for expected, actual in reports:
            assert actual == expected or (may_refuse and actual == "StateError"), f"{actual} for {expected}"

    return run
