"""A block of `tenure.output` neither misses nor loses a file for having a name like the output's."""

import contextlib
import sqlite3

import pytest

import tenure

pytestmark = pytest.mark.by_version

WAYS = {
    "slash": lambda draft, name: draft.parent / name,
    "joinpath": lambda draft, name: draft.parent.joinpath(name),
    "with_name": lambda draft, name: draft.with_name(name),
}


@pytest.mark.parametrize("name", ["pnl_previous.csv", "pnl.json"])
@pytest.mark.parametrize("way", WAYS)
def test_a_block_keeps_and_finds_a_file_with_a_similar_name(tmp_path, way, name):
    for _ in range(2):
        with tenure.output(tmp_path / "pnl.csv") as draft:
            other = WAYS[way](draft, name)
            other.write_text((other.read_text() if other.exists() else "") + "x")
            draft.write_text(draft.suffix)
    assert [it.read_text() for it in tmp_path.glob(name)] == ["xx"]


def test_a_file_that_is_named_after_a_draft_can_have_an_output_of_its_own(tmp_path):
    with tenure.output(tmp_path / "pnl.csv") as draft, tenure.output(draft.with_name("pnl.json")) as other:
        draft.touch(), other.touch()
    assert (tmp_path / "pnl.json").exists()


@pytest.mark.parametrize("has_own_output", [False, True])
def test_a_file_that_is_left_beside_a_draft_is_not_silently_dropped(tmp_path, has_own_output):
    with pytest.raises(OSError, match=r"'pnl\.json' was left"), tenure.output(tmp_path / "pnl.csv") as draft:
        draft.touch()
        with (tenure.output if has_own_output else contextlib.nullcontext)(
            draft.with_suffix(".json")
        ) as other:
            other.touch()
    assert not [*tmp_path.glob("pnl.*")]


def test_a_writer_may_rename_its_own_scratch_file_to_the_draft(tmp_path):
    for night in "12":
        with tenure.output(tmp_path / "pnl.csv") as draft:
            (scratch := draft.with_suffix(".csv").with_suffix(".tmp")).write_text(night)
            scratch.replace(draft)
    assert [it.read_text() for it in tmp_path.glob("pnl.*")] == ["2"]


def test_the_neighbours_of_a_linked_output_are_those_of_the_link(tmp_path):
    (tmp_path / "archive").mkdir()
    (tmp_path / "latest").symlink_to("archive/today")
    with tenure.output(tmp_path / "latest") as draft:
        draft.touch()
        assert (draft.parent, draft.resolve().parent) == (tmp_path, tmp_path / "archive")


def test_a_database_is_not_published_without_its_log(tmp_path):
    with pytest.raises(OSError, match="Close"), tenure.output(tmp_path / "pnl.db") as draft:
        database = sqlite3.connect(draft)
        database.executescript("pragma journal_mode=wal; create table pnl as select 1")
    database.close()
    assert not (tmp_path / "pnl.db").exists()


@pytest.mark.parametrize("mode", ["delete", "wal", "persist", "truncate"])
def test_a_database_that_has_been_closed_is_published(tmp_path, mode):
    with tenure.output(tmp_path / "pnl.db") as draft:
        database = sqlite3.connect(draft)
        database.executescript(f"pragma journal_mode={mode}; create table pnl as select 1")
        if mode in ("persist", "truncate"):  # These keep their journals, which may not be left.
            database.execute("pragma journal_mode=delete")
        database.close()
    assert sqlite3.connect(tmp_path / "pnl.db").execute("select * from pnl").fetchall() == [(1,)]


def test_a_block_that_has_asked_for_its_drafts_name_finds_a_similar_file(tmp_path):
    (tmp_path / "pnl_previous.csv").touch()
    with tenure.output(tmp_path / "pnl.csv") as draft:
        draft.write_text(draft.name)
        is_found = draft.with_name("pnl_previous.csv").exists()
    assert is_found


def test_two_blocks_that_append_the_same_line_to_a_new_file_leave_both(tmp_path):
    with tenure.output(tmp_path / "a") as first, tenure.output(tmp_path / "b") as second:
        for draft in (first, second):
            draft.touch()
            with draft.with_name("index").open("a") as index:
                index.write("x")
    assert (tmp_path / "index").read_text() == "xx"
