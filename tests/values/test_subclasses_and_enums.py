"""The review of R164 to R168 and R172. Each program compares its calls with what one process gives."""

import textwrap

import pytest

from support.marks import REPRODUCTION
from support.remedies import local, send

pytestmark = REPRODUCTION

PROGRAM = """
import collections, decimal, enum, fractions, queue, random, threading, typing, typing_extensions
import tenure

{source}

def outcome(call):
    try:
        return call() == show(VALUE)
    except Exception as error:
        return type(error).__name__

tenure.init(num_cpus=1, object_store_memory=64 << 20)
call = lambda function, *args: tenure.get(tenure.remote(function).remote(*args))
with tenure.Executor(1) as pool:
    print(
        outcome(lambda: call(lambda: show(VALUE))),
        outcome(lambda: call(show, VALUE)),
        outcome(lambda: pool.submit(show, VALUE).result()),
        outcome(lambda: show(call(lambda: VALUE))),
    )
"""
SAME = ["True"] * 4


@pytest.fixture
def outcomes(script):
    """Whether `show(VALUE)` is right for a global, a task's argument, a pool's argument and a result."""

    def run(source: str) -> list[str]:
        program = script(PROGRAM.format(source=textwrap.dedent(source)))
        program.succeed()
        return program.stdout.splitlines()[-1].split()

    return run


# Modules


def rate_in_a_task(site, setup: str) -> object:
    site.add_nodes()
    site.write("home/job/model.py", "def rate():\n    import rates\n    return rates.RATE")
    return site.start(f"import sys, types, model\n{setup}\nreport(run(model.rate))").read()


FILES = {
    "control": "RATE = 1",
    "registry": "RATE = 1\ndef add(self, name, plugin):\n    self.modules[name] = plugin",
    "loader": "import sys\nRATE = 1\ndef add(name, plugin):\n    sys.modules[name] = plugin",
    "forwarder": "import sys, usual\nsys.modules[__name__] = usual",
}


@pytest.mark.parametrize("file", FILES)
def test_the_scripts_alias_wins_whatever_the_file_of_that_name_assigns(site, file):
    site.write("home/job/rates.py", FILES[file])
    site.write("home/job/usual.py", "RATE = 1")
    site.write("home/job/stressed.py", "RATE = 5")
    rate = rate_in_a_task(site, "import stressed\nsys.modules['rates'] = stressed")
    assert rate == 5


@pytest.mark.parametrize("change", ["control", "assigned"])
def test_an_object_in_a_modules_place_has_what_the_script_assigned(site, change):
    default = 5 if change == "control" else 1
    site.write(
        "home/job/rates.py", f"import sys\nclass Rates: RATE = {default}\nsys.modules[__name__] = Rates()"
    )
    rate = rate_in_a_task(site, "import rates\nrates.RATE = 5")
    assert rate == 5


@pytest.mark.parametrize(
    "body", [pytest.param("plot = print", id="control"), pytest.param("options = {}", id="data")]
)
def test_a_task_has_the_library_that_the_script_has_only_a_stub_of(site, body):
    site.write("node/site-packages/rates.py", "RATE = 5")
    stub = f"rates = sys.modules['rates'] = types.ModuleType('rates')\nrates.{body}"
    rate = rate_in_a_task(site, stub)
    assert rate == 5


@pytest.mark.parametrize("replacer", ["control", "helper"])
def test_a_module_that_a_helper_replaces_has_the_same_classes(site, replacer):
    site.add_nodes()
    site.write("home/job/risk.py", "class Curve: pass")
    site.write("home/job/compat.py", "import sys\ndef forward(name, module):\n    sys.modules[name] = module")
    line = "sys.modules[__name__] = risk" if replacer == "control" else "compat.forward(__name__, risk)"
    site.write("home/job/old.py", f"import sys, compat, risk\n{line}")
    site.write("home/job/model.py", "import old\ndef is_curve(it): return isinstance(it, old.Curve)")
    answer = site.start("import model, risk\nreport(run(model.is_curve, risk.Curve()))").read()
    assert answer is True


@pytest.mark.parametrize("form", ["control", "functions", "no_global"])
def test_a_module_that_the_script_makes_does_not_lose_to_a_nodes(site, form):
    site.write("node/site-packages/rates.py", "def rate(): return 1")
    site.add_nodes()
    site.write("home/job/model.py", "def rate():\n    import rates\n    return rates.rate()")
    place = "sys.modules['rates']" if form == "no_global" else "rates"
    driver = site.start(f"""
        import sys, types, model

        sys.modules["rates"] = {place} = types.ModuleType("rates")
        exec("def rate(): return 5" if {form == "functions"} else "RATE = 5; rate = lambda: RATE", vars({place}))
        try:
            report(tenure.get(tenure.remote(model.rate).remote()))
        except tenure.exceptions.StateError as error:
            report(error.variables)
        """)
    assert driver.read() == ["rates"]


# Subclasses of the library's types


@pytest.mark.parametrize("dropped", [pytest.param("nothing", id="control"), "position"])
def test_an_item_has_what_append_gave_it(outcomes, dropped):
    answers = outcomes(f"""
        class Trade:
            position = None
            def __getstate__(self): return {{key: it for key, it in vars(self).items() if key != {dropped!r}}}

        class Book(list):
            def append(self, trade):
                trade.position = len(self)
                super().append(trade)
            def extend(self, trades):
                for trade in trades: self.append(trade)

        (VALUE := Book()).extend([Trade(), Trade()])
        def show(book): return [trade.position for trade in book]
    """)
    assert answers == SAME


@pytest.mark.parametrize("guard", [pytest.param("threading.Lock", id="control"), "queue.Queue"])
def test_a_deques_constructor_makes_anew_what_cannot_be_pickled(outcomes, guard):
    answers = outcomes(f"""
        class Window(collections.deque):
            def __init__(self, *arguments):
                super().__init__(*arguments)
                self.guard = {guard}()

        VALUE = Window([1, 2])
        def show(window): return list(window)
    """)
    assert answers == SAME


BASES = {
    "control": "collections.deque",
    "counter": "collections.Counter",
    "decimal": "decimal.Decimal",
    "defaultdict": "collections.defaultdict",
    "random": "random.Random",
}


@pytest.mark.parametrize("base", BASES)
def test_a_subclass_keeps_its_attribute_that_is_a_generator(outcomes, base):
    answers = outcomes(f"""
        class Noisy({BASES[base]}):
            def __init__(self, *_):
                super().__init__()
                self.generator = random.Random(0)

        (VALUE := Noisy()).generator.seed(7)
        def show(noisy): return noisy.generator.getstate()
    """)
    assert answers == SAME


REMADE = {
    "defaultdict": "collections.defaultdict",
    "fraction": "fractions.Fraction",
    "random": "random.Random",
}


@pytest.mark.parametrize("limit", [pytest.param("None", id="control"), "UNSET"])
@pytest.mark.parametrize("base", REMADE)
def test_a_sentinel_that_the_constructor_assigns_is_still_the_modules(site, base, limit):
    site.add_nodes()
    source = f"""
        import collections, fractions, random

        UNSET = object()

        class Limited({REMADE[base]}):
            def __init__(self, *_):
                super().__init__()
                self.limit = {limit}

        def is_unset(limited): return limited.limit is {limit}
        """
    site.write("home/job/limits.py", source)
    answer = site.start("import limits\nreport(run(limits.is_unset, limits.Limited()))").read()
    assert answer is True


# Classes


@pytest.mark.parametrize("module", [pytest.param("typing", id="control"), "typing_extensions"])
def test_the_scripts_named_tuple_may_be_a_backports(outcomes, module):
    answers = outcomes(f"""
        class Quote({module}.NamedTuple):
            price: int

        VALUE, show = Quote(1), repr
    """)
    assert answers == SAME


@pytest.mark.parametrize("metaclass", [pytest.param("type", id="control"), "kinds.Meta"])
def test_a_class_has_its_slots_although_its_metaclass_is_a_modules(site, metaclass):
    site.add_nodes()
    site.write("home/job/kinds.py", "class Meta(type): pass")
    driver = site.start(f"""
        import kinds

        class Point(metaclass={metaclass}):
            __slots__ = ("x",)

        report(run(lambda: hasattr(Point(), "__dict__")))
        """)
    has_dict = driver.read()
    assert has_dict is False


LOOKUPS = {
    "control": "super().__call__(key)",
    "position": "list(cls)[key]",
    "name": "cls[key.upper()]",
}


@pytest.mark.parametrize("lookup", LOOKUPS)
def test_a_member_is_itself_although_its_metaclass_looks_up_another_way(outcomes, lookup):
    answers = outcomes(f"""
        class Lookup(enum.EnumType):
            def __call__(cls, key): return {LOOKUPS[lookup]}

        class Side(enum.Enum, metaclass=Lookup):
            BUY, SELL = 1, 2

        VALUE, show = Side.BUY, repr
    """)
    assert answers == SAME


@pytest.mark.parametrize("guard", [pytest.param("memoryview(b'')", id="control"), "LOCK"])
def test_an_enums_metaclass_may_use_a_lock(outcomes, guard):
    answers = outcomes(f"""
        LOCK = threading.Lock()

        class Registered(enum.EnumType):
            def __new__(cls, *arguments):
                with {guard}:
                    return super().__new__(cls, *arguments)

        class Side(enum.Enum, metaclass=Registered):
            BUY = 1

        VALUE, show = Side.BUY, repr
    """)
    assert answers == SAME


@pytest.mark.parametrize("slots", [pytest.param("()", id="control"), pytest.param("('link',)", id="unset")])
def test_a_proxy_that_pickles_itself_is_not_asked_for_its_slots(outcomes, slots):
    answers = outcomes(f"""
        class Proxy:
            __slots__ = {slots}
            def __reduce__(self): return Proxy, ()
            def __getattr__(self, name):
                raise AttributeError(name) if name.startswith("_") else ConnectionError(name)

        VALUE = Proxy()
        def show(proxy): return type(proxy).__name__
    """)
    assert answers == SAME


@pytest.mark.parametrize("name", [pytest.param("func", id="control"), "getter"])
def test_a_derived_cached_property_may_keep_its_function_under_another_name(outcomes, name):
    answers = outcomes(f"""
        import functools

        class lazy(functools.cached_property):
            def __init__(self, function): self.{name}, self.attrname = function, None
            def __get__(self, bond, _): return self if bond is None else self.{name}(bond)

        class Bond:
            rate = lazy(lambda _: 4)

        VALUE = Bond()
        def show(bond): return bond.rate
    """)
    assert answers == SAME


OPEN_CASES = {
    "test_an_enums_metaclass_may_use_a_lock[LOCK]": "R167",
}


REMEDIES = {
    "test_a_task_has_the_library_that_the_script_has_only_a_stub_of[data]": local("rates"),
    "test_an_object_in_a_modules_place_has_what_the_script_assigned[assigned]": send("rates.RATE"),
    "test_a_module_that_a_helper_replaces_has_the_same_classes[helper]": send("model.old"),
}
