"""An item's value does not depend on the part that it is in."""

import pytest

from support.scenes.client_programs import ERRORS
from support.scenes.client_programs import answer as answer

# `map` takes the items that the built-in `map` takes

HANDLES = """
    square, negate = tenure.remote(lambda x: x * x), tenure.remote(lambda x: -x)
    book = pd.DataFrame({{"value": [square.remote(it) for it in range(600)]}})
    report(lambda: tenure.get(negate.map({column})), TypeError)
"""


def test_each_handle_in_an_array_of_objects_arrives_as_its_own_value(answer):
    values = answer(HANDLES.format(column="book.value.to_numpy()"))
    assert values in ([-it * it for it in range(600)], "refused")


def test_control_each_handle_in_a_list_arrives_as_its_own_value(answer):
    assert answer(HANDLES.format(column="book.value.to_list()")) == [-it * it for it in range(600)]


DESKS = """
    class Desk:
        pass

    desks = [Desk() for _ in range(3)]
    LIMITS = dict(zip(desks, (10, 20, 30)))
    report(lambda: tenure.get(tenure.remote(lambda desk: LIMITS.get(desk, 0)).map({column})))
"""


def test_keys_of_a_global_table_in_an_array_of_objects_are_found_or_refused(answer):
    assert answer(DESKS.format(column="np.array(desks)")) in ([10, 20, 30], "refused")


def test_control_keys_of_a_global_table_in_a_list_are_found_or_refused(answer):
    assert answer(DESKS.format(column="desks")) in ([10, 20, 30], "refused")


WIDE = """
    import polars as pl
    import pyarrow as pa

    table = {kind}({{f"stock{{it}}": [1, 2, 3] for it in range(8)}})
    report(lambda: len(tenure.get(tenure.remote(str).map({items}))), TypeError)
"""
TABLES = pytest.mark.parametrize("kind", ["pd.DataFrame", "pl.DataFrame", "pa.table"])


@TABLES
def test_map_takes_all_the_columns_of_a_table_that_has_fewer_rows(answer, kind):
    assert answer(WIDE.format(kind=kind, items="table")) in (8, "refused")


@TABLES
def test_control_map_takes_all_the_columns_of_a_table_from_its_iterator(answer, kind):
    assert answer(WIDE.format(kind=kind, items="iter(table)")) == 8


# No item sees what another has done to a fixed argument

SAMPLERS = """
    import collections, random, threading

    class Plain:
        def __init__(self):
            self.seed = 5
            self.generator = random.Random(self.seed)

        def draw(self):
            return self.generator.random()

    class PickledBySeed(Plain):
        def __getstate__(self):
            return {{"seed": self.seed}}

        def __setstate__(self, state):
            self.seed = state["seed"]
            self.generator = random.Random(self.seed)

    class WithALateLock(Plain, collections.UserDict):
        data = {{}}

        def draw(self):
            with vars(self).setdefault("lock", threading.Lock()):
                return self.generator.random()

    draw = tenure.remote(lambda _, sampler: sampler.draw())
    report(lambda: [tenure.get(draw.map(range(8), sampler={kind}(), chunksize=it)) for it in (1, 4)])
"""


@pytest.mark.parametrize("kind", ["PickledBySeed", "WithALateLock"])
def test_a_change_to_a_fixed_argument_that_its_pickle_does_not_show_reaches_no_later_item(answer, kind):
    values = answer(SAMPLERS.format(kind=kind))
    assert values == "refused" or values[0] == values[1]


def test_control_a_change_to_a_plain_fixed_argument_reaches_no_later_item(answer):
    alone, together = answer(SAMPLERS.format(kind="Plain"))
    assert alone == together


ROWS = """
    def described(outcome):
        if isinstance(outcome, ValueError) and "array is read-only" in str(outcome):
            return "read-only"
        return outcome if type(outcome) is float else repr(outcome)

    def here(function, row):
        try:
            return function(row)
        except ValueError as error:
            return described(error)

    def in_one_process(function, rows):
        '''An item may be a read-only view of its row, or a copy of it.'''
        views = rows.view()
        views.flags.writeable = False
        return [here(function, it) for it in views], [here(function, it.copy()) for it in views]

    def outcomes(function, rows, size):
        batch = tenure.remote(function).map(rows, chunksize=size)
        return [described(it) for it in batch.values(return_exceptions=True)]

    def demean(window):
        window -= window.mean()
        return float(window[0])

    def weigh(row):
        return float(row @ np.linspace(0, 1, len(row)))

    windows = np.lib.stride_tricks.sliding_window_view(np.arange(10.0), 3)
    returns = np.asfortranarray(np.random.default_rng(0).normal(size=(8, 300)))
    case = {function}, {rows}
    report(lambda: [outcomes(*case, 1), outcomes(*case, 8), in_one_process(*case)])
"""
ROW_CASES = pytest.mark.parametrize(("function", "rows"), [("demean", "windows"), ("weigh", "returns")])


def check_rows(answer, function, rows):
    alone, together, in_one_process = answer(ROWS.format(function=function, rows=rows))
    assert alone in in_one_process
    assert together == alone


@ROW_CASES
def test_the_rows_of_a_strided_array_do_not_depend_on_the_parts(answer, function, rows):
    check_rows(answer, function, rows)


@ROW_CASES
def test_control_the_rows_of_a_dense_array_do_not_depend_on_the_parts(answer, function, rows):
    check_rows(answer, function, f"np.ascontiguousarray({rows})")


# The script's functions keep their globals

STRATEGIES = """
    from math import pow

    STRIKE, LIMIT = 100, 1000

    def call(spot):
        return max(spot - STRIKE, 0)

    def square(spot):
        return repr(pow(spot, 2))

    @tenure.remote
    def run(payoff, spot):
        return payoff(min(spot, LIMIT))

    def outcomes():
        batch = run.map([{payoff}] * 8, spot=110, chunksize={size})
        return [str(it)[-100:] for it in batch.values(return_exceptions=True)]

    report(outcomes)
"""
PAYOFFS = pytest.mark.parametrize(("payoff", "value"), [("call", "10"), ("square", "12100.0")])


@PAYOFFS
def test_a_function_that_is_an_item_keeps_its_globals(answer, payoff, value):
    assert answer(STRATEGIES.format(payoff=payoff, size=4)) == [value] * 8


@PAYOFFS
def test_control_a_function_that_is_the_only_item_of_its_part_keeps_its_globals(answer, payoff, value):
    assert answer(STRATEGIES.format(payoff=payoff, size=1)) == [value] * 8


NESTED = """
    import dataclasses

    RATE = 2.0

    @dataclasses.dataclass
    class Trade:
        notional: int

        def value(self):
            return self.notional * RATE

    @tenure.remote
    def with_interest(trade):
        return trade.value() + RATE

    @tenure.remote
    def value_book():
        book = [Trade(it) for it in range(3)]
        return tenure.get({calls})

    report(lambda: tenure.get(value_book.remote()))
"""


@pytest.mark.parametrize(
    "calls",
    [
        "with_interest.map(book)",
        "tenure.remote(lambda at, book: book[at].value() + RATE).map(range(3), book=book)",
    ],
    ids=["items", "fixed"],
)
def test_the_methods_in_a_tasks_own_map_have_the_scripts_globals(answer, calls):
    assert answer(NESTED.format(calls=calls)) == [2, 4, 6]


def test_control_the_methods_in_a_tasks_own_calls_have_the_scripts_globals(answer):
    assert answer(NESTED.format(calls="[with_interest.remote(it) for it in book]")) == [2, 4, 6]


@pytest.mark.parametrize("error", ["asyncio.CancelledError()", "tenure.exceptions.GetTimeoutError('late')"])
def test_an_item_that_is_cancelled_or_times_out_in_its_own_read_fails_alone(answer, error):
    assert answer(ERRORS.format(error=error), "report(failures)") == [50]


def test_control_an_item_with_an_ordinary_error_fails_alone(answer):
    assert answer(ERRORS.format(error="KeyError()"), "report(failures)") == [50]
