"""What a script's functions, classes and globals are like once a worker has loaded them."""

import textwrap

import pytest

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
}


@pytest.mark.parametrize("way", HOOKS)
def test_a_hook_registers_a_class_with_a_library_through(script, way):
    succeed(script, HOOKS[way])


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
