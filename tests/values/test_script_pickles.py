"""What a script's functions, classes and globals are like once a worker has loaded them."""

import textwrap

import pytest

from support.remedies import edit, local

pytestmark = pytest.mark.by_version

PRELUDE = """
import dataclasses, enum, functools, tenure
tenure.init(num_cpus=1)

def call(function, *args): return tenure.get(tenure.remote(function).remote(*args), timeout=60)
def check(function, *args, has_pool=False):
    found = [call(function, *args)]
    if has_pool:
        with tenure.Executor(1) as pool:
            found.append(pool.submit(function, *args).result())
    assert found == [expected := function(*args)] * len(found), (found, expected)
"""


def succeed(script, program: str) -> None:
    script(PRELUDE + textwrap.dedent(program)).succeed()


def cases(programs: dict[str, str]) -> list[object]:
    """Those that are named after a bug are expected to fail."""
    return [
        pytest.param(it, marks=[pytest.mark.xfail(reason=it, strict=True)] * (it[0] == "W"))
        for it in programs
    ]


HOOKS = {
    "an attribute of the class": """
        import yaml
        NAMES = []
        class Product:
            dumper = yaml.SafeDumper
            def __init_subclass__(cls):
                NAMES.append(cls.__name__)
                cls.dumper.add_representer(cls, lambda dumper, it: dumper.represent_int(1))
        class Bond(Product): pass
        check(lambda: (yaml.safe_dump([Bond()]), NAMES))
        """,
    "the library's own table": """
        import yaml
        COUNT = 0
        def write(dumper, it): return dumper.represent_int(1)
        class Meta(type):
            def __init__(cls, *args):
                global COUNT
                COUNT += 1
                yaml.SafeDumper.yaml_representers[cls] = write
        class Bond(metaclass=Meta): pass
        check(lambda it: (yaml.safe_dump([it]), COUNT), Bond())
        """,
    "a loop, beside the script's registries": """
        import numbers
        KINDS, ALL = {"number": numbers.Number}, []
        class Product:
            count, by_kind, kind = 0, {}, "other"
            def __init_subclass__(cls):
                for kind in KINDS.values(): kind.register(cls)
                ALL.append(cls)
                Product.count += 1
                cls.by_kind[cls.kind] = cls
        class Bond(Product): kind = "bond"
        class Swap(Product): kind = "swap"
        def read(it): return isinstance(it, numbers.Number), len(ALL), Product.count, list(Product.by_kind)
        check(read, Swap())
        """,
    "a loop in a hook that also wraps a method": """
        import numbers
        KINDS, ALL = [numbers.Number], []
        class Product:
            def __init_subclass__(cls):
                for kind in KINDS: kind.register(cls)
                ALL.append(cls)
                cls.tags.append("product")
                cls.price = (lambda price: lambda self: 2 * price(self))(cls.price)
        class Bond(Product):
            tags = []
            def price(self): return 1
        check(lambda: Product and (isinstance(Bond(), numbers.Number), Bond().price(), Bond.tags))
        """,
    "a loop in a hook that cannot run again": """
        import numbers
        KINDS = [numbers.Number]
        class Product:
            def __init_subclass__(cls, weight):
                for kind in KINDS: kind.register(cls)
                cls.weight = weight
        class Bond(Product, weight=2): pass
        check(lambda: Bond.weight)
        """,
    "nothing, though a table has a library's classes": """
        class Registry:
            def __init__(self): self.names, self.seen = [], {}
            def register(self, cls): self.names.append(cls.__name__)
        TYPES = {"size": int, "rate": float}
        class Product:
            registry = Registry()
            def __init_subclass__(cls):
                cls.fields = [name for name in TYPES]
                cls.registry.register(cls)
        class Bond(Product): pass
        check(lambda: Bond.registry.names)
        """,
    "nothing, though it asks a library and fills a dict of lists": """
        import collections, inspect
        class Product:
            kinds = collections.defaultdict(list)
            def __init_subclass__(cls):
                if not inspect.isabstract(cls): cls.kinds["all"].append(cls)
        class Bond(Product): pass
        check(lambda: len(Product.kinds["all"]))
        """,
    "a hook that fills a dict of lists": """
        import numbers
        KINDS = {"all": []}
        class Product:
            def __init_subclass__(cls): KINDS["all"].append(numbers.Number.register(cls))
        class Bond(Product): pass
        check(lambda: Product and len(KINDS["all"]))
        """,
    "an abstract class, in a hook with a keyword": """
        import numbers
        KINDS = [numbers.Number]
        class Product:
            def __init_subclass__(cls, weight):
                for kind in KINDS: kind.register(cls)
        class Bond(Product, weight=2): pass
        check(lambda it: isinstance(it, numbers.Number), Bond())
        """,
    "an abstract class, in a hook with a counter": """
        import itertools, numbers
        KINDS, IDS = [numbers.Number], itertools.count()
        class Product:
            def __init_subclass__(cls):
                for kind in KINDS: kind.register(cls)
                cls.number = next(IDS)
        class Bond(Product): pass
        check(lambda it: isinstance(it, numbers.Number), Bond())
        """,
    "copyreg, in a hook with a keyword": """
        import copyreg
        KINDS = [copyreg]
        class Product:
            def __init_subclass__(cls, weight):
                for kind in KINDS: kind.pickle(cls, lambda it: (int, ()))
        class Bond(Product, weight=2): pass
        check(lambda: Bond in copyreg.dispatch_table)
        """,
    "copyreg, in a hook with a counter": """
        import copyreg, itertools
        KINDS, IDS = [copyreg], itertools.count()
        class Product:
            def __init_subclass__(cls):
                for kind in KINDS: kind.pickle(cls, lambda it: (int, ()))
                cls.number = next(IDS)
        class Bond(Product): pass
        check(lambda: Bond in copyreg.dispatch_table)
        """,
}


@pytest.mark.parametrize("way", cases(HOOKS))
def test_a_hook_registers_a_class_with_a_library_through(script, way):
    succeed(script, HOOKS[way])


def test_a_task_does_not_go_on_if_a_hook_fails_before_it_has_registered_its_class(script):
    program = """
        import numbers
        class Product:
            def __init_subclass__(cls):
                if cls.is_number: numbers.Number.register(cls)
        class Bond(Product): is_number = True
        try: assert call(lambda it: isinstance(it, numbers.Number), Bond())
        except AttributeError as error: assert "is_number" in str(error)
        """
    succeed(script, program)


def test_an_executor_sees_a_change_to_a_record_in_a_large_list(script):
    program = """
        import numpy as np
        ROWS = list(np.zeros(2000, dtype=[("rate", float)]))
        def first(): return float(ROWS[0]["rate"])
        with tenure.Executor(1) as pool:
            for ROWS[0]["rate"] in (1, 2):
                assert pool.submit(first).result() == first()
        """
    succeed(script, program)


DESK = """
        DESKS, BY_NAME = [], {}
        class Desk:
            def __init__(self, name):
                self.name, self.size = name, 1
                DESKS.append(BY_NAME.setdefault(name, self))
            def place(self): return DESKS.index(self) if self in DESKS else None
            def others(self): return sum(it.size for it in BY_NAME.values() if it is not self)
            def total(self): return sum(it.size for it in DESKS)
        desks = [tenure.put(Desk(name)) for name in "abc"]
        def each(function):
            task = tenure.remote(function)
            return tenure.get([task.remote(it) for it in desks])
        """

AFTER_A_PUT = {
    "more are added": "assert each(lambda it: (it.place(), it.others())) == [(0, 2), (1, 2), (2, 2)]",
    "one is removed": "del DESKS[0]; assert each(lambda it: it.place()) == [None, 0, 1]",
    "another is changed": "DESKS[0].size = 5; assert each(lambda it: it.total()) == [7, 7, 7]",
    "a task changes its own": "assert each(lambda it: setattr(it, 'size', 2) or it.total())[:2] == [4, 4]",
    "a task has two": "Desk('d'); assert call(lambda *two: [it.place() for it in two], *desks[1:]) == [1, 2]",
}


@pytest.mark.parametrize("change", AFTER_A_PUT)
def test_a_put_value_is_still_in_the_scripts_tables_after(script, change):
    succeed(script, DESK + AFTER_A_PUT[change])


BOND = """
        import mimetypes, threading, types
        MARKET, MISSING = {"rate": 0}, object()
        class Bond:
            def price(self): return MARKET["rate"], MARKET.get("cap", MISSING) is MISSING
        handle = tenure.put(bond := Bond())
        def agree(handle, value): assert call(lambda it: it.price(), handle) == value.price()
        """

LATER_CHANGES = {
    "a flag that notes a set-up, set through a setter": """
        class Model:
            is_ready = False
            @classmethod
            def set_ready(cls, is_ready): cls.is_ready = is_ready
            def price(self):
                if not self.is_ready:
                    mimetypes.add_type("text/risk", ".risk")
                    self.set_ready(True)
                return mimetypes.guess_type("a.risk")[0]
        handle = tenure.put(model := Model())
        model.price()
        agree(handle, model)
        """,
    "a set that notes a set-up, filled through a local name": """
        class Model:
            loaded = set()
            def price(self):
                if "risk" not in (done := self.loaded):
                    mimetypes.add_type("text/risk", ".risk")
                    done.add("risk")
                return mimetypes.guess_type("a.risk")[0]
        handle = tenure.put(model := Model())
        model.price()
        agree(handle, model)
        """,
    "an attribute that is given a part of the value": """
        class Book:
            active = None
            def __init__(self): self.rows = [1]
            def price(self): return self.active is None or self.active is self.rows
        handle = tenure.put(book := Book())
        Book.active = book.rows
        agree(handle, book)
        """,
    "a change, if its handle is inside an object": """
        MARKET["rate"] = 1
        job = types.SimpleNamespace(book=handle)
        assert call(lambda it: tenure.get(it.book).price(), job) == bond.price()
        """,
    "a lock in a table": """
        MARKET.update(rate=1, lock=threading.Lock())
        agree(handle, bond)
        """,
    "a sentinel in a table": """
        MARKET.update(rate=1, cap=MISSING)
        agree(handle, bond)
        """,
    "a handle in a table": """
        MARKET.update(rate=1, curve=tenure.put(1))
        agree(handle, bond)
        """,
}


@pytest.mark.parametrize("change", cases(LATER_CHANGES))
def test_a_put_value_agrees_with_the_script_after(script, change):
    succeed(script, BOND + LATER_CHANGES[change].lstrip())


CIRCLES = {
    "slots": """
        class Bank:
            __slots__ = "peers", "number"
            def __init__(self, number): self.number = number
            def __hash__(self): return hash(self.number)
            def __eq__(self, other): return self.number == other.number
        BANKS = [Bank(number) for number in range(4)]
        """,
    "a key of dates, enums and frozen dataclasses": """
        import datetime
        Region = enum.Enum("Region", "EU US")
        @dataclasses.dataclass(frozen=True)
        class Code: text: str
        @dataclasses.dataclass(unsafe_hash=True)
        class Bank:
            key: tuple = ()
            peers: object = dataclasses.field(default=None, compare=False)
        BANKS = [Bank((Region.EU, datetime.date(2020, 1, 1), Code(it))) for it in "abcd"]
        """,
    "an owner that is part of the hash": """
        @dataclasses.dataclass(unsafe_hash=True)
        class Bank:
            name: str = ""
            owner: object = None
        BANKS = [Bank("group")]
        BANKS += [Bank("branch", BANKS[0]), Bank("office", BANKS[0])]
        BANKS += [Bank("branch", BANKS[2])]
        """,
    "a hash through a property": """
        class Bank:
            _name = ""
            def __init__(self, name): self.notes, self._name = [], name
            name = property(lambda self: self._name.upper())
            def __hash__(self): return hash(self.name)
            def __eq__(self, other): return self.name == other.name
        BANKS = [Bank(name) for name in "abcd"]
        """,
    "a hash of an entry of a dict": """
        class Bank:
            def __init__(self, name): self.facts = {"name": name}
            def key(self): return self.facts["name"]
            def __hash__(self): return hash(self.key())
            def __eq__(self, other): return self.key() == other.key()
        BANKS = [Bank(name) for name in "abcd"]
        """,
    "a __new__": """
        @dataclasses.dataclass(unsafe_hash=True)
        class Bank:
            number: int = 0
            def __new__(cls, *_): return super().__new__(cls)
        BANKS = [Bank(number) for number in range(4)]
        """,
    "a __reduce__": """
        @dataclasses.dataclass(unsafe_hash=True)
        class Bank:
            number: int = 0
            def __reduce__(self): return Bank, (), vars(self)
        BANKS = [Bank(number) for number in range(4)]
        """,
    "a library's base": """
        import argparse
        @dataclasses.dataclass(unsafe_hash=True)
        class Bank(argparse.Namespace): number: int = 0
        BANKS = [Bank(number) for number in range(4)]
        """,
    "a list between them": """
        @dataclasses.dataclass(unsafe_hash=True)
        class Bank:
            number: int = 0
            peers = property(lambda self: self.rings[0], lambda self, it: vars(self).update(rings=[it]))
        BANKS = [Bank(number) for number in range(4)]
        """,
    "other objects between them": """
        class Link:
            def __init__(self, to): self.to = to
        @dataclasses.dataclass(unsafe_hash=True)
        class Bank:
            number: int = 0
            @property
            def peers(self): return self.link.to.to
            @peers.setter
            def peers(self, banks): self.link = Link(Link(banks))
        BANKS = [Bank(number) for number in range(4)]
        """,
    "a __del__": """
        @dataclasses.dataclass(unsafe_hash=True)
        class Bank:
            number: int = 0
            def __del__(self): pass
        BANKS = [Bank(number) for number in range(4)]
        """,
    "a class that pickles itself": """
        @dataclasses.dataclass(unsafe_hash=True)
        class Bank:
            number: int = 0
            def __setstate__(self, state): vars(self).update(state)
        BANKS = [Bank(number) for number in range(4)]
        """,
}


@pytest.mark.parametrize("kind", cases(CIRCLES))
def test_keys_may_be_in_a_circle_with(script, kind):
    program = """
        for bank in BANKS:
            bank.peers = frozenset(BANKS) - {bank}
        def read(banks):
            order = [list(getattr(it, "__dict__", ())) for it in banks]
            return order, [[it in bank.peers for it in banks] for bank in banks]
        check(lambda: read(BANKS), has_pool=True)
        check(read, BANKS, has_pool=True)
        assert read(call(lambda: BANKS)) == read(tenure.get(tenure.put(BANKS))) == read(BANKS)
        """
    succeed(script, CIRCLES[kind] + program.lstrip())


def test_keys_may_be_hashed_by_each_others_names(script):
    program = """
        class Leg:
            def __hash__(self): return hash(self.other.name)
        PAY, TAKE = Leg(), Leg()
        PAY.name, PAY.other, TAKE.name, TAKE.other = "pay", TAKE, "take", PAY
        check(lambda legs: [it.other.name for it in legs], [PAY, TAKE], has_pool=True)
        """
    succeed(script, program)


def test_a_digest_sees_every_attribute_of_a_key(script):
    program = """
        from tenure._native import digest
        @dataclasses.dataclass(unsafe_hash=True)
        class Bank:
            number: int
            notes: list = dataclasses.field(compare=False)
        def of(*notes): return digest({Bank(1, [*notes]), Bank(2, [])})
        assert of(1) == of(1) != of(2)
        """
    succeed(script, program)


BY_NAME = {
    "a pool of forked processes": """
        import multiprocessing
        RATE = 2
        @dataclasses.dataclass
        class Result: loss: float
        def main(size): return Result(size * RATE)
        def price(size): return main(size)
        def run(function):
            with multiprocessing.get_context("fork").Pool(2) as pool:
                return pool.map(function, [1, 2])
        check(lambda: run(price))
        check(run, price)
        check(run, main)
        """,
    "a file that the driver wrote, and a nested class": """
        import pickle
        class Book:
            @dataclasses.dataclass
            class Trade: size: int
        check(lambda saved: Book and pickle.loads(saved), pickle.dumps(Book.Trade(1)))
        assert pickle.loads(call(lambda: pickle.dumps(Book.Trade(2)))) == Book.Trade(2)
        """,
    "a class that has been defined again": """
        import pickle
        for size in (1, 2):
            class Trade: limit = size
            check(lambda: pickle.loads(pickle.dumps(Trade())).limit)
        """,
    "libraries that send by value or hash": """
        import cloudpickle, joblib
        class Trade: size = 3
        def size(trade): return trade.size
        check(lambda: cloudpickle.loads(cloudpickle.dumps(size))(Trade()))
        check(lambda: joblib.hash(Trade()))
        """,
    "W172": """
        import pickle
        class Trade: size = 3
        check(lambda saved: pickle.loads(saved).size, pickle.dumps(Trade()))
        """,
    "W172-spawn": """
        import concurrent.futures, multiprocessing
        def price(size): return size * 2
        def run():
            with concurrent.futures.ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as pool:
                return pool.submit(price, 1).result()
        if __name__ == "__main__":
            assert call(run) == 2
        """,
    "a lambda, which is not found": """
        import cloudpickle, pickle
        payoff = lambda price: 2 * price
        def save():
            try: return pickle.dumps(payoff)
            except (AttributeError, pickle.PicklingError): return cloudpickle.dumps(payoff)
        assert call(lambda saved: pickle.loads(saved)(3), call(save)) == 6
        """,
}


@pytest.mark.parametrize("use", cases(BY_NAME))
def test_a_task_finds_the_scripts_definitions_by_name_for(script, use):
    succeed(script, BY_NAME[use])


ENUMS = {
    "a date": "class Kind(datetime.date, enum.Enum): A, B, SAME = (2021, 1, 1), (2022, 1, 1), (2021, 1, 1)",
    "a time span": "class Kind(datetime.timedelta, enum.Enum): A, B, SAME = 1, 7, 1",
    "a decimal": "class Kind(decimal.Decimal, enum.Enum): A, B, SAME = '0.1', '0.25', '0.1'",
    "a frozen dataclass that has a method with a global": """
        @dataclasses.dataclass(frozen=True)
        class Terms:
            rank: int
            def fee(self): return FEES[self]
        class Kind(Terms, enum.Enum): A, B, SAME = 1, 2, 1
        FEES = {Kind.A: 1, Kind.B: 2}
        check(lambda: Kind.B.fee())
        """,
    "a dataclass": """
        @dataclasses.dataclass
        class Terms: rank: int; rate: float = 0.5
        class Kind(Terms, enum.Enum): A, B, SAME = (1, 0.1), 2, (1, 0.1)
        """,
    "a class with only methods": """
        class Named:
            def label(self): return self.name.lower()
        class Kind(Named, enum.Enum): A, B, SAME = 5, 0, 5
        """,
    "a class with an __init__": """
        class Terms:
            def __init__(self, rank): self.rank = rank
            def __repr__(self): return f"Terms({self.rank})"
        class Kind(Terms, enum.Enum): A, B, SAME = 1, 0, 1
        """,
}


@pytest.mark.parametrize("base", ENUMS)
def test_an_enum_may_derive_from(script, base):
    program = """
        import datetime, decimal
        {}
        def read(given):
            facts = [(it.name, repr(it.value), getattr(it, "rank", 0), Kind(it.value) is it) for it in Kind]
            return facts, given is Kind.B, Kind.SAME is Kind.A, Kind.A == Kind.B, Kind.A
        check(read, Kind.B, has_pool=True)
        """
    succeed(script, textwrap.dedent(program).format(textwrap.dedent(ENUMS[base])))


MODELS = {
    "ctypes": """
        import ctypes
        class Quote(ctypes.Structure): _fields_ = [("size", ctypes.c_int)]
        """,
    "msgspec": """
        import msgspec
        class Quote(msgspec.Struct): size: int
        """,
    "sqlalchemy": """
        from sqlalchemy.orm import DeclarativeBase, Mapped, mapped_column
        class Base(DeclarativeBase): pass
        class Quote(Base):
            __tablename__ = "quotes"
            size: Mapped[int] = mapped_column(primary_key=True)
        """,
}


@pytest.mark.xfail(reason="W215", strict=True)
@pytest.mark.parametrize("library", MODELS)
def test_a_task_can_use_the_scripts_model_of(script, library):
    pytest.importorskip(library)
    succeed(script, MODELS[library] + "check(int), check(lambda: Quote(size=1).size)")


IN_A_STRING = {
    "an expression, at each call": """
        def double(size): return size * 2
        def read(): return eval("double(LIMIT) + 1")
        task = tenure.remote(read)
        for LIMIT in (1, 2):
            assert tenure.get(task.remote()) == read()
        """,
    "the start of a name": """
        def price_bond(): return 1
        def price_swap(): return price_bond() + price("bond")
        def price(kind): return globals()[f"price_{kind}"]()
        check(price, "swap", has_pool=True)
        """,
    "a name of what cannot travel": """
        import threading
        lock, LIMIT = threading.Lock(), 2
        def locked(): return lock
        check(lambda: (globals()["LIMIT"], "lock", "locked"), has_pool=True)
        """,
    "a query whose variable becomes a lock": """
        import threading, types
        db = types.SimpleNamespace(query=len)
        def ask(): return db.query("@desk")
        for desk in (1, threading.Lock()):
            check(ask)
        """,
    "a query that names a handle or a frame": """
        import pandas
        IDS, HANDLE = pandas.Series([1, 2]), tenure.put(3)
        check(lambda: len(pandas.DataFrame({"id": [1, 5]}).query("id in @IDS")))
        check(lambda: tenure.get(eval("HANDLE")))
        """,
    "the name of a function that is remote": """
        @tenure.remote
        def price(size): return eval("size * 2"), "price"
        assert tenure.get(price.remote(2)) == (4, "price")
        """,
    "a key that names a global by chance": """
        class Results(list):
            def __reduce__(self): return int, ("This cannot be loaded.",)
        results = Results()
        check(lambda text: {"results": eval(text)}, "1 + 1")
        """,
}


@pytest.mark.parametrize("text", IN_A_STRING)
def test_a_task_has_the_globals_of_a_string_with(script, text):
    succeed(script, IN_A_STRING[text])


def test_a_frozenset_may_have_keys_whose_hash_calls_a_function(script):
    program = """
        def key(it): return it.label()
        class Currency:
            def __init__(self, code): self.code = code
            def label(self): return self.code.upper()
            def __hash__(self): return hash(key(self))
            def __eq__(self, other): return key(self) == key(other)
            def is_liquid(self): return self in LIQUID
        LIQUID = frozenset([Currency("a")])
        check(lambda it: it.is_liquid(), Currency("A"))
        """
    succeed(script, program)


COPIES = {
    "a __new__ that counts": """
        class Trade:
            count = 0
            def __new__(cls):
                cls.count += 1
                return super().__new__(cls)
        BOOK = [Trade(), Trade()]
        check(lambda given: (len(BOOK), Trade.count), Trade())
        """,
    "a __new__ that needs arguments": """
        class Trade:
            def __new__(cls, size):
                (trade := super().__new__(cls)).size = size
                return trade
        check(lambda given: given.size, Trade(2))
        """,
    "a singleton": """
        class Market:
            only = None
            def __new__(cls):
                cls.only = getattr(cls, "only", None) or super().__new__(cls)
                return cls.only
        MARKET = Market()
        check(lambda: MARKET is Market())
        """,
    "slices in any order": """
        import numpy as np
        GRID = np.zeros((4, 3), order="F")
        ROW, BACK, BITS = GRID[1], GRID[::-1, 2], GRID.T.view(np.int64)
        def shock():
            ROW[:] = 2
            GRID[0] = 1
            return GRID.tolist(), BACK.tolist(), int(BITS.max())
        check(shock)
        """,
    "a slice that the script changes between calls": """
        import numpy as np
        CURVE = np.zeros(100_000)
        FRONT = CURVE[:5]
        task = tenure.remote(lambda: (FRONT.sum(), CURVE.sum()))
        for FRONT[0] in (1, 2):
            assert tenure.get(task.remote()) == (FRONT[0], FRONT[0])
        """,
    "a frame that was made of the array": """
        import numpy as np, pandas as pd
        GRID = np.zeros((2, 2))
        FRAME, ROW = pd.DataFrame(GRID, copy=True), GRID[0]
        OTHER = FRAME.copy()
        check(lambda: ROW.fill(1) or (GRID.sum(), FRAME.values.sum(), OTHER.values.sum()))
        """,
    "a __new__ that counts under a condition": """
        class Trade:
            count = 0
            def __new__(cls):
                cls.count += 1 if hasattr(cls, "count") else 0
                return super().__new__(cls)
        check(lambda given: Trade.count, Trade())
        """,
    "slices that overlap, without their array": """
        import numpy as np
        CURVE = np.zeros(10)
        FRONT, BACK = CURVE[:6], CURVE[4:]
        check(lambda: FRONT.fill(1) or BACK.sum())
        """,
    "a __new__ that makes what __getstate__ leaves out": """
        class Cache:
            def __new__(cls):
                (cache := super().__new__(cls)).hits = 0
                return cache
            def __getstate__(self): return {"size": 1}
        check(lambda given: given.hits, Cache())
        """,
    "a singleton that catches an error": """
        class Missing:
            def __new__(cls):
                try: return cls.only
                except:
                    cls.only = super().__new__(cls)
                    return cls.only
        MISSING = Missing()
        check(lambda given: given is MISSING, MISSING)
        """,
    "a frozen lattice, whose hash would take for ever": """
        @dataclasses.dataclass(frozen=True)
        class Node: up: object = None; down: object = None
        root = functools.reduce(lambda node, _: Node(node, node), range(40), Node())
        assert call(lambda it: it.up is it.down, root)
        """,
    "an entry that another global has too, after a put": """
        DESKS = []
        class Desk:
            def __init__(self): DESKS.append(self)
            def others(self): return sum(it is not None for it in DESKS) - 1
        handle = tenure.put(HOME := Desk())
        Desk()
        assert call(lambda desk: (desk.others(), HOME in DESKS), handle) == (1, True)
        """,
    "a flag that says a table is loaded, after a put": """
        IS_LOADED, TABLE = False, {}
        class Bond:
            def price(self):
                global IS_LOADED
                if not IS_LOADED: TABLE["rate"], IS_LOADED = 5, True
                return TABLE.get("rate", 0)
        handle = tenure.put(bond := Bond())
        assert bond.price() == call(lambda it: tenure.get(it[0]).price(), [handle])
        """,
}


@pytest.mark.parametrize("what", cases(COPIES))
def test_a_tasks_copy_is_like_the_original_for(script, what):
    succeed(script, COPIES[what])


def test_a_put_value_inside_an_argument_has_the_scripts_constants_as_they_are_at_the_call(script):
    program = """
        import datetime
        RATE, DAY = 0, datetime.date(2020, 1, 1)
        class Desk:
            def read(self): return RATE, DAY.year
        desks = {"rates": [tenure.put(Desk()), tenure.put(Desk())]}
        read = tenure.remote(lambda desks: tenure.get(desks["rates"][0]).read())
        for RATE in (1, 2):
            DAY = DAY.replace(year=2020 + RATE)
            assert tenure.get(read.remote(desks=desks)) == (RATE, DAY.year)
        """
    succeed(script, program)


RESULTS = {
    "a change that it takes back, also through an operator": """
        def stressed(bond, rate):
            MARKET["curve"][0] = rate
            prices = bond.price(), bond * 2
            MARKET["curve"][0] = 0
            return prices
        task = tenure.remote(stressed)
        assert tenure.get([task.remote(BOND, rate) for rate in (1, 3)]) == [(50, 100), (25, 50)]
        """,
    "each scenario of one function": """
        task = tenure.remote(lambda bond, rate: MARKET.update(curve=[rate]) or bond.price())
        assert tenure.get([task.remote(BOND, rate) for rate in (1, 3, 4)]) == [50, 25, 20]
        """,
    "no change of another function's": """
        assert call(lambda bond: MARKET.update(curve=[1]) or bond.price(), BOND) == 50
        assert call(lambda bond: MARKET.update(name="base") or bond.price(), BOND) == 100
        """,
    "what its maker had set": """
        bond = tenure.remote(lambda: MARKET.update(curve=[1]) or Bond()).remote()
        assert call(lambda bond: bond.price(), bond) == 50
        """,
    "a part of the global that the result has too": """
        def make():
            (bond := Bond()).curve = MARKET["curve"]
            return bond
        def stressed(bond):
            MARKET["name"], bond.curve[0] = "up", 1
            price, bond.curve[0] = bond.price(), 0
            return price
        assert call(stressed, tenure.remote(make).remote()) == 50
        """,
}


@pytest.mark.parametrize("what", RESULTS)
def test_the_method_of_a_tasks_input_sees(script, what):
    program = """
        MARKET = {"curve": [0]}
        class Bond:
            def price(self): return 100 / (1 + MARKET["curve"][0])
            def __mul__(self, size): return size * self.price()
        BOND = tenure.remote(lambda: Bond()).remote()"""
    succeed(script, program + RESULTS[what])


AGREES = "test_a_put_value_agrees_with_the_script_after"
HOOK = "test_a_hook_registers_a_class_with_a_library_through"
CIRCLE = "test_keys_may_be_in_a_circle_with"
WITH_ITS_NUMBER = "def __reduce__(self): return Bank, (self.number,), vars(self)"
REMEDIES = {
    f"{HOOK}[an attribute of the class]": edit(
        "NAMES.append(cls.__name__)", "pass", "Product.__init_subclass__"
    ),
    f"{HOOK}[the library's own table]": edit("COUNT += 1", "pass", "Meta.__init__"),
    f"{CIRCLE}[a __reduce__]": edit(
        "def __reduce__(self): return Bank, (), vars(self)", WITH_ITS_NUMBER, "Bank"
    ),
    f"{CIRCLE}[a __del__]": edit("def __del__", f"{WITH_ITS_NUMBER}\n    def __del__", "Bank"),
    "test_the_method_of_a_tasks_input_sees[what its maker had set]": edit(
        "bond = tenure.remote(lambda: MARKET.update(curve=[1]) or Bond())",
        "MARKET.update(curve=[1]); bond = tenure.remote(lambda: Bond())",
        names="__main__.MARKET",
    ),
    "test_a_put_value_is_still_in_the_scripts_tables_after": edit(
        "tenure.put(Desk(name))", "Desk(name)", names="__main__.DESKS"
    ),
    f"{AGREES}[a flag that notes a set-up, set through a setter]": local("__main__.Model.is_ready"),
    f"{AGREES}[a set that notes a set-up, filled through a local name]": local("__main__.Model.loaded"),
    f"{AGREES}[an attribute that is given a part of the value]": edit(
        "agree(handle, book)", "agree(tenure.put(book), book)", names="__main__.Book.active"
    ),
    f"{AGREES}[a lock in a table]": edit(", lock=threading.Lock()", "", names="__main__.MARKET"),
    "test_a_tasks_copy_is_like_the_original_for[an entry that another global has too, after a put]": edit(
        "lambda desk: (desk.others(), HOME in DESKS), handle",
        "lambda: (HOME.others(), HOME in DESKS)",
        names="__main__.DESKS",
    ),
}

EXPECTED_ERRORS = {
    "test_a_task_can_use_the_scripts_model_of[ctypes]": "Could not pickle the function",
    "test_a_task_can_use_the_scripts_model_of[msgspec]": "Struct types cannot define __slots__",
    "test_a_task_can_use_the_scripts_model_of[sqlalchemy]": "Could not pickle the function",
    "test_a_task_finds_the_scripts_definitions_by_name_for[W172-spawn]": "terminated abruptly",
    "test_a_task_finds_the_scripts_definitions_by_name_for[W172]": "'Trade'",
}
