"""More forms of R164 to R168 and R172. Each program compares its calls with what one process gives."""

import textwrap

import pytest

from support.marks import REPRODUCTION
from support.remedies import local

pytestmark = REPRODUCTION

PROGRAM = """
import abc, collections, datetime, enum, fractions, functools, random, threading, types, typing, weakref
import tenure

{source}

tenure.init(num_cpus=1, object_store_memory=64 << 20)
call = lambda function, *args: tenure.get(tenure.remote(function).remote(*args))
with tenure.Executor(1) as pool:
    answers = [call(lambda: show(VALUE)), pool.submit(lambda: show(VALUE)).result()]
    answers += call(show, VALUE), pool.submit(show, VALUE).result(), show(call(lambda: VALUE))
assert answers == [show(VALUE)] * 5, (answers, show(VALUE))
"""

CASES = {
    "links": """
        class Trade:
            __slots__ = "book", "weak", "size"
            def __getstate__(self): return None, {"size": 1}

        class Book(collections.deque):
            def __init__(self):
                self.lock = threading.Lock()
            def append(self, trade):
                trade.book, trade.weak = self, weakref.ref(self)
                super().append(trade)

        (VALUE := Book()).append(Trade())
        def show(book): return book[0].book is book is book[0].weak(), book.lock.locked()
    """,
    "library_bases": """
        class Constant(collections.defaultdict):
            def __init__(self, value):
                super().__init__(lambda: value)

        class Lists(collections.defaultdict):
            def __init__(self):
                super().__init__(list)

        class Hidden(collections.defaultdict):
            default_factory = "hidden"
            def __setitem__(self, key, value): super().__setitem__(key, value)

        class Limits(types.SimpleNamespace):
            def __init__(self, most):
                self.most = most

        class Zone(datetime.tzinfo):
            def __init__(self, hours): self.hours = hours
            def utcoffset(self, _): return datetime.timedelta(hours=self.hours)

        (hidden := Hidden(int)).unit = "EUR"
        noon = datetime.datetime(2030, 1, 1, 12, tzinfo=Zone(2))
        VALUE = Constant(5), Lists(), hidden, Limits(3), noon

        def show(value):
            constant, lists, hidden, limits, noon = value
            made = constant.default_factory(), lists.default_factory(), hidden.default_factory, hidden.unit
            return made, limits.most, noon.isoformat()
    """,
    "slots": """
        T = typing.TypeVar("T")

        class Pair(typing.NamedTuple, typing.Generic[T]):
            first: T

        class Base:
            __slots__ = ()

        class Middle(Base):
            __slots__ = ()

        class Late:
            pass

        Late.__slots__ = ()
        (late := Late()).rate = 5
        VALUE = Pair(1), collections.namedtuple("Row", "a")(1), Middle(), late
        def show(value): return [getattr(it, "__dict__", None) for it in value]
    """,
    "metaclass": """
        class Loose(abc.ABCMeta, enum.EnumType):
            def __new__(cls, name, bases, body):
                for key in body._member_names:
                    dict.__setitem__(body, key, body[key] + "!")
                return super().__new__(cls, name, bases, body)
            def __getitem__(cls, name):
                return super().__getitem__(name.swapcase())

        class Base(str, enum.Enum, metaclass=Loose):
            pass

        class Side(Base):
            BUY = "b"
            def __init__(self, _):
                self._label_ = "Buy"

        VALUE = Side.BUY
        def show(side): return side + side._label_, Side["buy"] is side, isinstance(1, Side), type(Side).__name__
    """,
    "other_values": """
        class Tenor(enum.Enum):
            WEEK, MONTH = 5, 21

            @property
            def name(self): return self._name_.title()

        Tenor._value2member_map_["1W"] = VALUE = Tenor.WEEK
        def show(tenor): return Tenor("1W") is tenor, [it.name for it in Tenor]
    """,
    "list_as_value": """
        VALUE = enum.Enum("Ladder", {"SHORT": [1, 2]}).SHORT
        def show(ladder): return repr(ladder)
    """,
    "numbering": """
        class Named(enum.Enum):
            @staticmethod
            def _generate_next_value_(name, *_): return name.lower()

        VALUE = Named
        def show(base): return [it.value for it in base("Side", "BUY SELL")]
    """,
    "numbering_with_a_lock": """
        LOCK = threading.Lock()

        class Numbered(enum.Enum):
            def _generate_next_value_(*_):
                with LOCK: return 7

        VALUE = Numbered("Side", "BUY").BUY
        def show(side): return side.value
    """,
    "descriptors": """
        class scaled(property):
            def __init__(self, function, factor=2):
                super().__init__(lambda it: factor * function(it))
                self.factor = factor

        class once(functools.cached_property): pass
        class maker(classmethod): pass
        class helper(staticmethod): pass

        class Bond:
            price = scaled(lambda _: 5, 3)
            rate = once(lambda _: 4)
            kind = maker(lambda cls: cls.__name__)
            days = helper(lambda: 365)

        VALUE = Bond()
        def show(bond): return bond.price, Bond.price.factor, bond.rate, bond.kind(), bond.days()
    """,
    "sentinel": """
        class Missing:
            def __reduce__(self): return "VALUE"

        VALUE = Missing()
        def show(it): return it is VALUE
    """,
    "ufunc": """
        import numpy

        VALUE = numpy.frompyfunc(lambda one, other: one + other + 1, 2, 1, identity=7)
        def show(add): return add(1, 2), add.reduce([]), add.identity
    """,
}


@pytest.mark.parametrize("case", CASES)
def test_the_scripts_value_is_like_the_original(script, case):
    script(PROGRAM.format(source=textwrap.dedent(CASES[case]))).succeed()


def test_a_package_under_its_old_name_is_the_new_one(site):
    site.add_nodes()
    site.write("home/job/risk/__init__.py", "class Curve: pass")
    site.write("home/job/old/__init__.py", "import sys, risk\nsys.modules[__name__] = risk")
    site.write("home/job/model.py", "def is_curve(it):\n    import old\n    return isinstance(it, old.Curve)")
    driver = site.start("import model, old, risk\nreport(run(model.is_curve, risk.Curve()))")
    assert driver.read() is True


def test_the_scripts_own_alias_wins_over_a_file_of_that_name(site):
    site.add_nodes()
    site.write("home/job/rates.py", "RATE = 1")
    site.write("home/job/stressed.py", "RATE = 5")
    site.write("home/job/model.py", "def rate():\n    import rates\n    return rates.RATE")
    driver = site.start(
        "import sys, model, stressed\nsys.modules['rates'] = stressed\nreport(run(model.rate))"
    )
    assert driver.read() == 5


@pytest.mark.parametrize("body, expected", [("RATE = 5", "refused"), ("def plot(): pass", 1)])
def test_a_module_that_the_script_makes_gives_way_only_if_it_is_a_stub(site, body, expected):
    site.write("node/site-packages/settings.py", "RATE = 1")
    site.add_nodes()
    site.write("home/job/model.py", "def rate():\n    import settings\n    return settings.RATE")
    driver = site.start(f"""
        import sys, types, model

        settings = sys.modules["settings"] = types.ModuleType("settings")
        exec({body!r}, vars(settings))
        try:
            report(tenure.get(tenure.remote(model.rate).remote()))
        except tenure.exceptions.StateError as error:
            print(type(error).__name__, error, flush=True)
            getattr(sys, "end_if_awaited", id)(error)
            report("refused")
        """)
    assert driver.read() == expected


REMEDIES = {
    "test_a_module_that_the_script_makes_gives_way_only_if_it_is_a_stub[def plot(): pass-1]": local(
        "settings"
    ),
}
