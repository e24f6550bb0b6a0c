"""A script's classes are made again in each worker. They must behave there as they do in the script."""

import textwrap

import pytest

pytestmark = pytest.mark.by_version

PRELUDE = """
import dataclasses, enum, functools, typing, tenure
tenure.init(num_cpus=1)

def check(function, *args):
    expected = function(*args)
    assert (found := tenure.get(tenure.remote(function).remote(*args))) == expected, ("task", found, expected)
    with tenure.Executor(1) as pool:
        assert (found := pool.submit(function, *args).result()) == expected, ("pool", found, expected)
"""

KEYS = {
    "a frozen dataclass": """
        @dataclasses.dataclass(frozen=True)
        class Currency:
            code: str
            def rate(self): return RATES.get(self, 1.0)
        """,
    "a frozen dataclass with slots": """
        @dataclasses.dataclass(frozen=True, slots=True)
        class Currency:
            code: str
            def rate(self): return RATES.get(self, 1.0)
        """,
    "a named tuple": """
        class Currency(typing.NamedTuple):
            code: str
            def rate(self): return RATES.get(self, 1.0)
        """,
    "a hash that uses other methods": """
        class Base:
            def __init__(self, code): self.code = code
            def __getstate__(self): return {"saved": self.code}
            def __setstate__(self, state): self.code = state["saved"]
            def __str__(self): return self.key
            @property
            def key(self): return self.code.upper()
            def __hash__(self): return hash(str(self))
            def __eq__(self, other): return self.key == other.key
            def rate(self): return RATES.get(self, 1.0)
        class Currency(Base): pass
        """,
    "an enum with its own hash": """
        class Currency(enum.Enum):
            A, B, C, D, E, F = "abcdef"
            def __init__(self, code): self.number = ord(code)
            def __hash__(self): return self.number
            def rate(self): return RATES.get(self, 1.0)
        """,
}


def succeed(script, *parts: str) -> None:
    script("\n".join(map(textwrap.dedent, (PRELUDE, *parts)))).succeed()


@pytest.mark.parametrize("kind", KEYS)
def test_a_method_finds_its_instance_among_the_keys_of_a_global(script, kind):
    program = """
        RATES = {Currency(code): ord(code) for code in "abcdef"}
        check(lambda currencies: [it.rate() for it in currencies], [Currency(code) for code in "abcdef"])
        """
    succeed(script, KEYS[kind], program)


BANK = """
    @dataclasses.dataclass(unsafe_hash=True)
    class Bank:
        number: int {}
        def owed(self): return [(it.loans.get(self), self in it.peers, (it, self) in it.ties) for it in BANKS]
    BANKS = [Bank(number) for number in range(4)]
    for bank in BANKS:
        bank.peers = set(BANKS) - {{bank}}
        bank.loans, bank.ties = {{it: it.number for it in bank.peers}}, {{(bank, it) for it in bank.peers}}
    """


@pytest.mark.parametrize("default", ["", "= 0"])
def test_keys_may_refer_to_each_other_if_a_method_leads_to_them(script, default):
    program = "assert tenure.get(tenure.remote(lambda: Bank(1).owed()).remote()) == Bank(1).owed()"
    succeed(script, BANK.format(default), program)


def test_keys_may_refer_to_each_other_if_the_function_mentions_them(script):
    succeed(script, BANK.format("= 0"), "check(lambda: [len(it.peers) for it in BANKS])")


def test_a_hash_may_need_a_method_that_it_does_not_mention(script):
    program = """
        def key(it): return it.label()
        class Currency:
            def __init__(self, code): self.code = code
            def label(self): return self.code.upper()
            def __hash__(self): return hash(key(self))
            def __eq__(self, other): return key(self) == key(other)
            def rate(self): return RATES.get(self, 1.0)
        @dataclasses.dataclass(frozen=True)
        class Cash:
            def is_liquid(self): return self in LIQUID
        RATES, LIQUID = {Currency("a"): 2.0}, frozenset([Cash()])
        check(lambda currency, cash: (currency.rate(), cash.is_liquid()), Currency("A"), Cash())
        """
    succeed(script, program)


@pytest.mark.parametrize("hashed", ["self[0]", "self.parts[0]"])
def test_a_key_may_need_special_methods_that_are_yet_to_be_loaded(script, hashed):
    program = f"""
        class Pair:
            def __init__(self, *parts): self.parts = parts
            def __getitem__(self, index): return self.parts[index]
            def __hash__(self): return hash({hashed})
            def __eq__(self, other): return [*self] == [*other]
            def rate(self): return RATES.get(self), len(RULES)
        class Rule:
            def __hash__(self): return hash(type(self).__name__)
            def all(self): return RULES
        RATES, RULES = {{Pair(1, 2): 2.0, Pair(1, 3): 3.0}}, frozenset([Rule()])
        check(lambda rule, pair: pair.rate(), Rule(), Pair(1, 3))
        """
    succeed(script, program)


def test_so_does_one_of_a_class_that_a_task_made(script):
    program = """
        def make():
            @dataclasses.dataclass(frozen=True)
            class Currency:
                code: str
                def rate(self): return rates.get(self, 1.0)
            rates = {Currency("a"): 2.0}
            return Currency("a")
        assert tenure.get(tenure.remote(make).remote()).rate() == 2.0
        """
    succeed(script, program)


def test_an_enums_members_have_their_attributes_in_a_pool(script):
    program = """
        class Rating(enum.Enum):
            AAA, BB = (1, 0.01), (2, 0.2)
            def __init__(self, rank, default_rate): self.default_rate = default_rate
        class Tenor(int, enum.Enum):
            QUARTER, YEAR = (1, 3), (2, 12)
            def __new__(cls, code, months):
                member = int.__new__(cls, months)
                member._value_ = code
                return member
        class Side(enum.Enum): BUY, SELL = 1, 2
        Side.BUY.other, Side.SELL.other = Side.SELL, Side.BUY
        def read(rating):
            return rating.default_rate, Tenor.YEAR.value, int(Tenor(1)), Side.BUY.other, sign(Side.SELL)
        def sign(side): return getattr(side, "sign", 1)
        for Side.SELL.sign in (-1, -2):
            check(functools.partial(read), Rating.BB)
        """
    succeed(script, program)


def test_a_pool_can_use_an_enum_whose_members_have_locks(script):
    program = """
        import threading
        class Venue(enum.Enum):
            LONDON = 1
            def __init__(self, number): self.lock, self.fee = threading.Lock(), 2 * number
        LOCK = threading.Lock()
        Venue.LONDON.is_busy = lambda: LOCK.locked()
        with tenure.Executor(1) as pool:
            assert pool.submit(lambda it: it.fee, Venue.LONDON).result() == 2
        """
    succeed(script, program)


REGISTRIES = {
    "a metaclass that adds slots": """
        class Compact(type):
            def __new__(meta, name, bases, body):
                return super().__new__(meta, name, bases, body | {"__slots__": ("loss",)})
        class Result(metaclass=Compact):
            def __init__(self, loss): self.loss = loss
            def __eq__(self, other): return self.loss == other.loss
        check(lambda: Result(2))
        """,
    "nor one of a library beside the script's": """
        import numbers
        KINDS = {}
        def enrol(cls): numbers.Number.register(cls)
        class Amount:
            def __init_subclass__(cls): KINDS[cls.__name__] = enrol(cls)
        class Euros(Amount): pass
        assert tenure.get(tenure.remote(lambda it: isinstance(it, numbers.Number)).remote(Euros()))
        """,
    "nor one that a class method makes": """
        import numbers
        class Amount:
            def __init_subclass__(cls): cls.enrol()
            @classmethod
            def enrol(cls): numbers.Number.register(cls)
        class Euros(Amount): pass
        assert tenure.get(tenure.remote(lambda it: isinstance(it, numbers.Number)).remote(Euros()))
        """,
    "a list": """
        PRODUCTS = []
        class Product:
            def __init_subclass__(cls): PRODUCTS.append(cls)
        class Bond(Product): value = 100
        class Swap(Product): value = 5
        check(lambda: [it.value for it in PRODUCTS])
        """,
    "a dict by an attribute that the base has too": """
        PRODUCTS = {}
        class Product:
            kind = "other"
            def __init_subclass__(cls): PRODUCTS[cls.kind] = cls
        class Bond(Product): kind = "bond"
        check(lambda: list(PRODUCTS))
        """,
    "a metaclass": """
        PRODUCTS, NAMES = [], []
        class Meta(type):
            def __new__(meta, name, bases, body):
                NAMES.append(name)
                return super().__new__(meta, name, bases, body)
            def __init__(cls, name, bases, body): PRODUCTS.append(cls)
        class Bond(metaclass=Meta): pass
        check(lambda: ([it.__name__ for it in PRODUCTS], NAMES))
        """,
    "keywords and checks, and a class that comes with a later call": """
        class Product:
            names = []
            def __init_subclass__(cls, weight):
                cls.weight = weight * cls.size
                cls.names.append(cls.__name__)
        class Bond(Product, weight=2): size = 1
        class Swap(Product, weight=3): size = 2
        def read(product): return product.weight, product.names
        check(read, Bond())
        with tenure.Executor(1) as pool:
            assert [pool.submit(read, it).result() for it in (Bond(), Swap())] == [read(Bond()), read(Swap())]
        """,
    "but not a class that the task defines": """
        NAMES = []
        class Product:
            def __init_subclass__(cls): NAMES.append(cls.__name__)
        class Bond(Product): pass
        def define():
            class Callable(Bond): pass
            return NAMES
        assert tenure.get(tenure.remote(define).remote()) == ["Bond", "Callable"]
        """,
    "nor a registry of a library": """
        import numbers
        class Amount:
            def __init_subclass__(cls): numbers.Number.register(cls)
        class Euros(Amount): pass
        assert tenure.get(tenure.remote(lambda it: isinstance(it, numbers.Number)).remote(Euros()))
        """,
}


@pytest.mark.parametrize("kind", REGISTRIES)
def test_a_class_is_not_registered_again(script, kind):
    succeed(script, REGISTRIES[kind])


def test_a_pool_has_the_scripts_singleton(script):
    program = """
        class Market:
            _only = None
            def __new__(cls):
                if cls._only is None:
                    cls._only = super().__new__(cls)
                    cls._only.rate = 0.0
                return cls._only
        class Currency:
            _known = {}
            def __new__(cls, code): return cls._known.setdefault(code, super().__new__(cls))
        Market().rate, EURO = 0.05, Currency("EUR")
        check(lambda: Market().rate)
        with tenure.Executor(1) as pool:
            assert pool.submit(lambda: Currency("EUR") is EURO).result()
        """
    succeed(script, program)


def test_a_new_type_of_the_script_can_be_sent(script):
    program = """
        Price = typing.NewType("Price", float)
        @dataclasses.dataclass
        class Quote:
            bid: Price
        def quote(bid: Price) -> Quote: return Quote(Price(2 * bid))
        check(quote, Price(1.5))
        check(lambda it: (dataclasses.fields(it)[0].type is Price, Price), Quote(Price(1.5)))
        """
    succeed(script, program)


@pytest.mark.xfail(reason="W173", strict=True)
def test_an_executor_does_not_pickle_its_globals_for_each_call(script):
    program = """
        class Trade:
            def __getstate__(self): return count() or {}
        def count():
            import sys
            sys.pickles = getattr(sys, "pickles", 0) + 1
        BOOK = [Trade()]
        def size(_): return len(BOOK)
        with tenure.Executor(1) as pool:
            assert sum(pool.submit(size, it).result() for it in range(50)) == 50
        import sys
        assert sys.pickles < 10
        """
    succeed(script, program)
