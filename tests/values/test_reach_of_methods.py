"""Methods and functions inside values have the globals of the call."""

import pytest

from support.scenes.one_process_values import check as check

# Packed classes

BUMPS = """
    @tenure.remote
    def price(bond):
        return bond.coupon()

    for RATE in (1, 2, 3):
        RATES["usd"] = RATE
        report(Bond().coupon(), lambda: tenure.get(price.remote(Bond())))
"""
BOND = """
    import functools

    RATES = {{}}
    rate_of = RATES.get

    class Bond:
        {decorator}
        def coupon(self):
            return 100 * {rate}
"""


def test_an_arguments_cached_method_has_the_globals_of_the_call(check):
    check(BOND.format(decorator="@functools.lru_cache", rate="RATE"), BUMPS)


def test_an_arguments_method_has_the_table_behind_a_bound_method_as_at_the_call(check):
    check(BOND.format(decorator="", rate="rate_of('usd')"), BUMPS)


@pytest.mark.parametrize("rate", ["RATE", "RATES.get('usd')"])
def test_control_an_arguments_plain_method_has_the_globals_of_the_call(check, rate):
    check(BOND.format(decorator="", rate=rate), BUMPS, may_refuse=False)


STRATEGY = """
    class Act360:
        days = 360

    class Act365:
        days = 365

    DayCount, NOTIONAL = Act360, 1

    class Bond:
        def days(self):
            return {days}

    bond = tenure.put(Bond())
    DayCount = Act365
    report(Bond().days(), lambda: tenure.get(tenure.remote(lambda it: it.days()).remote(bond)))
"""


def test_a_put_values_method_has_a_class_that_the_script_has_replaced(check):
    check(STRATEGY.format(days="DayCount.days"))


def test_control_a_put_values_method_has_that_class_if_it_also_reads_a_number(check):
    check(STRATEGY.format(days="DayCount.days * NOTIONAL"), may_refuse=False)


# The globals of a `put` value

PUT_MODEL = """
    import functools

    import pandas as pd

    RATE = 1

    class Model:
        def price(self):
            return 100 * RATE

    def price(handle):
        return tenure.get(handle).price()

    run = tenure.remote(lambda function: function())
    first = tenure.remote(lambda table: price(table["model"][0]))
    model = tenure.put(Model())
    RATE = 2
    report(200, lambda: {call})
"""
HIDDEN_HANDLES = {
    "in a frame": "tenure.get(first.remote(pd.DataFrame({'model': [model]})))",
    "in a lambda": "tenure.get(run.remote(lambda own=model: price(own)))",
    "in a global of an argument": "tenure.get(run.remote(lambda: price(model)))",
    "in a call of an executor": "tenure.Executor(2).submit(price, model).result()",
}


@pytest.mark.parametrize("where", HIDDEN_HANDLES)
def test_a_put_value_has_the_globals_of_the_call_wherever_its_handle_is(check, where):
    check(PUT_MODEL.format(call=HIDDEN_HANDLES[where]))


@pytest.mark.parametrize(
    "call", ["first.remote({'model': [model]})", "run.remote(functools.partial(price, model))"]
)
def test_control_a_put_value_has_the_globals_of_the_call_if_its_handle_is_in_plain_data(check, call):
    check(PUT_MODEL.format(call=f"tenure.get({call})"), may_refuse=False)


CALLEES = {
    "singledispatch": """
        import functools

        @functools.singledispatch
        def rate(kind):
            return 1

        def bump():
            rate.register(str, lambda kind: 2)
    """,
    "closure": """
        def setting(value):
            def read(kind):
                return value

            def bump():
                nonlocal value
                value = 2

            return read, bump

        rate, bump = setting(1)
    """,
    "attribute": """
        def rate(kind):
            return rate.value

        def bump():
            rate.value = 2

        rate.value = 1
    """,
}
USE_OF_A_CALLEE = """
    class Model:
        def price(self):
            return 100 * rate("bond")

    price = tenure.remote(lambda model: model.price())
    model = {model}
    bump()
    report(Model().price(), lambda: tenure.get(price.remote(model)))
"""


@pytest.mark.parametrize("callee", CALLEES)
def test_a_put_values_callee_is_as_at_the_call(check, callee):
    check(CALLEES[callee], USE_OF_A_CALLEE.format(model="tenure.put(Model())"))


@pytest.mark.parametrize("callee", CALLEES)
def test_control_an_arguments_callee_is_as_at_the_call(check, callee):
    check(CALLEES[callee], USE_OF_A_CALLEE.format(model="Model()"), may_refuse=False)


QUERY = """
    import polars as pl

    RATE = 1
    query = pl.LazyFrame({{"a": [100]}}).select(pl.col("a").map_batches(lambda it: it * RATE, pl.Int64))
    run = tenure.remote(lambda query: query.collect().item())
    given = {given}
    RATE = 2
    report(query.collect().item(), lambda: tenure.get(run.remote(given)))
"""


def test_a_function_in_a_put_query_has_the_globals_of_the_call(check):
    check(QUERY.format(given="tenure.put(query)"))


def test_control_a_function_in_a_passed_query_has_the_globals_of_the_call(check):
    check(QUERY.format(given="query"), may_refuse=False)


# Other parts of the script that a task misses

VECTORIZED = """
    import numpy as np

    grow = {make}

    @tenure.remote
    def total():
        return int(grow(np.arange(3)).sum())

    for RATE in (1, 2, 3):
        report(int(grow(np.arange(3)).sum()), lambda: tenure.get(total.remote()))
"""


def test_a_ufunc_of_the_script_has_the_globals_of_the_call(check):
    check(VECTORIZED.format(make="np.frompyfunc(lambda years: years * RATE, 1, 1)"))


def test_control_a_vectorized_function_has_the_globals_of_the_call(check):
    check(VECTORIZED.format(make="np.vectorize(lambda years: years * RATE)"), may_refuse=False)


ATTRIBUTE = """
    def callee():
        pass

    @tenure.remote
    def price():
        return {holder}.rate

    for {holder}.rate in (1, 2, 3):
        report({holder}.rate, lambda: tenure.get(price.remote()))
"""


def test_an_attribute_of_a_remote_function_is_as_at_the_call(check):
    check(ATTRIBUTE.format(holder="price"))


def test_control_an_attribute_of_a_plain_function_is_as_at_the_call(check):
    check(ATTRIBUTE.format(holder="callee"), may_refuse=False)


PRODUCTS = """
    class Product:
        def kinds(self):
            return len(Product.__subclasses__())

    class Bond(Product):
        pass

    class Swap(Product):
        pass

    count = tenure.remote(lambda product: {count})
    report(2, lambda: tenure.get(count.remote(Bond())))
"""


def test_an_arguments_method_finds_the_scripts_subclasses(check):
    check(PRODUCTS.format(count="product.kinds()"))


def test_control_a_task_that_names_the_base_finds_the_scripts_subclasses(check):
    check(PRODUCTS.format(count="Product.kinds(product)"), may_refuse=False)


CURRENCIES = """
    import enum

    class Currency(enum.Enum):
        USD = 1

    tenure.shutdown()
    tenure.init(num_cpus=1)
    rate = tenure.remote(lambda: Currency.USD.rate)
    Currency.USD.rate = 1
    earlier = tenure.put({value})
    Currency.USD.rate = 2
    report(2, lambda: tenure.get(rate.remote()))
    tenure.get(tenure.remote(lambda _: None).remote(earlier))
    report(2, lambda: tenure.get(rate.remote()))
"""


def test_an_enums_member_is_as_at_the_call_after_another_task_has_read_an_older_one(check):
    check(CURRENCIES.format(value="Currency.USD"))


def test_control_an_enums_member_is_as_at_the_call_after_another_task_has_read_a_text(check):
    check(CURRENCIES.format(value="'USD'"), may_refuse=False)
