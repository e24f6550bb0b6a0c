"""R41: a worker imports a plugin only if a task uses it, and that task then has what the driver has."""

import pytest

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
def test_a_worker_imports_each_plugin_as_a_task_first_uses_it(site, entry, registry):
    program = "report([task('imported'), task('first')[1], task('own'), task('each')])\n"
    program += "report([[], ['one'], registry.own(), registry.each()])"
    driver = start(site, entry, registry, program)
    assert driver.read(180) == driver.read(180), driver.output()


@pytest.mark.parametrize("function", ["each", "in_a_thread"])
@pytest.mark.parametrize("registry", [LIST, KEYS], ids=["list", "keys"])
def test_a_loop_over_plugins_that_are_not_imported_yet_has_each_once(site, registry, function):
    driver = start(site, "Model", registry, f"report([task('{function}'), registry.{function}()])")
    tasks, own = driver.read(180)
    assert tasks == own, driver.output()


def test_a_loop_over_a_set_of_plugins_has_each_once_or_raises(site):
    registry = {"empty": "set()", "add": "PLUGINS.add(it)"}
    driver = start(site, "price", registry, "report([task('imported'), task('each')])")
    imported, each = driver.read(180)
    assert imported == []
    assert each == "error" or sorted(it[1] for it in each[:-1]) == ["one", "two"]
