"""A saved value stands only if the work that its tasks left behind, in a child or for an exit handler, was done."""

import pytest

from support.scenes.nights import computed

AUDIT = """
import atexit, os
ROWS = []
def book(row):
    ROWS.append(row)
@atexit.register
def flush():
    if ROWS and os.environ.get("ENDING") == "dies":
        os._exit(1)
    if ROWS and os.environ.get("ENDING") == "raises":
        raise OSError("The disk is full.")
    with open(os.environ["ROWS"], "a") as file:
        file.writelines(ROWS)
"""


BOOKS = """
import audit, contextlib
tenure.local("audit.ROWS")
init()
tenure.get(tenure.checkpoint("book", tenure.remote(audit.book).remote, "a"))
with contextlib.suppress(tenure.exceptions.ExitHandlerError):
    tenure.shutdown()
"""


def rows_after_two_launches(night, rows, ending):
    night.write(AUDIT, "audit.py")
    night.write(BOOKS)
    night.succeed(ROWS=str(rows), ENDING=ending)
    night.succeed(ROWS=str(rows))
    return rows.read_text()


def test_rows_that_an_exit_handler_has_written_are_not_written_again(any_night, tmp_path):
    assert rows_after_two_launches(any_night, tmp_path / "rows", "flushes") == "a"


@pytest.mark.parametrize("ending", ["dies", "raises"])
def test_rows_that_an_exit_handler_has_not_written_are_computed_again(night, tmp_path, ending):
    assert rows_after_two_launches(night, tmp_path / "rows", ending) == "a"


CHILDREN = {
    "read": ("tenure.get(square.remote(square.remote(2)))", []),
    "stream": ("[*map(tenure.get, tenure.remote(lambda: (yield 1)).remote())]", []),
    "map": ("[*square.map(range(9)).values()]", []),
    "left": ("endless.remote()", ["parent"]),
    "left_by_a_child": ("tenure.get(tenure.remote(lambda: bool(endless.remote())).remote())", ["parent"]),
}


@pytest.mark.parametrize("child", CHILDREN)
def test_a_name_is_computed_again_only_if_a_child_was_unfinished(night, child):
    submitting, expected = CHILDREN[child]
    night.write(f"""
endless = tenure.remote(num_cpus=0)(lambda: time.sleep(600))
@tenure.remote
def parent():
    {submitting}
init()
tenure.get(tenure.checkpoint("parent", parent.remote))
""")
    night.succeed(), night.succeed()
    assert computed(night.address) == expected
