"""A block of `tenure.output` does not silently miss the files beside its output."""

import glob
import importlib.util
import os
import subprocess
from pathlib import Path

import pytest

import tenure

pytestmark = pytest.mark.by_version


@pytest.mark.parametrize("beside", ["draft", "path"])
def test_a_merge_finds_the_parts_beside_its_output(script, tmp_path, beside):
    for number in "12":
        (tmp_path / f"part{number}.csv").write_text(number)
    script(f"""
        import pathlib, tenure

        @tenure.remote
        def merge(path):
            with tenure.output(path) as draft:
                draft.write_text("".join(it.read_text() for it in sorted({beside}.parent.glob("part*.csv"))))

        tenure.init(num_cpus=1)
        tenure.get(merge.remote(pathlib.Path("{tmp_path}/all.csv")))
    """).succeed()
    assert (tmp_path / "all.csv").read_text() == "12"


LISTINGS = {
    "listdir": lambda draft: os.listdir(os.path.dirname(draft)),
    "glob": lambda draft: glob.glob(f"{os.path.dirname(draft)}/part*"),
    "walk": lambda draft: list(os.walk(os.path.dirname(draft))),
    "plain_path": lambda draft: list(Path(draft).parent.glob("part*")),
    "command": lambda draft: subprocess.getoutput(f"ls $(dirname {draft})"),
}


@pytest.mark.parametrize("way", LISTINGS)
def test_a_listing_that_would_miss_the_parts_publishes_nothing(tmp_path, way):
    (tmp_path / "part").touch()
    with pytest.raises(RuntimeError, match=f"List {tmp_path}"), tenure.output(tmp_path / "all") as draft:
        draft.write_text(str(LISTINGS[way](draft)))
    assert not [*tmp_path.rglob("all")]


def test_a_listing_that_misses_nothing_is_allowed(tmp_path):
    (folder := tmp_path / "reports").mkdir()
    for night in "12":
        with tenure.output(folder / "all") as draft:
            LISTINGS["command"](draft)
            draft.write_text(night)
    assert (folder / "all").read_text() == "2"


def test_a_reader_that_searches_from_above_does_not_fail_a_writer(tmp_path):
    (tmp_path / "part").touch()
    with subprocess.Popen(["sh", "-c", "until [ -e stop ]; do find . >/dev/null 2>&1; done"], cwd=tmp_path):
        try:
            for night in range(500):
                with tenure.output(tmp_path / "all") as draft:
                    draft.write_text(str(night))
        finally:
            (tmp_path / "stop").touch()
    assert (tmp_path / "all").read_text() == "499"


def test_a_pattern_beside_a_draft_matches_the_parts_for_a_command(tmp_path):
    (tmp_path / "part1").write_text("1")
    with tenure.output(tmp_path / "all") as draft:
        subprocess.run(f"cat {draft.parent / 'part*'} | cat > {draft}", shell=True, check=True)
    assert (tmp_path / "all").read_text() == "1"


def test_a_block_may_walk_its_outputs_folder_and_import_from_its_drafts(tmp_path, monkeypatch):
    (tmp_path / "part").touch()
    with tenure.output(tmp_path / "all") as draft, tenure.output(tmp_path / "other") as other:
        monkeypatch.syspath_prepend(draft.parent)
        assert importlib.util.find_spec("absent_module") is None
        for _ in range(2):
            assert "part" in [name for _, _, names in os.walk(tmp_path) for name in names]
            assert [*tmp_path.rglob("part")] == [*draft.parent.rglob("part")] == [tmp_path / "part"]
        draft.touch(), other.touch()
    assert {"all", "other"} <= {*os.listdir(tmp_path)}
