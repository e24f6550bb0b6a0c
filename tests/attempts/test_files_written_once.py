"""A task writes its file only if no attempt has created it yet, and its node pauses for a moment."""

import pytest

from support.marks import REPRODUCTION
from support.scenes.descendants import MARKS, wait_for

pytestmark = REPRODUCTION


@pytest.mark.parametrize("mode", ["x", "a"])
def test_a_second_attempt_finishes_the_file_that_the_first_has_skipped(site, mode):
    """The head is paused too, so the node gets no verdict however slowly the second attempt starts."""
    (first,) = site.add_nodes(1)
    driver = site.start(f"""{MARKS}
        def export():
            if os.environ["ACCEPTANCE_NODE"] == "n0":
                is_first("begun")
                wait_for("resumed")
            else:
                open(FOLDER / "repeated", "a").close()
            if not (FOLDER / "rows").exists():
                with open(FOLDER / "rows", "{mode}b", buffering=0) as file:
                    file.write(b"wh")
                    wait_for("resumed")
                    wait_for("read", 5)
                    file.write(b"ole")

        handle = tenure.remote(export).remote()
        wait_for("joined")
        report(run(int, resources={{"second": 1}}))
        tenure.get(handle, timeout=80)
        """)
    wait_for(driver, "begun")
    site.add_nodes(1, resources={"second": 1})
    (driver.folder / "joined").touch()
    driver.read()
    site.cluster.head.pause()
    first.pause()
    wait_for(driver, "repeated")
    site.watch((driver.folder / "rows").exists, 2)
    first.resume()
    (driver.folder / "resumed").touch()
    site.cluster.head.resume()
    driver.finish()
    assert (driver.folder / "rows").read_text() == "whole"
