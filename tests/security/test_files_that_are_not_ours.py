"""A user's own files are neither deleted nor published."""

import os
import tempfile

import pytest

from support.processes import command
from support.scenes.other_users import as_another_user
from support.scenes.solvers import desk as desk

needs_root = pytest.mark.skipif(os.geteuid() != 0, reason="only root can act as another user")


# Files are made or deleted by their names alone


@needs_root
@pytest.mark.parametrize("name", ["node-1", pytest.param("first", id="control")])
def test_a_local_cluster_does_not_remove_a_nodes_folder_in_the_users_cache(desk, script, name):
    with tempfile.TemporaryDirectory(dir="/var/lib", prefix="tenure-test-") as home:  # It is not below /tmp.
        os.environ["HOME"] = home
        notes = desk.write(f"{home}/.cache/tenure/{name}/notes.txt", "mine")
        desk.node(f"--dir={notes.parent}")
        script("import tenure\ntenure.init('local', num_cpus=1)").succeed()
        assert notes.exists()


@pytest.mark.parametrize("name", ["20270109-a0a7013c9e81516e", pytest.param("20270109-pnl", id="control")])
def test_pruning_a_run_leaves_a_folder_that_is_named_by_a_date_and_a_jobs_id(script, tmp_path, name):
    script(f"import tenure\ntenure.init(num_cpus=1, resume={str(tmp_path / 'run')!r})").succeed()
    (report := tmp_path / "run" / name / "pnl.csv").parent.mkdir()
    report.write_text("1,2")
    assert "pruned" in command("runs", "--prune", str(tmp_path / "run")).stdout
    assert report.exists()


@needs_root
@pytest.mark.parametrize("way", ["linked", "control"])
def test_a_private_file_that_a_submitted_script_links_to_is_not_copied(desk, way):
    desk.node()
    desk.write("private/key", "desk-7").chmod(0o600)
    source = (
        "os.symlink(ROOT / 'private/key', 'key')" if way == "linked" else "(ROOT / 'private/key').read_text()"
    )
    assert command("wait", desk.submit("project/risk.py", source)).returncode == 0
    saved = [it for it in (desk.root / "history").rglob("*") if it.is_file() and not it.is_symlink()]
    assert saved and [it.name for it in saved if b"desk-7" in it.read_bytes()] == []
    assert not as_another_user(desk.root / "history", "grep -rls desk-7 .")
