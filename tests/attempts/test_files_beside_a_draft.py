"""A block of `tenure.output` neither misses nor loses a file for having a name like the output's."""

import sqlite3

import pytest

import tenure

pytestmark = pytest.mark.by_version

OPEN_CASES = {
    "test_a_block_that_has_asked_for_its_drafts_name_finds_a_similar_file": "quants-13",
    "test_two_blocks_that_append_the_same_line_to_a_new_file_leave_both": "quants-13",
}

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
    with tenure.output(tmp_path / "pnl.csv") as draft, tenure.output(draft.with_suffix(".json")) as other:
        draft.touch(), other.touch()
    assert (tmp_path / "pnl.json").exists()


def test_a_database_is_not_published_without_its_log(tmp_path):
    with pytest.raises(OSError, match="Close"), tenure.output(tmp_path / "pnl.db") as draft:
        database = sqlite3.connect(draft)
        database.executescript("pragma journal_mode=wal; create table pnl as select 1")
    database.close()
    assert not (tmp_path / "pnl.db").exists()


@pytest.mark.parametrize("mode", ["wal", "persist", "truncate"])
def test_a_database_that_has_been_closed_is_published(tmp_path, mode):
    with tenure.output(tmp_path / "pnl.db") as draft:
        database = sqlite3.connect(draft)
        database.executescript(f"pragma journal_mode={mode}; create table pnl as select 1")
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
