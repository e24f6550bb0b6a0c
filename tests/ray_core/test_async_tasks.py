"""An `async def` function is a task like any other."""

import pytest

pytestmark = pytest.mark.by_version

PRICES = """
import asyncio, tenure

@tenure.remote
async def price(years, *, rate=2):
    await asyncio.sleep(0)
    return years * rate
"""


def test_calls_batches_and_children_give_their_values(script, tmp_path):
    (tmp_path / "prices.py").write_text(PRICES)
    source = """
        import asyncio, tenure
        from prices import price
        tenure.init(num_cpus=1)
        SHOCK = 0

        @tenure.remote
        async def total(count):
            return SHOCK + sum(await asyncio.gather(*(price.remote(it) for it in range(count))))

        print(tenure.get(total.remote(4)), tenure.get(price.map([1, 2])))
        SHOCK = 100
        print(tenure.get(total.remote(4)), tenure.replay(price.remote(3, rate=5)))
    """
    assert script(source).succeed() == "12 [2, 4]\n112 15\n"


def test_one_that_yields_is_streamed_and_its_error_comes_last(script):
    source = """
        import asyncio, tenure
        tenure.init(num_cpus=1)

        @tenure.remote
        async def ticks():
            for tick in range(3):
                await asyncio.sleep(0)
                yield tick
            raise KeyError("closed")

        try:
            for handle in ticks.remote():
                print(tenure.get(handle))
        except KeyError:
            print("closed")
    """
    assert script(source).succeed() == "0\n1\n2\nclosed\n"
