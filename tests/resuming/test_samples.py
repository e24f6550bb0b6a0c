"""Versions 2 to 6 are frozen. Never make these samples again: a new format gets new ones beside them.

A `draft` was saved by e592424b, before the last amendments of version 2.
"""

import shutil
import sys
from pathlib import Path

import pytest

from support.processes import Program
from support.scenes.nights import computed, documents_in
from tenure._resume.index import Entry, OldCall, Segment

OPEN_CASES = {
    f"test_a_name_that_format_2_loaded_whatever_its_function_did_is_still_loaded[{case}]": "resume-43"
    for case in ("unseeded", "waits", "command")
}
SAMPLES = Path(__file__).with_name("samples")
COMPUTED = {
    "format-2-launches": ["base", "bump", "inner", "of a connection", "outer"],
    "format-2-draft": ["error", "half batch"],
    "format-2-draft-launches": ["base", "bump", "inner", "of a connection", "outer"],
    "format-3": ["error", "half batch"],
    "format-4": ["actor", "command", "lost", "other input"],
    "format-5": ["child", "other day", "status 1", "status 2"],
    "format-6": ["cleared", "moved", "reader", "shared 2", "source"],
}


@pytest.mark.by_version
@pytest.mark.parametrize("sample", COMPUTED)
def test_a_sample_gives_its_scripts_values_and_has_only_some_names_computed(tmp_path, sample):
    """The script checks each value."""
    copy = shutil.copytree(SAMPLES / sample, tmp_path / "sample")
    for module in copy.glob("*.py.txt"):
        module.rename(module.with_suffix(""))
    launch = Program([sys.executable, copy / "script.txt"], tmp_path / "launch")
    launch.succeed()
    assert computed(copy / "run") == COMPUTED[sample], launch.stderr


@pytest.mark.parametrize("case", ["unseeded", "waits", "command"])
def test_a_name_that_format_2_loaded_whatever_its_function_did_is_still_loaded(tmp_path, case):
    copy = shutil.copytree(SAMPLES / "format-2-effects", tmp_path / "sample")
    Program([sys.executable, copy / "script.txt"], tmp_path / "launch", CASE=case).succeed()
    assert computed(copy / case) == []


@pytest.mark.parametrize("case", ["fixed", "random"])
def test_a_nested_name_of_format_2_is_not_refused_for_a_result_of_the_function_around_it(tmp_path, case):
    copy = shutil.copytree(SAMPLES / "format-2-nested", tmp_path / "sample")
    argv = [sys.executable, copy / "script.txt"]
    value = Program(argv, tmp_path / "first", CASE=case).succeed()
    assert case == "random" or {"inner", "later"}.isdisjoint(computed(copy / case))
    assert Program(argv, tmp_path / "second", CASE=case).succeed() == value
    assert {"inner", "later"}.isdisjoint(computed(copy / case))


def documents(*patterns):
    return [it for pattern in patterns for it in documents_in(SAMPLES, pattern)]


def test_each_field_of_format_2_that_is_still_read_is_used_in_a_sample():
    segments = documents("format-2/run/*/index/*", "format-2-launches/run/*/index/*")
    entries = [Entry.of_old_format(row) for it in segments for _, _, rows in it["files"] for row in rows]
    used = {name for it in entries for name, value in (it._asdict() | it.old._asdict()).items() if value}
    assert used == {*Entry._fields, *OldCall._fields} - {"computation", "has_ordered_sets", "is_skippable"}
    assert {it.kind for it in entries} == {"", "put", "record"}


def test_each_field_of_format_3_is_used_in_its_sample():
    segments = documents("format-3/run/*/index/*")
    entries = [Entry(*row) for it in segments for _, _, rows in it["files"] for row in rows]
    assert {name for it in entries for name, value in it._asdict().items() if value} == {*Entry._fields} - {
        "old"
    }
    assert {it.kind for it in entries} == {"", "put", "record"}
    assert {name for it in segments for name, value in it.items() if value} == {*vars(Segment())} - {
        "outputs",
        "version",
    }
    assert any("\0" in it.name for it in entries)
    pickles = b"".join(it.read_bytes() for it in SAMPLES.glob("format-3/run/*/values/*"))
    assert b"\x03set" in pickles and b"\x06global" in pickles


def test_each_kind_of_output_is_in_the_sample_of_format_4():
    files = [it for each in documents("format-4/run/*/index/*") for it in each["outputs"].values()]
    kinds = {state and state[0] for it in files for state in it.values()}
    assert kinds == {None, "written", "appended", "updated", "container", "read"}


def test_all_that_is_new_in_format_5_is_in_its_sample():
    stored = b"".join(it.read_bytes() for it in SAMPLES.glob("format-5/run/*/*/*"))
    keys = "left a child", "left exit work", "the script has read", "behind its handles", "behind its tasks"
    assert [
        it for it in (*keys, "appended", "\x04part", "\x04path", '"version":5') if it.encode() not in stored
    ] == []


def test_all_that_is_new_in_format_6_is_in_its_sample():
    stored = b"".join(it.read_bytes() for it in SAMPLES.glob("format-6/run/*/*/*"))
    keys = (
        "added rows to",
        "followed the link",
        "used paths relative to",
        "follows ",
        "u0000lost",
        "out/saved",
    )
    assert [it for it in (*keys, '"version":6') if it.encode() not in stored] == []


def test_each_kind_of_key_of_the_manifest_is_in_a_sample():
    claims = documents("format-2-launches/run/launch-*", "submission-2/launch-*")
    assert {key.partition(" ")[0] for it in claims for key in it["manifest"]} == {
        *("script", "arguments", "python", "env_vars", "working_dir", "py_modules", "module", "submission"),
        *("file", "late_file", "folder", "existence", "package", "locked_package", "worker_package"),
    }
