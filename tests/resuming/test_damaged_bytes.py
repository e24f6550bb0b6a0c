"""Each reader of a saved run refuses damaged bytes, or gives what was written."""

import contextlib
import random
import tarfile
import zlib
from pathlib import Path
from types import SimpleNamespace

import pytest

from tenure._resume import documents
from tenure._submit import exit_note, folders

SAMPLES = Path(__file__).with_name("samples")


def mutations(data):
    """A flipped bit, a lost byte and a lost end, in 100 places."""
    draws = random.Random(1)
    for at in draws.choices(range(len(data)), k=100):
        yield data[:at] + bytes([data[at] ^ 1 << draws.randrange(8)]) + data[at + 1 :]
        yield data[:at] + data[at + 1 :]
        yield data[:at]


@pytest.mark.parametrize("path", ["launch-1", "1-1570df4ba35d001c/index/0", "1-1570df4ba35d001c/lease"])
def test_every_damaged_document_is_refused(path):
    def read(data):
        return documents.read(SimpleNamespace(address="run", read=lambda _: data), path)

    whole = (SAMPLES / "format-1/run" / path).read_bytes()
    assert read(whole)
    for data in mutations(whole):
        with pytest.raises(documents.DamagedError, match=path):
            read(data)


def test_a_damaged_submission_never_unpacks_to_other_files(tmp_path):
    def unpack(data, name):
        folders.unpack(data, folder := tmp_path / name)
        return {it.relative_to(folder): it.read_bytes() for it in folder.rglob("*") if it.is_file()}

    whole = (SAMPLES / "submission-1/submission-5f0c2a91d7/folder.tar.gz").read_bytes()
    sent = unpack(whole, "whole")
    assert sent
    for number, data in enumerate(mutations(whole)):
        with contextlib.suppress(OSError, EOFError, tarfile.TarError, zlib.error):
            assert unpack(data, str(number)) == sent


@pytest.mark.parametrize("whole", [b"[false, false]", b"[false, true]", b"[true, false]"])
def test_a_damaged_exit_note_reads_as_it_was_written_or_as_none(whole, tmp_path):
    def read(data):
        (path := tmp_path / "note").write_bytes(data)
        return exit_note.ExitNote.read(path)

    assert any(read(whole)) == (b"true" in whole)
    assert {read(data) for data in mutations(whole)} <= {read(whole), exit_note.ExitNote()}
