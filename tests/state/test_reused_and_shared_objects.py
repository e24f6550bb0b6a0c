"""A program reuses one object for many calls, or names a part of a module's. It has one process's answer, and no error."""

import pytest

from support.marks import REPRODUCTION

pytestmark = REPRODUCTION

MARKET = """
import numpy as np
CURVES = {"usd": np.ones(3)}
def total(): return int(CURVES["usd"].sum())
class Desk:
    def __init__(self, limit): self.limit = limit
DESKS, GRID = {Desk(1), Desk(2)}, np.ones((3, 4))[:, :2]
def limits(): return sum(it.limit ** 2 for it in DESKS)
"""

PRELUDE = """
import market, tenure
tenure.init(num_cpus=2)
USD, LONG_END, ROW = market.CURVES["usd"], market.CURVES["usd"][2:], {}

def bump_curve():
    USD[2] += 1
    return market.total()

def bump_slice():
    LONG_END[0] += 1
    return market.total()

SMALLEST, COLUMN = min(market.DESKS, key=lambda it: it.limit), market.GRID[::-1, 1]

def bump_member():
    SMALLEST.limit += 2
    return market.limits()

def bump_column():
    COLUMN[0] += 5
    return int(market.GRID[2, 1])

def bump_and_import():
    USD[2] += 1
    from market import total
    return total()

def bump_and_import_by(name):
    USD[2] += 1
    return __import__(name).total()

def bump_after_a_read(pool):
    pool.submit(lambda: USD.sum()).result()
    return pool.submit(bump_curve).result()

def fill(number):
    ROW["number"] = number
    return ROW

def scenarios():
    yield {"number": 0}
    yield from map(fill, range(30))

def add_up(rows):
    return sum(row["number"] for row in rows)

def in_a_pool(use, workers=2):
    with tenure.Executor(workers) as pool:
        return use(pool)

def import_between_calls(pool):
    first = pool.submit(abs, 1).result()
    import QuantLib
    return first + pool.submit(abs, 2).result()
"""

PROGRAMS = {
    "a pool bumps a part of a module": ("in_a_pool(lambda pool: pool.submit(bump_curve).result())", 4),
    "a task bumps a slice of a module's array": ("tenure.get(tenure.remote(bump_slice).remote())", 4),
    "a pool bumps a slice of a module's array": (
        "in_a_pool(lambda pool: pool.submit(bump_slice).result())",
        4,
    ),
    "a pool bumps a part that an earlier call has read": ("in_a_pool(bump_after_a_read, 1)", 4),
    "a task bumps a column of a module's slice": ("tenure.get(tenure.remote(bump_column).remote())", 6),
    "a task bumps a member of a module's set": ("tenure.get(tenure.remote(bump_member).remote())", 13),
    "a pool bumps a member of a module's set": (
        "in_a_pool(lambda pool: pool.submit(bump_member).result())",
        13,
    ),
    "a task bumps a part, and then imports its module": (
        "tenure.get(tenure.remote(bump_and_import).remote())",
        4,
    ),
    "a pool's map returns one row again": (
        "in_a_pool(lambda pool: add_up(pool.map(fill, range(3000))))",
        sum(range(3000)),
    ),
    "a batch is given one row again, after another": (
        "add_up(tenure.get(tenure.remote(lambda row: dict(row)).map(scenarios())))",
        sum(range(30)),
    ),
    "a pool of one outlasts an import": ("in_a_pool(import_between_calls, 1)", 3),
}


@pytest.mark.parametrize("name", PROGRAMS)
def test_one_process_agrees_when(script, tmp_path, name):
    expression, expected = PROGRAMS[name]
    (tmp_path / "market.py").write_text(MARKET)
    assert int(script(f"{PRELUDE}print({expression})").succeed(within_s=90)) == expected


@pytest.mark.parametrize(
    "call",
    ["tenure.get(tenure.remote({}).remote({!r}))", "in_a_pool(lambda pool: pool.submit({}, {!r}).result())"],
    ids=["task", "pool"],
)
def test_a_bump_of_a_part_raises_only_if_the_call_imports_its_module_unforeseen(script, tmp_path, call):
    (tmp_path / "market.py").write_text(MARKET)
    program = f"""{PRELUDE}
assert {call.format("lambda name: USD[0] + __import__(name).total()", "market")} == 4
assert {call.format("lambda step: USD.fill(step) or USD.sum()", 2)} == 6
try: {call.format("bump_and_import_by", "market")}
except tenure.exceptions.StateError as error: print(error.variables)
"""
    assert script(program).succeed(within_s=90).strip() == "['market.CURVES']"
