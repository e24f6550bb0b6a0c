"""`tenure.output` makes a file appear whole or not at all, whatever becomes of a task's attempts."""

import os
import random
import signal
import subprocess
from pathlib import Path

import numpy
import pytest

import tenure
from tenure import output


@pytest.fixture
def folder(tmp_path):
    (tmp_path / "out").mkdir()
    return tmp_path / "out"


def names_in(folder):
    return sorted(os.listdir(folder))


# In one process


def test_the_file_appears_only_when_the_block_ends(folder):
    with tenure.output(str(folder / "rows.csv.gz")) as draft:
        assert (Path(draft).parents[2], draft.name, draft.exists()) == (folder, "rows.csv.gz", False)
        draft.write_text("rows")
        assert not (folder / "rows.csv.gz").exists()
    assert names_in(folder) == ["rows.csv.gz"]
    assert (folder / "rows.csv.gz").read_text() == "rows"


def test_the_draft_is_synced_before_its_rename_and_the_folder_afterwards(folder, monkeypatch):
    synced = []

    def note(descriptor):
        synced.append((os.readlink(f"/proc/self/fd/{descriptor}"), (folder / "rows").exists()))

    monkeypatch.setattr(os, "fsync", note)
    with tenure.output(folder / "rows") as draft:
        draft.write_text("rows")
    assert synced == [(str(draft), False), (str(folder), True)]


@pytest.mark.parametrize("error", [ValueError, KeyboardInterrupt])
def test_an_error_removes_the_draft_and_leaves_the_old_file(folder, error):
    (folder / "rows").write_text("old")
    with pytest.raises(error), tenure.output(folder / "rows") as draft:
        draft.write_text("half")
        raise error
    assert names_in(folder) == ["rows"]
    assert (folder / "rows").read_text() == "old"


def test_seeded_writers_of_one_file_get_different_drafts(folder):
    random.seed(1)
    with tenure.output(folder / "rows") as first:
        random.seed(1)
        with tenure.output(folder / "rows") as second:
            first.write_text("first")
            second.write_text("second")
        assert (folder / "rows").read_text() == "second"
    assert (folder / "rows").read_text() == "first"


def test_a_relative_path_is_not_moved_by_a_change_of_directory(folder, monkeypatch):
    monkeypatch.chdir(folder)
    with tenure.output("rows") as draft:
        os.chdir("/")
        draft.write_text("rows")
    assert names_in(folder) == ["rows"]


def test_a_link_is_written_through(folder):
    (folder / "latest").symlink_to("rows")
    with tenure.output(folder / "latest") as draft:
        draft.write_text("new")
    assert (folder / "latest").is_symlink() and (folder / "rows").read_text() == "new"


def test_a_private_file_stays_private(folder):
    (folder / "rows").touch(0o600)
    with tenure.output(folder / "rows") as draft:
        draft.write_text("secret")
        draft.chmod(0o755)
    assert (folder / "rows").stat().st_mode & 0o777 == 0o700


def test_the_longest_name_will_do(folder):
    name = "é" * 125 + "x.npy"
    with tenure.output(folder / name) as draft:
        assert str(draft).encode()
        numpy.save(draft, numpy.arange(3))
    assert numpy.load(folder / name).tolist() == [0, 1, 2]


def test_a_block_that_writes_nothing_fails_and_leaves_the_old_file(folder):
    (folder / "rows").write_text("old")
    with pytest.raises(FileNotFoundError, match="nothing was written"), tenure.output(folder / "rows"):
        pass
    assert (folder / "rows").read_text() == "old"


@pytest.mark.parametrize("make", [os.mkdir, os.mkfifo])
def test_what_is_not_a_regular_file_is_refused_before_the_work(folder, make):
    make(folder / "rows")
    with pytest.raises(OSError, match="only a regular file"), tenure.output(folder / "rows"):
        pytest.fail("the block ran")


def test_a_missing_folder_is_named_before_the_work(folder):
    with pytest.raises(FileNotFoundError, match=r"folder.*missing"), tenure.output(folder / "missing/rows"):
        pytest.fail("the block ran")


def test_a_draft_that_was_made_a_folder_is_refused_and_kept(folder):
    with pytest.raises(IsADirectoryError, match="one file"), tenure.output(folder / "rows") as draft:
        draft.mkdir()
    assert names_in(folder) == [Path(draft).parents[1].name] and draft.is_dir()


# In tasks


def test_a_task_can_give_the_draft_to_a_subprocess(local, folder):
    @tenure.remote
    def export():
        with output(folder / "rows") as draft:
            subprocess.run(["sh", "-c", 'seq 3 > "$0"', draft], check=True)

    tenure.get(export.remote())
    assert (folder / "rows").read_text() == "1\n2\n3\n"


def test_a_backup_that_loses_its_race_leaves_the_file_whole(cluster, folder, trace):
    cluster.start(2, cpus=1)

    @tenure.remote(backup=True)
    def write(number):
        is_backup = number == 20 and trace.note("begun") > 1
        with tenure.output(folder / f"rows{number}") as draft, open(draft, "wb", buffering=0) as file:
            file.write(b"ro")
            if is_backup:
                trace.stop_at("half written")
            file.write(b"ws")
        if number == 20:
            trace.wait_for("half written")

    tenure.get([write.remote(number) for number in range(21)], timeout=80)
    assert (folder / "rows20").read_text() == "rows"


@pytest.mark.parametrize("fault", ["parent_crashes", "worker_is_killed"])
def test_a_next_try_that_skips_a_file_which_is_there_finds_no_part_of_one(pair, folder, trace, fault):
    @tenure.remote
    def export():
        if not (folder / "export").exists():
            with tenure.output(folder / "export") as draft, open(draft, "wb", buffering=0) as file:
                file.write(b"wh")
                if trace.note("begun") == 1:
                    if fault == "worker_is_killed":
                        os.kill(os.getpid(), signal.SIGKILL)
                    trace.stop_at("never")
                file.write(b"ole")
        return (folder / "export").read_text()

    @tenure.remote
    def parent():
        if fault == "parent_crashes" and trace.note("tried") == 1:
            _child = export.remote()
            trace.wait_for("never")
            os._exit(1)
        return tenure.get(export.remote())

    assert tenure.get(parent.remote(), timeout=80) == "whole"
    assert names_in(folder) == ["export"]


def test_an_attempt_that_wakes_after_its_task_has_finished_leaves_the_file_whole(cluster, folder, trace):
    first, second = cluster.start(2, cpus=1)

    @tenure.remote
    def write():
        with tenure.output(folder / "rows") as draft:
            draft.write_text("head ")
            if trace.note("begun") == 1:
                trace.stop_at("paused")
            with open(draft, "a") as file:
                file.write("row")
        trace.note("renamed")

    result = write.remote()
    paused = first if trace.wait_for("paused").node == first.name else second
    paused.pause()
    trace.open("paused")
    trace.wait_for("renamed")
    paused.resume()
    tenure.get(result, timeout=80)
    assert (folder / "rows").read_text() == "head row"
