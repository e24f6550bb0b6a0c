"""Folders and buckets behave alike."""

import os
import subprocess
import sys

import pytest

from support.s3 import S3Server

CHECKS = """
import sys
from concurrent.futures import ThreadPoolExecutor
import pytest
from tenure._storage import open_address

storage, neighbour = open_address(sys.argv[1] + "/a [b]*"), open_address(sys.argv[1] + "/a b")
neighbour.write("x/y/file", b"")
assert storage.names() == []
with pytest.raises(FileNotFoundError):
    storage.read("absent")
storage.write("x/y/file", b"old")
storage.write("x/y/file", b"012", memoryview(b"3456"))
storage.write("x/y2", b"")
assert storage.read("x/y/file") == b"0123456" and storage.read("x/y2") == b""
assert storage.under("x").read("y/file", 2, 3) == b"234" and storage.read("x/y/file", 5, 9) == b"56"
assert storage.read("x/y/file", 7, 1) == storage.read("x/y2", 0, 1) == b"" and storage.read("x/y/file", 0, 1) == b"0"
assert (storage.names(), storage.names("x"), storage.names("x/y2")) == (["x"], ["y", "y2"], [])

def create(number):
    try:
        storage.create("first", b"%d" % number)
    except FileExistsError:
        return None
    return b"%d" % number

assert list(filter(None, ThreadPoolExecutor(8).map(create, range(8)))) == [storage.read("first")]
for path in "x/y", "x/y", "first":
    storage.remove(path)
assert (storage.names(), storage.names("x"), neighbour.names("x/y")) == (["x"], ["y2"], ["file"])
"""


def test_a_folder_keeps_files(tmp_path):
    subprocess.run([sys.executable, "-c", CHECKS, tmp_path], check=True)


def test_a_bucket_keeps_files(tmp_path):
    with S3Server(tmp_path) as s3:
        subprocess.run(
            [sys.executable, "-c", CHECKS, s3.address], check=True, env=os.environ | s3.environment
        )


@pytest.mark.parametrize("address", ["", "s3://", "ftp://host/folder"])
def test_any_other_address_is_refused(address):
    from tenure._storage import open_address

    with pytest.raises(ValueError, match="neither the path of a folder nor"):
        open_address(address)


def test_writes_to_a_bucket_go_on_while_python_exits(s3, script):
    program = script("""
        import atexit, threading
        leaving, writing = threading.Event(), threading.Barrier(9)
        atexit.register(lambda: (leaving.set(), [it.join() for it in writers]))  # It runs after the client's own.
        from tenure._storage import open_address
        storage = open_address("s3://bucket")
        storage.write("first", b"")

        def write(name):
            writing.wait()
            while not leaving.is_set():
                storage.write(name, b"old")
            storage.write(name, b"new")

        writers = [threading.Thread(target=write, args=[str(it)], daemon=True) for it in range(8)]
        for it in writers:
            it.start()
        writing.wait()
        storage.write("last", b"")
    """)
    assert (program.succeed(), program.stderr) == ("", "")


def test_every_error_of_the_client_becomes_an_os_error(script):
    script("""
        from unittest import mock
        import aiohttp, botocore.exceptions, fsspec.exceptions, pytest
        from tenure._storage import bucket

        found = [it for module in (aiohttp, botocore.exceptions, fsspec.exceptions) for it in vars(module).values()]
        kinds = [it for it in found if isinstance(it, type) and issubclass(it, Exception)]
        assert len(kinds) > 100
        for kind in kinds:
            told = type(kind.__name__, (kind,), {"__str__": lambda _: "no answer"})
            bucket._file_system = mock.Mock(side_effect=told.__new__(told))
            with pytest.raises(OSError, match="s3://bucket/file: no answer"):
                bucket.Bucket("s3://bucket").write("file", b"")
    """).succeed()


DROPPING = """
import sys, pytest, s3fs
from tenure._storage import open_address

known = s3fs.S3FileSystem._filter_kwargs  # This is what it does with a botocore older than 1.35.2.
s3fs.S3FileSystem._filter_kwargs = lambda *args: {k: it for k, it in known(*args).items() if k != "IfNoneMatch"}
(storage := open_address(sys.argv[1])).create("claim", b"first")
with pytest.raises(FileExistsError):
    storage.create("claim", b"second")
assert storage.read("claim") == b"first"
storage.write("claim", b"third")
"""


def test_a_claim_is_exclusive_with_a_client_that_has_no_conditional_writes(tmp_path):
    with S3Server(tmp_path / "s3") as server:
        words = [sys.executable, "-c", DROPPING, f"{server.address}/run"]
        subprocess.run(words, env=os.environ | server.environment, check=True)
