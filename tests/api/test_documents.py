"""The code in the documents runs, and prints what its comments say."""

import inspect
import os
import re
import sys
from pathlib import Path

import pytest

import tenure
from support.processes import Program
from tenure._api.options import Options

ROOT = Path(__file__).parents[2]
PAGES = [
    "README.md",
    "docs/guide.md",
    "docs/moving-a-package.md",
    "docs/sending-code.md",
    "docs/pools.md",
    "docs/batches.md",
    "docs/per-worker.md",
    "docs/actors.md",
    "docs/generators.md",
    "docs/resources.md",
    "docs/state.md",
    "docs/api.md",
    "docs/coming-from-ray.md",
    "docs/observing.md",
    "docs/overnight.md",
]
LINKED = [*ROOT.glob("*.md"), *ROOT.glob("docs/**/*.md")]


def examples():
    """A block that begins with a file's name is no program, but a module for those after it."""
    for page in PAGES:
        text, modules = (ROOT / page).read_text(), {}
        for block in re.finditer(r"^```(python|sh)\n(.*?)^```", text, re.DOTALL | re.MULTILINE):
            language, source = block.groups()
            if module := re.match(r"# (\w+\.py)\n", source):
                modules = modules | {module[1]: source}
            elif language == "python" or "# prints" in source:
                line = text.count("\n", 0, block.start()) + 1
                yield pytest.param(language, source, modules, id=f"{page}:{line}")


@pytest.mark.parametrize(("language", "source", "modules"), list(examples()))
def test_an_example_prints_what_it_says(language, source, modules, project, tmp_path, monkeypatch):
    project.write(modules | {"example": source})
    monkeypatch.chdir(project.folder)
    command = [sys.executable, "example"] if language == "python" else ["bash", "-e", "example"]
    path = os.pathsep.join([os.path.dirname(sys.executable), os.environ["PATH"]])
    output = Program(command, tmp_path / "example", PATH=path).succeed(within_s=150)
    assert output.splitlines() == re.findall(r"# prints (.*)", source)


def test_the_reference_names_everything_that_is_public():
    names = {*tenure.__all__, *tenure.exceptions.__all__, *Options._fields} - {"__version__", "role"}
    names |= inspect.signature(tenure.init).parameters.keys() - {"ignored"}
    quoted = " ".join(re.findall(r"`([^`\n]+)`", (ROOT / "docs/api.md").read_text()))
    assert names - set(re.findall(r"\w+", quoted)) == set()


@pytest.mark.parametrize("page", sorted(str(it.relative_to(ROOT)) for it in LINKED))
def test_links_lead_somewhere(page):
    for path, anchor in re.findall(r"\]\((?!https?:)([^)#]*)#?([^)]*)\)", (ROOT / page).read_text()):
        target = (ROOT / page).parent / path if path else ROOT / page
        assert target.exists(), path
        if anchor:
            headings = re.findall(r"^#+ (.*)", target.read_text(), re.MULTILINE)
            assert anchor in [re.sub(r"[^\w -]", "", text).lower().replace(" ", "-") for text in headings]


def test_the_files_that_the_architecture_names_are_there():
    names = re.findall(r"`(\w+)/([\w/]+\.(?:rs|py))`", (ROOT / "docs/architecture.md").read_text())
    paths = [f"python/{top}/{rest}" if top == "tenure" else f"crates/{top}/src/{rest}" for top, rest in names]
    assert paths
    assert [path for path in paths if not (ROOT / path).exists()] == []


def test_the_known_issues_have_a_row_for_each_open_case():
    sources = "\n".join(path.read_text() for path in ROOT.glob("tests/**/test_*.py"))
    tables = "\n".join(re.findall(r"^OPEN_CASES\b.*?(?=^\w|\Z)", sources, re.DOTALL | re.MULTILINE))
    bugs = set(re.findall(r'[:,]\s+"([a-z]+-\d+)[?:"]', tables))
    pages = (ROOT / "docs/known-issues.md").read_text() + (ROOT / "docs/limits.md").read_text()
    first_cells = re.findall(r"^\|(.*?)\|", pages, re.MULTILINE)
    assert bugs
    assert bugs - set(re.findall(r"[a-z]+-\d+", " ".join(first_cells))) == set()
