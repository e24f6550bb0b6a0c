"""An actor keeps a file open while its disk is full. It belongs in `tests/attempts/`."""

import ctypes
import subprocess

import pytest
from harness.sandbox import scratch

import tenure
from support import MIB
from support.marks import REPRODUCTION

pytestmark = REPRODUCTION


class Writer:
    """It checks every call, as a careful native library does."""

    def __init__(self, path):
        self.library = ctypes.CDLL(None)
        self.library.fopen.restype = ctypes.c_void_p
        self.file = ctypes.c_void_p(self.library.fopen(bytes(path), b"w"))

    def write(self, row):
        if self.library.fputs(row, self.file) < 0:
            raise OSError("fputs failed")

    def close(self):
        if self.library.fclose(self.file):
            raise OSError("fclose failed")


class Log:
    def __init__(self, path):
        self.file = open(path, "w")  # noqa: SIM115

    def write(self, number):
        self.file.write(f"{number:099}\n")

    def rest(self):
        pass

    def close(self):
        self.file.close()


def start(kind: type, is_actor: bool, is_full: bool):
    """Returns the disk, and a function that calls a method and says whether it succeeded."""
    (disk := scratch() / "disk").mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=1m", "disk", disk], check=True)
    (disk / "other").write_bytes(bytes(MIB if is_full else 0))
    tenure.init(num_cpus=1, object_store_memory=64 * MIB)
    writer = (tenure.remote(kind).remote if is_actor else kind)(disk / "rows")

    def succeeds(name: str, *arguments) -> bool:
        method = getattr(writer, name)
        try:
            tenure.get(method.remote(*arguments)) if is_actor else method(*arguments)
        except OSError:
            assert is_full
            return False
        return True

    return disk, succeeds


def write_two_rows(is_actor: bool, is_full: bool):
    disk, succeeds = start(Writer, is_actor, is_full)
    is_first_written = succeeds("write", b"first\n")
    (disk / "other").unlink()
    if is_first_written and succeeds("write", b"second\n") and succeeds("close"):
        rows = (disk / "rows").read_text().split()
        assert rows == ["first", "second"], f"no error came, and the file has {rows}"


def write_many_rows(is_actor: bool, is_full: bool):
    disk, succeeds = start(Log, is_actor, is_full)
    last_error = max((it for it in range(1000) if not succeeds("write", it)), default=-1)
    (disk / "other").unlink()
    if succeeds("close"):
        lost = set(range(last_error + 1, 1000)) - set(map(int, (disk / "rows").read_text().split()))
        assert not lost, f"no error came after row {last_error}, and {len(lost)} later rows are lost"


CALLERS = pytest.mark.parametrize("is_actor", [False, True], ids=["plain", "actor"])
DISKS = pytest.mark.parametrize("is_full", [False, True], ids=["roomy", "full"])


@CALLERS
@DISKS
def test_no_row_is_lost_without_an_error(sandboxed, is_actor, is_full):
    sandboxed(write_two_rows, is_actor, is_full)


@CALLERS
@DISKS
def test_rows_after_the_last_error_are_in_the_file(sandboxed, is_actor, is_full):
    sandboxed(write_many_rows, is_actor, is_full)


def write_then_rest():
    _, succeeds = start(Log, is_actor=True, is_full=True)
    outcomes = [succeeds(*it) for it in [("write", 1), ("rest",), ("write", 2), ("rest",)]]
    assert outcomes == [False, True, False, True]


def test_only_the_calls_that_write_to_a_full_disk_fail(sandboxed):
    sandboxed(write_then_rest)
