"""A task has the classes, functions and settings behind its values, or it raises."""

import pytest

from support.scenes.one_process_values import check as check

INIT = "num_cpus=1, object_store_memory=256 << 20"

# The classes of a `put` value

CLASSES = """
    import enum

    class Plain:
        spread = 1

        def price(self):
            return 100 * self.spread

    class WithAHandle:
        spread, curve = 1, tenure.put([0.01, 0.02])

        def price(self):
            return 100 * self.spread

    def make_class():
        class Local:
            spread = 1

            def price(self):
                return 100 * self.spread

        return Local

    class Currency(enum.Enum):
        USD = "usd"

    class InDollars:
        def price(self):
            return 100 * Currency.USD.spread

    Local, Currency.USD.spread = make_class(), 1
    model = {kind}()
    given = {given}
    {holder}.spread = 2
    report(model.price(), lambda: tenure.get(tenure.remote(lambda it: it.price()).remote(given)))
"""
KINDS = pytest.mark.parametrize(
    ("kind", "holder"), [("WithAHandle", "WithAHandle"), ("Local", "Local"), ("InDollars", "Currency.USD")]
)


@KINDS
def test_a_put_value_has_the_class_attributes_of_the_call(check, kind, holder):
    check(CLASSES.format(kind=kind, holder=holder, given="tenure.put(model)"))


@KINDS
def test_control_an_argument_has_the_class_attributes_of_the_call(check, kind, holder):
    check(CLASSES.format(kind=kind, holder=holder, given="model"), may_refuse=False)


def test_control_a_put_value_has_the_attributes_of_a_plain_class(check):
    check(CLASSES.format(kind="Plain", holder="Plain", given="tenure.put(model)"))


# What digests leave out

USE_OF_A_MODULE = """
    import house

    {change}
    report(house.read(), lambda: tenure.get(tenure.remote(house.read).remote()))
"""
REPLACED = """
    {imports}

    def use(setting):
        global VALUE
        VALUE = {make}

    def read():
        return {read}

    use("test")
"""


def replaced(check, imports, make, read):
    house = REPLACED.format(imports=imports, make=make, read=read)
    check(USE_OF_A_MODULE.format(change="house.use('prod')"), house=house)


def test_a_task_has_the_schema_of_its_callers_engine(check):
    make = "sa.create_engine('sqlite://', execution_options={'schema_translate_map': {None: setting}})"
    read = "VALUE.get_execution_options()['schema_translate_map'][None]"
    replaced(check, "import sqlalchemy as sa", make, read)


def test_control_a_task_has_the_url_of_its_callers_engine(check):
    replaced(check, "import sqlalchemy as sa", "sa.create_engine(f'sqlite:///{setting}')", "str(VALUE.url)")


def test_a_task_has_the_function_behind_a_modules_ufunc(check):
    replaced(check, "import numpy as np", "np.frompyfunc(lambda _: setting, 1, 1)", "VALUE(0)")


def test_control_a_task_has_the_function_behind_a_modules_vectorized_function(check):
    replaced(check, "import numpy as np", "np.vectorize(lambda _: setting)", "VALUE.pyfunc(0)")


def test_a_task_has_the_limit_in_an_annotation(check):
    make = "type('Limits', (), {'__annotations__': {'desk': typing.Literal[setting]}})"
    replaced(check, "import typing", make, "str(typing.get_type_hints(VALUE))")


def test_control_a_task_has_the_limit_in_a_class_attribute(check):
    replaced(
        check, "import typing", "type('Limits', (), {'desk': typing.Literal[setting]})", "str(VALUE.desk)"
    )


# What the collector does not show

KEYS = """
    import numpy as np
    import pandas as pd

    class Desk:
        pass

    desks = [Desk() for _ in range(3)]
    LIMITS = dict(zip(desks, (10, 20, 30)))
    limits = tenure.remote(lambda desks: [LIMITS.get(it, 0) for it in desks])
    report([10, 20, 30], lambda: tenure.get(limits.remote({column})))
"""


@pytest.mark.parametrize("column", ["np.array(desks)", "pd.Series(desks)"])
def test_keys_of_a_global_table_in_a_column_are_found_or_refused(check, column):
    check(KEYS.format(column=column))


def test_control_keys_of_a_global_table_in_a_list_are_found_or_refused(check):
    check(KEYS.format(column="list(desks)"))


# A pool's callback

CALLBACK = """
    import os, queue, time

    def scenario():
        return os.environ["SCENARIO"]

    follow_ups = queue.Queue()
    os.environ["SCENARIO"] = "base"
    with tenure.Executor(2) as pool:
        first = pool.submit(time.sleep, 1)
        os.environ["SCENARIO"] = "stress"
        follow_up = lambda _: follow_ups.put(pool.submit(scenario))
        {line}
        report(scenario(), follow_ups.get().result)
"""


def test_a_call_from_an_executors_callback_has_the_environment_of_its_submission(check):
    check(CALLBACK.format(line="first.add_done_callback(follow_up)"))


def test_control_a_call_from_the_main_thread_has_the_environment_of_its_submission(check):
    check(CALLBACK.format(line="follow_up(first.result())"), may_refuse=False)
