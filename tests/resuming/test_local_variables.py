"""A `local` variable is not compared, but a call may draw from it."""

import pytest

from support.scenes.nights import computed

OWN = """
class Seeds:
    def __init__(self):
        self.db, self.last = sqlite3.connect(":memory:"), 0
    def take(self):
        self.last += 1
        return self.last
"""
SOURCES = {
    "generator_expression": ("(it for it in range(9))", "next(x)"),
    "file": ("open(__file__)", "x.read(9)"),
    "cursor": ("sqlite3.connect(':memory:').execute('values (1), (2), (3)')", "x.fetchone()"),
    "quantlib": ("__import__('QuantLib').MersenneTwisterUniformRng(1)", "x.next().value()"),
    "thread_local": ("threading.local(); x.seeds = [1, 2, 3]", "x.seeds.pop()"),
    "beside_a_connection": ("Seeds()", "x.take()"),
    "left_out_of_the_pickle": (
        "Seeds(); x.seeds = (it for it in range(9)); Seeds.__getstate__ = lambda _: {}",
        "next(x.seeds)",
    ),
    "with_no_pickle": ("Seeds(); Seeds.__reduce__ = None", "x.take()"),
    "actor": ("tenure.remote(Seeds).remote()", "tenure.get(x.take.remote())"),
}


def write(night, source, draw):
    night.write(f"""
import sqlite3, threading
{OWN}
init()
x = {source}
tenure.local("__main__.x")
def stage():
    print("called", file=sys.stderr)
    return tenure.put({draw})
print(len(set(tenure.get([tenure.checkpoint(it, stage) for it in env("NAMES")]))))
""")


@pytest.mark.parametrize("case", SOURCES)
def test_no_draw_from_a_local_variable_that_cannot_be_read_is_repeated(night, case):
    write(night, *SOURCES[case])
    assert [night.succeed(NAMES=it) for it in ("ab", "abc")] == ["2", "3"]


@pytest.mark.parametrize(
    ("source", "db"),
    [
        ("sqlite3.connect(':memory:')", "x"),
        ("Seeds()", "x.db"),
        ("threading.local(); x.db = sqlite3.connect(':memory:')", "x.db"),
    ],
    ids=["alone", "held", "of_a_thread"],
)
def test_a_local_connection_costs_no_saved_name(night, source, db):
    write(night, source, f"{db}.execute('select 1').fetchone()")
    assert night.succeed(NAMES="ab") == "1"
    second = night.start(NAMES="abc")
    assert (second.succeed(), second.stderr) == ("1\n", "called\n")


def test_no_draw_through_a_function_of_a_local_module_is_repeated(night):
    night.write("import random\nRNG = random.Random(1)\ndef roll(): return RNG.random()", "dice.py")
    write(night, "__import__('dice'); tenure.local('dice')", "x.roll()")
    assert ([night.succeed(NAMES=it) for it in ("ab", "abc")], computed(night.address)) == (["2", "3"], ["c"])


def test_a_local_object_that_only_refuses_to_be_pickled_costs_no_saved_name(night):
    write(night, "Seeds(); Seeds.__reduce__ = None", "x.last")
    assert night.succeed(NAMES="ab") == "1"
    second = night.start(NAMES="abc")
    assert (second.succeed(), second.stderr) == ("1\n", "called\n")
