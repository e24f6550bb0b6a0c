"""Pruning and starting delete nothing of a user's."""

import contextlib
import os

import pytest

from support.processes import command
from support.scenes.operators import office as office

# Files are deleted for their names alone


@pytest.mark.parametrize("name", ["launch", pytest.param("start", id="control")])
def test_pruning_leaves_a_folder_that_never_had_a_run(office, name):
    files = [
        office.write(f"shared/ann/{name}-1/pnl.csv", "1,2"),
        office.write(f"shared/ann/{name}-2", "#!/bin/sh"),
    ]
    command("runs", "--prune", "--older-than=30", str(office.root / "shared"))
    assert [it.exists() for it in files] == [True, True]


@pytest.mark.parametrize("name", ["node-1", pytest.param("first", id="control")])
def test_a_driver_does_not_remove_the_folder_of_a_live_node(office, name):
    (root := office.root / f"tmp/tenure-{os.geteuid()}").mkdir(0o700)
    notes = office.write(root / name / "notes.txt", "mine")
    office.head()
    with contextlib.suppress(RuntimeError):  # The node may refuse the folder.
        office.node(f"--dir={notes.parent}")
        office.run("tenure.init()").succeed()
    assert notes.exists()
