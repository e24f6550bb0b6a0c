"""Nobody reads or counts a draft of `tenure.output`."""

import contextlib
import os
import signal
import stat
import zipfile

import pytest

import tenure
from support.scenes.single_attempts import first_or_instant
from support.tasks import get

# tenure.output


@tenure.remote
def export(path, text):
    """Returns the access that the draft gave once it had been written."""
    os.umask(0o022)
    with tenure.output(path) as draft:
        draft.write_text(text)
        return stat.S_IMODE(draft.stat().st_mode), stat.S_IMODE(os.stat(os.path.dirname(draft)).st_mode)


def groups_that_may_read_after_replacing(path, group):
    if os.geteuid():
        pytest.skip("it needs root, to give a file another group")
    path.write_text("old")
    os.chown(path, -1, group)
    path.chmod(0o640)
    get(export.remote(path, "new"))
    return {path.stat().st_gid} if path.stat().st_mode & stat.S_IRGRP else set()


def test_output_gives_no_other_group_access_to_a_file_that_it_replaces(local, tmp_path):
    assert groups_that_may_read_after_replacing(tmp_path / "salaries.csv", 4242) <= {4242}


def test_control_output_gives_no_other_group_access_to_a_file_of_the_workers_own_group(local, tmp_path):
    assert groups_that_may_read_after_replacing(tmp_path / "salaries.csv", os.getegid()) <= {os.getegid()}


def others_gain_access_by_the_draft(folder, mode):
    folder.mkdir()
    folder.chmod(0o755)
    (path := folder / "salaries.csv").write_text("old")
    path.chmod(mode)
    of_draft, of_its_folder = get(export.remote(path, "new"))
    return bool(of_draft & ~mode & stat.S_IROTH and of_its_folder & stat.S_IXOTH)


def test_others_cannot_read_the_draft_of_a_private_file(local, tmp_path):
    assert not others_gain_access_by_the_draft(tmp_path / "reports", 0o600)


def test_control_others_gain_nothing_by_the_draft_of_a_public_file(local, tmp_path):
    assert not others_gain_access_by_the_draft(tmp_path / "reports", 0o644)


@tenure.remote
def export_frame(path, uses_output):
    import pandas as pd

    with tenure.output(path) if uses_output else contextlib.nullcontext(path) as place:
        pd.DataFrame({"price": [1, 2]}).to_csv(place)
    with zipfile.ZipFile(path) as archive:
        return archive.namelist()


def test_an_archive_that_output_has_written_names_its_member_after_the_file(local, tmp_path):
    assert get(export_frame.remote(tmp_path / "prices.csv.zip", True)) == ["prices.csv"]


def test_control_an_archive_that_is_written_directly_names_its_member_after_the_file(local, tmp_path):
    assert get(export_frame.remote(tmp_path / "prices.csv.zip", False)) == ["prices.csv"]


@tenure.remote
def write_part(trace, path):
    with tenure.output(path) as draft:
        draft.write_text("loss\n5\n")
        first_or_instant(trace, "writing", 3)


@tenure.remote
def total_loss(folder, _part):
    import polars as pl

    return pl.read_csv(f"{folder}/*.csv")["loss"].sum()


def total_of_parts(trace, folder, is_killed):
    folder.mkdir()
    total = total_loss.remote(folder, write_part.remote(trace, folder / "part.csv"))
    if is_killed:
        os.kill(trace.wait_for("writing").pid, signal.SIGKILL)
    return get(total)


def test_a_later_task_does_not_count_a_killed_workers_draft(local, trace, tmp_path):
    assert total_of_parts(trace, tmp_path / "parts", is_killed=True) == 5


def test_control_a_later_task_counts_each_part_once_with_no_kill(local, trace, tmp_path):
    assert total_of_parts(trace, tmp_path / "parts", is_killed=False) == 5


def write_a_part_slowly_at_first(trace, path):
    with tenure.output(path) as draft:
        draft.write_text("5")
        if trace.note("begun") == 1:
            trace.stop_at("writing")


@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_no_draft_is_left_when_a_task_has_finished_without_its_first_node(pair, trace, tmp_path, fault):
    (folder := tmp_path / "parts").mkdir()
    written = tenure.remote(write_a_part_slowly_at_first).remote(trace, folder / "part.csv")
    name = trace.wait_for("writing").node
    getattr(next(it for it in pair if it.name == name), fault)()
    tenure.get(written, timeout=80)
    assert os.listdir(folder) == ["part.csv"]


def test_no_draft_is_left_by_a_task_that_never_runs_again(local, trace, tmp_path):
    (folder := tmp_path / "parts").mkdir()
    written = tenure.remote(max_retries=0)(write_a_part_slowly_at_first).remote(trace, folder / "part.csv")
    os.kill(trace.wait_for("writing").pid, signal.SIGKILL)
    with pytest.raises(tenure.exceptions.WorkerCrashedError):
        get(written)
    assert os.listdir(folder) == []


def test_the_draft_of_a_dead_job_goes_when_its_file_is_next_written(script, tmp_path):
    (folder := tmp_path / "parts").mkdir()
    script(f"""
        import os, tenure
        with tenure.output({str(folder / "part.csv")!r}) as draft:
            draft.write_text("5")
            os._exit(0)
        """).succeed()
    assert len(list(folder.rglob("*.csv"))) == 1
    with tenure.output(folder / "part.csv") as draft:
        draft.write_text("5")
    assert os.listdir(folder) == ["part.csv"]


def test_a_file_that_is_written_beside_the_draft_appears_beside_the_output(tmp_path):
    (folder := tmp_path / "maps").mkdir()
    with tenure.output(folder / "sites.shp") as draft:
        draft.write_text("shapes")
        draft.with_name("index.shx").write_text("index")
    assert sorted(os.listdir(folder)) == ["index.shx", "sites.shp"]


def test_many_tasks_may_write_one_file_at_once(pair, tmp_path):
    (folder := tmp_path / "cache").mkdir()
    get([export.remote(folder / "curve", "same") for _ in range(400)])
    assert os.listdir(folder) == ["curve"]


@pytest.mark.xfail(reason="attempts-4: a draft is in its file's tree while it is being written")
def test_a_search_of_hidden_folders_does_not_find_a_draft_that_is_being_written(tmp_path):
    (tmp_path / "part.csv").write_text("5")
    with tenure.output(tmp_path / "part.csv") as draft:
        draft.write_text("5")
        total = sum(int(it.read_text()) for it in tmp_path.rglob("*.csv"))
    assert total == 5
