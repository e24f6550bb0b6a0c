"""The script rewrites a package's data file after it was sent. Only the tasks that then read it fail."""

import pytest

MODEL = """
import ctypes, functools, pathlib, pkgutil
FILE = pathlib.Path(__file__).with_name("factor.txt")
AT_IMPORT = int(FILE.read_text())
def factor(): return int(FILE.read_text())
def resource(): return int(pkgutil.get_data("model", "factor.txt"))
def other(): return int(FILE.with_name("other.txt").read_text())
def at_import(): return AT_IMPORT
def load(): global LOADED; LOADED = factor()
def loaded(): return LOADED
def lenient():
    try: return factor()
    except Exception: return 1
def natively():
    libc, content = ctypes.CDLL(None), ctypes.create_string_buffer(9)
    libc.read(libc.open(bytes(FILE), 0), content, 8)
    return int(content.value)
def exists(): return FILE.exists()
"""


def start(site, script):
    site.write("home/job/model/factor.txt", "2")
    site.write("home/job/model/other.txt", "7")
    site.write("home/job/model/__init__.py", MODEL)
    site.write("home/job/model/late.py", "import model\nFACTOR = model.factor()\ndef factor(): return FACTOR")
    site.add_nodes()
    return site.start(script)


def test_only_the_calls_that_read_a_rewritten_file_fail(site):
    driver = start(
        site,
        """
        import model, subprocess, time
        def call(function, *args): return outcome(lambda: tenure.get(function.remote(*args)))
        factor = tenure.remote(model.factor)
        parent = tenure.remote(lambda: tenure.get(factor.remote()))
        found = {"before": [call(factor), call(parent)]}
        earlier = tenure.remote(lambda _: model.factor()).remote(tenure.remote(time.sleep).remote(0.3))
        model.FILE.write_text("5")
        import model.late
        readers = map(tenure.remote, (model.resource, model.lenient, model.late.factor))
        found["after"] = [call(it) for it in (factor, parent, *readers)]
        found["sound"] = [tenure.get(earlier), call(tenure.remote(model.other))]
        model.FILE.write_text("2")
        found["restored"] = [call(factor), call(parent)]
        subprocess.run(f"echo 3 > new; mv new {model.FILE}", shell=True)
        found["replaced"] = call(factor)
        report(found)
        """,
    )
    assert driver.read() == {
        "before": [2, 2],
        "after": ["error"] * 5,
        "sound": [2, 7],
        "restored": [2, 2],
        "replaced": "error",
    }
    assert "factor.txt has changed" in driver.finish()


def test_imports_and_initializers_that_came_before_a_rewrite_have_the_old_contents(site):
    driver = start(
        site,
        """
        import model
        tenure.get(tenure.remote(abs).remote(1))
        import model.late
        model.FILE.write_text("50")
        found = [tenure.get(tenure.remote(it).remote()) for it in (model.at_import, model.late.factor)]
        model.FILE.write_text("2")
        with tenure.Executor(initializer=model.load) as pool:
            pool.submit(abs, 1).result()
            model.FILE.write_text("50")
            found += {it.result() for it in [pool.submit(model.loaded) for _ in range(20)]}
            found.append(outcome(pool.submit(model.factor).result))
            found.append(pool.submit(model.other).result())
        report(found)
        """,
    )
    assert driver.read() == [2, 2, 2, "error", 7]


def test_a_module_that_is_reloaded_after_a_rewrite_does_not_keep_the_old_contents(site):
    driver = start(
        site,
        """
        import importlib, model
        function = tenure.remote(lambda: model.at_import())
        tenure.get([function.remote() for _ in range(20)])
        model.FILE.write_text("50")
        importlib.reload(model)
        report(outcome(lambda: tenure.get(function.remote())))
        """,
    )
    assert driver.read() in (50, "error")


@pytest.mark.xfail(reason="W331", raises=AssertionError, strict=True)
def test_a_cache_that_was_filled_before_a_rewrite_has_the_old_contents(site):
    site.write("home/job/cached.py", "import functools, model\nfactor = functools.cache(model.factor)")
    driver = start(
        site,
        """
        import cached, model
        cached.factor()
        tenure.get(tenure.remote(model.other).remote())
        model.FILE.write_text("50")
        report(outcome(lambda: tenure.get(tenure.remote(lambda: cached.factor()).remote())))
        """,
    )
    assert driver.read() == 2


def test_dask_sees_a_reload_that_follows_a_rewrite(site):
    driver = start(
        site,
        """
        import dask, importlib, model, tenure.dask
        call = lambda: dask.delayed(model.at_import)().compute(scheduler=tenure.dask.get)
        call()
        model.FILE.write_text("50")
        importlib.reload(model)
        report(outcome(call))
        """,
    )
    assert driver.read() in (50, "error")


@pytest.mark.xfail(reason="W331", raises=AssertionError, strict=True)
@pytest.mark.parametrize(
    ("function", "change", "right"), [("natively", "write_text('50')", 50), ("exists", "unlink()", False)]
)
def test_a_rewritten_file_that_python_does_not_open(site, function, change, right):
    driver = start(
        site,
        f"""
        import model
        function = tenure.remote(model.{function})
        tenure.get(function.remote())
        model.FILE.{change}
        report(outcome(lambda: tenure.get(function.remote())))
        """,
    )
    assert driver.read() in (right, "error")
