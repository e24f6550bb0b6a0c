"""The values, copies and errors of a pool's calls."""

import pytest

from support.scenes.client_programs import ERRORS
from support.scenes.client_programs import answer as answer

# In a pool's call, the methods of a `put` value have the call's globals

POOLS = """
    import dask, joblib
    import tenure.dask

    RATE = 1

    class Book:
        def value(self):
            return 100 * RATE

    def task(function, *args):
        return tenure.get(tenure.remote(function).remote(*args))

    def executor(function, *args):
        with tenure.Executor(2) as pool:
            return pool.submit(function, *args).result()

    def parallel(function, *args):
        return joblib.Parallel(2, backend="tenure")([joblib.delayed(function)(*args)])[0]

    def graph(function, *args):
        return dask.delayed(function)(*args).compute(scheduler=tenure.dask.get)

    def value_of_stored(handles):
        return RATE, tenure.get(handles[0]).value()
"""

STORED = """
    stored = tenure.put(Book())
    RATE = 2
    report(lambda: {pool}(value_of_stored, [stored]))
"""


@pytest.mark.parametrize("pool", ["executor", "parallel", "graph"])
def test_a_put_values_methods_have_the_globals_of_a_pools_call(answer, pool):
    assert answer(POOLS, STORED.format(pool=pool)) in ([2, 200], "refused")


def test_control_a_put_values_methods_have_the_globals_of_a_tasks_call(answer):
    assert answer(POOLS, STORED.format(pool="task")) == [2, 200]


# Dask's `store` into memory is refused

STORE = """
    import dask.array as da
    import tenure.dask

    class Cube:
        '''It keeps its numbers in memory, as an `xarray.DataArray` or a Zarr array with no store does.'''

        def __init__(self, numbers):
            self.numbers, self.shape = numbers, numbers.shape

        def __setitem__(self, index, values):
            self.numbers[index] = values

    def stored():
        numbers = np.zeros(6)
        da.store(da.ones(6, chunks=2), {target}, lock=False, scheduler=tenure.dask.get)
        return numbers.sum()

    report(stored, ValueError)
"""


def test_a_store_into_an_array_like_in_memory_is_made_or_refused(answer):
    assert answer(STORE.format(target="Cube(numbers)")) in (6, "refused")


def test_control_a_store_into_an_array_in_memory_is_made_or_refused(answer):
    assert answer(STORE.format(target="numbers")) in (6, "refused")


NOISE = """
    import functools, random

    def with_noise(function):
        generator = random.Random(1)

        {decorator}
        def noisy(x):
            return function(x) + generator.random()

        return noisy

    def price(x):
        return 100

    with tenure.Executor(2) as pool:
        alone = pool.submit(with_noise(price), 0).result()
        report(lambda: sum(it != alone for it in pool.map(with_noise(price), range(500))))
"""


def test_each_call_of_an_executors_map_has_its_own_copy_of_a_wrapped_closure(answer):
    assert answer(NOISE.format(decorator="@functools.wraps(function)")) in (0, "refused")


def test_control_each_call_of_an_executors_map_has_its_own_copy_of_a_closure(answer):
    assert answer(NOISE.format(decorator="")) == 0


def test_an_executors_map_gives_the_values_before_a_cancelled_call(answer):
    assert answer(ERRORS.format(error="asyncio.CancelledError()"), "report(delivered)") == 50


def test_control_an_executors_map_gives_the_values_before_an_ordinary_error(answer):
    assert answer(ERRORS.format(error="KeyError()"), "report(delivered)") == 50
