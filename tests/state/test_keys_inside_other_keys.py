"""An argument that equals only itself is found in a global table, or refused, wherever the key has it."""

import pytest

PROGRAM = """
    import tenure

    class Desk:
        pass

    desk = Desk()
    {start}

    def limit(desk):
        return LIMITS.get({key}, 0)

    tenure.init(num_cpus=1)
    try:
        print({call})
    except tenure.exceptions.StateError:
        print("refused")
"""

BOOK = (
    "from dataclasses import *; Book = make_dataclass('Book', ['id', ('desk', Desk, field(compare={}))], "
    "frozen=True, namespace=dict(__module__=__name__))"
)
TABLES = {
    "plain": ("LIMITS = {desk: 4}", "desk"),
    "tuple": ('LIMITS = {(desk, "EUR"): 4}', '(desk, "EUR")'),
    "object": (f"{BOOK.format(True)}; LIMITS = {{Book(1, desk): 4}}", "Book(1, desk)"),
    "index": ("import pandas; LIMITS = pandas.Series({desk: 4})", "desk"),
}


@pytest.mark.parametrize("table", TABLES)
def test_an_argument_that_is_part_of_a_key_is_found_or_refused(script, table):
    start, key = TABLES[table]
    source = PROGRAM.format(start=start, key=key, call="tenure.get(tenure.remote(limit).remote(desk))")
    assert script(source).succeed().strip() in ("4", "refused")


@pytest.mark.parametrize("argument", ["desk", "dask.delayed(desk)"])
def test_a_delayed_value_that_is_a_key_is_found_or_refused(script, argument):
    call = f"dask.delayed(limit)({argument}).compute(scheduler=tenure.dask.get)"
    source = PROGRAM.format(start="import dask, tenure.dask; LIMITS = {desk: 4}", key="desk", call=call)
    assert script(source).succeed().strip() in ("4", "refused")


def test_an_argument_may_be_a_part_that_its_key_does_not_compare(script):
    start = f"{BOOK.format(False)}; LIMITS = {{Book(1, desk): 4}}"
    call = "tenure.get(tenure.remote(limit).remote(desk))"
    assert script(PROGRAM.format(start=start, key="Book(1, desk)", call=call)).succeed().strip() == "4"
