"""One damaged claim does not cost a run its saved values, and an error says what the damage is."""

from pathlib import Path

import pytest

from support.scenes.nights import answer
from tenure._resume import documents
from tenure._storage import open_address


def test_a_run_resumes_though_its_newest_claim_is_damaged(night, trace):
    night.write("init()\nprint(tenure.get(tenure.checkpoint('a', square.remote, 3)))")
    assert night.succeed() == night.succeed() == "9"
    claim = Path(night.address, "launch-2")
    claim.write_bytes(claim.read_bytes()[:-10])
    assert (answer(night), trace.count("square")) == ("9", 1)


RETYPED = {
    "crlf": lambda it: it.replace(b"\n", b"\r\n"),
    "cr": lambda it: it.replace(b"\n", b"\r"),
    "no final newline": bytes.rstrip,
    "trailing spaces": lambda it: it.replace(b"\n", b" \n") + b"\n",
}


@pytest.mark.parametrize("change", RETYPED)
def test_the_error_for_a_document_whose_line_ends_have_changed_says_so(tmp_path, change):
    storage, stored = open_address(str(tmp_path)), documents.encode("launch-1", {"number": 1})
    (tmp_path / "launch-1").write_bytes(RETYPED[change](stored))
    with pytest.raises(documents.DamagedError, match="has changed its line ends"):
        documents.read(storage, "launch-1")
    (tmp_path / "launch-1").write_bytes(RETYPED[change](stored.replace(b":1", b":2")))
    with pytest.raises(documents.DamagedError, match=r"is damaged$"):
        documents.read(storage, "launch-1")
