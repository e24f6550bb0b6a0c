"""Overlapping slices of one array stay apart between calls, and cost no more than their own cells."""

import itertools

import numpy
import pytest

import tenure

POOLS = {
    "joblib": 'joblib.Parallel(backend="tenure", n_jobs=2, batch_size=SIZE)((it, (), {}) for it in calls)',
    "executor": "list(tenure.Executor(2).map(operator.call, calls, chunksize=SIZE))",
}


@pytest.mark.parametrize("size", [1, 10])
@pytest.mark.parametrize("pool", POOLS)
def test_a_call_does_not_write_to_the_window_in_anothers_closure(script, pool, size):
    source = f"""
        import operator, joblib, numpy, tenure

        def deviation_of(window):
            return lambda: float(numpy.subtract(window, window.mean(), out=window)[0])

        SIZE, history = {size}, numpy.arange(50.0)
        calls = [deviation_of(history[day : day + 5]) for day in range(40)]
        tenure.init(num_cpus=2)
        print({POOLS[pool]})
    """
    assert script(source).succeed().strip() == str([-2.0] * 40)


@pytest.mark.parametrize("order", "CF")
def test_copies_of_slices_have_their_values_and_share_what_those_share(local, order):
    def bump(first, second):
        first += 10_000
        return first.tolist(), second.tolist()

    at = numpy.s_
    for cuts in itertools.product(
        [at[1:, 2, 1], at[::-1, 2], at[2::2, 1:3, ::-2], at[:, 2:3, 1, None]], repeat=2
    ):
        cube = numpy.arange(480.0).reshape(6, 20, 4).copy(order)
        views = cube[cuts[0]], cube[cuts[1]].T
        assert tenure.get(tenure.remote(bump).remote(*views)) == bump(*views), cuts


CALLS = {
    "argument": "tenure.remote(lambda it: len(it)).remote(days_of(numpy.zeros(SHAPE)))",
    "result": "tenure.remote(len).remote(tenure.remote(lambda: days_of(numpy.zeros(SHAPE))).remote())",
}


@pytest.mark.parametrize("place", CALLS)
@pytest.mark.parametrize("taken_as", ["view", "copy"])
def test_two_slices_of_a_column_travel_without_their_matrix(script, taken_as, place):
    source = f"""
        import numpy, tenure

        SHAPE = 2500, 4000

        def days_of(prices):
            return prices[1:, 0].{taken_as}(), prices[:-1, 0].{taken_as}()

        tenure.init(num_cpus=1, object_store_memory=64 << 20)
        try:
            print(tenure.get({CALLS[place]}))
        except tenure.exceptions.ObjectStoreFullError:
            print("too large")
    """
    assert script(source).succeed().strip() == "2"


def test_each_call_has_its_own_slices_together(script):
    source = """
        import joblib, numpy, tenure

        def bump(pair):
            pair[1][:] += 1
            return int(pair[0].sum())

        def split(_):
            return GRID, GRID[:, 0]

        GRID, large = numpy.zeros((3, 4)), numpy.zeros((3, 50_000))
        tenure.init(num_cpus=1)
        pool = tenure.Executor(2)
        for run in (
            lambda f, items: joblib.Parallel(2, "tenure", batch_size=4)((f, [it], {}) for it in items),
            lambda f, items: pool.map(f, items, chunksize=4),
            pool.map,
            lambda f, items: tenure.remote(f).map(items, chunksize=4).values(),
        ):
            print(*{*run(bump, [split(it) for it in range(8)])})
            print(*{*run(bump, [(GRID[:, :2], GRID[:, 0])] * 8)})
            print(*{*run(bump, [(large, large[:, 0])] * 8)})
            print(*{*map(bump, run(split, range(8)))})
    """
    assert script(source).succeed().split() == ["3"] * 16


def test_an_item_stays_a_view_of_a_fixed_argument(local):
    def bump(size, column, matrix):
        column += size
        return matrix.sum()

    matrix = numpy.zeros((3, 4))
    sizes = [1, tenure.put(2), 3, 4]
    assert tenure.get(tenure.remote(bump).map(sizes, list(matrix.T), matrix=matrix)) == [3, 6, 9, 12]
