"""Whatever carries a copy of the script's objects is checked: the copy is right, or it raises `StateError`."""

import textwrap

import pytest

from support.remedies import edit, local

pytestmark = pytest.mark.by_version

PRELUDE = """
import collections, dataclasses, functools, queue, threading, types, tenure
from tenure import get, put, remote
tenure.init(num_cpus=1, object_store_memory=64 << 20)

def call(function, *args): return get(remote(function).remote(*args), timeout=60)
def in_a_pool(function, *args):
    with tenure.Executor(1) as pool:
        return pool.submit(function, *args).result()
"""

BUMP = """
        CURVES = {name: {"rate": 1} for name in "abc"}
        @remote
        def bumped(read):
            CURVES["c"]["rate"] += 1
            rate = read()
            CURVES["c"]["rate"] -= 1
            return rate"""

CURVE = """
        class Curve:
            rate = 1
            def bump(self, by): self.rate += by
        CURVE = Curve()
        def sensitivity(bond):
            base = bond.price()
            CURVE.bump(1)
            bumped = bond.price()
            CURVE.bump(-1)
            return bumped - base"""

PROGRAMS = {
    "closures keep parts of a global, from call to call": BUMP
    + """
        def reader(curve): return lambda: curve["rate"]
        assert get([bumped.remote(reader(CURVES[it])) for it in "acbc"]) == [1, 2, 1, 2]
        assert get([bumped.remote(put(reader(CURVES[it]))) for it in "acbc"]) == [1, 2, 1, 2]
        """,
    "a closure is put before the function's first call": BUMP
    + """
        read = put((lambda curve: lambda: curve["rate"])(CURVES["c"]))
        assert get(bumped.remote(read)) == 2
        """,
    "each put of a closure is a copy as of its time": BUMP
    + """
        reads = [put(lambda curve=CURVES["a"]: curve["rate"]) for CURVES["a"]["rate"] in (5, 6)]
        assert get([bumped.remote(it) for it in reads]) == [5, 6]
        """,
    "a class keeps a part of a global inside a library's object": BUMP
    + """
        class Bond:
            rate = staticmethod(functools.partial(dict.get, CURVES["c"], "rate"))
            def __call__(self): return self.rate()
        assert get([bumped.remote(Bond()), bumped.remote(put(Bond())), bumped.remote(put(Bond()))]) == [2] * 3
        """,
    "a class keeps a part of a global that is a library's object": """
        MARKET = collections.UserDict(curve=[1])
        class Bond: curve = MARKET["curve"]
        assert call(lambda it: MARKET["curve"].append(2) or it.curve, Bond()) == [1, 2]
        """,
    "a class keeps a part of a module's object": """
        import pathlib
        pathlib.Path(__file__).with_name("market.py").write_text("CURVES = {'usd': [1]}")
        from market import CURVES
        class Bond: curves, curve = CURVES, CURVES["usd"]
        assert call(lambda it: it.curves is CURVES and it.curve is CURVES["usd"], Bond())
        """,
    "an argument that its class keeps too is the task's own global": """
        LIMITS = [1]
        class Desk: limits = LIMITS
        task = remote(lambda desk, limits: limits.append(2) or len(LIMITS))
        assert get([task.remote(Desk(), LIMITS) for _ in range(2)]) == [2, 2]
        """,
    "a marker comes by every route": """
        MISSING, OTHER = object(), object()
        result = remote(lambda: [MISSING]).remote()
        for given in [MISSING], put([MISSING]), result:
            assert call(lambda it: it[0] is MISSING is not OTHER, given)
        assert get(result)[0] is MISSING is in_a_pool(lambda it: it, MISSING)
        """,
    "a method's default is a module's marker": """
        import pathlib
        pathlib.Path(__file__).with_name("limits.py").write_text("UNSET = object()")
        from limits import UNSET
        class Bond:
            def limit(self, limit=UNSET): return limit
        for bond in put(Bond()), Bond():
            assert call(lambda it: it.limit() is UNSET, bond)
        """,
    "a put's class keeps a module's object": """
        import pathlib
        pathlib.Path(__file__).with_name("market.py").write_text("CURVES = {'usd': [1]}")
        from market import CURVES
        class Bond: curves, curve = CURVES, CURVES["usd"]
        assert call(lambda it: it.curves is CURVES and it.curve is CURVES["usd"], put(Bond()))
        assert call(lambda read: read() is CURVES, put(lambda it=CURVES: it))
        assert call(lambda read: read() is CURVES["usd"], put(lambda it=CURVES["usd"]: it))
        """,
    "a result's method sees a bump that a method makes": CURVE
    + """
        class Bond:
            def price(self): return 100 * CURVE.rate
        bond = remote(lambda: Bond()).remote()
        assert call(sensitivity, bond) == call(lambda it: sensitivity(get(it[0])), [bond]) == 100
        """,
    "a result keeps the global that the task bumps": CURVE
    + """
        class Bond:
            def __init__(self): self.curve = CURVE
            def price(self): return 100 * CURVE.rate
        assert call(sensitivity, remote(lambda: Bond()).remote()) == 100
        """,
    "a chain of results fills a cache": """
        SQUARES = {}
        def square(it): return SQUARES.setdefault(it, it * it)
        @dataclasses.dataclass
        class State:
            day: int
            def value(self): return square(self.day)
        step, state = remote(lambda it: square(-it.day) == it.value() and State(it.day + 1)), State(1)
        for _ in range(4):
            state = step.remote(state)
        assert get(state) == State(5)
        """,
    "a key of a global is inside a put": """
        class Desk: pass
        LIMITS = {(RATES := Desk()): 5}
        assert call(lambda desks: LIMITS.get(desks[0], 0), put([RATES])) == 5
        """,
    "a key of a global is the argument of a pool's call": """
        class Desk: pass
        LIMITS = {(RATES := Desk()): 5}
        assert in_a_pool(lambda desk: LIMITS.get(desk, 0), RATES) == 5
        """,
    "a hook does nothing but tell a library": """
        import csv
        class Format(csv.excel):
            def __init_subclass__(cls): csv.register_dialect(cls.__name__, cls)
        class Piped(Format): delimiter = "|"
        assert call(lambda: csv.get_dialect(Piped.__name__).delimiter) == "|"
        assert in_a_pool(lambda: csv.get_dialect(Piped.__name__).delimiter) == "|"
        """,
    "a hook lists its classes, and only asks a library": """
        import csv
        NAMES = []
        class Product:
            def __init_subclass__(cls): NAMES.append((cls.__name__, csv.QUOTE_ALL))
        class Bond(Product): pass
        assert call(lambda: Bond and NAMES) == NAMES
        """,
    "a hook lists its classes, and names a method that uses a library": """
        import csv
        class Step:
            ALL = []
            def __init_subclass__(cls): Step.ALL.append(cls.run)
        class Export(Step):
            def run(self): return csv.QUOTE_ALL
        assert call(lambda it: (it.run(), len(it.ALL)), Export()) == (csv.QUOTE_ALL, 1)
        """,
    "a singleton derives from another": """
        class Market:
            only = None
            def __new__(cls):
                cls.only = cls.only or super().__new__(cls)
                return cls.only
        class Stressed(Market): only = None
        assert call(lambda *two: [type(it).__name__ for it in two], Stressed(), Market()) == ["Stressed", "Market"]
        """,
    "a __new__ gives all instances one dict": """
        class Settings:
            shared = {}
            def __new__(cls):
                (made := super().__new__(cls)).__dict__ = cls.shared
                return made
        assert call(lambda it: setattr(it, "rate", 2) or Settings().rate, Settings()) == 2
        """,
    "a __new__ lists its instances": """
        ALL = []
        class Trade:
            def __new__(cls): return ALL.append(super().__new__(cls)) or ALL[-1]
        assert call(lambda trade: len(ALL), Trade()) == 1
        """,
    "a constructor makes another queue than the original has": """
        class Window(collections.deque):
            def __init__(self): self.waiting = queue.Queue()
        (window := Window()).waiting.put(1)
        assert call(len, window) == 0
        """,
    "an append changes an item that pickles itself": """
        class Trade:
            size = 1
            def __getstate__(self): return vars(self)
        class Book(list):
            def append(self, trade): trade.size *= 2; super().append(trade)
        (book := Book()).append(Trade())
        assert call(lambda it: it[0].size, book) == 2
        """,
    "a frame with an attribute is an argument and a result": """
        import pandas
        (frame := pandas.DataFrame({"a": ["x"]})).unit = "bp"
        frame.a.str.upper(), frame.plot
        assert call(lambda it: it, frame).unit == in_a_pool(lambda it: it, frame).unit == "bp"
        """,
    "only a library reads a helper's new docstring": """
        import operator
        def helper(): pass
        READ = operator.attrgetter("__doc__")
        task = remote(lambda: READ(helper))
        assert [get(task.remote()) for helper.__doc__ in "ab"] == ["a", "b"]
        """,
    "the script tells copyreg of a library's class after the first call": """
        import copy, copyreg
        task = remote(lambda: copy.copy(collections.UserString("a")).data)
        assert get(task.remote()) == "a"
        copyreg.pickle(collections.UserString, lambda it: (collections.UserString, (it.data.upper(),)))
        assert get(task.remote()) == "A"
        """,
}


@pytest.mark.parametrize("program", PROGRAMS)
def test_a_copy_is_right_or_raises_if(script, program):
    script(PRELUDE + textwrap.dedent(PROGRAMS[program])).succeed()


def test_arguments_do_not_bring_a_global_that_the_function_has(script):
    program = """
        class Table:
            def __setstate__(self, state): __import__("sys").loads = getattr(__import__("sys"), "loads", 0) + 1
        (TABLE := Table()).rate = 1
        task = remote(lambda read: read() is TABLE and __import__("sys").loads)
        assert [get(task.remote(lambda: TABLE)) for _ in range(3)] == [1, 1, 1]
        """
    script(PRELUDE + textwrap.dedent(program)).succeed()


def test_a_pool_does_not_go_on_with_a_class_whose_hook_could_not_be_repeated(script):
    program = """
        import csv
        NAMES = []
        class Product:
            def __init_subclass__(cls): NAMES.append(csv.register_dialect(cls.__name__))
        class Bond(Product): pass
        with tenure.Executor(2) as pool:
            errors = [pool.submit(lambda: Bond and len(NAMES)).exception() for _ in range(2)]
        assert [it.variables for it in errors] == [["__main__.Product.__init_subclass__"]] * 2
        """
    script(PRELUDE + textwrap.dedent(program)).succeed()


def test_a_table_finds_a_key_that_comes_back_in_a_result(script):
    program = """
        class Desk: pass
        LIMITS = {Desk(): 5}
        assert LIMITS.get(call(lambda: min(LIMITS))) == 5
        """
    script(PRELUDE + textwrap.dedent(program)).succeed()


def test_a_function_that_a_module_holds_is_the_tasks_own(script, tmp_path):
    (tmp_path / "hooks.py").write_text("PRICE = None")
    program = """
        import hooks
        def price(): pass
        hooks.PRICE = price
        assert call(lambda: hooks.PRICE is price)
        assert call(lambda: hooks.PRICE is price and call(lambda: hooks.PRICE is price))

        import functools
        @functools.cache
        def curve(): return []
        hooks.PRICE = {"usd": curve}
        assert call(lambda: hooks.PRICE["usd"]() is curve())
        """
    script(PRELUDE + textwrap.dedent(program)).succeed()


def test_instances_of_a_modules_class_with_one_dict_still_share_it(script, tmp_path):
    (tmp_path / "config.py").write_text(
        "class Settings:\n    shared = {'rate': 1}\n    def __init__(self): self.__dict__ = self.shared"
    )
    program = """
        from config import Settings
        assert call(lambda it: setattr(it, "rate", 2) or Settings().rate, Settings()) == 2
        """
    script(PRELUDE + textwrap.dedent(program)).succeed()


def test_a_function_that_keeps_a_containers_small_process_id_raises_unless_that_is_sent(script):
    program = """
        import os, unittest.mock
        def pid(): return pid.kept
        pid.kept = 7
        with unittest.mock.patch("tenure._functions.sending.os", getpid=lambda: 7):
            try: tenure.remote(pid).remote()
            except tenure.exceptions.StateError as error: print(error)
            tenure.send("__main__.pid.kept")
            assert call(pid) == 7
        """
    assert (
        "__main__.pid.kept is 7, the driver's process id"
        in script(PRELUDE + textwrap.dedent(program)).succeed()
    )


def test_instances_with_one_dict_still_share_it(script):
    program = """
        class Settings:
            shared = {"rate": 1}
            def __init__(self): self.__dict__ = self.shared
        assert call(lambda it: setattr(it, "rate", 2) or Settings().rate, Settings()) == 2
        """
    script(PRELUDE + textwrap.dedent(program)).succeed()


BY_VALUE = edit("class Desk:", "@dataclasses.dataclass(frozen=True)\nclass Desk:", "__main__.LIMITS")
REMEDIES = {
    f"test_a_copy_is_right_or_raises_if[{name}]": it
    for name, it in {
        "a chain of results fills a cache": local("__main__.SQUARES"),
        "a key of a global is inside a put": BY_VALUE,
        "a key of a global is the argument of a pool's call": BY_VALUE,
        "a hook lists its classes, and only asks a library": local("__main__.Product.__init_subclass__"),
        "a __new__ lists its instances": edit(
            "__new__(cls): return ALL.append(super().__new__(cls)) or ALL[-1]",
            "__init__(self): ALL.append(self)",
            "__main__.Trade.__new__",
        ),
        "a constructor makes another queue than the original has": local("__main__.Window.waiting"),
        "an append changes an item that pickles itself": edit(
            "class Book(list):",
            "class Book(list):\n    def __reduce__(self): return Book, (list(self),)",
            "Book",
        ),
    }.items()
} | {"test_a_table_finds_a_key_that_comes_back_in_a_result": BY_VALUE}
