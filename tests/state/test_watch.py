"""A function is sent again exactly when what its pickle would contain has changed."""

import textwrap

import pytest

from support.remedies import edit, send

pytestmark = pytest.mark.by_version

MANY_GLOBALS = """
    import numpy
    MARKET = numpy.zeros(2 << 20)
    globals().update({f"TRADE{number}": [MARKET] for number in range(200)})
    del MARKET
    def read(): return TRADE199[0][-1]
    def change(rate): TRADE199[0][-1] = rate
    """

# Each has the script's set-up, what the task reads, and the change.
CHANGES = {
    "an array that is read-only, behind a view that is not": (
        "X = np.zeros(20_000); VIEW = X[:]; X.flags.writeable = False",
        "X[-1]",
        "VIEW[-1] = number",
    ),
    "a file that is mapped for reading": (
        "OUT = np.memmap('curve', float, 'w+', shape=20_000); X = np.memmap('curve', float, 'r')",
        "X[-1]",
        "OUT[-1] = number",
    ),
    "a view of the store that native code writes to": (
        "import ctypes; X = tenure.get(tenure.put(np.zeros(200_000)))",
        "X[0]",
        "ctypes.c_double.from_address(X.ctypes.data).value = number",
    ),
    "a square array that a library's object transposes": (
        "X = collections.UserDict(grid=np.array([[0, 1], [2, 3]]))",
        "X['grid'][0, 1]",
        "X['grid'] = X['grid'].T",
    ),
    "a number that has attributes": (
        "class N(decimal.Decimal):\n def __reduce__(self): return N, (), vars(self)\nX = N(); X.a = 0",
        "X.a",
        "X.a = number",
    ),
    "the zone of a time": (
        "class Zone(datetime.tzinfo): hours = 0\nX = datetime.datetime(2030, 1, 1, tzinfo=Zone())",
        "X.tzinfo.hours",
        "X.tzinfo.hours = number",
    ),
    "a key that is renamed": ("X = Plain(); X.a0 = 1", "getattr(X, 'a1', 0)", "vars(X).clear(); X.a1 = 1"),
    "a member of an enum": (
        "Side = enum.Enum('Side', 'BUY'); X = Side.BUY; X.fee = 0",
        "X.fee",
        "X.fee = number",
    ),
    "a global of a function inside a library's object": (
        "RATE = 0; X = collections.UserList([lambda: RATE])",
        "X[0]()",
        "RATE = number",
    ),
    "a global of a cached function": (
        "RATE = 0; X = functools.lru_cache(0)(lambda: RATE)",
        "X()",
        "RATE = number",
    ),
    "the argument of a remote partial": (
        "CURVE = {0: 0}; X = tenure.remote(functools.partial(dict.get, CURVE))",
        "tenure.get(X.remote(0))",
        "CURVE[0] = number",
    ),
    "a table that `__getstate__` passes on": (
        "class Book(Plain):\n def __getstate__(self): return dict(vars(self))\nX = Book(); X.rows = [[0]]",
        "X.rows[0][0]",
        "X.rows[0][0] = number",
    ),
    "a long column of dates": (
        "X = np.array([datetime.date(2030, 1, 9)] * 2000)",
        "X[-1].day",
        "X[-1] = datetime.date(2030, 1, number)",
    ),
    "the end of a module's large array": (
        "import large",
        "large.X[-1]",
        "large.X[-1] = number",
    ),
    "a table that many globals of a module lead to": ("import many", "many.read()", "many.change(number)"),
}

UNCHANGED = {
    "a `__getstate__` that makes a function": """
        class Model:
            def __getstate__(self): return {"price": lambda: 1}
        X = Model()
        """,
    "a `__getstate__` that empties a cache": """
        class Model:
            def __getstate__(self):
                self.cache = {}
                return vars(self)
        X = Model()
        """,
    "a `__getstate__` that changes its object once": """
        class Model:
            def __getstate__(self):
                state, self.is_saved = dict(vars(self)), True
                return state
        X = Model()
        """,
    "objects of libraries": """
        import logging, pathlib, re, typing
        @dataclasses.dataclass(frozen=True, slots=True)
        class Trade:
            sizes: typing.Optional[list[float]] = None
        X = [Trade(), logging.getLogger("risk"), pathlib.Path("a"), re.compile("a").match, float("nan")]
        X += [np.random.default_rng(1), np.ma.ones(3), np.zeros(3, "M8[D]")]
        X += [np.ones((9, 9))[::2], {"a": 1}.keys(), functools.singledispatch(lambda it: it)]
        X += [collections.UserDict(view=tenure.get(tenure.put(np.ones(99_999))))]
        """,
}


def start(site, *parts):
    site.add_nodes(1, cpus=1)
    imports = (
        "import collections, dataclasses, datetime, decimal, enum, functools, numpy as np\nclass Plain: pass"
    )
    return site.start("\n".join(map(textwrap.dedent, (imports, *parts))))


@pytest.mark.parametrize("name", CHANGES)
def test_a_task_sees_a_change_to(site, name):
    set_up, read, change = CHANGES[name]
    site.write("home/job/large.py", "import numpy\nX = numpy.zeros(9 << 20)")
    site.write("home/job/many.py", MANY_GLOBALS)
    calls = f"""
        def read(): return float({read})
        task, tasks, here = tenure.remote(read), [], []
        for number in (1, 2, 3):
            tasks.append(tenure.get(task.remote(), timeout=60)), here.append(read())
            {change}
        report([tasks, here])
        """
    driver = start(site, set_up, calls)
    tasks, here = driver.read(180)
    assert tasks == here and here[0] != here[1], driver.output()


@pytest.mark.parametrize("name", UNCHANGED)
def test_a_function_keeps_its_state_beside(site, name):
    calls = """
        CALLS = []
        tenure.local("__main__.CALLS")
        task = tenure.remote(lambda: CALLS.append(X) or len(CALLS))
        report([tenure.get(task.remote(), timeout=60) for _ in range(3)])
        """
    driver = start(site, UNCHANGED[name], calls)
    assert driver.read() == [1, 2, 3], driver.output()


def test_a_value_that_can_no_longer_be_pickled_raises(site):
    program = """
        import threading
        X = collections.UserDict(lock=None)
        task = tenure.remote(lambda: X["lock"] is None)
        first, X["lock"] = tenure.get(task.remote(), timeout=60), threading.Lock()
        try:
            report([first, tenure.get(task.remote(), timeout=60)])
        except TypeError:
            report([first, "raised"])
        """
    assert start(site, program).read() == [True, "raised"]


def test_a_put_value_sees_what_was_assigned_while_it_was_pickled(site):
    program = """
        RATE = 0
        class Trade:
            def value(self): return RATE
        class Feed:
            def __reduce__(self):
                globals().update(RATE=1)
                return int, ()
        book = tenure.put([Trade(), Feed()])
        report(run(lambda book: book[0].value(), book))
        """
    assert start(site, program).read() == 1


def test_a_later_call_has_a_global_that_was_set_and_set_back_while_it_was_pickled(site):
    """The two objects stand for another thread. They act only on the pickle that is sent."""
    program = """
        import sys
        RATE = 0
        class Setter:
            def __init__(self, rate): self.rate = rate
            def __reduce__(self):
                if sys._getframe(1).f_code.co_name == "dump" and hasattr(sys, "is_feeding"):
                    globals().update(RATE=self.rate)
                return int, ()
        X = [Setter(1), lambda: RATE, Setter(0)]
        task = tenure.remote(lambda: X[1]())
        sys.is_feeding = True
        task.remote()
        del sys.is_feeding
        report(tenure.get(task.remote(), timeout=60))
        """
    assert start(site, program).read() == 0


def test_a_view_is_let_go_when_a_librarys_object_drops_it(site):
    program = """
        import weakref
        X = collections.UserDict(view=tenure.get(tenure.put(np.ones(200_000))))
        task, view = tenure.remote(lambda: len(X)), weakref.ref(X["view"])
        tenure.get(task.remote(), timeout=60), X.clear()
        report(view() is None)
        """
    assert start(site, program).read() is True


def test_a_change_beside_a_deep_value_of_a_module_is_seen(site):
    source = (
        "import functools\nX = {'deep': functools.reduce(lambda it, _: [it], range(5000), []), 'rate': 0}"
    )
    site.write("home/job/deep.py", source)
    assert start(site, "import deep\ndeep.X['rate'] = 1\nreport(run(lambda: deep.X['rate']))").read() == 1


def test_a_task_sees_a_new_text_of_a_helper(site):
    program = """
        def note(): pass
        task = tenure.remote(lambda: note.__doc__)
        report([tenure.get(task.remote(), timeout=60) for note.__doc__ in "ab"])
        """
    assert start(site, program).read() == ["a", "b"]


REMEDIES = {
    "test_a_task_sees_a_change_to[the end of a module's large array]": send("large.X"),
    "test_a_task_sees_a_change_to[a table that many globals of a module lead to]": edit(
        "many.change(number)", "tenure.setup(many.change, number)", names="many.TRADE199"
    ),
    # It is too deep for a pickle.
    "test_a_change_beside_a_deep_value_of_a_module_is_seen": edit(
        "deep.X['rate'] = 1", "tenure.setup(lambda: deep.X.update(rate=1))", names="deep.X"
    ),
}
