"""Builds random graphs of objects in a few modules, changes them, and checks their digests against an oracle.

    python graph_fuzzer.py changes FIRST_SEED COUNT
    python graph_fuzzer.py digests FIRST_SEED COUNT    # Prints them, for a comparison between processes.

It needs only the standard library, so that it runs on every version of Python. It uses NumPy if that is there.
"""

import array
import collections
import datetime
import decimal
import fractions
import functools
import importlib.util
import itertools
import pathlib
import random
import sys
import types

from tenure._inspection import digests

MODULES = ("fuzzed_a", "fuzzed_b", "fuzzed_c")
SCOPE = digests.Scope(lambda name: name in (*MODULES, "fuzzed_classes"))
NAMES = ("a", "b", "c", "d")
CHANGES_PER_GRAPH = 25

classes = sys.modules["fuzzed_classes"] = types.ModuleType("fuzzed_classes")
exec(
    """
import collections
class Plain: pass
class Other: pass
class Slotted: __slots__ = ("a", "b", "c", "d")
class Mixed: __slots__ = ("a", "b", "__dict__")
class Table(dict): pass
class Rows(list): pass
class Secretive:
    def __getstate__(self): return {}
    def __eq__(self, other): return True
    def __repr__(self): raise AssertionError("The job's code must not run.")
class Member:
    def method(self): pass
Pair = collections.namedtuple("Pair", "first second")
def closure():
    a = b = c = d = None
    return lambda: (a, b, c, d)
def function():
    def inner(*, a=0): pass
    return inner
def new_class():
    class Local: pass
    return Local
def assign(obj, name, value):
    "Repeated, so that the interpreter specializes the instruction."
    for _ in range(3):
        if name == "a": obj.a = value
        elif name == "b": obj.b = value
        else: setattr(obj, name, value)
""",
    vars(classes),
)
library = sys.modules["fuzzed_library"] = types.ModuleType("fuzzed_library")
exec(
    """
class Reduced:
    "Its reducer makes new containers each time."
    def __init__(self, items=()): self._items = dict(items)
    def __reduce__(self): return Reduced, ([[key, it] for key, it in self._items.items()],)
""",
    vars(library),
)

ATOMS = [
    *(
        None,
        True,
        False,
        0,
        1,
        1.0,
        -0.0,
        0.0,
        float("inf"),
        1j,
        1 << 20_000,
        "",
        "1",
        "é",
        "\udc80",
        b"1",
        ...,
    ),
    *((), (1, 2), (2, 1), ((1,), 2), frozenset("abc"), frozenset("abd"), range(3), int, len, classes.Plain),
    *(datetime.date(2024, 1, 2), datetime.datetime(2024, 1, 2), datetime.timedelta(1), datetime.timedelta(2)),
    datetime.datetime(2024, 1, 2, tzinfo=datetime.UTC),
    *(
        decimal.Decimal("1"),
        decimal.Decimal("1.0"),
        fractions.Fraction(1, 3),
        pathlib.Path("a"),
        pathlib.Path("b"),
    ),
]
ATOM_NUMBERS = {id(it): number for number, it in enumerate(ATOMS)}


class Attributes:
    """A way to change one kind of object. Each has `entries`, `put` and `remove`, by a key from `NAMES`."""

    def __init__(self, make):
        self.make = make

    def entries(self, obj):
        return [(name, getattr(obj, name)) for name in self.order(obj) if hasattr(obj, name)]

    def order(self, obj):
        is_unordered = isinstance(obj, type | types.FunctionType | classes.Slotted)
        return NAMES if is_unordered else [*getattr(obj, "__slots__", ())[:2], *vars(obj)]

    def put(self, obj, name, value):
        classes.assign(obj, name, value)

    def remove(self, obj, name):
        if hasattr(obj, name):
            delattr(obj, name)


class Items(Attributes):
    def __init__(self, make, table=lambda it: it):
        self.make, self.table = make, table

    def entries(self, obj):
        return list(self.table(obj).items())

    def put(self, obj, name, value):
        self.table(obj)[name] = value

    def remove(self, obj, name):
        table = self.table(obj)
        if isinstance(table, collections.OrderedDict) and name in table and name < "c":
            table.move_to_end(name)
        else:
            table.pop(name, None)


class Sequence(Attributes):
    def entries(self, obj):
        return list(enumerate(obj))

    def put(self, obj, name, value):
        if NAMES.index(name) < len(obj):
            obj[NAMES.index(name)] = value
        else:
            obj.append(value)

    def remove(self, obj, name):
        if NAMES.index(name) < len(obj):
            del obj[NAMES.index(name)]


class Cells(Attributes):
    def entries(self, obj):
        cells = zip(NAMES, obj.__closure__, strict=True)
        return [(name, it.cell_contents) for name, it in cells if it != types.CellType()]

    def put(self, obj, name, value):
        obj.__closure__[NAMES.index(name)].cell_contents = value

    def remove(self, obj, name):
        del obj.__closure__[NAMES.index(name)].cell_contents


class Numbers(Attributes):
    """It has only numbers, so it takes a value's number among the atoms."""

    def entries(self, obj):
        return [(at, ATOMS[int(it)]) for at, it in enumerate(obj)]

    def put(self, obj, name, value):
        obj[NAMES.index(name)] = ATOM_NUMBERS.get(id(value), 0)

    def remove(self, obj, name):
        obj[NAMES.index(name)] = 0


class Members(Attributes):
    """Each member has a number that no other has, by which the oracle sorts them."""

    def entries(self, obj):
        return [(None, it) for it in sorted(obj, key=lambda it: it if type(it) is str else it.number)]

    def put(self, obj, name, value):
        obj.add(value if type(value) is classes.Member else name)

    def remove(self, obj, name):
        for _, member in self.entries(obj)[:1]:
            obj.remove(member)


class Fixed(Attributes):
    """An immutable object round a list, so that it can be changed only through that."""

    def __init__(self, wrap, unwrap):
        self.make, self.unwrap = lambda: wrap([]), unwrap

    def entries(self, obj):
        return [(None, self.unwrap(obj))]

    def put(self, obj, name, value):
        self.unwrap(obj).append(value)

    def remove(self, obj, name):
        self.unwrap(obj).clear()


LIST, MEMBER = Sequence(list), Attributes(classes.Member)
KINDS = [
    *(LIST, MEMBER, MEMBER, Members(set), Members(set), Cells(classes.closure)),
    *map(Sequence, (collections.deque, classes.Rows)),
    *map(Items, (dict, collections.OrderedDict, collections.Counter, classes.Table)),
    *map(
        Attributes, (classes.Plain, classes.Slotted, classes.Mixed, classes.Secretive, types.SimpleNamespace)
    ),
    *map(Attributes, (classes.function, classes.new_class)),
    Items(lambda: collections.defaultdict(list)),
    Items(lambda: classes.Plain(), vars),
    Items(classes.function, lambda it: it.__kwdefaults__),
    Items(lambda: functools.partial(print), lambda it: it.keywords),
    Items(library.Reduced, lambda it: it._items),
    Numbers(lambda: bytearray(4)),
    Numbers(lambda: array.array("d", [0] * 4)),
    Fixed(lambda it: (1, (it,)), lambda it: it[1][0]),
    Fixed(lambda it: classes.Pair(1, it), lambda it: it.second),
    Fixed(lambda it: it.append, lambda it: it.__self__),
    Fixed(lambda it: types.MappingProxyType({1: it}), lambda it: it[1]),
]
if importlib.util.find_spec("numpy"):
    import numpy

    KINDS += Numbers(lambda: numpy.zeros(4)), Numbers(lambda: numpy.zeros(8, "i2")[::2])


class World:
    def __init__(self, seed, has_twins=False):
        """With `has_twins`, the members of a set may be indistinguishable, which the oracle cannot handle."""
        self.random, self.has_twins = random.Random(seed), has_twins
        self.objects, self.kinds, self.numbers = [], {}, itertools.count()
        self.modules = {name: types.ModuleType(name) for name in MODULES}
        kinds = [MEMBER, MEMBER, Members(set), LIST] if has_twins and seed % 2 else KINDS
        for _ in range(self.random.randint(1, 25)):
            self.make(self.random.choice(kinds))
        for _ in range(self.random.randint(0, 4 * len(self.objects))):
            self.put()
        for _ in range(self.random.randint(3, 9)):
            self.assign_variable()

    def make(self, kind):
        self.objects.append(obj := kind.make())
        self.kinds[id(obj)] = kind
        if kind is MEMBER:
            obj.number = "" if self.has_twins else str(next(self.numbers))
        if isinstance(kind, Fixed):
            self.objects.append(kind.unwrap(obj))
            self.kinds[id(kind.unwrap(obj))] = LIST
        return obj

    def value(self):
        return self.random.choice(self.objects if self.random.random() < 0.7 else ATOMS)

    def place(self):
        obj = self.random.choice(self.objects)
        return self.kinds[id(obj)], obj, self.random.choice(NAMES)

    def put(self):
        kind, obj, name = self.place()
        kind.put(obj, name, self.value())

    def remove(self):
        kind, obj, name = self.place()
        kind.remove(obj, name)

    def move(self):
        kind, obj, name = self.place()
        for key, value in kind.entries(obj)[:1]:
            kind.remove(obj, key if key in NAMES else "a")
            kind.put(obj, name, value)

    def copy_of(self, original):
        """An equal object, so that only what is shared changes."""
        kind = self.kinds.get(id(original))
        if kind is None or isinstance(kind, Fixed):
            return original
        copy = self.make(kind)
        for name, (key, value) in zip(itertools.cycle(NAMES), kind.entries(original)):
            if key != "number":
                kind.put(copy, key if key in NAMES else name, value)
        return copy

    def part(self):
        kind, obj, _ = self.place()
        for key, value in kind.entries(obj)[:1]:
            kind.put(obj, key if key in NAMES else "a", self.copy_of(value))

    def assign_variable(self):
        setattr(self.modules[self.random.choice(MODULES)], self.random.choice(NAMES), self.value())

    def delete_variable(self):
        vars(self.modules[self.random.choice(MODULES)]).pop(self.random.choice(NAMES), None)

    def part_variable(self):
        namespace = vars(self.modules[self.random.choice(MODULES)])
        if (name := self.random.choice(NAMES)) in namespace:
            namespace[name] = self.copy_of(namespace[name])

    def change_class(self):
        for obj in [it for it in self.objects if type(it) in (classes.Plain, classes.Other)][:1]:
            obj.__class__ = classes.Other if type(obj) is classes.Plain else classes.Plain

    def replace_dict(self):
        _, obj, name = self.place()
        if type(obj) in (classes.Plain, classes.Secretive):
            obj.__dict__ = {**vars(obj), name: self.value()}

    def change(self):
        often = [self.put, self.put, self.remove, self.move, self.part, self.part_variable]
        rarely = [self.assign_variable, self.delete_variable, self.change_class, self.replace_dict]
        (change := self.random.choice(often * 2 + rarely))()
        return change.__name__

    def form(self, names):
        """The oracle: one walk of these modules, in which each object is numbered when it is first met."""
        form, numbers = [], {}
        waiting = [((name, key), getattr(self.modules[name], key, self)) for name in names for key in NAMES]
        for key, value in waiting:
            if id(value) in ATOM_NUMBERS or type(value) is str or value is self:
                form.append((key, "atom", value if type(value) is str else ATOM_NUMBERS.get(id(value))))
            elif id(value) in numbers:
                form.append((key, "again", numbers[id(value)]))
            else:
                numbers[id(value)], kind = len(numbers), self.kinds[id(value)]
                waiting += (entries := kind.entries(value))
                form.append((key, "new", self.shape_of(value), len(entries)))
        return form

    def shape_of(self, obj):
        if isinstance(obj, types.FunctionType):
            own = obj.__kwdefaults__ or {}
            return obj.__name__, type(self.kinds[id(obj)]), tuple(own)
        return type(obj), getattr(obj, "dtype", None) if type(obj).__module__ == "numpy" else None

    def read(self, names=MODULES, reader=None):
        return (reader or digests.Reader()).read({name: self.modules[name] for name in names}, SCOPE)


def check_changes(seed):
    """Returns how many of its changes were real."""
    world, reader, real = World(seed), digests.Reader(), 0
    after = world.read(reader=reader)
    for step in range(CHANGES_PER_GRAPH):
        some = [it for it in MODULES if world.random.random() < 0.6]
        before, form, form_of_some = after, world.form(MODULES), world.form(some)
        # The first check asks each object, and the second uses the scan if this Python has one.
        assert not reader.has_changed() and not reader.has_changed(), (
            f"{seed=} {step=}: a change from nothing"
        )
        where = f"{seed=} {step=} {world.change()}"
        is_changed = world.form(MODULES) != form
        real += is_changed
        assert reader.has_changed() or not is_changed, f"{where}: the check has missed it"
        after = world.read(reader=reader)
        assert after == world.read(), f"{where}: reading only what has changed gives other digests"
        for names, is_different in (MODULES, is_changed), (some, world.form(some) != form_of_some):
            # A worker has only some of its caller's modules, and either may have the older state.
            found = digests.differences(before, world.read(names))
            found_back = digests.differences(after, {it: before[it] for it in names})
            assert bool(found) == bool(found_back) == is_different, (
                f"{where} in {names}: {found} {found_back}"
            )
    return real


def digests_of(seed):
    for has_twins in False, True:
        for module, digest in World(seed, has_twins).read().items():
            for path, variable in digest.variables.items():
                yield seed, has_twins, module, path, variable.digest, variable.shares, variable.unreadable


def main(mode, first, count):
    seeds = range(int(first), int(first) + int(count))
    if mode == "changes":
        print(sum(map(check_changes, seeds)))
    else:
        # The order of a set of objects follows their addresses, which this makes depend on the hash seed.
        spacers = [classes.Member() for _ in range(hash("spacers") % 1000)][:: 2 + hash("step") % 3]
        print(*itertools.chain.from_iterable(map(digests_of, seeds)), sep="\n")
        del spacers


if __name__ == "__main__":
    main(*sys.argv[1:])
