"""Which results rely on their recipes, and which are doubted and so kept by their owner."""

import collections
import concurrent.futures
import dataclasses
import functools
import os
import pathlib
import pickle
import typing

import numpy as np
import pandas as pd
import pytest

import tenure
from support.clusters import ON_MODEL
from support.tasks import echo, get
from tenure._native import digest
from tenure._script_globals.arguments import dump_result


@dataclasses.dataclass(frozen=True, slots=True, order=True)
class Quote:
    price: object

    @classmethod
    def at_par(cls):
        return cls(100)


class Tick(typing.NamedTuple):
    price: object


class OpenTick(Tick):
    pass


class Priced(typing.Protocol):
    price: float


@dataclasses.dataclass
class Bond(Priced):
    price: float
    quote: Quote = dataclasses.field(default=Quote(1))

    def __post_init__(self):
        self.cents = 100 * self.price


@dataclasses.dataclass
class CachedHash:
    name: str

    def __hash__(self):
        return vars(self).setdefault("_hash", hash(self.name))


class Curve:
    @functools.cached_property
    def top(self):
        return 1


class InheritsItsCache(Curve):
    pass


class FillsItself(dict):
    def __missing__(self, key):
        return self.setdefault(key, 0)


class Days(pd.arrays.DatetimeArray):
    pass


class Lots(pd.arrays.IntegerArray):
    pass


class Frame(pd.DataFrame):
    pass


def with_attribute(target, value):
    target.currency = value
    return target


def with_attrs(**attrs):
    frame = pd.DataFrame({"a": [1]})
    frame.attrs.update(attrs)
    return frame


def days(**options):
    return pd.date_range("2024-01-01", periods=3, **options)


TRUSTED = {
    "named tuple": lambda: Tick(np.ones(3)),
    "dtypes": lambda: pd.DataFrame({"a": days(tz="UTC"), "b": pd.Categorical(list("abc"))}).dtypes,
    "importable code": lambda: [Curve, days, len, np.float64],
}

HIDING_PLACES = {
    "named tuple": Tick,
    "deque": lambda it: collections.deque([it]),
    "ordered dict": lambda it: collections.OrderedDict(a=it),
    "key of a counter": lambda it: collections.Counter([it]),
    "array": lambda it: np.array([it]),
    "record": lambda it: np.array([(1, it)], "i1,O")[0],
    "masked array": lambda it: np.ma.array([it]),
    "fill value": lambda it: np.ma.array([None], fill_value=it),
    "metadata": lambda it: np.ones(1, np.dtype("f8", metadata={"unit": it})),
    "column": lambda it: pd.DataFrame({"a": [it]}),
    "index": lambda it: pd.Series([1], [it]),
    "level": lambda it: pd.MultiIndex(levels=[[it]], codes=[[0]]),
    "name": lambda it: pd.Series([1], name=it),
    "attrs": lambda it: with_attrs(curve=it),
    "categories": lambda it: pd.Categorical([it]),
    "sparse": lambda it: pd.arrays.SparseArray([it]),
    "built-in method": lambda it: [it].append,
}

DOUBTED = {
    "frozen dataclass": lambda: Quote(np.ones(3)),
    "protocol and default": lambda: Bond(1.0),
    "named tuple with attributes": lambda: OpenTick(1),
    "cached hash": lambda: CachedHash("a"),
    "inherited cache": InheritsItsCache,
    "missing keys": FillsItself,
    "defaultdict": lambda: collections.defaultdict(list),
    "subclass of a frame": Frame,
    "subclass of an array": lambda: Days._from_sequence(days()),
    "closure": lambda: lambda: 1,
}


def opaque_type(value):
    return dump_result(value).opaque_type


@pytest.mark.parametrize("kind", TRUSTED)
def test_value_that_reading_cannot_change_is_trusted(kind):
    assert opaque_type(TRUSTED[kind]()) is None


@pytest.mark.parametrize("kind", DOUBTED)
def test_value_that_reading_may_change_is_doubted(kind):
    assert opaque_type(DOUBTED[kind]()) is not None


@pytest.mark.parametrize("place", HIDING_PLACES)
def test_an_untrusted_object_is_found_inside_a_trusted_one(place):
    assert opaque_type(HIDING_PLACES[place](Tick(1))) is None
    assert opaque_type(HIDING_PLACES[place](Curve())) == "test_trust.Curve"


NEAR_MISSES = {
    "days": lambda: [
        *(days(), days(freq="B"), days(unit="s"), days(name="a"), days() + pd.Timedelta(1, "s")),
        *(pd.DatetimeIndex(days().to_numpy()), days(tz="UTC"), days(tz="Europe/London"), days() - days()[0]),
    ],
    "periods": lambda: [pd.PeriodIndex.from_ordinals([at], freq=unit) for at in (1, 2) for unit in "DM"],
    "intervals": lambda: [
        pd.arrays.IntervalArray.from_arrays([left], [right], closed)
        for left in (0, 1, 1.0)
        for right in (2, 3)
        for closed in ("left", "right")
    ],
    "categories": lambda: [pd.Categorical([it], list(names)) for it in "ab" for names in ("ab", "ba")],
    "sparse": lambda: [
        pd.arrays.SparseArray(values, fill_value=fill, kind=kind)
        for values in ([0, 1], [1, 0], [0, 1, 0], [0, 2])
        for fill in (0, 9)
        for kind in ("integer", "block")
    ],
    "strings": lambda: [
        pd.array([text], pd.StringDtype(storage, missing))
        for text in ("", "a", None)
        for storage in ("python", "pyarrow")
        for missing in (pd.NA, np.nan)
    ],
    "metadata": lambda: [
        wrap(np.ones(1, np.dtype(kind, metadata={"unit": unit})))
        for wrap in (lambda it: pd.Series(it).to_frame(), pd.Series, np.ma.array)
        for kind in ("f8", "i1")
        for unit in ("USD", "EUR")
    ],
    "fill values": lambda: [np.ma.array([1], "f4", fill_value=fill) for fill in (None, 0, 1e19)],
    "attributes of a subclass": lambda: [
        with_attribute(make(), unit)
        for make in (lambda: Days._from_sequence(days()), lambda: Lots(np.ones(1, int), np.zeros(1, bool)))
        for unit in ("USD", "EUR")
    ],
}


@pytest.mark.parametrize("kind", NEAR_MISSES)
def test_a_form_leaves_out_nothing_that_a_reader_can_see(kind):
    values = NEAR_MISSES[kind]()
    assert len({digest(value) for value in values}) == len(values)


@pytest.mark.parametrize(
    "kind", ["?", "i1", "u8", "f2", "f4", "g", "c8", "M8[D]", "m8[s]", "O", "U1", "S1", "U9", "i1,U1"]
)
def test_reading_a_masked_arrays_default_fill_value_does_not_move_its_digest(kind):
    array = np.ma.array(np.zeros(2, kind), mask=[False, True])
    before = digest(array)
    assert array.fill_value is not None and digest(array) == before


def catch():
    with pytest.raises(ZeroDivisionError):
        tenure.get(tenure.remote(lambda: 1 / 0).remote())


def children():
    return [echo.remote(number) for number in range(3)]


def calls_with_handles():
    """The package hashes them and reads their ids, to pickle them and to notice changes."""
    handles = {"a": tenure.put(1)}
    child = tenure.remote(lambda more: tenure.get([handles["a"], *more]))
    return tenure.get([child.remote(children()) for _ in range(2)]), handles["a"] in children()


SAFE_USES = {
    "nothing": lambda: print("text"),
    "submit, put and get": calls_with_handles,
    "full wait": lambda: tenure.wait(children(), num_returns=3),
}

OTHER_USES = {
    "wait for one": lambda: tenure.wait(children()),
    "wait with a timeout": lambda: tenure.wait(children(), num_returns=3, timeout=60),
    "get with a timeout": lambda: tenure.get(children(), timeout=60),
    "error": catch,
    "as_completed": lambda: list(tenure.as_completed(children())),
    "future": lambda: concurrent.futures.wait([it.future() for it in children()]),
    "cancel": lambda: tenure.cancel(echo.remote(1)),
    "node id": lambda: tenure.get_runtime_context().get_node_id(),
    "task id": lambda: tenure.get_runtime_context().get_task_id(),
    "nodes": tenure.nodes,
    "hex": lambda: tenure.put(1).hex(),
    "repr": lambda: repr(tenure.put(1)),
    "set of handles": lambda: set(children()),
    "sorted handles": lambda: sorted(children()),
    "pickled handle": lambda: pickle.dumps(tenure.put(1)),
    "unverified child": lambda: tenure.get(echo.options(verify=False).remote(1)),
    "child with a time limit": lambda: tenure.get(echo.options(timeout=60).remote(1)),
}


def runs_after_a_loss(cluster, trace, earlier, make) -> int:
    """How often `make` has run once its node is lost. Its worker has run `earlier` in another task."""

    @tenure.remote(**ON_MODEL)
    def task(is_earlier):
        if is_earlier:
            earlier()
            return os.getpid()
        trace.note("make")
        return make(), np.zeros(20_000)

    first = cluster.start_model(cpus=1)
    pid = get(task.remote(True))
    handles = []
    while pid not in [note.pid for note in trace.notes("make")]:  # Its children may have had other workers.
        handles.append(task.remote(False))
        assert len(handles) < 50 and get(tenure.remote(**ON_MODEL)(len).remote(handles[-1])) == 2
    cluster.replace_model(first)
    assert len(get(handles[-1])) == 2
    return trace.count("make") - len(handles) + 1


@pytest.mark.parametrize("use", SAFE_USES | OTHER_USES)
def test_only_safe_uses_of_the_runtime_leave_a_workers_later_results_on_lineage(cluster, trace, use):
    earlier = (SAFE_USES | OTHER_USES)[use]
    assert runs_after_a_loss(cluster, trace, earlier, int) == (2 if use in SAFE_USES else 1)


def test_a_path_in_the_nodes_code_folder_is_kept_though_it_is_pickled_in_parts(cluster, trace):
    assert runs_after_a_loss(cluster, trace, int, lambda: pathlib.Path(os.environ["TENURE_CODE_FOLDER"])) == 1
