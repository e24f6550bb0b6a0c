"""R47: every supported Python gives the same reading of the same source, and any other is checked first."""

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
from tenure._script_globals import arguments as _arguments
from tenure._interpreter import bytecode as _bytecode
from tenure._values import originals as _originals

def functions_in(code):
    for inner in (it for it in code.co_consts if type(it) is types.CodeType):
        yield from [inner] if inner.co_name[0] != "<" and inner.co_flags & 1 else ()
        yield from functions_in(inner)

found = {}
for path in sys.argv[1:]:
    for code in functions_in(compile(open(path, "rb").read(), path, "exec")):
        uses = _bytecode.uses_in(code)
        found[f"{path}:{code.co_firstlineno}:{code.co_name}"] = [
            [sorted(it) for it in (*uses, _arguments.globals_changed_by(code))],
            {it: sorted(set(map(str, _arguments._keys_read(code, it) or ()))) for it in uses.read},
            _originals._always_makes_one(code),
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


def test_a_python_with_an_unknown_instruction_is_refused():
    program = """if 1:
        import dis
        dis.opname[dis.opmap["STORE_SUBSCR"]] = dis._all_opname[dis.opmap["STORE_SUBSCR"]] = "STORE_ITEM"
        from tenure._interpreter import bytecode as _bytecode
        _bytecode.uses_in((lambda: 1).__code__)
        """
    errors = subprocess.run([sys.executable, "-c", program], capture_output=True, text=True).stderr
    assert "RuntimeError: tenure cannot read the bytecode of Python" in errors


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
