"""What `tenure submit` sends of a script's folder, and what becomes of the paths that a script takes from it."""

import os
import tarfile
from pathlib import Path

import pytest

from support import MIB
from support.clusters import files_under
from support.processes import command
from support.scenes.nights import desk as desk


def submit(night, run=None):
    return command("submit", f"--run={run or night.address}", str(night.folder / "night.py"))


@pytest.mark.parametrize("neighbours", ["alone", "control"])
def test_an_ignored_file_is_not_sent_with_the_script(desk, night, neighbours):
    desk.start()
    night.write("")
    night.write("*.key\n", ".gitignore")
    night.write("password", "secrets/database.key")
    if neighbours == "control":
        night.write("Keys go here.", "secrets/README")
    assert desk.status(desk.submit()) == 0
    [packed] = Path(night.address).glob("submission-*/folder.tar.gz")
    with tarfile.open(packed) as archive:
        assert "secrets/database.key" not in archive.getnames()


@pytest.mark.parametrize("place", ["beside", "control"])
def test_a_report_that_a_successful_script_wrote_is_somewhere(desk, night, tmp_path, place):
    desk.start()
    night.write(f"""
        reports = pathlib.Path(__file__).resolve().parents[{int(place == "beside")}] / "reports"
        reports.mkdir(exist_ok=True)
        (reports / "risk.csv").write_text("42")
    """)
    status = desk.status(desk.submit())
    kept = [it for it in files_under(tmp_path) if not it.is_relative_to(tmp_path / "tmp")]
    assert status not in (0, None) or "risk.csv" in [it.name for it in kept]


@pytest.mark.parametrize("address", ["relative", "control"])
def test_a_submitted_script_resumes_at_the_address_that_it_names(desk, night, trace, address):
    """The manual's first example has this relative address. To refuse it is right too."""
    desk.start()
    night.write(f"""
        tenure.init(resume={"runs/2027-01-01" if address == "relative" else night.address + "-own"!r})
        tenure.get(tenure.checkpoint("first", square.remote, 3))
        tenure.shutdown()
        if trace.note("launch") == 1:
            os.kill(os.getpid(), signal.SIGKILL)
    """)
    status = desk.status(desk.submit())
    assert (status, trace.count("square")) in [(0, 1), (1, 0)]


@pytest.mark.parametrize("copy", ["copy2", "copyfile"], ids=["with_its_time", "control"])
def test_a_file_that_the_script_replaces_by_one_of_its_size_and_time_is_saved(desk, night, copy):
    """All files of an export from git, or of a container's image, may have one time."""
    desk.start()
    night.write(f"import shutil; shutil.{copy}('today.txt', 'last-valued.txt')")
    for name, date in ("today.txt", "2027-01-02"), ("last-valued.txt", "2027-01-01"):
        night.write(date, name)
        os.utime(night.folder / name, (1_700_000_000, 1_700_000_000))
    assert desk.status(desk.submit()) == 0
    saved = Path(night.address).glob("submission-*/files/*/last-valued.txt")
    assert [it.read_text() for it in saved] == ["2027-01-02"]


@pytest.mark.parametrize("runs", ["inside", "control"])
def test_a_submission_does_not_contain_the_earlier_ones(desk, night, runs):
    desk.start()
    night.write("")
    (night.folder / "trades.bin").write_bytes(os.urandom(MIB))
    root = (night.folder if runs == "inside" else night.folder.parent) / "runs"
    for day in range(4):
        assert desk.status(submit(night, root / f"day{day}").stdout.strip()) == 0
    sizes = [it.stat().st_size // MIB for it in sorted(root.glob("*/submission-*/folder.tar.gz"))]
    assert sizes == [1, 1, 1, 1]


@pytest.mark.parametrize("count", [7000, 1000], ids=["many", "control"])
def test_a_script_with_many_arguments_is_submitted_or_refused_for_them(desk, night, count):
    desk.start()
    night.write("")
    done = command("submit", str(night.folder / "night.py"), *(f"T{it:07}" for it in range(count)))
    assert done.returncode == 0 or "argument" in done.stderr
