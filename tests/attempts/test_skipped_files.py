"""A retry that skips the files which are there does not take a killed attempt's half for the whole."""

import os
import signal

import pytest

import tenure


@pytest.mark.parametrize("crashes", [True, pytest.param(False, id="control")])
def test_a_retry_that_skips_an_existing_file_gives_all_of_it_or_fails(local, tmp_path, trace, crashes):
    @tenure.remote
    def export(path):
        if not path.exists():
            with path.open("w", buffering=1) as file:
                file.write("first\n")
                if crashes and trace.note("attempt") == 1:
                    os.kill(os.getpid(), signal.SIGKILL)
                file.write("second\n")
        return path.read_text()

    try:
        assert tenure.get(export.remote(tmp_path / "rows")) == "first\nsecond\n"
    except tenure.exceptions.WorkerCrashedError:
        assert crashes


OPEN_CASES = {
    "test_a_retry_that_skips_an_existing_file_gives_all_of_it_or_fails[True]": "known-19",
}
