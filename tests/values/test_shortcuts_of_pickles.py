"""A value arrives as `pickle` would deliver it, whichever shortcut it takes."""

import pytest

from support.scenes.one_process_values import check as check

# Values that arrive changed

PATHS = """
    class Path(tuple):
        {body}

    @tenure.remote
    def last(paths):
        return list(paths[-1])

    paths = [Path({items}) for number in range(50)]
    report(list(paths[-1]), lambda: tenure.get(last.remote(paths)))
    report(list(paths[-1]), lambda: list(tenure.get(tenure.put(paths))[-1]))
"""
ITEMS = {"one item": "[f'desk{number}']", "two items": "['rates', number]"}


@pytest.mark.parametrize("items", ITEMS)
def test_a_tuples_subclass_with_empty_slots_keeps_its_items(check, items):
    check(PATHS.format(body="__slots__ = ()", items=ITEMS[items]), may_refuse=False)


@pytest.mark.parametrize("items", ITEMS)
def test_control_a_tuples_subclass_without_slots_keeps_its_items(check, items):
    check(PATHS.format(body="pass", items=ITEMS[items]), may_refuse=False)


MARKET = """
    CURVES = {}
    __tenure_local__ = ["CURVES"]

    class Curve:
        def __init__(self, name, rate):
            self.__setstate__({"name": name, "rate": rate})

        def __setstate__(self, state):
            vars(self).update(state)
            CURVES[self.name] = self

    class Swap:
        def __init__(self, curve):
            self.curve = curve

        def __getstate__(self):
            return self.curve.name

        def __setstate__(self, name):
            self.curve = CURVES[name]
"""
LINKED_BY_NAME = """
    import pickle

    from market import Curve, Swap

    curves = [Curve(f"c{{number}}", 1) for number in range({count})]
    value = curves, Swap(curves[0])
    handle, pickled = tenure.put(value), pickle.dumps(value)
    Curve("c0", 2)
    rate = tenure.get(handle)[1].curve.rate
    report(pickle.loads(pickled)[1].curve.rate, lambda: rate)
"""


def test_the_objects_of_a_large_value_are_loaded_in_pickles_order(check):
    check(LINKED_BY_NAME.format(count=50), market=MARKET)


def test_control_the_objects_of_a_small_value_are_loaded_in_pickles_order(check):
    check(LINKED_BY_NAME.format(count=2), market=MARKET, may_refuse=False)


ZERO_COPY = """
    import pickle

    import scipy.sparse

    class ZeroCopyByteArray(bytearray):  # It is the example in the manual of `pickle`, and in PEP 574.
        def __reduce_ex__(self, protocol):
            return type(self)._reconstruct, (pickle.PickleBuffer(self),), None

        @classmethod
        def _reconstruct(cls, obj):
            with memoryview(obj) as view:
                obj = view.obj
                return obj if type(obj) is cls else cls(obj)

    value = ZeroCopyByteArray(b"abc"), {other}
    report(3, lambda: tenure.get(tenure.remote(lambda it: len(it[0])).remote(value)))
    report("abc", lambda: tenure.get(tenure.put(value))[0].decode("latin-1"))
"""


def test_a_buffer_in_private_memory_has_only_its_own_bytes(check):
    check(ZERO_COPY.format(other="scipy.sparse.eye(2)"), may_refuse=False)


def test_control_a_buffer_in_shared_memory_has_only_its_own_bytes(check):
    check(ZERO_COPY.format(other="scipy.sparse.eye(2).toarray()"), may_refuse=False)


# What a library's pickle would lose

ROUTES = {
    "argument": "tenure.get(tenure.remote(use).remote(make()))",
    "result": "use(tenure.get(tenure.remote(make).remote()))",
    "global": "tenure.get(tenure.remote(lambda: use(VALUE)).remote())",
}
BY_ROUTE = """
    def read():
        try:
            return {route}
        except ValueError as error:
            assert "read-only" in str(error)
            return "StateError"  # It is as clear a refusal.

    VALUE = make()
    report(use(make()), read)
"""
LOSSES = {
    "slices": """
        import numpy as np

        def make():
            weights = np.zeros((3, 4))
            return {"weights": weights, "bias": weights[:, 0]}

        def use(model):
            model["bias"] += 1
            return float(model["weights"].sum())
    """,
    "subclass": """
        import polars as pl

        class Book(pl.DataFrame):
            currency = "USD"

        def make():
            book = Book({"notional": [1]})
            book.currency = "EUR"
            return book

        def use(book):
            return book.currency
    """,
}


@pytest.mark.parametrize("route", ["argument", "result"])
@pytest.mark.parametrize("loss", LOSSES)
def test_a_value_keeps_what_a_librarys_pickle_would_lose(check, loss, route):
    check(LOSSES[loss], BY_ROUTE.format(route=ROUTES[route]))


@pytest.mark.parametrize("loss", LOSSES)
def test_control_a_global_keeps_what_a_librarys_pickle_would_lose(check, loss):
    check(LOSSES[loss], BY_ROUTE.format(route=ROUTES["global"]), may_refuse=False)


COLUMNS = """
    import pandas as pd

    def make():
        trades = pd.DataFrame({{"desk": ["rates", "fx"]}})
        before = {before}
        before["old_desk"] = trades["desk"]
        return trades, before

    def use(frames):
        trades, before = frames
        trades.loc[0, "desk"] = "credit"
        return before["old_desk"].tolist()
"""


@pytest.mark.parametrize("route", ROUTES)
def test_a_write_to_a_column_leaves_its_copy_in_the_same_frame_alone(check, route):
    check(COLUMNS.format(before="trades"), BY_ROUTE.format(route=ROUTES[route]))


@pytest.mark.parametrize("route", ROUTES)
def test_control_a_write_to_a_column_leaves_its_copy_in_another_frame_alone(check, route):
    before = "pd.DataFrame(index=trades.index)"
    check(COLUMNS.format(before=before), BY_ROUTE.format(route=ROUTES[route]), may_refuse=False)


# A limit on data

LIMITED = """
    import resource

    import numpy as np

    resource.setrlimit(resource.RLIMIT_DATA, (8 << 30, resource.RLIM_INFINITY))  # As `ulimit -d` does.
    handle = tenure.put(np.zeros(100_000))
    counts = tenure.get(handle){copy}
    np.add.at(counts, [0], 1)
    report(0, lambda: float((tenure.get(handle)[0] + np.zeros(10_000_000)).sum()))
"""


def test_a_process_with_a_limit_on_its_data_survives_a_native_write_to_a_view(check):
    check(LIMITED.format(copy=""), may_refuse=False)


def test_control_a_process_with_a_limit_on_its_data_survives_a_native_write_to_a_copy(check):
    check(LIMITED.format(copy=".copy()"), may_refuse=False)
