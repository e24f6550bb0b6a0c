"""A rebuild is checked by its digest, so equal values must share one, and different values must not."""

import collections
import gc
import os
import subprocess
import sys
import weakref

import numpy as np
import pytest

import tenure
from support import corpus
from support.clusters import ON_MODEL
from support.tasks import get
from tenure._native import digest
from tenure._script_globals.arguments import dump_result
from tenure.exceptions import NondeterministicTaskError

# Prints the digests of values that are equal in every process, although they pickle differently.
VALUES = """
import abc, dataclasses, enum, pickle, sys, typing
import numpy as np, pandas as pd, pyarrow as pa
from tenure._native import digest

@dataclasses.dataclass(frozen=True)
class Trade:
    desk: str
    tags: frozenset

class Side(enum.Enum):
    BUY = 1

class Book(abc.ABC, typing.Generic[typing.TypeVar("T")]):
    def __init__(self, names):
        self.children = {Position(self, name) for name in names}

class Position:
    def __init__(self, book, name):
        self.book, self.name = book, name

def pricer(rate):
    return lambda amount: np.float64(amount * rate)

names = [f"desk {number}" for number in range(2500)]
if sys.argv[1] == "second":
    import numpy.polynomial
    names = [sys.intern(name) for name in names]
    pickle.dumps(Trade("", frozenset()))  # This leaves a cache in the class.
columns = {"desk": names, "risk": np.arange(2500.0), "limit": [None, 1] * 1250}
values = {
    "set": set(names),
    "frozenset": frozenset([None, *names]),
    "dict": dict.fromkeys(names, set(names[:9])),
    "dataclass": [Trade(name, frozenset(names[:9])) for name in names[:3]],
    "enum": Side.BUY,
    "cycles": Book(names[:50]),
    "closure": pricer(0.5),
    "frame": pd.DataFrame(columns).assign(day=pd.Timestamp("2024-01-01")),
    "grouped": pd.DataFrame(columns).astype({"desk": "category"}).groupby("limit").risk.sum(),
    "table": pa.table(columns),
}
for name, value in values.items():
    print(name, digest(value))
"""


def digests_in_a_new_process(role: str, hash_seed: int) -> list[str]:
    environment = os.environ | {"PYTHONHASHSEED": str(hash_seed)}
    return subprocess.check_output(
        [sys.executable, "-c", VALUES, role], env=environment, text=True
    ).splitlines()


def test_equal_values_have_one_digest_in_every_process():
    assert digests_in_a_new_process("first", 1) == digests_in_a_new_process("second", 2)


@pytest.mark.parametrize(
    "make",
    [lambda: "".join("desk"), lambda: [1, [2]], lambda: {"a": {1, 2}}, lambda: np.arange(100_000)],
    ids=["str", "list", "dict", "array"],
)
def test_it_does_not_matter_whether_equal_objects_are_one_or_two(make):
    shared = make()
    assert digest([shared, shared]) == digest([make(), make()])


def test_it_does_not_matter_whether_an_array_is_writable():
    frozen = np.arange(10)
    frozen.flags.writeable = False
    assert (digest(frozen), digest([frozen])) == (digest(np.arange(10)), digest([np.arange(10)]))


class Point:
    def __init__(self, x):
        self.x = x


def test_different_values_have_different_digests():
    def scale(factor):
        return lambda x: x * factor

    looped: list = []
    looped.append(looped)
    values = [
        *(None, True, 1, 1.0, 2**70, "1", b"1", bytearray(b"1"), looped),
        *([], (), {}, set(), frozenset(), [[]], [1, 2], [2, 1], (1, 2), {1, 2}, {1, 3}, [[1], 2], [1, [2]]),
        *({1: 2}, {2: 1}, {1: 2, 3: 4}, {1: 4, 3: 2}),
        *(collections.OrderedDict(a=1, b=2), collections.OrderedDict(b=2, a=1)),
        *(np.zeros(4), np.ones(4), np.zeros((2, 2)), np.zeros(4, int), [np.zeros(4)], [np.ones(4)]),
        *(Point(1), Point(2), scale(1), scale(2), type("A", (), {})(), type("B", (), {})()),
    ]
    assert len({digest(value) for value in values}) == len(values)


@pytest.mark.parametrize("name", corpus.SAME)
def test_layout_is_no_part_of_a_value(name):
    first, second = corpus.SAME[name]()
    assert digest(first) == digest(second)


@pytest.mark.parametrize("name", corpus.NEAR_MISSES)
def test_values_that_differ_slightly_have_different_digests(name):
    values = corpus.NEAR_MISSES[name]()
    assert len({digest(value) for value in values}) == len(values)


def test_a_digest_keeps_no_class_alive():
    """A class that a task defined may hold handles and views."""
    instance = type("Model", (), {})()
    digest([instance, np.ones(3, "g")])
    cls = weakref.ref(type(instance))
    del instance
    gc.collect()
    assert cls() is None


def unlike_processes(number: int) -> dict[str, str]:
    """An environment in which sets are ordered, fresh memory is filled and work is split in its own way."""
    return {
        "PYTHONHASHSEED": str(number),
        "MALLOC_PERTURB_": str(17 * number),
        "ARROW_DEFAULT_MEMORY_POOL": "system",
        "POLARS_MAX_THREADS": str(1 + number),
        "OMP_NUM_THREADS": "1",  # A parallel sum of floats really does vary.
    }


CORPUS_DIGESTS = """
    from support import corpus
    from tenure._native import digest

    # The order differs between processes, and so does what libraries have cached by then.
    for name in sorted(corpus.VALUES, key=hash):
        print(digest(corpus.make(name)), name)
"""


def test_the_corpus_has_the_same_digests_under_two_hash_seeds(script):
    """A node fixes its workers' hash seed, so this needs processes of its own."""
    programs = [script(CORPUS_DIGESTS, **unlike_processes(number)) for number in (1, 2)]
    first, second = (set(program.succeed(120).splitlines()) for program in programs)
    assert first == second
    assert len({line.split()[0] for line in first}) == len(corpus.VALUES)


def outcome(handle) -> str:
    try:
        get(handle)
    except NondeterministicTaskError as error:
        return str(error)
    return "read"


@pytest.mark.parametrize("library", corpus.LIBRARIES)
def test_the_corpus_is_rebuilt_on_another_node(cluster, trace, library):
    @tenure.remote(**ON_MODEL)
    def make(name):
        trace.note(name)
        return corpus.make(name), np.zeros(20_000)  # Large enough to stay on its node.

    def digests(names):
        take = tenure.remote(**ON_MODEL)(lambda name: digest(corpus.make(name)))
        return {name: get(take.remote(name)) for name in names if name in corpus.KEPT}

    os.environ.update(unlike_processes(1))
    first = cluster.start_model()
    names = [name for name in corpus.VALUES if name.startswith(library)]
    is_trusted = tenure.remote(**ON_MODEL)(lambda name: dump_result(corpus.make(name)).opaque_type is None)
    doubted = {name for name in names if not get(is_trusted.remote(name))}
    assert doubted == (corpus.KEPT | corpus.INSTANCES).intersection(names)
    # The corpus loads Polars and scikit-learn, so by default all that its worker makes would be kept.
    handles = {name: make.options(keep=None if name in corpus.KEPT else False).remote(name) for name in names}
    get([tenure.remote(**ON_MODEL)(len).remote(handle) for handle in handles.values()])
    first_digests = digests(handles)
    os.environ.update(unlike_processes(2))
    cluster.replace_model(first)
    assert {name: outcome(handles[name]) for name in reversed(handles)} == dict.fromkeys(handles, "read")
    assert {name: trace.count(name) for name in handles} == {
        it: 1 if it in corpus.KEPT else 2 for it in handles
    }
    assert digests(reversed(handles)) == first_digests  # For when a kept copy is lost too.


def outcome_of_a_rebuild(cluster, make, keep=False) -> str:
    """`make` is told whether it is on the first node."""
    first = cluster.start_model()
    name = first.name
    task = tenure.remote(**ON_MODEL)(lambda: (make(os.environ["ACCEPTANCE_NODE"] == name), np.zeros(20_000)))
    handle = task.options(keep=keep).remote()
    get(tenure.remote(**ON_MODEL)(len).remote(handle))
    cluster.replace_model(first)
    return outcome(handle)


def test_a_dict_that_is_rebuilt_in_another_order_is_refused(cluster):
    error = outcome_of_a_rebuild(cluster, lambda is_first: dict.fromkeys("ab" if is_first else "ba"))
    assert "order of its dicts" in error


def test_a_frame_that_is_rebuilt_with_other_data_is_not_called_incomparable(cluster):
    error = outcome_of_a_rebuild(cluster, lambda is_first: corpus.make("pandas: frame", int(is_first)))
    assert "seed" in error


class Solver:
    """Stands for a native object that saves its address along with its data."""

    def __getstate__(self):
        return {"address": (os.getpid(), id(self))}


def test_a_type_that_cannot_be_compared_outlives_its_node(cluster):
    assert outcome_of_a_rebuild(cluster, lambda _: {"solver": Solver()}, keep=None) == "read"


def test_the_error_names_a_type_that_cannot_be_compared(cluster):
    error = outcome_of_a_rebuild(cluster, lambda is_first: {"solver": None if is_first else Solver()})
    assert "test_digests.Solver, which cannot be compared" in error
    assert "seed" not in error


class Unloadable:
    def __reduce__(self):
        return int, ("not a number",)


def test_a_value_whose_canonical_form_fails_is_still_stored(local):
    handle = tenure.remote(lambda: (np.ones(3, "g"), Unloadable())).remote()
    with pytest.raises(ValueError, match="not a number") as raised:
        get(handle)
    assert not isinstance(raised.value, tenure.exceptions.TaskError)


MAKERS = """
    import collections
    import numpy as np

    def defaultdict_of_lambda(rng):
        return collections.defaultdict(lambda: 0.0, enumerate(rng.random(500).tolist()))

    def closure(rng):
        knots = np.sort(rng.random(1000))
        return lambda t: np.interp(t, knots, knots)

    class Party:
        def __init__(self, name): self.name, self.peers = name, set()

    def objects_in_sets(rng):
        parties = [Party(i) for i in range(30)]
        for party in parties:
            party.peers.update(parties[i] for i in rng.integers(0, 30, 3))
        return parties

    def polars_group_by(rng):
        import polars as pl
        desks = [f"desk-number-{i}" for i in rng.integers(0, 60, 5000)]
        trades = pl.DataFrame({"desk": desks, "notional": rng.integers(0, 1000, 5000)})
        return trades.group_by("desk").agg(pl.col("notional").sum()).sort("desk")

    def pandas_nullable_quantile(rng):
        import pandas as pd
        marks = pd.Series([i if i % 3 else None for i in range(1000)], dtype="Int64")
        return marks.groupby(rng.integers(0, 500, 1000)).quantile()

    def scipy_distribution(rng):
        import scipy.stats
        return scipy.stats.norm(rng.random(), 1.0)

    def scipy_spline(rng):
        import scipy.interpolate
        return scipy.interpolate.UnivariateSpline(np.arange(1001), rng.normal(size=1001))

    def scipy_kd_tree(rng):
        import scipy.spatial
        return scipy.spatial.KDTree(rng.normal(size=(1001, 4)))

    def make(name, seed):
        # The array makes the result large enough to stay on the node that made it.
        return globals()[name](np.random.default_rng(seed)), np.zeros(100_000)
    """
KINDS = [line.split()[1].removesuffix("(rng):") for line in MAKERS.splitlines() if line.endswith("(rng):")]


@pytest.mark.parametrize("kind", KINDS)
def test_deterministic_result_is_readable_after_its_node_dies(site, kind):
    """The digest must not see what is no part of the value: a node's own paths, addresses, unused bytes,
    or a library's global random state."""
    site.write("home/job/makers.py", MAKERS)
    (first,) = site.add_nodes()
    driver = site.start(f"""
        import makers
        refs = [tenure.remote(makers.make).remote("{kind}", seed) for seed in range(10)]
        report([run(len, ref, timeout=60) for ref in refs])  # once read, a value may not change
        pause()
        report([outcome(lambda: len(tenure.get(ref, timeout=60))) for ref in reversed(refs)])
        """)
    assert driver.read() == [2] * 10, driver.output()
    first.kill()
    site.add_nodes()
    driver.go_on()
    assert driver.read() == [2] * 10, driver.output()[:500]


def test_tables_still_find_none_once_its_hash_is_fixed(script):
    """A node's `sitecustomize` may have made any of these before its fork server begins."""
    program = script("""
        import collections, functools, typing
        from tenure._interpreter import none_hash as _none_hash

        def keys(): return [None, *((number, None) for number in range(99)), frozenset([frozenset([None])])]
        def is_missing(value): return value in {None, ""}
        kinds = set, frozenset, dict.fromkeys, collections.OrderedDict.fromkeys, collections.Counter
        tables, cached = [kind(keys()) for kind in kinds], functools.lru_cache(50)(repr)
        list(map(cached, keys()))

        _none_hash.fix()
        assert hash(None) == 0xFCA86420 and is_missing(None) and typing.Optional[int] == int | None
        assert all(key in table for table in tables for key in keys())
        assert list(tables[2]) == list(tables[3]) == keys()
        assert list(map(cached, keys() * 2)) == list(map(repr, keys() * 2))
        """)
    program.succeed(60)


def test_a_polars_column_that_is_named_like_a_pattern_has_one_digest():
    frame = corpus.pl.DataFrame({"^a.*$": [1, None, 3], "ab": [1, 2, 3]})
    in_chunks = corpus.pl.concat([frame[:1], frame[1:]], rechunk=False)
    assert digest(frame) == digest(in_chunks) != digest(frame.reverse())


def test_unions_of_arrow_that_differ_by_a_nanosecond_have_other_digests():
    pa = pytest.importorskip("pyarrow")

    def union(time_ns):
        return pa.UnionArray.from_sparse(pa.array([0], pa.int8()), [pa.array([time_ns], pa.time64("ns"))])

    assert digest(union(1)) == digest(union(1)) != digest(union(2))
