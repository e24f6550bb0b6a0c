"""The packages of `python/tenure` are layers, as docs/architecture.md lists them."""

import ast
import re
from pathlib import Path

ROOT = Path(__file__).parents[2]
PACKAGE = ROOT / "python" / "tenure"


def documented_layers():
    """Lowest first. The names in one row count from left to right."""
    section = (ROOT / "docs" / "architecture.md").read_text().split("## The Python packages")[1]
    cells = re.findall(r"^\| (`.*?) \|", section.split("\n## ")[0], re.MULTILINE)
    return re.findall(r"`(\w+)(?:/|\.pyi?)`", " ".join(cells))


def layers_imported_by(source):
    """Imports count wherever they are: in a function, under `TYPE_CHECKING`, or by a name in a string."""
    names = []
    for node in ast.walk(ast.parse(source)):
        match node:
            case ast.Import():
                names += (it.name for it in node.names)
            case ast.ImportFrom():
                assert node.level == 0, "Imports are absolute."
                names += (f"{node.module}.{it.name}" for it in node.names)
            case ast.Call(func=function, args=[ast.Constant(value=str(name)), *_]):
                if ast.unparse(function).endswith(("import_module", "__import__", "sys.modules.get")):
                    names.append(name)
    return {f"{it}.__init__".split(".")[1] for it in names if it.partition(".")[0] == "tenure"}


def layer_of(path):
    return path.relative_to(PACKAGE).parts[0].partition(".")[0]


def test_the_page_lists_each_package_once():
    sources = [*PACKAGE.rglob("*.py"), *PACKAGE.rglob("*.pyi")]
    assert sorted(documented_layers()) == sorted(set(map(layer_of, sources)))


def test_no_package_imports_a_later_one():
    layers = documented_layers()
    upward = [
        f"{path.relative_to(PACKAGE)} imports {imported}"
        for path in sorted(PACKAGE.rglob("*.py"))
        for imported in sorted(layers_imported_by(path.read_text()))
        if imported not in layers[: layers.index(layer_of(path)) + 1]
    ]
    assert upward == []


def test_an_import_cannot_be_hidden():
    source = (
        "def late():\n"
        "    import tenure, os.path\n"
        "    from tenure import _a\n"
        "    from tenure._b.c import d\n"
        "    importlib.import_module('tenure._e.f')\n"
        "    sys.modules.get('tenure._g')\n"
    )
    assert layers_imported_by(source) == {"__init__", "_a", "_b", "_e", "_g"}
