"""Native outlines and packed classes must give what the Python pickler alone gives."""

import collections
import dataclasses
import datetime
import decimal
import gc
import pickle
import random

import numpy as np
import pytest

import tenure
from tenure import _native
from tenure._values import outlines, pickling

pytestmark = pytest.mark.by_version

Row = collections.namedtuple("Row", "left right")


@dataclasses.dataclass
class Box:
    content: object


@dataclasses.dataclass(slots=True)
class Slotted:
    content: object


@dataclasses.dataclass(frozen=True, slots=True)
class Frozen:
    content: object


class Empty:
    pass


class Lender:
    """Its pickle has an object to which it does not refer itself."""

    def __init__(self, box):
        self.box = box

    def __reduce__(self):
        return Box, (self.box.content,)


def random_value(generator, made, depth):
    def inner():
        return random_value(generator, made, depth - 1)

    def several():
        return [inner() for _ in range(generator.randrange(6))]

    atoms = [
        lambda: generator.choice([None, True, False, -0.0, 0.5, (), Empty()]),
        lambda: generator.choice([1, -1]) * 2 ** generator.randrange(63) + generator.randrange(-1, 2),
        lambda: generator.choice(["é", "x", b"y"]) * generator.choice([0, 2, 127, 128, 255, 256]),
        lambda: generator.choice([datetime.date(2030, 1, 1), {1, 2}, np.zeros(2), bytes(70_000), *range(9)]),
        lambda: datetime.datetime(2030, 1, 1, tzinfo=generator.choice([None, datetime.UTC]), fold=1),
        lambda: generator.choice([datetime.time(fold=1), datetime.timedelta(-1), decimal.Decimal("-0.50")]),
        lambda: generator.choice(made),
    ]
    containers = [
        lambda: Frozen(inner()),
        *(several, lambda: tuple(several()), lambda: dict(enumerate(several()))),
        *(lambda: Box(inner()), lambda: Slotted(inner()), lambda: Row(inner(), inner())),
    ]
    value = generator.choice(containers if depth > generator.randrange(3) else atoms)()
    made += [value] * (generator.random() < 0.1)
    return value


def shape_of(value, seen):
    """Its contents, and which of its objects are one."""
    if type(value) in (int, float, bool, type(None)) or (
        type(value) in (str, bytes, tuple) and len(value) < 2
    ):
        return [shape_of(it, seen) for it in value] if type(value) is tuple else repr(value)
    if id(value) in seen:
        return seen[id(value)]
    seen[id(value)] = len(seen)
    if isinstance(value, dict | list | tuple):
        parts = [*value, *(value.values() if type(value) is dict else ())]
        return type(value), [shape_of(it, seen) for it in parts]
    if isinstance(value, Box | Frozen | Slotted):
        return type(value), shape_of(value.content, seen)
    return vars(value) if type(value) is Empty else repr(value)


def outcome(dump, value):
    data, buffers, handles = dump(value, pickling.ValuePickler)
    digest = _native.digest_pickle(data, [_native.hash_pieces([it]) for it in buffers])
    return digest or 1 / 0, shape_of(_native.unpickle(data, buffers, handles), {})


def test_an_outline_loads_and_digests_as_a_plain_pickle_does():
    natively = 0
    for seed in range(400):
        value = random_value(random.Random(seed), [0], 5)
        assert outcome(outlines.dump, value) == outcome(pickling.dump_value, value), seed
        natively += outlines.dump(value, pickling.ValuePickler)[0] != pickling.dump_value(value)[0]
    assert natively > 50


def test_what_an_outline_cannot_take_is_left_to_the_python_pickler():
    circle, box, deep = [], Box([1]), []
    circle.append((circle, 0))
    for _ in range(150):
        deep = [deep]
    for odd in circle, [box, Lender(box)], deep, 2**63, -(2**63), 2**200, "\ud800", list(range(2_049)):
        value = [odd, *range(50)]
        assert outcome(outlines.dump, value) == outcome(pickling.dump_value, value)
    del (unset := Slotted(0)).content
    assert not hasattr(pickle.loads(outlines.dump([unset] * 50, pickling.ValuePickler)[0])[0], "content")


def test_a_large_load_leaves_the_collector_as_it_was(local):
    handle = tenure.put([[it] for it in range(100_000)])
    for switch in gc.disable, gc.enable:
        switch()
        assert len(tenure.get(handle)) == 100_000 and gc.isenabled() == (switch is gc.enable)


def test_the_usual_kinds_of_record_are_packed(script):
    source = """
        import collections, dataclasses, datetime, typing, tenure
        from tenure._values import packed_classes

        @dataclasses.dataclass(frozen=True)
        class Frozen:
            size: typing.Optional[int]
            day: datetime.date | None = None

        @dataclasses.dataclass(slots=True, unsafe_hash=True)
        class Slotted:
            size: int

        class Derived(collections.namedtuple("Base", "size")):
            pass

        Named = collections.namedtuple("Named", "size")
        tenure.init(num_cpus=1)
        double = tenure.remote(lambda table: {type(it)(2 * table[type(it)(1)]) for it in table})
        for kind in [Frozen, Slotted, Named, Derived] * 3:
            assert tenure.get(double.remote({kind(1): 4})) == {kind(8)}
            assert kind not in packed_classes.unpackable, kind
    """
    script(source).succeed()


def test_a_packed_class_is_as_it_was_at_each_call_whatever_earlier_tasks_did(script):
    source = """
        import dataclasses, math, tenure
        from tenure._values import packed_classes

        @dataclasses.dataclass
        class Trade:
            side: str
            BUY, scale = "".join("buy"), 1

            def pv(self, shift=0):
                return math.floor(self.scale + shift)

        @tenure.remote
        def price(trade, vandalism=""):
            seen = trade.pv(), hasattr(trade, "extra"), trade.side is trade.BUY
            exec(vandalism, {"cls": type(trade)})
            return seen

        def check(trade, vandalism=""):
            for _ in range(3):
                expected = trade.pv(), hasattr(trade, "extra"), trade.side is trade.BUY
                assert tenure.get(price.remote(trade, vandalism)) == expected, vandalism

        tenure.init(num_cpus=1)
        changes = [
            "cls.scale += 1", "cls.extra = 0", "cls.pv.__defaults__ = (cls.pv.__defaults__[0] + 1,)",
            "cls.pv.__code__ = (lambda self, shift: 77).__code__", "del cls.extra", "cls.pv = lambda self: 5",
        ]
        check(Trade("sell"), "cls.pv.__globals__['math'] = None")
        for change in changes:
            check(Trade("sell"), change)
            exec(change, globals(), {"cls": Trade})
            check(Trade("sell"))
        assert Trade not in packed_classes.unpackable
        check(Trade(Trade.BUY))
    """
    script(source).succeed()
