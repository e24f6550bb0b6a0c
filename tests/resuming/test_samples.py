"""Version 2 is frozen. Never make these samples again: a new format gets new ones beside them.

A `draft` was saved by e592424b, before the last amendments of version 2.
"""

import dataclasses
import json
import shutil
import sys
from pathlib import Path

import pytest

from support.processes import Program
from tenure._resume.index import Entry, Segment, Unsaved

SAMPLES = Path(__file__).with_name("samples")
CALLED = {
    "format-2-launches": ["base", "bump", "quote", "of a connection", "outer"],
    "format-2-draft": ["error", "book 2", "book 1", "half batch"],
    "format-2-draft-launches": [
        *("before its input", "row 1", "row 2", "rows", "damaged"),
        *("base", "bump", "quote", "of a connection", "outer"),
    ],
}


@pytest.mark.by_version
@pytest.mark.parametrize("sample", CALLED)
def test_a_sample_gives_its_scripts_values_and_has_only_some_names_computed(tmp_path, sample):
    """The script checks each value."""
    copy = shutil.copytree(SAMPLES / sample, tmp_path / "sample")
    launch = Program([sys.executable, copy / "script.txt"], tmp_path / "launch")
    assert launch.succeed() == f"called {CALLED[sample]}\n", launch.stderr


def documents(*patterns):
    paths = (it for pattern in patterns for it in SAMPLES.glob(pattern))
    return [json.loads(it.read_bytes().partition(b"\n")[2]) for it in paths]


def test_each_field_of_the_index_is_used_in_a_sample():
    segments = documents("format-2/run/*/index/*", "format-2-launches/run/*/index/*")
    used = {name for it in segments for name, value in it.items() if value}
    assert used == {it.name for it in dataclasses.fields(Segment)}
    entries = [Entry(*row) for it in segments for _, _, rows in it["files"] for row in rows]
    assert {name for it in entries for name, value in it._asdict().items() if value} == {*Entry._fields}
    assert {it.kind for it in entries} == {"", "put", "record"}
    unsaved = [Unsaved(*row) for it in segments for row in it["unsaved"]]
    assert any(it.items for it in unsaved) and any(it.is_nested for it in unsaved)


def test_each_kind_of_key_of_the_manifest_is_in_a_sample():
    claims = documents("format-2-launches/run/launch-*", "submission-2/launch-*")
    assert {key.partition(" ")[0] for it in claims for key in it["manifest"]} == {
        *("script", "arguments", "python", "env_vars", "working_dir", "py_modules", "module", "submission"),
        *("file", "late_file", "folder", "existence", "package", "locked_package", "worker_package"),
    }
