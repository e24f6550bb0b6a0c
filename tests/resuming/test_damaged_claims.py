"""One damaged claim does not cost a run its saved values."""

from pathlib import Path

from support.scenes.nights import answer


def test_a_run_resumes_though_its_newest_claim_is_damaged(night, trace):
    night.write("init()\nprint(tenure.get(tenure.checkpoint('a', square.remote, 3)))")
    assert night.succeed() == night.succeed() == "9"
    claim = Path(night.address, "launch-2")
    claim.write_bytes(claim.read_bytes()[:-10])
    assert (answer(night), trace.count("square")) == ("9", 1)
