"""A task reads a registry of plugins by a route that no reading of its code would find."""

import sys

import pytest

from support.marks import REPRODUCTION
from support.remedies import edit
from support.scenes.other_pythons import environment_of
from support.sites import running_site

pytestmark = REPRODUCTION

REGISTRY = """
class Base: pass
MODELS, LIMITS, DEFAULT = [], {}, None
"""
HOLDER = """
import types
from registry import MODELS
BOX = types.SimpleNamespace(models=MODELS)
"""
PLUGIN = """
import dataclasses, enum, mimetypes, random, typing, registry
@dataclasses.dataclass
class Model(registry.Base):
    scale: int
class Currency(enum.StrEnum):
    OWN = __name__
class Tenor(typing.NamedTuple):
    currency: str
    years: int
registry.MODELS.append(Model(len(__name__)))
registry.LIMITS.update({Currency.OWN: 5, Tenor(__name__, 1): 6, Model: 7})
FOLLOWS_A_DATACLASS = dataclasses.is_dataclass(registry.MODELS[0])
NOISE = random.random()
mimetypes.add_type("text/trades", ".trades")
"""
ENGINE = """
import dataclasses, importlib, json, mimetypes, multiprocessing, random, holder, registry, tenure
from concurrent.futures import ThreadPoolExecutor
def kinds(_=None): return [dataclasses.is_dataclass(it) for it in registry.MODELS]
def in_processes():
    with multiprocessing.get_context("fork").Pool(2) as pool: return pool.map(kinds, range(2))
def main(): return {answer}
"""
ROUTES = {
    "config": "def call(job): return importlib.import_module(job['module']).main()\n"
    "arguments = [tenure.put({'module': 'engine'})]",
    "global": "JOB = {'module': 'engine'}\ndef call(): return importlib.import_module(JOB['module']).main()",
    "entry_point": "import pkgutil\ndef call(): return pkgutil.resolve_name('engine:main')()",
    "getattr": "def call(module, name): return getattr(module, name)()\narguments = engine, 'main'",
    "control": "def call(): return engine.main()",
}
ANSWERS = {
    "enum_key": "registry.LIMITS.get('usd', 0)",
    "tuple_key": "registry.LIMITS.get(('usd', 1), 0)",
    "by_type": "[registry.LIMITS.get(type(it), 0) for it in registry.MODELS]",
    "all_but_the_default": "sum(it.scale for it in registry.MODELS if it.scale and it is not registry.DEFAULT)",
    "asdict": "[dataclasses.asdict(it) for it in registry.MODELS]",
    "sort": "registry.MODELS.sort(key=lambda it: -it.scale) or [it.scale for it in registry.MODELS]",
    "seeded": "random.seed(1) or [it.scale * random.random() for it in registry.MODELS]",
    "holder": "[dataclasses.is_dataclass(it) for it in holder.BOX.models]",
    "dir": "[dataclasses.is_dataclass(getattr(registry, it)) for it in dir(registry) if it[0] == 'D']",
    "threads": "list(ThreadPoolExecutor(4).map(kinds, range(8)))",
    "processes": "in_processes()",
    "child": "[tenure.get(tenure.remote(int).remote()), kinds(), tenure.get(tenure.remote(kinds).remote())]",
    "values": "[dataclasses.is_dataclass(it[0]) for it in list(vars(registry).values()) if type(it) is list]",
    "plugin_reads": "importlib.import_module('euro').FOLLOWS_A_DATACLASS",
    "subclasses": "len(registry.Base.__subclasses__())",
    "library": "mimetypes.guess_type('book.trades')[0]",
}


def start(
    site, answer: str, route: str, program="report([run(call, *arguments, timeout=80), engine.main()])"
):
    modules = {"registry": REGISTRY, "holder": HOLDER, "usd": PLUGIN, "euro": PLUGIN}
    for name, source in (modules | {"engine": ENGINE.format(answer=answer)}).items():
        site.write(f"home/job/{name}.py", source)
    imports = "import importlib, holder, registry, usd, euro, engine"
    return site.start(
        f"{imports}\nregistry.DEFAULT, arguments = registry.MODELS[0], []\n{ROUTES[route]}\n{program}"
    )


@pytest.mark.parametrize(
    ("answer", "route"),
    [
        *((it, "config") for it in ANSWERS),
        *(("all_but_the_default", it) for it in ROUTES if it != "config"),
        *((it, "control") for it in ("values", "plugin_reads", "subclasses")),
    ],
)
def test_an_entry_point_that_is_found_by_name_has_the_real_plugins(site, answer, route):
    site.add_nodes()
    driver = start(site, ANSWERS[answer], route)
    tasks, own = driver.read(180)
    assert tasks == own, driver.output()


@pytest.mark.parametrize("version", ["3.12", "3.13"])
def test_other_versions_of_python_have_the_real_plugins(version, tmp_path, monkeypatch):
    names = "enum_key", "all_but_the_default", "holder", "dir", "child"
    monkeypatch.setattr(sys, "executable", str(environment_of(version, tmp_path / "venv")))
    with running_site(tmp_path / "site") as site:
        site.add_nodes()
        driver = start(site, f"[{', '.join(ANSWERS[it] for it in names)}]", "config")
        tasks, own = driver.read(180)
    assert tasks == own, driver.output()


def test_a_rebuild_has_the_real_plugins_of_its_own_time(site):
    [node] = site.add_nodes()
    program = """
def padded(log, job):
    with open(log, "a") as runs: runs.write("x")
    return call(job), bytes(2 << 20)
def first(result): return result[0]
result, own = tenure.remote(padded).remote(log := sys.argv[1] + "/runs", *arguments), engine.main()
report(run(first, result, timeout=80))
registry.MODELS[0].scale = 9
del registry.MODELS[1]
pause()
report([run(first, result, timeout=120), own, len(open(log).read())])
"""
    driver = start(site, ANSWERS["asdict"], "config", program)
    driver.read(180)
    node.kill()
    site.add_nodes()
    driver.go_on()
    rebuilt, own, runs = driver.read(180)
    assert (rebuilt, runs) == (own, 2), driver.output()


@pytest.mark.parametrize("size", [3, 2], ids=["another_size", "control"])
def test_a_view_of_a_changed_array_is_not_stale(site, size):
    case = (
        f"import os, numpy\nTABLE = numpy.zeros(2 if hasattr(os, 'IS_DRIVER') else {size})\nHEAD = TABLE[:1]"
    )
    site.write("home/job/case.py", case)
    site.add_nodes()
    program = """
        os.IS_DRIVER = run(int) == 0
        import case
        case.TABLE[0] = 5
        report(run(lambda: case.HEAD.tolist(), timeout=80))
        """
    assert site.start(program).read(180) in ([5], "error")


def test_a_task_that_reads_no_registry_and_imports_nothing_has_a_plugins_setting_in_a_library(site):
    """So there is no later moment at which a worker could import the plugin."""
    registry = f"import importlib, mimetypes\nMODELS = []\ndef main(): return {ANSWERS['library']}"
    plugin = "import mimetypes, registry\nclass Model: pass\nregistry.MODELS.append(Model)\n"
    site.write("home/job/registry.py", registry)
    site.write("home/job/usd.py", plugin + "mimetypes.add_type('text/trades', '.trades')")
    site.add_nodes()
    driver = site.start("import registry, usd\nreport(run(registry.main, timeout=80))")
    assert driver.read(180) == "text/trades", driver.output()


@pytest.mark.parametrize("entry", ["Model", "Model()"], ids=["class", "instance"])
def test_a_pool_raises_for_the_entries_of_a_module_that_is_the_program(site, entry):
    program = f"""
import registry, tenure
with open("{site.root}/runs", "a") as runs: runs.write("x")
class Model: pass
registry.MODELS.append({entry})
if open(runs.name).read() == "x":  # Or a worker that repeated this would start others without end.
    with tenure.Executor(1) as pool: COUNT, KINDS = pool.submit(registry.one), pool.submit(registry.kinds)
"""
    registry = "MODELS = []\ndef one(): return 1\ndef kinds(): return [type(it).__name__ for it in MODELS]"
    site.write("home/job/registry.py", registry)
    site.write("home/job/program.py", program)
    site.add_nodes()
    driver = site.start("""
        import program, registry
        runs = open(program.runs.name).read()
        report([outcome(program.COUNT.result), outcome(program.KINDS.result), registry.kinds(), runs])
        """)
    count, pools, own, runs = driver.read(180)
    assert (count, runs, pools, len(own)) == ("error", "x", "error", 1), driver.output()
    assert "StateError: A worker's own import does not give the caller's registry.MODELS" in driver.finish()


# Each plugin draws a number as it is imported, and the script makes one of their models the default.
PLUGINS = edit(
    "registry.DEFAULT, arguments = registry.MODELS[0], []",
    "arguments = tenure.setup(lambda: setattr(registry, 'DEFAULT', registry.MODELS[0])) or []",
    "registry.DEFAULT",
)
REMEDIES = {
    "test_an_entry_point_that_is_found_by_name_has_the_real_plugins": PLUGINS,
    "test_other_versions_of_python_have_the_real_plugins": PLUGINS,
    "test_a_rebuild_has_the_real_plugins_of_its_own_time": PLUGINS
    + edit("registry.MODELS[0].scale = 9", "tenure.setup(lambda: setattr(registry.MODELS[0], 'scale', 9))")
    + edit("del registry.MODELS[1]", "tenure.setup(registry.MODELS.pop, 1)"),
}
