"""What the digests of a job's modules count as a difference, without a cluster."""

import gc
import itertools
import os
import pickle
import sys
import textwrap
import types
import warnings
import weakref

import pytest

from tenure import _native
from tenure._inspection import digests
from tenure._inspection.digests import contents, slow_checks

pytestmark = pytest.mark.by_version

NAMES = ("first", "second")


class Process:
    """The modules `first` and `second`, as one process has imported them."""

    def __init__(self, sources, root, **declared):
        self.scope = digests.Scope(
            NAMES.__contains__, (root,), **{k: frozenset(v) for k, v in declared.items()}
        )
        self.modules, self.reader = {}, digests.Reader()
        for name, source in zip(NAMES, sources, strict=False):
            module = self.modules[name] = sys.modules[name] = types.ModuleType(name)
            module.__file__ = f"{root}/{name}.py"
            exec(compile(textwrap.dedent(source), module.__file__, "exec"), vars(module))

    def run(self, code):
        exec(code, dict(self.modules))

    def read(self):
        return self.reader.read(self.modules, self.scope)


@pytest.fixture(autouse=True)
def forget_modules(monkeypatch):
    monkeypatch.setattr(digests.caches, "is_in_a_worker", False)
    yield
    for name in NAMES:
        sys.modules.pop(name, None)


def compare(*sources, change="", task="", **declared):
    """The differences between a caller that has made the change and a worker that has run the task."""
    caller = Process(sources, "/home/job", **declared)
    caller.read(), caller.read()  # The first reading may itself add attributes.
    assert not caller.reader.has_changed()
    caller.run(change)
    was_seen, sent = caller.reader.has_changed(), pickle.loads(pickle.dumps(caller.read()))
    worker = Process(sources, "/cache/1f3a", **declared)
    found = digests.differences(sent, worker.read())
    worker.run(task)
    found += worker.reader.cache_differences(sent)
    assert was_seen or not change or not found, "The check at each call has missed the change."
    return {it.name: it.how for it in found}


EQUAL = {
    "a class that cannot be hashed": "class M(type): __eq__ = lambda *_: 1 / 0\nclass A(metaclass=M): pass\nX = [A(), A]",
    "bins": "import pandas; X = pandas.cut(pandas.Series([1, 5]), [0, 2, 9])",
    "SQL": """
        import sqlalchemy as s, sqlalchemy.orm as o
        class Base(o.DeclarativeBase): pass
        class Trade(Base):
            __tablename__ = "trades"
            id: o.Mapped[int] = o.mapped_column(primary_key=True, server_default=s.text("1"))
        X = s.text("select :a"), o.sessionmaker(s.create_engine("sqlite://"))
        """,
    "star imports": "from QuantLib import *\nfrom numpy import *\nfrom typing import *\nfrom scipy.special import *",
    "a sentinel": "from unittest import mock; X = mock.DEFAULT",
    "a class with no module": """X = eval("type('Link', (), {})()", {})""",
    "decorators with ids": "import dask, joblib\n@dask.delayed\ndef f(): pass\n@joblib.Memory(None).cache\ndef g(): pass",
    "native helpers": "import ctypes, json, struct; X = json.JSONDecoder(), struct.Struct('i'), ctypes.CDLL(None).abs",
    "paths under the root": "import pathlib; X = __file__, pathlib.Path(__file__).parent / 'data', {__file__}",
    "locks and loggers": "import logging, sys, threading\nX = threading.RLock(), logging.getLogger('a'), sys.stdout",
    "global generators": "import numpy, random; X = random.gauss, numpy.random.normal",
    "a long chain": "X = None\nfor n in range(20_000): X = (n, X) if n % 500 else [X]",
    "typing": "import typing as t; T = t.TypeVar('T'); X = t.Optional[list[T]], int | None, t.Literal[1]",
    "a dataclass": "import dataclasses as d\n@d.dataclass(slots=True)\nclass X: a: list = d.field(default_factory=list)",
    "attrs": "import attrs\n@attrs.frozen\nclass X: a: int = 1",
    "padding": "import numpy; X = numpy.empty(9, numpy.dtype('u1,f8', align=True)); X[:] = 1",
    "frames": "import pandas as p\nX = p.DataFrame({'a': p.Categorical(['x']), 'b': [p.NA], 'c': ['s']},"
    " p.date_range('2024', periods=1, tz='UTC')), p.NaT, p.offsets.BDay(2)",
    "a fitted model": "from sklearn.linear_model import Ridge; X = Ridge().fit([[0], [1]], [0, 1])",
    "a set of weak references": "import weakref\nclass A: pass\nALL = [A(), A(), A()]; X = weakref.WeakSet(ALL)",
}


@pytest.mark.parametrize("source", EQUAL.values(), ids=EQUAL)
def test_two_fresh_imports_agree(source):
    assert compare(source) == {}


READS = {
    "a copy of an inherited field": (
        "import dataclasses as d\n@d.dataclass\nclass A: a: int = 1\n@d.dataclass\nclass B(A): pass",
        "import copy; f = first.B.__dataclass_fields__; f['a'] = copy.copy(f['a'])",
    ),
    "a sparse sum": (
        "import scipy.sparse as s; X = s.csr_matrix([[1, 0], [0, 2]])",
        "first.X.sum(), first.X.has_sorted_indices",
    ),
    "another layout": (
        "import numpy; X = numpy.arange(600_000.0).reshape(2, 3, -1)",
        "first.X = first.numpy.asfortranarray(first.X)",
    ),
    "a combination of flags": (
        "import enum\nX = enum.Flag('X', 'A B')",
        "~(first.X.A | first.X.B), ~first.X.A",
    ),
    "a dispatch": ("import functools\n@functools.singledispatch\ndef f(it): pass", "first.f(1)"),
    "a pickle": ("class A: pass\nX = A()", "import pickle; pickle.dumps(first.X)"),
    "a frame's blocks": (
        "import pandas; X = pandas.DataFrame({'a': [1.0]}); X['b'] = 2.0",
        "first.X = first.X.copy()",
    ),
    "a change that is undone": ("X = {'a': [1]}", "first.X['a'].append(2); first.X['a'].pop()"),
}


@pytest.mark.parametrize(("source", "change"), READS.values(), ids=READS)
def test_what_leaves_a_value_as_it_was_is_no_difference(source, change):
    assert compare(source, change=change) == {}


CHANGES = {
    "QuantLib's date": (
        "import QuantLib as q; X = q.Date(1, 1, 2024), q.Date()",
        "first.X = first.X[0] + 1, first.X[1]",
        "X",
    ),
    "QuantLib's period": ("import QuantLib as q; X = q.Period('1M')", "first.X = first.q.Period('1Y')", "X"),
    "a day counter": ("import QuantLib as q; X = q.Actual360()", "first.X = first.q.Actual360(True)", "X"),
    "a parted window": (
        "import numpy as n; X = n.zeros(4); Y = n.lib.stride_tricks.sliding_window_view(X, 2)",
        "first.Y = first.Y.copy()",
        "Y",
    ),
    "a statement": (
        "import sqlalchemy as s; X = s.text('select 1')",
        "first.X = first.s.text('select 2')",
        "X",
    ),
    "a parted view of a subclass": (
        "import numpy\nclass C(numpy.ndarray): pass\nX = numpy.zeros(4).view(C); Y = X[1:]",
        "first.Y = first.Y.copy()",
        "Y",
    ),
    "a mock's result": (
        "from unittest import mock; X = mock.Mock(return_value=1)",
        "first.X.return_value = 2",
        "X",
    ),
    "a calendar": (
        "import numpy as n; X = n.busdaycalendar()",
        "first.X = first.n.busdaycalendar('1111110')",
        "X",
    ),
    "a hash": ("import hashlib; X = hashlib.sha1()", "first.X.update(b'a')", "X"),
    "a class attribute": ("class A:\n class B: rate = 1", "first.A.B.rate = 2", "A.B.rate"),
    "a default": ("def f(rate=1): pass", "first.f.__defaults__ = (2,)", "f"),
    "a method's default": ("class A:\n def f(self, memo=[]): memo.append(1)", "first.A().f()", "A.f"),
    "lambdas of one line": ("X = [lambda: 1, lambda: 2]", "first.X.reverse()", "X"),
    "generated code": (
        "def make(n):\n exec(f'def f(): return {n}', found := {})\n return found['f']\nX = make(1)",
        "first.X = first.make(2)",
        "X",
    ),
    "a module made by hand": ("import types; X = types.ModuleType('by_hand')", "first.X.rate = 1", "X"),
    "a member of an enum": ("import enum\nclass E(enum.Enum): A = 1", "first.E.A.rate = 1", "E.A"),
    "a registered type": (
        "import functools\n@functools.singledispatch\ndef f(it): pass",
        "first.f.register(int, abs)",
        "f",
    ),
    "a generator's state": ("import random; X = random.Random(1)", "first.X.random()", "X"),
    "NumPy's generator": ("import numpy; X = numpy.random.default_rng(1)", "first.X.random()", "X"),
    "a cell of a frame": (
        "import pandas; X = pandas.DataFrame({'a': [1, 2]})",
        "first.X.iloc[1, 0] = 3",
        "X",
    ),
    "a frame's attribute": ("import pandas; X = pandas.DataFrame()", "first.X.unit = 'bp'", "X"),
    "a masked array": ("import numpy.ma as m; X = m.array([1, 2])", "first.X[0] = first.m.masked", "X"),
    "a context variable": ("import contextvars; X = contextvars.ContextVar('x')", "first.X.set(1)", "X"),
    "a thread's variable": ("import threading; X = threading.local()", "first.X.rate = 1", "X"),
    "a counter": ("import itertools; X = itertools.count()", "next(first.X)", "X"),
    "a buffer": ("import io; X = io.StringIO()", "first.X.write('a')", "X"),
    "a pydantic model": (
        "import pydantic\nclass S(pydantic.BaseModel): rate: int = 1\nX = S()",
        "first.X.rate = 2",
        "X",
    ),
    "an engine's database": (
        "import sqlalchemy as s; X = s.create_engine('sqlite:///a')",
        "first.X = first.s.create_engine('sqlite:///b')",
        "X",
    ),
    "a view that is parted": (
        "import numpy; X = numpy.zeros(4); Y = X[1:]",
        "first.Y = first.Y.copy()",
        "Y",
    ),
    "a frame that is parted": (
        "import numpy, pandas; X = numpy.zeros((2, 2)); Y = pandas.DataFrame(X, copy=False)",
        "first.Y = first.Y.copy()",
        "Y",
    ),
    "equal members of a set": (
        "class A: pass\nX, Z = A(), A(); S = {X, Z}; Y = X",
        "first.Y = first.Z",
        "Y",
    ),
}


@pytest.mark.parametrize(("source", "change", "path"), CHANGES.values(), ids=CHANGES)
def test_a_change_is_a_difference(source, change, path):
    assert compare(source) == {}
    assert f"first.{path}" in compare(source, change=change)


def test_compiling_a_function_with_numba_is_no_difference():
    pytest.importorskip("numba")
    source = "import numba\n@numba.njit\ndef f(it): return it\n@numba.vectorize\ndef g(it): return it"
    assert compare(source, change="first.f(1), first.g(1)") == {}
    assert compare(source, change="first.f = first.numba.njit(lambda: 1)").keys() == {"first.f"}


def test_a_mapped_file_counts_by_its_contents_and_is_not_read_once_it_is_cut_short(tmp_path):
    (file := tmp_path / "table").write_bytes(bytes(100_000))
    source = f"import numpy; X = numpy.memmap({str(file)!r}, offset=8192)"
    assert compare(source, change="first.X = first.X.copy()") == {}
    caller = Process([source], "/home/job")
    caller.read()
    os.truncate(file, 95_000)
    assert caller.reader.has_changed()
    assert "cut short" in caller.read()["first"].variables["X"].unreadable


def test_rings_of_equal_objects_in_a_set_differ_by_their_lengths():
    source = """
        class Link: pass
        LINKS = {Link() for _ in range(12)}
        def join(length):
            links = list(LINKS)
            for at, link in enumerate(links):
                link.next = links[at - at % length + (at + 1) % length]
        join(6)
        """
    assert compare(source) == {}
    for length in (3, 4, 12):
        assert list(compare(source, change=f"first.join({length})")) == ["first.LINKS"]


def test_sharing_is_compared_in_both_directions():
    parted = compare(
        "LOG = []", "import first; BOOK = {'rows': first.LOG}", change="second.BOOK['rows'] = []"
    )
    assert parted["second.BOOK"] == "shares an object with first.LOG in the worker, but not in the caller"
    joined = compare("LOG = []", "BOOK = {'rows': []}", change="second.BOOK['rows'] = first.LOG")
    assert joined["second.BOOK"] == "shares an object with first.LOG in the caller, but not in the worker"


@pytest.mark.parametrize(
    ("source", "reason"),
    [
        ("X = {'rows': (n for n in ())}", "generator"),
        ("import sqlite3; X = sqlite3.connect(':memory:')", "sqlite3.Connection"),
        ("import QuantLib; X = QuantLib.BespokeCalendar('desk')", "its holidays"),
        ("import QuantLib as q; X = q.ActualActual(q.ActualActual.ISMA)", "its dates"),
    ],
)
def test_what_cannot_be_read_is_a_difference(source, reason):
    assert "cannot be compared" in (how := compare(source)["first.X"]) and reason in how
    assert compare(source, local={"first.X"}) == {}


@pytest.mark.parametrize(
    ("source", "change", "how"),
    [
        ("X = 0.01", "first.X = 0.05", "is 0.05 in the caller and 0.01 in the worker"),
        ("X = {}", "first.X[5] = 1", "is a dict of 1 item in the caller and a dict of 0 items in the worker"),
        ("X = {'a': [1]}", "first.X['a'][0] = 2", "has ['a'][0] = 2 in the caller and 1 in the worker"),
        (
            "import numpy; X = numpy.ones(2)",
            "first.X[1] = 2",
            "has [1] = 2.0 in the caller and 1.0 in the worker",
        ),
        ("class A: pass\nX = [A(), [1]]", "first.X[0].a = 1", "has [0].a only in the caller"),
        ("X = 1", "del first.X", "is 1 in the worker, and the caller has none"),
        ("X = [0] * 99", "first.X[98] = 1", "is a list of 99 items in both, with other contents"),
        (
            "X = {'password': ''}",
            "first.X['password'] = 'hunter2'",
            "has ['password'] = a text of 7 characters in the caller and a text of 0 characters in the worker",
        ),
    ],
)
def test_a_difference_says_how(source, change, how):
    assert compare(source, change=change) == {"first.X": how}


CACHES = """
    import functools
    class Curve:
        @functools.cached_property
        def knots(self): return [1]
    USD = Curve()
    @functools.{}
    def curve(name, *, shift=0): return Curve()
    """


@pytest.mark.parametrize("decorator", ["cache", "lru_cache(4)", "lru_cache(4, typed=True)"])
def test_caches_may_differ_in_their_keys_but_not_in_a_result(decorator):
    source, call = CACHES.format(decorator), "first.curve('a', shift=1)"
    assert (
        compare(source, change=f"{call}.knots, first.USD.knots", task=f"{call}.knots, first.USD.knots") == {}
    )
    assert compare(source, change=f"{call}.rate = 2", task="first.curve('b')") == {}
    assert compare(source, change=f"{call}.rate = 2", task=call).keys() == {"first.curve"}
    assert compare(source, change=f"{call}.knots.clear()", task=f"{call}.knots").keys() == {"first.curve"}
    assert compare(source, change="first.USD.knots.clear()", task="first.USD.knots").keys() == {"first.USD"}


def test_a_result_that_an_import_has_cached_is_dropped_if_the_caller_has_cleared_it():
    source = CACHES.format("cache") + "KEPT = Curve(); curve('a'), USD.knots, KEPT.knots"
    caller = Process([source], "/home/job")
    caller.run("first.curve.cache_clear(); del first.USD.knots")
    sent, worker = caller.read(), Process([source], "/cache")
    worker.reader = digests.Reader(watches=False)
    worker.read()
    worker.reader.drop_results_absent_from(sent)
    own = worker.modules["first"]
    assert (own.curve.cache_info().currsize, vars(own.USD), vars(own.KEPT)) == (0, {}, {"knots": [1]})
    worker.run("first.curve('a task')")
    worker.read(), worker.read()  # Before and after a later import.
    worker.reader.drop_results_absent_from(sent)
    assert own.curve.cache_info().currsize == 1


def test_a_change_to_a_result_that_is_cached_already_is_seen():
    caller = Process([CACHES.format("cache")], "/home/job")
    caller.run("first.curve('a').knots")
    caller.read(), caller.read()
    assert not caller.reader.has_changed()
    caller.run("first.curve('a').knots.clear()")
    assert caller.reader.has_changed()


MEMO = "class Curve:\n def __init__(self): self._memo, self.rate = {}, 1\nUSD = Curve(); _memo = {}"


def test_local_exempts_a_place_and_not_what_it_shares():
    sources, change = (MEMO, "from first import _memo"), "first._memo[1] = 1"
    assert compare(*sources, change=change, local={"first._memo"}) == {}
    assert compare(*sources, change=change, local={"second._memo"}).keys() == {"first._memo"}
    assert compare(MEMO + "; ALIAS = _memo", change=change, local={"first.ALIAS"}).keys() == {"first._memo"}


@pytest.mark.parametrize("name", ["first.Curve._memo", "first.USD._memo"])
def test_local_takes_an_attribute(name):
    assert compare(MEMO, change="first.USD._memo[1] = 1", local={name}) == {}
    assert compare(MEMO, change="first.USD.rate = 2", local={name}).keys() == {"first.USD"}


def test_local_takes_a_class_and_a_module():
    assert compare(MEMO, change="first.USD.rate = 2", local={"first.Curve"}) == {}
    assert (
        compare("import QuantLib; X = [QuantLib.BespokeCalendar('desk')]", local={"QuantLib.Calendar"}) == {}
    )
    change = "first.USD.rate = first._memo[1] = 2"
    assert compare(MEMO, change=change, local={"first"}) == {}
    assert compare(MEMO, change=change, local={"first"}, sent={"first.USD"}).keys() == {"first.USD"}


FROZEN = "import numpy; X = [numpy.array([{}])]; X[0].flags.writeable = False; ALIAS = X"


def test_a_constants_read_only_array_is_compared_but_not_read_at_each_call():
    caller = Process([FROZEN.format(2)], "/home/job", constant={"first.X"})
    sent = caller.read()
    caller.run("first.X[0].flags.writeable = True; first.X[0][0] = 3")
    assert not caller.reader.has_changed()
    caller.run("first.X.append(2)")
    assert caller.reader.has_changed()
    worker = Process([FROZEN.format(1)], "/cache", constant={"first.X"})
    assert {it.name for it in digests.differences(sent, worker.read())} == {"first.X", "first.ALIAS"}


def test_a_part_that_has_left_a_constant_is_watched_again():
    caller = Process([FROZEN.format(1)], "/home/job", constant={"first.X"})
    caller.read()
    caller.run("first.Y, first.X = first.X[0], None")
    caller.read()
    assert not caller.reader.has_changed()
    caller.run("first.Y.flags.writeable = True; first.Y[0] = 2")
    assert caller.reader.has_changed()


def test_a_table_is_read_once_however_many_variables_lead_to_it(monkeypatch):
    """Each row has a path under the code's root, which is rewritten whenever the row is read."""
    read, original = [], contents.Contents.without_root
    monkeypatch.setattr(contents.Contents, "without_root", lambda *args: read.append(0) or original(*args))
    monkeypatch.setattr(digests.reader, "outline_of", lambda *_: ())
    source = """
        TABLE = [[n, '/home/job/data'] for n in range(1000)] + ['/home/job/data']
        globals().update({f'v{n}': [TABLE, '/home/job/data'] for n in range(50)})
        """
    caller = Process([source], "/home/job")
    caller.read()
    assert len(read) == 1051
    caller.run("first.TABLE[7].append(1)")
    caller.read()
    assert len(read) == 1052


def test_it_keeps_alive_neither_a_dropped_value_nor_a_weakly_held_one():
    caller = Process(["import weakref\nclass A: pass\nX = [A()]; SEEN = weakref.WeakSet()"], "/home/job")
    dropped, own = weakref.ref(caller.modules["first"].X[0]), caller.modules["first"].A()
    caller.read()
    caller.run("first.X.clear()")
    caller.read()
    assert dropped() is None
    caller.modules["first"].SEEN.add(own)
    caller.read()
    del own
    gc.collect()
    assert not caller.modules["first"].SEEN


def test_the_scan_covers_plain_objects():
    class Plain:
        pass

    vars(instance := Plain())
    parts = _native.Parts(({}, [1], instance, compare, types.CellType(), {1}))
    assert not parts.have_changed()
    assert parts.scanned_count() == 6


def test_a_busy_machine_causes_no_warning_of_a_small_variable(monkeypatch):
    monkeypatch.setattr(slow_checks, "_has_warned", False)
    clock = types.SimpleNamespace(perf_counter_ns=itertools.count(0, 10**9).__next__)
    monkeypatch.setattr(digests.reader, "time", clock)
    caller = Process(["import numpy, pandas; X = numpy.ones(4), pandas.DataFrame(numpy.eye(9))"], "/home/job")
    caller.read(), caller.read()
    with warnings.catch_warnings(action="error"):
        assert not any(caller.reader.has_changed() for _ in range(2 * slow_checks.IN_A_ROW))


def test_a_slow_check_warns_once_and_names_the_variable(monkeypatch):
    monkeypatch.setenv("TENURE_WATCH_PAGES", "never")
    monkeypatch.setattr(slow_checks, "_has_warned", False)
    source = "import numpy; SMALL = [1]; HISTORY = numpy.zeros(1 << 20); HISTORY.flags.writeable = False"
    with warnings.catch_warnings(record=True, action="always") as caught:
        for declared in {"constant": {"first.HISTORY"}}, {"sent": {"first.HISTORY"}}, {}, {}:
            caller = Process([source], "/home/job", **declared)
            caller.read()
            assert not any(caller.reader.has_changed() for _ in range(2 * slow_checks.IN_A_ROW))
            assert len(caught) == (0 if declared else 1)
    assert 'tenure.constant("first.HISTORY")' in str(caught[0].message)


def test_a_difference_is_not_blamed_on_what_is_not_compared():
    source = """
        import os, tenure
        class A:
            def __init__(self): self.memo, self.file, self.rates = os.urandom(4), __file__, [1]
        X = A()
        @tenure.remote
        def price(rates=X.rates): pass
        """
    assert compare(source, change="first.X.rates[0] = 2", local={"first.A.memo"}) == {
        "first.X": "has .rates[0] = 2 in the caller and 1 in the worker",
        "first.price": "has (default rates)[0] = 2 in the caller and 1 in the worker",
    }
