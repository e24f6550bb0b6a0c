"""Every supported Python gives the same reading of the same source."""

import json
import subprocess
import sys
from pathlib import Path

import pytest

from support.marks import REPRODUCTION
from support.scenes.other_pythons import environment_of, result_of
from support.scenes.other_pythons import site as site

pytestmark = REPRODUCTION

READ = """
import json, sys, types
from tenure._interpreter import bytecode

def functions_in(code):
    for inner in (it for it in code.co_consts if type(it) is types.CodeType):
        yield from [inner] if inner.co_name[0] != "<" and inner.co_flags & 1 else ()
        yield from functions_in(inner)

found = {}
for path in sys.argv[1:]:
    for code in functions_in(compile(open(path, "rb").read(), path, "exec")):
        changes = bytecode.globals_assigned_by(code), bytecode.globals_changed_by(code)
        found[f"{path}:{code.co_firstlineno}:{code.co_name}"] = [
            [sorted(it) for it in changes],
            sorted(set(bytecode.imports_in(code))),
            sorted({it for each in bytecode.with_inner(code) for it in bytecode.strings_after({"_"}, each)}),
        ]
print(json.dumps(found))
"""
CORPUS = "argparse.py asyncio/base_events.py configparser.py fractions.py logging/__init__.py tarfile.py"


@pytest.mark.parametrize("version", ["3.12", "3.13", "3.14"])
def test_what_functions_read_and_write_is_the_same_on_every_python(version, tmp_path):
    paths = [Path(json.__file__).parents[1] / it for it in CORPUS.split()]
    other, own = (
        json.loads(subprocess.run([it, "-c", READ, *paths], check=True, stdout=subprocess.PIPE).stdout)
        for it in (environment_of(version, tmp_path / "venv"), sys.executable)
    )
    assert len(own.keys() & other.keys()) > 500
    assert [it for it in own.keys() & other.keys() if own[it] != other[it]] == []


@pytest.mark.parametrize("version", ["3.12", "3.13", "3.14"])
def test_a_task_has_the_scripts_aliases_and_type_parameters(site):
    script = """
        from collections.abc import Callable
        type Tree = dict[str, Tree] | float
        type Pair[T] = tuple[T, T]
        type Frame = OnlyForTheChecker

        def look[**P, *Ts](tree: Tree, pair: Pair[int], frame: Frame, call: Callable[P, int], *more: *Ts):
            return [Tree.__value__.__args__[0].__args__[1] is Tree, len(Pair.__value__.__args__), tree is Tree]

        def wrap[**P](*args: P.args, **options: P.kwargs):
            return len(args)

        report([*run(look, Tree, None, None, None), run(wrap, 1)])
        """
    assert result_of(site, script) == [True, 2, True, 1]
