"""Generated values go through each shortcut, on both sides of its threshold, and must be as without it."""

import collections
import itertools
import json
import pickle
import sys

import numpy as np
import pandas as pd
import pytest

from tenure import _native
from tenure._script_globals import arguments
from tenure._values import outlines, pickling

pytestmark = pytest.mark.by_version

BASES = {
    "object": object,
    "tuple": tuple,
    "row": collections.namedtuple("Row", "only"),
    "list": list,
    "frozenset": frozenset,
}
LAYOUTS = {"dict": {}, "no slots": {"__slots__": ()}, "slots": {"__slots__": ("rate",)}}
HOOKS = "__new__", "__setstate__", "__setattr__", "__getstate__", "__getnewargs__"

steps = []


class Leaf:
    def __reduce__(self):
        return note, ("leaf",)


def note(step):
    steps.append(step)


def generated_class(base, layout, hooks):
    methods = {
        "__new__": lambda cls, *args: note("new") or base.__new__(cls, *args[: base is not object]),
        "__setstate__": lambda self, state: note(("state", state)),
        "__setattr__": lambda self, name, value: note(name) or object.__setattr__(self, name, value),
        "__getstate__": lambda self: object.__getstate__(self),
        "__getnewargs__": lambda self: ("ab",)[: base is not object],
    }
    return type("Generated", (base,), {"__module__": __name__, **layout, **{it: methods[it] for it in hooks}})


def loading(load):
    steps.clear()
    *instances, _ = load()
    items = [sorted(it) if isinstance(it, tuple | list | frozenset) else None for it in instances]
    return items, [object.__getstate__(it) for it in instances], steps.copy()


@pytest.mark.parametrize(
    ("base", "layout"),
    [it for it in itertools.product(BASES, LAYOUTS) if it not in [("tuple", "slots"), ("row", "slots")]],
)
def test_instances_load_with_the_parts_and_in_the_order_that_pickle_gives(base, layout, monkeypatch):
    for hooks in (it for count in range(3) for it in itertools.combinations(HOOKS, count)):
        cls = generated_class(BASES[base], LAYOUTS[layout], hooks)
        monkeypatch.setattr(sys.modules[__name__], "Generated", cls, raising=False)
        for count in 1, 31, 33, 100:
            value = [cls() if base == "object" else cls([f"desk{it}"]) for it in range(count)]
            for number, it in enumerate(value if layout != "no slots" else ()):
                it.rate = number
            value.append(Leaf())
            plain, quick = pickle.dumps(value, 5), outlines.dump(value, pickling.ValuePickler)
            expected = loading(lambda plain=plain: pickle.loads(plain))
            assert loading(lambda quick=quick: _native.unpickle(*quick)) == expected, (hooks, count)


@pytest.mark.parametrize("dtype", ["float64", "object", "str", "Int64", "category", "datetime64[s, UTC]"])
def test_two_columns_with_one_array_arrive_apart(dtype):
    frame = pd.DataFrame({"now": pd.Series([1, 2]).astype(dtype)})
    frame["before"] = frame["now"]
    data, buffers, handles = arguments.dump(frame)
    copy = _native.unpickle(data, [bytearray(it) for it in buffers], handles)
    copy.loc[0, "now"] = copy.loc[1, "now"]
    assert copy["before"].tolist() == frame["before"].tolist()


MAP = """
    import array, collections, json, random, threading, types
    import numpy as np, pandas as pd, polars as pl, pyarrow as pa
    import tenure

    tenure.init(num_cpus=1, object_store_memory=256 << 20)
    SIZES = None, 1, 3, 100
"""


def test_map_takes_the_items_that_the_built_in_takes(script):
    source = """
    class Short(list):
        __len__ = lambda self: 2

    grid = np.arange(60.0).reshape(10, 6)
    wide = {f"stock{it}": [1, 2] for it in range(7)}
    ITERABLES = {
        "range": range(3, 30, 4), "text": "abcdefg", "dict": wide, "deque": collections.deque(range(7)),
        "array": array.array("i", range(7)), "short": Short(range(7)), "series": pd.Series(range(7))[::-1],
        "pandas": pd.DataFrame(wide), "polars": pl.DataFrame(wide), "arrow": pa.table(wide),
        "dense": grid, "fortran": np.asfortranarray(grid), "strided": grid[::-1, ::2], "column": grid[:, 1],
        "broadcast": np.broadcast_to(grid[0], (7, 6)), "dates": grid.astype("M8[D]")[:, ::2],
        "windows": np.lib.stride_tricks.sliding_window_view(grid[:, 0], 3), "masked": np.ma.masked_less(grid, 9),
        "objects": grid.astype(object), "records": np.array([(it, "a") for it in range(7)], "i8,O"),
        "handles": np.array([tenure.put(it) if it % 3 else it for it in range(1, 8)]),
    }

    def described(item):
        return [str(item), item.strides if type(item) is np.ndarray else None]

    def plain(item):
        return tenure.get(item) if type(item) is tenure.ObjectRef else item.copy() if type(item) is np.ndarray else item

    task = tenure.remote(described)
    print(json.dumps([
        (name, size) for name, items in ITERABLES.items() for size in SIZES
        if tenure.get(task.map(items, chunksize=size)) != [described(plain(it)) for it in items]
    ]))
    """
    assert json.loads(script(MAP + source).succeed(120)) == []


def test_no_item_sees_a_change_that_a_fixed_arguments_pickle_hides(script):
    source = """
    class BySeed:
        def __init__(self):
            self.__setstate__(1)

        def __getstate__(self):
            return 1

        def __setstate__(self, seed):
            self.count, self.seen, self.table = 0, [], np.zeros(1)
            self.generator, self.numpys = random.Random(seed), np.random.default_rng(seed)

    class Slotted:
        __slots__ = "count", "seen", "table", "generator", "numpys", "lock"
        __init__ = lambda self: BySeed.__setstate__(self, 1)
        __reduce__ = lambda self: (Slotted, ())

    def count(it):
        it.count += 1
        return it.count

    CHANGES = {
        "assignment": count,
        "list": lambda it: it.seen.append(1) or len(it.seen),
        "array": lambda it: float(np.add(it.table, 1, out=it.table)[0]),
        "generator": lambda it: it.generator.random(),
        "NumPy's generator": lambda it: it.numpys.random(),
        "lock": lambda it: setattr(it, "lock", threading.Lock()) or count(it),
    }
    HOLDERS = {
        "itself": (lambda it: it, lambda it: it),
        "dict": (lambda it: {1: [it]}, lambda it: it[1][0]),
        "closure": (lambda it: lambda: it, lambda it: it()),
        "library's": (lambda it: collections.UserList([it]), lambda it: it[0]),
        "array": (lambda it: np.array([it]), lambda it: it[0]),
        "frame": (lambda it: pd.DataFrame({"a": [it]}), lambda it: it.a[0]),
    }
    task = tenure.remote(lambda _, fixed, change, holder: CHANGES[change](HOLDERS[holder][1](fixed)))
    print(json.dumps([
        (kind.__name__, change, holder) for kind in (BySeed, Slotted) for change in CHANGES for holder in HOLDERS
        if len(set(tenure.get(
            task.map(range(3), fixed=HOLDERS[holder][0](kind()), change=change, holder=holder, chunksize=3)
        ))) > 1
    ]))
    """
    assert json.loads(script(MAP + source).succeed(120)) == []


@pytest.mark.parametrize(
    ("cells", "outcome"),
    [
        ("np.zeros(4)", "refused"),
        ("[0] * 4", "refused"),
        ("pd.Series(np.zeros(4))", "refused"),
        ("None", "4.0"),
    ],
)
def test_dask_stores_only_into_a_target_that_outlives_its_copy(script, tmp_path, cells, outcome):
    np.zeros(4).tofile(file := tmp_path / "cells")
    source = f"""
    import dask.array, tenure.dask

    class Target:
        def __init__(self, cells):
            self.cells = cells

        def __setitem__(self, index, values):
            if self.cells is None:
                self.cells = np.memmap({str(file)!r}, "f8")
            self.cells[index[0]] = values
            self.count = getattr(self, "count", 0) + 1

    try:
        dask.array.store(dask.array.ones(4, chunks=2), Target({cells}), lock=False, scheduler=tenure.dask.get)
        print(np.fromfile({str(file)!r}).sum())
    except ValueError as error:
        assert "only a copy" in str(error)
        print("refused")
    """
    assert script(MAP + source).succeed(120).strip() == outcome


def test_slices_in_an_items_value_stay_together_whatever_the_parts(script):
    source = """
    def make(_):
        return (weights := np.zeros((3, 4))), weights[:, 0]

    def use(model):
        model[1][:] = 1
        return model[0].sum()

    made = [tenure.remote(make).map(range(3), chunksize=it) for it in (1, 3)]
    print(json.dumps([tenure.get(tenure.remote(use).map(it)) for it in made]))
    """
    assert json.loads(script(MAP + source).succeed(120)) == [[3, 3, 3]] * 2
