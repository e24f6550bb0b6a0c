"""After the driver reloads a module, later calls run the new code, and earlier ones keep the old."""

import importlib.util
import textwrap

import pytest

from tenure._code import loaded_text

START = """
import importlib, os, pathlib, signal, sys, tenure
sys.dont_write_bytecode = True
get, edits = tenure.get, []

def edit(path, old, new):
    file = pathlib.Path(__file__).parent / path
    assert old in (text := file.read_text())
    file.write_text(text.replace(old, new))
    edits.append(path)
    os.utime(file, (0, file.stat().st_mtime + 10 * len(edits)))

def run(function, *args):
    try:
        return get(tenure.remote(function).remote(*args))
    except tenure.exceptions.StateError as error:
        return error.variables
"""
NOTEBOOK = """
os.environ["IPYTHONDIR"] = os.path.dirname(__file__)
from IPython.core.interactiveshell import InteractiveShell
shell = InteractiveShell.instance(user_ns={"run": run, "tenure": tenure})
def cell(code):
    (result := shell.run_cell(code, store_history=True)).raise_error()
    return result.result
cell("%load_ext autoreload\\n%autoreload 2")
"""
RATES = """
import dataclasses, functools, math

def rate():
    return 1

@dataclasses.dataclass
class Curve:
    size: int = 1
    def value(self):
        return math.floor(10 * self.size)

@functools.cache
def cached(): return 100

twice = lambda it: 2 * it
"""
BOOK = "from desk.rates import Curve, rate\ndef total(): return rate() + Curve().value() + 1000"


@pytest.fixture
def run(script, tmp_path):
    (tmp_path / "desk").mkdir()
    for name, text in {"__init__": "", "rates": RATES, "book": BOOK}.items():
        (tmp_path / "desk" / f"{name}.py").write_text(text)
    return lambda *parts: script(START + "".join(map(textwrap.dedent, parts))).succeed()


@pytest.mark.by_version
def test_each_call_runs_the_version_of_its_time(run):
    run("""
        from desk import rates
        tenure.init(num_cpus=2)
        task, gate = tenure.remote(lambda _=None: rates.rate()), pathlib.Path(__file__ + ".gate")
        @tenure.remote
        def wait():
            while not gate.exists(): __import__("time").sleep(0.01)
        parent = tenure.remote(lambda _=None: get(task.remote()))
        opened, waiting = wait.remote(), []
        for version in 1, 2, 3:
            assert get([task.remote(), parent.remote()]) + get(task.map([0])) == [version] * 3
            waiting += task.remote(opened), parent.remote(opened)
            edit("desk/rates.py", f"return {version}\\n", f"return {version + 1}\\n")
            importlib.reload(rates)
        gate.touch()
        assert get(waiting) == [1, 1, 2, 2, 3, 3]
        """)


def test_a_pool_and_a_new_actor_run_the_new_version(run):
    run("""
        from desk import rates
        tenure.init(num_cpus=2)
        @tenure.remote(num_cpus=0)
        class Desk:
            def rate(self): return rates.rate()
        with tenure.Executor(2) as pool:
            old = Desk.remote()
            assert pool.submit(rates.rate).result() == get(old.rate.remote()) == 1
            edit("desk/rates.py", "return 1\\n", "return 2\\n")
            importlib.reload(rates)
            with __import__("pytest").warns(UserWarning, match="actors that exist keep its old code"):
                assert [pool.submit(rates.rate).result() for _ in range(4)] == [2] * 4
            assert get(Desk.remote().rate.remote()) == 2
        assert get(old.rate.remote()) == 1
        """)


def test_an_edit_that_the_driver_has_not_loaded_is_refused_until_it_has(run):
    run("""
        from desk import book, rates
        assert run(book.total) == 1011
        edit("desk/rates.py", "100", "200"), edit("desk/book.py", "1000", "2000")
        assert run(book.total) == 1011
        importlib.reload(rates)
        assert run(rates.cached) == 200
        assert "desk.book" in run(book.total)
        importlib.reload(book)
        assert run(book.total) == 2011
        """)


def test_a_module_that_keeps_an_old_function_is_refused(run):
    run("""
        from desk import book, rates
        from desk.rates import rate
        assert run(book.total) == 1011
        edit("desk/rates.py", "return 1\\n", "return 2\\n")
        importlib.reload(rates)
        assert "desk.book.rate" in run(book.total)
        assert run(lambda: (rate(), rates.rate())) == (1, 2)
        """)


def test_a_search_for_an_edited_module_sends_nothing(run):
    run("""
        from desk import rates
        assert run(rates.rate) == 1
        edit("desk/rates.py", "return 1\\n", "return 2\\n")
        importlib._bootstrap._find_spec("desk.rates", sys.modules["desk"].__path__)
        assert run(rates.rate) in (1, ["desk.rates"])
        """)


@pytest.mark.by_version
@pytest.mark.parametrize(
    ("old", "new", "is_same"),
    [
        ("return dict(a=1)", "return dict(b=1)", False),
        ("return (1, 0.0)", "return (1.0, -0.0)", False),
        ("try: a(); b()\n except E: pass", "a()\n try: b()\n except E: pass", False),
        ("try: a()\n except E: pass", "\n try: a()  # It has moved.\n except E: pass", True),
    ],
)
def test_an_edit_is_told_from_the_loaded_code(tmp_path, old, new, is_same):
    (file := tmp_path / "rates.py").write_text(f"def rate():\n {old}")
    spec = importlib.util.spec_from_file_location("rates", file)
    spec.loader.exec_module(module := importlib.util.module_from_spec(spec))
    file.write_text(f"def rate():\n {new}")
    assert loaded_text.is_loaded(spec, module) == is_same


EDITS = {
    "a function": ("return 1\\n", "return 2\\n", 1012),
    "a longer function": ("return 1\\n", "more = 2\\n    return 1 + more\\n", 1013),
    "a method": ("10 * self.size", "20 * self.size", 1021),
    "a statement": ("twice =", "OTHER = twice =", 1011),
    "a new variable": ("def rate():\\n    return 1", "BASE = 5\\ndef rate():\\n    return BASE", 1015),
    "a cached function": ("100", "200", 1011),
}


@pytest.mark.parametrize("case", EDITS)
def test_tasks_follow_autoreload(run, case):
    old, new, total = EDITS[case]
    source = f"""
        cell("from desk import book, rates; from desk.rates import Curve, rate; curve = Curve()")
        cell("def work(curve): return book.total(), rate(), curve.value(), rates.cached(), rates.twice(1)")
        assert cell("run(work, curve)") == (1011, 1, 10, 100, 2)
        cell("kept = tenure.put(7)")
        edit("desk/rates.py", "{old}", "{new}")
        assert cell("book.total()") == {total}
        assert cell("run(work, curve)") == cell("work(curve)"), cell("run(work, curve)")
        assert cell("tenure.get(kept)") == 7
        """
    run(NOTEBOOK, source)


def test_an_old_function_that_only_the_notebook_has_does_not_block_a_reload(run):
    source = """
        cell("%autoreload 0\\nimport importlib; from desk import rates; from desk.rates import rate")
        assert cell("run(rate)") == 1
        edit("desk/rates.py", "return 1\\n", "return 2\\n")
        assert cell("importlib.reload(rates); run(lambda: (rate(), rates.rate()))") == (1, 2)
        """
    run(NOTEBOOK, source)


@pytest.mark.parametrize("old", ["10 *", "size: int = 1", "    def value"])
def test_an_actors_class_follows_autoreload(run, old):
    new, value = {
        "10 *": ("20 *", 20),
        "size: int = 1": ("size: int = 3", 30),
        "    def value": ("    def more(self): pass\\n    def value", 10),
    }[old]
    source = f"""
        edit("desk/rates.py", "@dataclasses.dataclass", "import tenure\\n@tenure.remote")
        cell("from desk import rates")
        assert cell("tenure.get(rates.Curve.remote().value.remote())") == 10
        edit("desk/rates.py", "{old}", "{new}")
        assert cell("tenure.get(rates.Curve.remote().value.remote())") == {value}
        """
    run(NOTEBOOK, source)


def test_what_the_notebook_has_imported_follows_autoreload_though_it_is_remote(run):
    source = """
        edit("desk/rates.py", "def rate", "import tenure\\n@tenure.remote\\ndef rate")
        edit("desk/rates.py", "@dataclasses.dataclass", "@tenure.remote")
        cell("from desk.rates import Curve, rate; named = rate.options(name='spot')")
        calls = "tenure.get([rate.remote(), named.remote(), Curve.remote().value.remote()])"
        for it in 1, 2, 3:
            assert cell(calls) == [it, it, 10 * it], cell(calls)
            edit("desk/rates.py", f"return {it}\\n", f"return {it + 1}\\n")
            edit("desk/rates.py", f"{it}0 *", f"{it + 1}0 *")
        """
    run(NOTEBOOK, source)


RENAME = """
    from desk import rates
    assert run(rates.rate) == 1
    edit("desk/rates.py", "def rate", "def spot")
    importlib.reload(rates)
    """


def test_the_function_that_a_reload_leaves_behind_is_named(run):
    source = """
        assert run(rates.spot) == ["desk.rates.rate"]
        del rates.rate
        assert run(rates.spot) == 1
        """
    run(RENAME, source)


@pytest.mark.xfail(reason="ray-82")
def test_a_function_can_be_renamed_before_a_reload(run):
    assert run(RENAME, "print(run(rates.spot))") == "1\n"


def test_an_edit_that_autoreload_leaves_alone_does_not_reach_tasks(run):
    source = """
        assert cell("from desk import rates; run(rates.rate)") == 1
        cell("%autoreload 0")
        edit("desk/rates.py", "return 1\\n", "return 2\\n")
        assert cell("run(rates.rate)") in (1, ["desk.rates"])
        """
    run(NOTEBOOK, source)
