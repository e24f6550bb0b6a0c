"""A worker imports the plugins of a registry with it, and a task then has what the driver has."""

import pytest

from support.marks import REPRODUCTION
from support.remedies import send

pytestmark = REPRODUCTION

PLUGIN = """
import dataclasses, functools, os, registry
os.IMPORTED = [*getattr(os, "IMPORTED", []), __name__]
def price(): return __name__
@dataclasses.dataclass(frozen=True)
class Model(registry.Base):
    scale: int = 1
    def __call__(self): return __name__ * self.scale
registry.add({entry})
"""
REGISTRY = """
import os, threading
class Base: pass
PLUGINS = {empty}
def add(it): {add}
def imported(): return getattr(os, "IMPORTED", [])
def value(it): return value(it()) if callable(it) else it
def first(): return [value(list(PLUGINS)[0]), imported()]
def each(): return [[type(it).__name__, value(it), isinstance(it, Base)] for it in PLUGINS] + [len(PLUGINS)]
def in_a_thread():
    found = []
    thread = threading.Thread(target=lambda: found.extend(map(value, PLUGINS)))
    thread.start()
    thread.join()
    return [found, len(PLUGINS)]
def own():
    import two
    return [it is two.price or it is two.Model or type(it) is two.Model for it in PLUGINS]
"""
# The name of the function comes from nothing that the driver could follow.
PROGRAM = """
import importlib, registry, one, two
def call(name): return getattr(importlib.import_module("yrtsiger"[::-1]), name[::-1])()
def task(name): return run(call, name[::-1], timeout=80)
"""
LIST = {"empty": "[]", "add": "PLUGINS.append(it)"}
KEYS = {"empty": "{}", "add": "PLUGINS[it] = 0"}


def start(site, entry: str, registry: dict[str, str], program: str):
    site.write("home/job/registry.py", REGISTRY.format(**registry))
    for name in ("one", "two"):
        site.write(f"home/job/{name}.py", PLUGIN.format(entry=entry))
    site.add_nodes(cpus=1)
    return site.start(PROGRAM + program)


@pytest.mark.parametrize(
    ("entry", "registry"),
    [
        *((it, LIST) for it in ("price", "Model", "Model(2)", "lambda: price()", "functools.partial(price)")),
        ("Model", KEYS),
    ],
    ids=["function", "class", "instance", "lambda", "partial", "keys"],
)
def test_a_task_has_each_plugin_of_a_registry(site, entry, registry):
    program = "report([task('imported'), task('first')[1], task('own'), task('each')])\n"
    program += "report([['one', 'two'], ['one', 'two'], registry.own(), registry.each()])"
    driver = start(site, entry, registry, program)
    assert driver.read(180) == driver.read(180), driver.output()


@pytest.mark.parametrize("function", ["each", "in_a_thread"])
@pytest.mark.parametrize("registry", [LIST, KEYS], ids=["list", "keys"])
def test_a_loop_over_plugins_has_each_once(site, registry, function):
    driver = start(site, "Model", registry, f"report([task('{function}'), registry.{function}()])")
    tasks, own = driver.read(180)
    assert tasks == own, driver.output()


def test_a_loop_over_a_set_of_plugins_has_each_once(site):
    registry = {"empty": "set()", "add": "PLUGINS.add(it)"}
    driver = start(site, "price", registry, "report([task('imported'), task('each')])")
    imported, each = driver.read(180)
    assert imported == ["one", "two"]
    assert sorted(it[1] for it in each[:-1]) == ["one", "two"]


@pytest.mark.parametrize("size", [1, 2], ids=["one_item", "two_items"])
def test_every_holder_has_the_drivers_array_if_its_own_has_another_size(site, size):
    case = f"import os, numpy\nTABLE = numpy.zeros({size} if hasattr(os, 'IS_DRIVER') else 3)\nALL = [TABLE]"
    site.write("home/job/case.py", case)
    site.write("home/job/taker.py", "from case import ALL, TABLE\nFIRST = float(TABLE[0])")
    site.add_nodes(cpus=1)
    program = """
        os.IS_DRIVER = run(int) == 0
        import case, taker
        case.TABLE[0] = 5
        def read(): return [case.TABLE.tolist(), taker.TABLE is case.TABLE is case.ALL[0], taker.FIRST]
        report([run(read), read()])
        """
    tasks, own = site.start(program).read(180)
    assert tasks == own


def test_a_task_that_is_given_its_functions_name_has_each_of_the_drivers_values(site):
    site.write("home/job/case.py", "CALLS = 0\ndef work():\n global CALLS\n CALLS += 1\n return CALLS")
    site.add_nodes(cpus=1)
    program = """
        import case, pkgutil
        def call(name): return pkgutil.resolve_name(name)()
        report([[run(call, "case:work"), case.work()] for _ in range(11)])
        """
    assert site.start(program).read(180) == [[it, it] for it in range(1, 12)]


@pytest.mark.parametrize("name", ["['kind']", "['dnik']"], ids=["given", "computed"])
def test_the_type_of_a_plugin_that_has_not_been_used_yet(site, name):
    registry = LIST | {"add": "PLUGINS.append(it)\ndef kind(): return type(PLUGINS[0]).__module__"}
    program = f"""
def look_up(module, names):
    return getattr(importlib.import_module(module), names[0].replace('dnik', 'KIND'.lower()))()
report(run(look_up, "registry", {name}, timeout=80))
"""
    assert start(site, "Model(2)", registry, program).read(180) == "one"


def test_a_variable_may_share_an_entry_with_the_registry(site):
    program = "registry.add(rates := [])\nregistry.RATES = rates\n"
    program += "report(run(lambda: [registry.RATES is registry.PLUGINS[-1], registry.imported()]))"
    assert start(site, "price", LIST, program).read(180) == [True, ["one", "two"]]


REMEDIES = {
    "test_every_holder_has_the_drivers_array_if_its_own_has_another_size": send(
        "case.TABLE", "case.ALL", "taker.TABLE", "taker.ALL"
    ).naming("case.TABLE"),
    "test_a_task_that_is_given_its_functions_name_has_each_of_the_drivers_values": send("case.CALLS"),
    "test_a_variable_may_share_an_entry_with_the_registry": send("registry.PLUGINS"),
}
