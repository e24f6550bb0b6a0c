"""Values at the edges of the rule that says which results rely on their recipes."""

import pytest

from support.marks import REPRODUCTION

pytestmark = REPRODUCTION

REBUILDABLE = {
    "k-d_tree": "scipy.spatial.KDTree(np.random.default_rng(0).normal(size=(1001, 4)))",
    "spline": "scipy.interpolate.UnivariateSpline(np.arange(1001), np.sin(np.arange(1001)))",
    "vectorizer": 'text.TfidfVectorizer(stop_words="english").fit(["one desk", "another desk"])',
    "subclass_of_set": "Tags(Party(n) for n in range(99))",
    "control": "scipy.sparse.eye_array(9)",
}


@pytest.mark.parametrize("kind", REBUILDABLE)
def test_doubted_result_that_its_owner_has_no_room_for_is_rebuilt(site, kind):
    """Its only copy is its runner's, so it depends on a stable digest after all."""
    site.write("home/job/values.py", f"""
        import numpy as np, scipy.interpolate, scipy.sparse, scipy.spatial
        from sklearn.feature_extraction import text

        class Tags(set): pass

        class Party:
            def __init__(self, name): self.name = name

        def make():
            return {REBUILDABLE[kind]}, np.zeros(3_000_000)
        """)  # fmt: skip
    (node,) = site.add_nodes(1)
    driver = site.start("""
        import resource, signal
        import values
        signal.signal(signal.SIGXFSZ, signal.SIG_IGN)
        tenure.init(object_store_memory=20_000_000)
        resource.setrlimit(resource.RLIMIT_FSIZE, (20_000_000,) * 2)
        result = tenure.remote(values.make).remote()
        report(run(len, result, timeout=80))
        pause()
        report(run(len, result, timeout=80))
        """)
    assert driver.read() == 2, driver.output()
    node.kill()
    site.add_nodes(1)
    driver.go_on()
    assert driver.read() == 2, driver.output()


@pytest.mark.parametrize("look", ["repr(grades)", "pass"], ids=["printed", "control"])
def test_masked_text_keeps_the_fill_value_that_it_was_given(site, look):
    """NumPy writes a new fill value into the array that held the default, which is wider than the text."""
    site.add_nodes(1)
    driver = site.start(f"""
        import numpy as np

        def make():
            grades = np.ma.array(["A", "B"], mask=[False, True])
            {look}
            grades.fill_value = "?"
            return grades

        report([it.filled().tolist() for it in (run(make), tenure.get(tenure.put(make())))])
        """)
    assert driver.read() == [["A", "?"]] * 2


DIFFERENT = {
    "metadata_of_dates": 'it = pd.Series(np.ones(2, np.dtype("M8[s]", metadata={"unit": unit})))',
    "attribute_of_categories": 'it = pd.Categorical(["a"]); it.unit = unit',
    "categories_of_an_empty_column": "it = pa.array([unit]).dictionary_encode()[:0]",
    "control": "it = pd.Categorical([], [unit])",
}


@pytest.mark.parametrize("kind", DIFFERENT)
def test_reader_never_sees_a_second_value(site, kind):
    (node,) = site.add_nodes(1)
    unit = site.write("unit", "USD")
    driver = site.start(f"""
        import numpy as np, pandas as pd, pyarrow as pa

        @tenure.remote
        def load():
            unit = open("{unit}").read()
            {DIFFERENT[kind]}
            return np.ones(1000), it

        def unit_of(result):
            match it := result[1]:
                case pd.Series(): return it.to_numpy().dtype.metadata["unit"]
                case pd.Categorical(): return getattr(it, "unit", None) or it.categories[0]
            return it.dictionary[0].as_py()

        result = load.remote()
        report(run(unit_of, result, timeout=80))
        pause()
        report(run(unit_of, result, timeout=80))
        """)
    assert driver.read() == "USD", driver.output()
    unit.write_text("EUR")
    node.kill()
    site.add_nodes(1)
    driver.go_on()
    assert driver.read() in ("USD", "error")
