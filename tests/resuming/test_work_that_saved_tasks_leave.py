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
    with open(os.environ["RUN"] + ".rows", "a") as file:
        file.writelines(ROWS)
"""


@pytest.mark.parametrize("ending", ["flushes", "dies", "raises"])
def test_rows_that_wait_for_an_exit_handler_are_written_once(night, ending):
    (night.folder / "audit.py").write_text(AUDIT)
    night.write("""
import audit, contextlib
tenure.local("audit.ROWS")
init()
tenure.get(tenure.checkpoint("book", tenure.remote(audit.book).remote, "a"))
with contextlib.suppress(tenure.exceptions.ExitHandlerError):
    tenure.shutdown()
print(open(RUN + ".rows", "a+").tell())
""")
    night.succeed(ENDING=ending)
    assert [night.succeed(), computed(night.address)] == ["1", [] if ending == "flushes" else ["book"]]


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
