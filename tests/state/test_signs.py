"""Signs that have held many times are checked in quicker ways. Those still see each single change."""

import contextvars
import sys

import pytest

from tenure._inspection.digests import footprints
from tenure._native import Parts, Signs

pytestmark = pytest.mark.by_version


def settle(signs: Signs) -> Signs:
    assert all(signs.hold() for _ in range(200))
    return signs


def signs_of(parts: Parts) -> Signs:
    (signs := Signs()).add_parts(parts)
    return settle(signs)


@pytest.mark.parametrize("count", range(1, 12))
def test_a_change_to_any_slot_is_seen_however_many_there_are(count):
    names = [f"slot{it}" for it in range(count)]
    holders = [type("Holder", (), {"__slots__": names})() for _ in range(3)]
    for holder in holders:
        for name in names:
            setattr(holder, name, 0)
    signs = signs_of(Parts(tuple(holders)))
    for holder in holders:
        for name in names:
            setattr(holder, name, 1)
            assert signs.have_changed(), name
            setattr(holder, name, 0)
            assert signs.hold()


def test_a_harmless_change_hides_no_later_one():
    tables = [{"rate": 0} for _ in range(5)]
    signs = signs_of(Parts(tuple(tables)))
    for table in tables:
        table["rate"], table["rate"] = 1, 0
        settle(signs)
        for each in tables:
            each["rate"] = 1
            assert signs.have_changed()
            each["rate"] = 0


@pytest.mark.parametrize(
    "change",
    [
        "it['rate'] = []",
        "del it['rate']",
        "it['other'] = it.pop('rate')",
        "it.clear()",
        "it.clear(); it.update(first=0, other=value, rate=[])",
        "it['absent'] = None",
    ],
)
@pytest.mark.parametrize("is_of_an_instance", [False, True])
def test_a_variable_shows(change, is_of_an_instance):
    namespace, value = vars(type("Holder", (), {})()) if is_of_an_instance else {}, []
    namespace.update(first=0, rate=value, last=value)
    (signs := Signs()).add_variables(namespace, "rate", "absent")
    settle(signs)
    exec(change, {"it": namespace, "value": value})
    assert signs.have_changed()


def test_a_variable_that_only_moves_in_its_dict_is_unchanged():
    namespace = {"first": 0, "rate": []}
    (signs := Signs()).add_variables(namespace, "rate")
    settle(signs)
    del namespace["first"]
    namespace.update({sys.intern(f"name{it}"): it for it in range(100)})
    settle(signs)
    namespace["rate"] = []
    assert signs.have_changed()


@pytest.mark.parametrize("default", [{}, {"default": 0}])
def test_a_context_variable_counts_in_the_context_that_asks(default):
    variable, other = contextvars.ContextVar("rate", **default), contextvars.Context()
    assert (signs := Signs()).add_context_variable(variable) == default.get("default")
    other.run(variable.set, None)
    assert settle(signs).hold() and other.run(signs.have_changed)


@pytest.mark.parametrize("watches_pages", ["1", "fork", "never"])
@pytest.mark.parametrize(
    "change",
    [
        "tree.value[-1] += 1",
        "tree.threshold[0] += 1",
        "tree.max_depth += 1",
        "tree.__setstate__(fit(3).__getstate__())",
        "tree.__setstate__(tree.__getstate__() | {'values': tree.value + 1, 'nodes': nodes.copy()})",
    ],
)
def test_a_fitted_tree_shows(change, watches_pages, monkeypatch):
    monkeypatch.setenv("TENURE_WATCH_PAGES", watches_pages)
    model = pytest.importorskip("sklearn.tree").DecisionTreeRegressor()

    def fit(rows: int):
        return model.fit([[it] for it in range(rows)], range(rows)).tree_

    parts, tree = Parts(()), fit(5000)
    assert footprints.add(parts, 0, tree)
    signs = signs_of(parts)
    exec(change, {"tree": tree, "fit": fit, "nodes": tree.__getstate__()["nodes"]})
    assert signs.have_changed()
