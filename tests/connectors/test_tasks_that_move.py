"""R169: a task that moves leaves the others where they were. R174: the standard pool's order of arguments."""

import pytest

from support.marks import REPRODUCTION

pytestmark = REPRODUCTION

PROGRAM = """
import contextlib, functools, os, pathlib, threading, time
import tenure

os.chdir(os.path.dirname(__file__))
pathlib.Path("stress").mkdir()
pathlib.Path("rate").write_text("base")
pathlib.Path("stress/rate").write_text("stressed")
pathlib.Path("moving.py").write_text("import os; os.chdir('stress')")
pathlib.Path("once.py").write_text("import functools, os; set_up = functools.cache(lambda: os.chdir('stress'))")
tenure.init(num_cpus=1, object_store_memory=64 << 20)

def run(function):
    return tenure.get(tenure.remote(function).remote())

def rate():
    return pathlib.Path("rate").read_text()

def visit():
    with contextlib.chdir("stress"):
        return os.getpid()

def after_a_set_up():
    __import__("once").set_up()
    return rate()

def after_an_import():
    __import__("moving")
    return os.getpid(), rate()

def beside_a_thread():
    threading.Thread(target=time.sleep, args=[600], daemon=True).start()
    os.chdir("stress")

def begin(value):
    os.environ["VALUE"] = value

def in_a_pool(*args):
    with tenure.Executor(*args) as pool:
        return pool.submit(os.getenv, "VALUE").result()

print({})
"""

CASES = {
    "control_a_visit_keeps_its_worker": "run(visit) == run(visit)",
    "control_a_set_up_that_runs_once": "{run(after_a_set_up) for _ in range(3)} == {'stressed'}",
    "control_an_import_keeps_its_worker": "len({run(after_an_import) for _ in range(3)}) == 1",
    "each_moves_from_the_start": "[run(lambda: os.chdir('stress') or rate()) for _ in range(2)] == ['stressed'] * 2",
    "beside_a_thread": "(run(beside_a_thread), run(rate)) == (None, 'base')",
    "an_initializer_after_no_context": "in_a_pool(2, None, functools.partial(begin, 'set')) == 'set'",
    "its_arguments_after_no_context": "in_a_pool(2, None, begin, ['set']) == 'set'",
}


@pytest.mark.parametrize("claim", CASES.values(), ids=CASES)
def test_later_tasks_start_where_they_should(script, claim):
    program = script(PROGRAM.format(claim))
    program.succeed()
    assert program.stdout.splitlines()[-1] == "True"
