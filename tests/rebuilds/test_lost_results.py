"""Finished results that one killed node loses, and a rebuild that is accepted although it differs.

Keeping doubted results at their owner does not close any of these by itself. Every read is a task's, so that the
driver has no copy.
"""

import pytest

from support.marks import REPRODUCTION
from support.scenes.lost_nodes import assert_outlives, replace

pytestmark = REPRODUCTION


NOTES = {
    "pandas": 'pd.DataFrame({"note": [traceback.format_exc()] * 20})',
    "polars": 'pl.DataFrame({"note": [traceback.format_exc()] * 20})',
    "arrow": 'pa.table({"note": [traceback.format_exc()] * 20})',
    "numpy": "np.array([traceback.format_exc()] * 20)",
    "bytes": "json.dumps([traceback.format_exc()] * 20).encode()",
    "short_text": "traceback.format_exc().ljust(2000)",
    "control": 'pd.DataFrame({"note": [repr(error)] * 2000})',
}


@pytest.mark.parametrize("kind", NOTES)
def test_traceback_outside_the_pickle_outlives_its_node(site, kind):
    """The text has the node's code folder, so the rebuild is refused with `NondeterministicTaskError`.

    A search of the result's pickle for that folder finds none of these: they are in buffers, or have no pickle.
    """
    site.write("home/job/pricing.py", f"""
        import json, traceback
        import numpy as np, pandas as pd, polars as pl, pyarrow as pa

        def price():
            try:
                return 1 / 0
            except ZeroDivisionError as error:
                return {NOTES[kind]}
        """)  # fmt: skip
    (node,) = site.add_nodes(1)
    driver = site.start("""
        import pricing
        result = tenure.remote(pricing.price).remote()
        report([run(len, result)])
        pause()
        report([run(len, result)])
        """)
    assert_outlives(driver, lambda: replace(site, node))


@pytest.mark.parametrize("decorator", ["functools.cached_property", "property"], ids=["cached", "control"])
def test_new_instance_outlives_its_node_whether_or_not_a_memo_had_its_price(site, decorator):
    """A hit in the memo leaves the bond's cache empty, and a miss fills it. No bond outlives its task.

    The second result was a hit, and its rebuild is a miss. It raises `NondeterministicTaskError`.
    """
    site.write("home/job/bonds.py", f"""
        import dataclasses, functools
        import numpy as np

        PRICES = {{}}

        @dataclasses.dataclass
        class Bond:
            isin: str

            @{decorator}
            def flows(self):
                return np.arange(50.0)

        def price(bond):
            if bond.isin not in PRICES:
                PRICES[bond.isin] = float(bond.flows.sum())
            return bond, np.full(1000, PRICES[bond.isin])
        """)  # fmt: skip
    (node,) = site.add_nodes(1)
    driver = site.start("""
        import bonds
        price = tenure.remote(bonds.price)
        for _ in range(2):
            result = price.remote(bonds.Bond("X"))
            before = run(lambda it: it[1][0], result)
        report([before])
        pause()
        report([run(lambda it: it[1][0], result)])
        """)
    assert_outlives(driver, lambda: replace(site, node))


HOLDERS = {
    "put": "tenure.put([draw.remote(None)])",
    "result": "tenure.remote(lambda handles: handles).remote([draw.remote(None)])",
    "control": "tenure.put([draw.remote(7)])",
}


@pytest.mark.parametrize("kind", HOLDERS)
def test_result_outlives_an_unverified_value_whose_handle_is_inside_its_input(site, kind):
    """The unverified value is rebuilt as another. The task that read it raises `NondeterministicTaskError`."""
    (node,) = site.add_nodes(1)
    driver = site.start(f"""
        import numpy as np
        draw = tenure.remote(verify=False)(lambda seed: np.random.default_rng(seed).random(2000))
        result = tenure.remote(lambda parts: 2 * tenure.get(parts[0])).remote({HOLDERS[kind]})
        report([run(lambda it: it[0], result)])
        pause()
        report([run(lambda it: it[0], result)])
        """)
    assert_outlives(driver, lambda: replace(site, node))


CACHED = {
    "childs_error": "text_of(lambda: tenure.get(tenure.remote(lambda: 1 / 0).remote()))",
    "unverified_child": "tenure.get(tenure.remote(verify=False)(lambda: os.urandom(8).hex()).remote())",
    "control": "tenure.get(tenure.remote(lambda: 'sound').remote())",
}


@pytest.mark.parametrize("kind", CACHED)
def test_result_outlives_what_an_earlier_task_had_from_the_runtime_and_cached(site, kind):
    """Only the first task uses the runtime. The second result has the same text, and its rebuild is refused."""
    (node,) = site.add_nodes(1)
    driver = site.start(f"""
        import functools
        import numpy as np

        def text_of(call):
            try:
                call()
            except ZeroDivisionError as error:
                return str(error)

        @functools.cache
        def note():
            return {CACHED[kind]}

        price = tenure.remote(lambda: (np.ones(1000), note()))
        for _ in range(2):
            result = price.remote()
            before = run(lambda it: it[1], result)
        report([before])
        pause()
        report([run(lambda it: it[1], result)])
        """)
    assert_outlives(driver, lambda: replace(site, node))


@pytest.mark.parametrize("report", ["report.csv", "../report.csv"], ids=["beside_the_script", "control"])
def test_every_result_of_a_module_that_lists_its_folder_at_import_outlives_its_node(site, report):
    """Only a worker's first task lists the folder. Each try of the second's rebuild fails, and the read hangs."""
    site.write("home/job/settings.py", """
        import os
        OVERRIDES = [name for name in os.listdir(os.path.dirname(__file__)) if name.endswith(".json")]
        """)  # fmt: skip
    (node,) = site.add_nodes(1)
    driver = site.start(f"""
        import numpy as np, settings
        price = tenure.remote(lambda: np.full(1000, len(settings.OVERRIDES)))
        for _ in range(2):
            result = price.remote()
            before = run(len, result)
        report([before])
        open("{report}", "w").close()
        pause()
        report([run(len, result)])
        """)
    assert_outlives(driver, lambda: replace(site, node))


CURVES = """
    import dataclasses, functools
    import numpy as np

    @dataclasses.dataclass
    class Curve:
        rates: object = dataclasses.field(default_factory=lambda: np.ones(SIZE))

        @functools.cached_property
        def top(self):
            return float(self.rates.max())
    """
WITH_AND_WITHOUT_A_READ = pytest.mark.parametrize(
    "attribute", ["top", "rates"], ids=["cache_filled", "control"]
)


@WITH_AND_WITHOUT_A_READ
def test_constant_of_a_preloaded_module_outlives_its_node(site, attribute):
    """A task on the new node fills the constant's cache, so the rebuild is refused.

    The fork server has frozen the instance, and `gc.get_referrers` does not find it.
    """
    for side in ("node", "driver"):
        site.write(f"{side}/site-packages/curves.py", CURVES.replace("SIZE", "2000") + "USD = Curve()")

    def add_node():
        path = f"PYTHONPATH={site.root}/node/site-packages"
        node = site.cluster.add_node(1, prefix=["env", path, "sh", "-c", 'exec "$@" --preload=curves', "sh"])
        site.cluster.wait_for_nodes()
        return node

    node = add_node()
    driver = site.start(f"""
        import curves
        result = tenure.remote(lambda: curves.USD).remote()
        report([run(lambda it: len(it.rates), result)])
        pause()
        run(lambda: curves.USD.{attribute} is None)
        report([run(lambda it: len(it.rates), result)])
        """)
    assert_outlives(driver, lambda: (node.kill(), add_node()))


@WITH_AND_WITHOUT_A_READ
def test_instance_that_takes_its_classs_place_in_a_registry_outlives_its_node(site, attribute):
    """A task on the new node fills the instance's cache, so the rebuild is refused.

    The class has as many references with the instance as it had with none.
    """
    site.write("home/job/curves.py", CURVES.replace("SIZE", "2000") + """
    REGISTRY = {"usd": Curve}

    def curve(name):
        if isinstance(REGISTRY[name], type):
            REGISTRY[name] = REGISTRY[name]()
        return REGISTRY[name]
    """)  # fmt: skip
    (node,) = site.add_nodes(1)
    driver = site.start(f"""
        import curves
        make = tenure.remote(lambda name: curves.curve(name) if name else curves.Curve())
        tenure.wait([make.remote(None)], fetch_local=False)
        result = make.remote("usd")
        report([run(lambda it: len(it.rates), result)])
        pause()
        run(lambda: curves.curve("usd").{attribute} is None)
        report([run(lambda it: len(it.rates), result)])
        """)
    assert_outlives(driver, lambda: (node.kill(), site.add_nodes(1)))


@WITH_AND_WITHOUT_A_READ
def test_modules_constant_outlives_its_node_after_many_dropped_matrices(site, attribute):
    """A task on the new node fills the constant's cache, so the rebuild is refused.

    The driver holds 200 kB before it. Copies of the dropped matrices must not use up the room for keeping it.
    """
    site.write("home/job/curves.py", CURVES.replace("SIZE", "600_000") + "USD = Curve()")
    (node,) = site.add_nodes(1)
    driver = site.start(f"""
        import curves, scipy.sparse
        tenure.init(object_store_memory=200_000_000)
        matrix = tenure.remote(lambda n: scipy.sparse.eye_array(300_000, format="csr") * n)
        summarise = tenure.remote(lambda it: it.diagonal()[:1000].copy())
        summaries = []
        for n in range(24):
            summaries.append(summarise.remote(matrix.remote(n)))
            tenure.wait(summaries[-1:], fetch_local=False)
        result = tenure.remote(lambda: curves.USD).remote()
        report([run(lambda it: len(it.rates), result)])
        pause()
        run(lambda: curves.USD.{attribute} is None)
        report([run(lambda it: len(it.rates), result)])
        """)
    assert_outlives(driver, lambda: replace(site, node))


@pytest.mark.parametrize("wrap", ["pd.Series(rates).to_frame()", "rates"], ids=["frame", "control"])
def test_rebuild_whose_dtype_has_other_metadata_is_refused(site, wrap):
    """A frame's form has only `dtype.str`. So readers get "USD" before the node is killed, and "EUR" after."""
    (node,) = site.add_nodes(1)
    unit = site.write("unit", "USD")
    driver = site.start(f"""
        import numpy as np, pandas as pd

        @tenure.remote
        def load():
            rates = np.ones(1000, np.dtype("f8", metadata={{"unit": open("{unit}").read()}}))
            return {wrap}

        def unit_of(value):
            return (value.dtypes.iloc[0] if value.ndim == 2 else value.dtype).metadata["unit"]

        result = load.remote()
        report(run(unit_of, result))
        pause()
        report(run(unit_of, result))
        """)
    assert driver.read() == "USD"
    unit.write_text("EUR")
    replace(site, node)
    driver.go_on()
    assert driver.read() == "error"
    assert "NondeterministicTaskError" in driver.output()


@pytest.mark.parametrize("text", ["traceback.format_exc()", "repr(error)"], ids=["traceback", "control"])
def test_encoded_traceback_outlives_its_node(site, text):
    """No search finds the node's code folder in it, so only `keep=True` can spare it a rebuild that differs."""
    site.write("home/job/pricing.py", f"""
        import traceback

        def price():
            try:
                return 1 / 0
            except ZeroDivisionError as error:
                return [{text}.encode().hex() * 50]
        """)  # fmt: skip
    (node,) = site.add_nodes(1)
    driver = site.start("""
        import pricing
        result = tenure.remote(pricing.price).options(keep=True).remote()
        report([run(len, result)])
        pause()
        report([run(len, result)])
        """)
    assert_outlives(driver, lambda: replace(site, node))


@pytest.mark.parametrize("is_filled", [True, False], ids=["cache_filled", "control"])
def test_constant_outlives_its_node_after_a_function_has_added_a_cache_to_it(site, is_filled):
    """Its class has no methods, yet a rebuild would lack the cache and be refused."""
    site.write("home/job/curves.py", """
        class Curve:
            def __init__(self):
                self.rates = list(range(1000))

        CURVE = Curve()

        def total():
            return vars(CURVE).setdefault("total", sum(CURVE.rates))

        def curve():
            return CURVE
        """)  # fmt: skip
    (node,) = site.add_nodes(1)
    driver = site.start(f"""
        import curves
        if {is_filled}:
            run(curves.total)
        result = tenure.remote(curves.curve).remote()
        report([run(bool, result)])
        pause()
        report([run(bool, result)])
        """)
    assert_outlives(driver, lambda: replace(site, node))
