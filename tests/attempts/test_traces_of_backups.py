"""A second attempt that nobody asked for leaves no trace."""

import collections
import os
import tempfile
import time

import tenure
from support.scenes.single_attempts import first_or_instant
from support.tasks import get

# A backup with no slow machine


@tenure.remote
def price(path, name, seconds):
    with open(path, "a") as file:
        for step in range(4):
            print(name, step, file=file, flush=True)
            end = time.monotonic() + seconds / 4
            while time.monotonic() < end:
                time.sleep(0.005)


def repeated_rows(path, large):
    """Of three large portfolios on two nodes of two CPUs, two share a node."""
    get([price.remote(path, name, 10 if name in large else 0.03) for name in range(300)])
    return [row for row, count in collections.Counter(path.read_text().splitlines()).items() if count > 1]


def test_three_long_tasks_among_short_ones_run_once_on_sound_nodes(pair, tmp_path):
    assert repeated_rows(tmp_path / "rows", large=[100, 101, 102]) == []


def test_control_one_long_task_among_short_ones_runs_once(pair, tmp_path):
    assert repeated_rows(tmp_path / "rows", large=[100]) == []


# A confined attempt that writes a temporary file, and renames it


@tenure.remote
def write_atomically(trace, folder):
    import pandas as pd

    first_or_instant(trace, "start", 1)
    with tempfile.NamedTemporaryFile(dir=folder, delete=False) as file:
        pd.DataFrame({"loss": [5]}).to_parquet(file)
    os.replace(file.name, folder / "part.parquet")


@tenure.remote
def total_of_dataset(folder):
    import pandas as pd

    return int(pd.read_parquet(folder)["loss"].sum())


def total_after_a_pause(nodes, trace, folder, seconds):
    folder.mkdir()
    written = write_atomically.remote(trace, folder)
    name = trace.wait_for("start").node
    node = next(it for it in nodes if it.name == name)
    node.pause()
    time.sleep(seconds)
    node.resume()
    get(written)
    return get(total_of_dataset.remote(folder))


def test_a_pause_leaves_no_duplicate_of_a_file_that_is_written_by_a_rename(pair, trace, tmp_path):
    assert total_after_a_pause(pair, trace, tmp_path / "dataset", 4) == 5


def test_control_no_duplicate_is_left_by_a_pause_that_starts_no_second_attempt(pair, trace, tmp_path):
    assert total_after_a_pause(pair, trace, tmp_path / "dataset", 0) == 5
