"""Changes to a job's modules that workers used to miss with no error."""

import textwrap

import pytest

from support.marks import REPRODUCTION
from support.remedies import local, send

pytestmark = REPRODUCTION

PRELUDE = """
import os, sys, tenure
sys.path.insert(0, os.environ["FOLDER"])
tenure.init(num_cpus=2, object_store_memory=64 << 20)

def in_a_task(function):
    return tenure.get(tenure.remote(function).remote())

def in_a_pool(function):
    with tenure.Executor(2) as pool:
        return pool.submit(function).result()

def in_two_pools(function):
    return in_a_pool(lambda: in_a_pool(function))

def show(where, function):
    try:
        print(where(function))
    except (ValueError, tenure.exceptions.StateError) as error:
        print("error:", *getattr(error, "variables", [error]))
        print(f"{type(error).__name__}: {error}", file=sys.stderr)
        getattr(sys, "end_if_awaited", id)(error)
"""


@pytest.fixture
def run(script, tmp_path):
    def run(main: str, **modules: str) -> str:
        for name, source in modules.items():
            (tmp_path / f"{name}.py").write_text(textwrap.dedent(source))
        return script(PRELUDE + textwrap.dedent(main), FOLDER=str(tmp_path)).succeed(within_s=90).strip()

    return run


def test_an_inner_pools_import_has_the_values_of_its_time(run):
    main = """
        import config, early
        config.RATE = 2
        import middle
        config.RATE = 3
        def read():
            import config, early, middle
            return early.RATE, middle.RATE, config.RATE
        show(in_two_pools, read)
        show(in_a_pool, lambda: __import__("config") and in_a_pool(read))
        """
    reader = "from config import RATE"
    assert run(main, config="RATE = 1", early=reader, middle=reader) == "(1, 2, 3)\n(1, 2, 3)"


def test_an_inner_pool_has_the_scripts_function_in_a_module(run):
    main = """
        import config, other
        config.HOOK, other.HOOK = lambda: 2, lambda: 3
        show(in_a_pool, lambda: other.HOOK() and in_a_pool(lambda: __import__("config").HOOK()))
        """
    assert run(main, config="HOOK = lambda: 1", other="HOOK = None") == "2"


def test_a_tasks_write_to_a_small_mapped_file_arrives_or_raises(run, tmp_path):
    results = """
        import numpy
        FILE = None
        def file():
            global FILE
            if FILE is None: FILE = numpy.memmap(os.environ["FOLDER"] + "/bin", mode="r+")
            return FILE
        import os
        def read(): return int(file()[0])
        def write(): file()[1] = 2
        """
    (tmp_path / "bin").write_bytes(bytes(100))
    main = (
        "import results\nresults.file()[0] = 1\nshow(in_a_task, results.read), show(in_a_task, results.write)"
    )
    read, written = run(main, results=results).splitlines()[:2]
    assert read == "1"
    assert written.startswith("error") or (tmp_path / "bin").read_bytes()[1] == 2


def test_a_default_does_not_keep_an_array_that_has_another_size(run):
    case = """
        import os, numpy
        TABLE = numpy.zeros(2 if hasattr(os, "IS_DRIVER") else 3)
        def first(table=TABLE): return float(table[0])
        def other(): return 7
        """
    main = """
        os.IS_DRIVER = in_a_task(int) == 0
        import case
        case.TABLE[0] = 5
        show(in_a_task, case.other), show(in_a_task, case.first)
        """
    other, first = run(main, case=case).split("\n", 1)
    assert other == first == "error: case.TABLE case.first"
    main = main.replace("case.TABLE[0] = 5", "tenure.setup(case.TABLE.fill, 5), tenure.local('case')")
    assert run(main, case=case).split() == ["7", "5.0"]


@pytest.mark.parametrize("where", ["in_a_task", "in_a_pool"])
def test_a_mock_with_a_spec_replaces_a_method_and_a_spy_does_no_harm(run, where):
    rates = """
        class Curve:
            def rate(self): return 0
        def fee(size): return size + 1
        def price(): return Curve().rate(), fee(1)
        """
    main = f"""
        import rates
        from unittest import mock
        with mock.patch("rates.fee", autospec=True, side_effect=rates.fee):
            rates.price()
            show({where}, rates.price)
        with mock.patch("rates.fee", autospec=True, return_value=7):
            with mock.patch("rates.Curve.rate", autospec=True, return_value=5):
                rates.price()
                show({where}, rates.price)
        show({where}, rates.price)
        """
    assert run(main, rates=rates).splitlines() == ["(0, 2)", "(5, 7)", "(0, 2)"]


def test_a_decorated_task_keeps_a_default_that_its_module_has_too(run):
    market = """
        import tenure
        CURVES = {"all": {"usd": {"spot": {"rate": 1}}}}
        def bump(): CURVES["all"]["usd"]["spot"]["rate"] += 1
        @tenure.remote
        def rate(curve=CURVES["all"]["usd"]["spot"], options={}):
            return bump() or curve["rate"]
        """
    assert run("import market\nprint(tenure.get(market.rate.remote()))", market=market) == "2"


def test_a_recursive_task_keeps_no_note_of_its_parents_set_up(run):
    formats = """
        import mimetypes, tenure
        @tenure.remote
        def kinds(depth, done=[]):
            if not done: done.append(mimetypes.add_type("a/b", ".curve"))
            return mimetypes.guess_type("a.curve")[:1] + (tenure.get(kinds.remote(0)) if depth else ())
        """
    main = "import formats\nprint(*tenure.get(formats.kinds.remote(1)))"
    assert run(main, formats=formats) == "a/b a/b"


@pytest.mark.parametrize("view", ["mapped", "numpy.asarray(mapped)[::2]"], ids=["map", "view"])
def test_a_task_sees_a_later_write_to_a_map_that_the_script_has_given_a_module(run, view):
    main = f"""
        import data, numpy
        mapped = numpy.memmap(os.environ["FOLDER"] + "/bin", mode="w+", shape=4)
        data.TABLE = {view}
        for mapped[0] in (1, 2): show(in_a_task, data.first)
        """
    assert run(main, data="TABLE = None\ndef first(): return int(TABLE[0])").split() == ["1", "2"]


def test_calls_go_on_after_the_script_has_closed_the_memory_of_a_modules_array(run):
    main = """
        import data, numpy
        from multiprocessing.shared_memory import SharedMemory
        memory = SharedMemory(create=True, size=8)
        data.TABLE = numpy.ndarray(8, "u1", memory.buf)
        show(in_a_task, data.first)
        memory.close(), memory.unlink()
        show(in_a_task, int)
        """
    assert run(main, data="TABLE = None\ndef first(): return int(TABLE[0])").split() == ["0", "0"]


def test_the_task_of_a_pools_call_has_a_change_to_a_module_that_the_call_has_not_imported(run):
    main = """
        import config
        config.RATE = 2
        show(in_a_pool, lambda: in_a_task(lambda: __import__("config").RATE))
        """
    assert run(main, config="RATE = 1") == "2"


def test_a_series_over_an_array_that_has_another_size_is_not_stale(run):
    case = """
        import os, numpy, pandas
        TABLE = numpy.zeros(2 if hasattr(os, "IS_DRIVER") else 3)
        SERIES = pandas.Series(TABLE, copy=False)
        def first(): return float(SERIES[0])
        """
    main = "os.IS_DRIVER = in_a_task(int) == 0\nimport case\ncase.TABLE[0] = 5\nshow(in_a_task, case.first)"
    assert run(main, case=case) == "error: case.SERIES case.TABLE"


def test_a_task_does_not_ignore_a_wrapper_that_cannot_be_sent(run):
    main = """
        import functools, socket, rates
        rates.rate = functools.wraps(rates.rate)(lambda line=socket.socket(): 2)
        show(in_a_task, rates.price)
        """
    assert run(main, rates="def rate(): return 1\ndef price(): return rate()") == "error: rates.rate"


def test_a_driver_goes_on_after_it_has_emptied_the_file_of_a_modules_map(run):
    main = """
        import data, numpy
        data.TABLE = numpy.memmap(path := os.environ["FOLDER"] + "/bin", mode="w+", shape=100_000)
        show(in_a_task, data.rate)
        open(path, "w").close()
        show(in_a_task, data.rate)
        """
    assert run(main, data="TABLE = None\ndef rate(): return 5").split() == ["5", "5"]


REMEDIES = {
    "test_a_mock_with_a_spec_replaces_a_method_and_a_spy_does_no_harm": send("rates.Curve.rate"),
    "test_a_recursive_task_keeps_no_note_of_its_parents_set_up": local("formats.kinds"),
    "test_a_driver_goes_on_after_it_has_emptied_the_file_of_a_modules_map": local("data.TABLE"),
}
