"""Ordinary programs near the first wrong answers (W1 to W14) give what they give in one process."""

import pytest

from support.remedies import cases, send, setup
from support.scenes.one_process import compare

AGREEING = {
    "a module's distribution under a task's seed": (
        "rebuilt tasks",
        """
        import model
        from scipy import stats
        see(each(model.loss, range(3)))
        model.SEVERITY = stats.pareto(3)
        see(each(model.loss, range(3)))
        """,
        {
            "model": """
                import numpy as np
                from scipy import stats
                SEVERITY = stats.expon(scale=2)
                def loss(seed):
                    np.random.seed(seed)
                    return float(SEVERITY.rvs(5).sum())
            """
        },
    ),
    "a closure that is stressed and set back": (
        "tasks",
        """
        def make(volatility):
            cache = {}
            def price(strike): return cache.setdefault(strike, strike * volatility)
            def shock(to):
                nonlocal volatility
                volatility = to
                cache.clear()
            return price, shock
        price, shock = make(0.2)
        for to in (0.2, 0.4, 0.2):
            shock(to)
            see(each(price, [1, 2, 1]))
        """,
        {},
    ),
    "a subclass's attribute that is set and deleted": (
        "tasks",
        """
        import collateral
        collateral.Junk.haircut = 0.5
        see(each(collateral.haircut, [0, 1]))
        del collateral.Junk.haircut
        collateral.Bond.haircut = 0.2
        see(each(collateral.haircut, [0, 1]))
        """,
        {
            "collateral": """
                class Bond: haircut = 0.1
                class Junk(Bond): pass
                def haircut(kind): return [Bond, Junk][kind]().haircut
            """
        },
    ),
    "a cached curve whose rate is set": (
        "executor",
        """
        import curve
        for rate in (0.01, 0.05, 0.01):
            curve.set_rate(rate)
            see(each(curve.discount, [3, 4]))
        """,
        {
            "curve": """
                import functools
                RATE = 0
                def set_rate(rate):
                    global RATE
                    RATE = rate
                    discount.cache_clear()
                @functools.cache
                def discount(years): return (1 + RATE) ** -years
            """
        },
    ),
}


@pytest.mark.parametrize("name", AGREEING)
def test_a_neighbour_gives_what_it_gives_in_one_process(site, name):
    compare(site, *AGREEING[name])


def test_a_graph_does_not_see_what_an_earlier_graph_left_in_a_module(site):
    """Dask's process scheduler starts new workers for each graph."""
    site.write("home/job/market.py", "SPOT = [100]\ndef stress(): SPOT[0] = 50\ndef spot(): return SPOT[0]")
    site.add_nodes()
    driver = site.start("""
        import dask, market, tenure.dask
        dask.delayed(market.stress)().compute(scheduler=tenure.dask.get)
        report(dask.delayed(market.spot)().compute(scheduler=tenure.dask.get))
    """)
    assert driver.read() == 100


def test_a_graph_waits_for_the_threads_that_its_tasks_have_left(site):
    """Dask's process scheduler does, as it shuts its pool down."""
    site.add_nodes()
    driver = site.start("""
        import dask, tenure.dask, threading, time
        def save_later():
            threading.Thread(target=time.sleep, args=[20], daemon=False).start()
            return time.monotonic()
        began = dask.delayed(save_later)().compute(scheduler=tenure.dask.get)
        report(time.monotonic() - began > 19)
    """)
    assert driver.read()


def test_a_task_does_not_read_the_old_contents_of_a_data_file_that_the_script_has_rewritten(site):
    site.write("home/job/model/factor.txt", "2")
    site.write(
        "home/job/model/__init__.py",
        """
        import pathlib
        FILE = pathlib.Path(__file__).with_name("factor.txt")
        def factor(): return int(FILE.read_text())
        """,
    )
    site.add_nodes()
    driver = site.start("""
        import model
        factor = tenure.remote(model.factor)
        tenure.get(factor.remote())
        model.FILE.write_text("50")
        report(outcome(lambda: tenure.get(factor.remote())))
    """)
    assert driver.read() in (50, "error")


REMEDIES = {
    **cases(
        test_a_neighbour_gives_what_it_gives_in_one_process,
        {
            "a subclass's attribute that is set and deleted": send(
                "collateral.Junk.haircut", "collateral.Bond.haircut"
            ).naming("collateral.Junk.haircut"),
            "a cached curve whose rate is set": setup("curve.set_rate(rate)", "curve.RATE"),
        },
    )
}
