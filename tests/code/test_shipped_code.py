"""A task runs the driver's code with the driver's data files, or fails with an error that names the module."""

import os
import tempfile
import zipfile

import pytest

from support.marks import REPRODUCTION
from support.remedies import local, send
from tenure._code.opens import Opens

pytestmark = REPRODUCTION

OLD, NEW = "def version(): return 'old'\n", "def version(): return 'new'\n"
RISK = """
    import importlib.resources
    def total_loss(keep=lambda file: True):
        files = (importlib.resources.files("risk") / "scenarios").glob("*.csv")
        return sum(int(file.read_text()) for file in files if keep(file))
    """


def write_risk(site, history_mib=0):
    site.write("home/job/risk/__init__.py", RISK)
    site.write("home/job/risk/scenarios/crash.csv", "40")
    os.truncate(site.write("home/job/risk/history.bin"), history_mib << 20)


def test_package_with_much_data_is_sent_whole(site):
    write_risk(site, history_mib=40)
    site.add_nodes()
    assert site.start("import risk; report(run(risk.total_loss))").read() == 40


@pytest.mark.parametrize("imported", ["import risk", ""])
def test_package_that_is_too_large_to_send_is_not_replaced_by_the_nodes(site, imported):
    write_risk(site, history_mib=65)
    site.write("node/site-packages/risk/__init__.py", "def total_loss(): return 0")
    site.add_nodes()
    driver = site.start(f"{imported}\nreport(run(lambda: __import__('risk').total_loss()))")
    assert driver.read() == "error"
    assert "module risk was not sent" in driver.finish() and "history.bin" in driver.output()


def test_package_that_is_too_large_to_send_is_read_in_place_until_it_is_edited(site):
    write_risk(site, history_mib=65)
    site.write("home/job/risk/model.py", OLD)
    site.cluster.add_node()  # It sees the driver's files.
    driver = site.start(f"""
        import risk.model
        report(run(risk.total_loss))
        with open("risk/model.py", "w") as file: file.write({NEW!r})
        report(run(risk.model.version))
        """)
    assert [driver.read(), driver.read()] == [40, "error"], driver.output()
    assert "risk.model has been edited" in driver.finish()


@pytest.mark.parametrize("ignored", ["*.csv", "scenarios/"])
def test_data_that_git_ignores_does_not_silently_vanish(site, ignored):
    write_risk(site)
    site.write("home/job/risk/.gitignore", ignored)
    site.add_nodes()
    driver = site.start("import risk; report(run(risk.total_loss))")
    assert driver.read() == "error"
    assert "risk/scenarios/crash.csv" in driver.finish() and "git ignores" in driver.output()


def test_data_that_git_ignores_is_not_passed_over_by_a_task_that_asks_for_regular_files(site):
    write_risk(site)
    site.write("home/job/risk/.gitignore", "*.csv")
    site.add_nodes()
    assert site.start("import risk; report(run(risk.total_loss, os.path.isfile))").read() in (40, "error")


def test_ignored_part_of_a_namespace_package_in_the_working_dir_is_not_replaced_by_the_nodes(site):
    site.write("node/site-packages/risklib/model.py", OLD)
    site.write("home/job/risklib/model.py", NEW)
    site.write("home/job/risklib/other.py", NEW)
    site.add_nodes()
    driver = site.start("""
        tenure.init(runtime_env={"working_dir": ".", "excludes": ["model.py"]})
        report([run(lambda: __import__("importlib").import_module(f"risklib.{name}").version()) for name in ("other", "model")])
        """)
    assert driver.read() == ["new", "error"], driver.output()


@pytest.mark.parametrize("runtime_env", [{}, {"working_dir": "."}, {"py_modules": ["risklib.py"]}], ids=str)
def test_module_that_the_node_imports_at_startup_uses_the_drivers_modules(site, runtime_env):
    site.write("node/site-packages/sitecustomize.py", "import firm")
    site.write("node/site-packages/firm.py", "from risklib import version")
    site.write("node/site-packages/risklib.py", OLD)
    site.write("home/job/risklib.py", NEW)
    site.add_nodes()
    driver = site.start(f"""
        tenure.init(runtime_env={runtime_env})
        report(run(lambda: __import__("firm").version()))
        """)
    assert driver.read() == "new", driver.output()


def test_module_that_the_driver_finds_late_is_not_hidden_by_one_that_its_worker_has_loaded(site):
    site.write("node/site-packages/sitecustomize.py", "import risklib")
    site.write("node/site-packages/risklib.py", OLD)
    site.write("home/lib/risklib.py", NEW)
    site.add_nodes()
    driver = site.start("""
        run(abs, 1)
        sys.path.insert(0, "../lib")
        import risklib
        report(run(risklib.version))
        """)
    assert driver.read() == "error" and "their node's module risklib" in driver.finish()


@pytest.mark.parametrize("how", ["--preload=risklib", ""], ids=["preloaded", "at startup"])
def test_installed_module_that_was_edited_in_place_is_not_run_in_its_old_form(site, how):
    for side in ("node", "driver"):  # Only a job that imports a preloaded module gets it.
        site.write(f"{side}/site-packages/risklib.py", OLD + "import os; _IMPORTED_BY = os.getpid()")
    site.write("node/site-packages/sitecustomize.py", "" if how else "import risklib")
    site.cluster.add_node(
        prefix=["env", f"PYTHONPATH={site.root}/node/site-packages", "sh", "-c", f'exec "$@" {how}', "sh"]
    )
    job = 'import risklib; report(run(lambda: __import__("risklib").version()))'
    first = site.start(f"{job}; report(run(lambda: risklib._IMPORTED_BY != os.getpid()))")
    assert [first.read(), first.read()] == ["old", True]
    site.write("node/site-packages/risklib.py", NEW + "# of another size")
    assert site.start(job).read() == "new"


def test_every_reload_of_another_version_reaches_tasks(site):
    site.write("home/job/model.py", "VERSION = 0")
    site.add_nodes()
    driver = site.start("""
        import importlib, pathlib, warnings, model
        run(lambda: model.VERSION)
        for version in (10, 200, 0, 200):
            pathlib.Path("model.py").write_text(f"VERSION = {version}")
            importlib.reload(model)
            with warnings.catch_warnings(record=True) as told:
                report([run(lambda: model.VERSION), len(told)])
        """)
    assert [driver.read() for _ in range(4)] == [[10, 0], [200, 0], [0, 0], [200, 0]], driver.output()


def test_script_that_a_task_runs_is_not_taken_from_the_nodes_old_checkout(site):
    site.write("node/home/job/price.py", "print('old', end='')")
    site.write("home/job/price.py", "print('new', end='')")
    site.add_nodes()
    driver = site.start("""
        import subprocess
        report(run(lambda: subprocess.check_output([sys.executable, "price.py"], text=True)))
        """)
    assert driver.read() in ("new", "error"), driver.output()


def test_ignored_data_behind_a_link_does_not_silently_vanish(site):
    site.write("home/job/risk/__init__.py", RISK)
    data = site.write("home/data/crash.csv", "40").parent
    (data / "again").symlink_to(data)
    site.write("home/job/risk/.gitignore", "scenarios").with_name("scenarios").symlink_to(data)
    site.add_nodes()
    driver = site.start("import risk; report(run(risk.total_loss))")
    assert driver.read() == "error" and "risk/scenarios/crash.csv" in driver.finish()


@pytest.mark.parametrize(
    ("module", "runtime_env"),
    [("risk/__init__", {}), ("risk/model", {}), ("model", {"working_dir": "."})],
    ids=str,
)
def test_path_made_from_a_modules_file_does_not_lead_into_the_nodes_old_checkout(site, module, runtime_env):
    source = """
        import os, pathlib, tenure
        HERE, SETTINGS = pathlib.Path(__file__).parent, {"file": os.path.join(os.path.dirname(__file__), "rate")}
        def configured(): return open(SETTINGS["file"]).read()
        @tenure.remote
        def rates(): return [(HERE / "rate").read_text(), SETTINGS and configured()]
        """
    for home, rate in (("home", "new"), ("node/home", "old")):
        site.write(f"{home}/job/risk/__init__.py")
        site.write(f"{home}/job/{module}.py", source).with_name("rate").write_text(rate)
    site.add_nodes()
    driver = site.start(f"""
        from {module.removesuffix("/__init__").replace("/", ".")} import rates
        tenure.init(runtime_env={runtime_env})
        report(tenure.get(rates.remote(), timeout=30))
        """)
    assert driver.read() == ["new", "new"], driver.output()


@pytest.mark.parametrize("folder", ["Path(__file__).parent", "Path()"], ids=["beside a module", "relative"])
def test_data_outside_any_package_does_not_silently_vanish(site, folder):
    source = f"""
        from pathlib import Path
        def total_loss(): return sum(int(file.read_text()) for file in {folder}.glob("scenarios/*.csv"))
        """
    for home in ("home", "node/home"):
        site.write(f"{home}/job/model.py", source)
        site.write(f"{home}/job/scenarios/crash.csv", "40")
    site.add_nodes()
    assert site.start("import model; report(run(model.total_loss))").read() in (40, "error")


def test_no_way_to_list_the_drivers_data_finds_nothing_and_a_tasks_own_files_are_listed(site):
    site.write("home/job/scenarios/crash.csv", "40")
    site.write("home/job/book.csv", "40")
    site.add_nodes()
    driver = site.start("""
        import glob, importlib.metadata, pathlib, tempfile
        HERE = pathlib.Path(__file__).parent
        listings = [
            lambda: glob.glob("scenarios/*.csv"),
            lambda: glob.glob("*/*.csv", root_dir="."),
            lambda: glob.glob(f"{HERE}/**/*.csv", recursive=True),
            lambda: [str(each) for each in (HERE / "scenarios").glob("*")],
            lambda: [str(each) for each in pathlib.Path("scenarios").rglob("*.csv")],
            lambda: [str(each) for each in pathlib.Path.cwd().glob("*.csv")],
            lambda: [each.name for each in pathlib.Path().iterdir() if each.suffix == ".csv"],
            lambda: [name for name in os.listdir() if name.endswith(".csv")],
            lambda: list(os.walk("scenarios")),
        ]
        def own():
            with tempfile.TemporaryDirectory() as folder:
                pathlib.Path(folder, "out.csv").touch()
                list(importlib.metadata.distributions())
                return [glob.glob("*.csv", root_dir=folder), glob.glob("*.parquet"), glob.glob("no/*.csv")]
        report([run(each) for each in listings])
        report(run(own))
        """)
    assert [driver.read(), driver.read()] == [["error"] * 9, [["out.csv"], [], []]], driver.output()
    assert "scenarios/crash.csv. That was not sent" in driver.finish()


def test_no_reader_takes_a_file_that_git_ignores_for_an_empty_one(site):
    write_risk(site)
    site.write("home/job/risk/.gitignore", "*.csv")
    site.add_nodes()
    driver = site.start("""
        import numpy, risk, subprocess
        def path(): return os.path.dirname(risk.__file__) + "/scenarios/crash.csv"
        report([
            run(lambda: [each.is_file() for each in os.scandir(os.path.dirname(path()))]),
            run(lambda: len(numpy.fromfile(path()))),
            run(lambda: len(numpy.fromfile(os.path.realpath(path())))),
            run(lambda: subprocess.check_output(["cat", path()], text=True)),
        ])
        """)
    assert driver.read() == [[True], "error", "error", "error"], driver.output()


def test_native_code_that_trusts_its_size_does_not_take_a_file_that_git_ignores_for_an_empty_one(site):
    if not os.path.exists("/sys/bus/clocksource"):
        pytest.skip("Without sysfs a placeholder's size is 0.")
    write_risk(site)
    site.write("home/job/risk/.gitignore", "*.csv")
    site.add_nodes()
    driver = site.start("""
        import pyarrow, risk
        def path(): return os.path.dirname(risk.__file__) + "/scenarios/crash.csv"
        report([
            run(lambda: pyarrow.memory_map(path()).read().decode()),
            run(lambda: os.path.getsize(path()) and open(path()).read()),
        ])
        """)
    assert driver.read() == ["error", "error"], driver.output()


@pytest.mark.parametrize("has_checkout", [False, True])
def test_task_does_not_go_on_without_a_file_that_only_the_driver_has(site, has_checkout):
    site.write("home/job/overrides/rate.csv", "5")
    site.write(
        "home/job/model.py", "import os\ndef beside(): return os.path.exists(__file__[:-8] + 'overrides')"
    )
    if has_checkout:
        site.write("node/home/job/model.py")
    site.add_nodes()
    driver = site.start("""
        import functools, model, pathlib
        HERE, FILE = pathlib.Path(__file__).parent, "overrides/rate.csv"
        def read():
            try: return pathlib.Path(FILE).read_text()
            except FileNotFoundError: return "0"
        lookups = [
            lambda: os.path.exists(FILE),
            lambda: os.path.lexists(FILE),
            lambda: os.path.isdir("overrides"),
            lambda: os.access(FILE, os.R_OK),
            lambda: (HERE / FILE).is_file(),
            model.beside,
            read,
        ]
        report([run(each) for each in lookups])
        cached = functools.cache(read)
        report(run(lambda: cached(), retry_exceptions=True))
        with tenure.Executor(1) as pool:
            report(outcome(pool.submit(read).result))
        """)
    assert [driver.read() for _ in range(3)] == [["error"] * 7, "error", "error"], driver.output()
    assert "job/overrides/rate.csv. That was not sent" in driver.finish()


def test_file_that_the_driver_makes_after_a_task_has_looked_for_it_is_not_passed_over(site):
    site.add_nodes()
    driver = site.start("""
        import glob
        for _ in range(2):
            report([run(lambda: os.path.exists("late.csv")), run(lambda: glob.glob("*.csv"))])
            open("late.csv", "w").close()
        """)
    assert [driver.read(), driver.read()] == [[False, []], ["error", "error"]], driver.output()


def test_task_may_look_for_an_output_or_a_cache_that_it_then_makes(site):
    for name in ("out/old.csv", "cache.txt", "book.csv", ".cache/rate"):
        site.write(f"home/job/{name}", "made")
    site.write("home/job/model.py", "import os\nHAS_BOOK = os.path.exists('book.csv')\ndef one(): return 1")
    site.add_nodes()
    driver = site.start("""
        import model, pathlib, pickle, shutil
        HERE = pathlib.Path(__file__).parent
        def make():
            if not os.path.exists(HERE / "out"):
                os.makedirs(HERE / "out")
            if not (cache := HERE / "cache.txt").exists():
                cache.write_text("made")
            return cache.read_text()
        def others():
            pathlib.Path("book.csv").resolve()
            shutil.copytree(HERE / "out", HERE / "copy", symlinks=True, ignore=lambda *_: [])
            shutil.rmtree(HERE / "copy")
            assert pickle.loads(pickle.dumps(os.stat)) is os.stat and os.stat in os.supports_dir_fd
            return [os.path.exists(it) for it in ("nobody.csv", ".cache/rate", "/book.csv", "\\0", "")]
        report([run(make), run(make), run(others), run(model.one)])
        """)
    assert driver.read() == ["made", "made", [False] * 5, 1], driver.output()


def test_import_does_not_go_on_without_a_file_that_only_the_driver_has(site):
    site.write("home/job/override.csv")
    site.write(
        "home/job/model.py", "import os\nFOUND = os.path.exists('override.csv')\ndef found(): return FOUND"
    )
    site.add_nodes()
    assert site.start("import model; report(run(model.found))").read() in (True, "error")


def test_import_may_miss_a_file_if_what_it_gives_is_declared(site):
    site.write("home/job/style.txt", "dark")
    site.write("home/job/rate.txt", "0")
    source = """
        import os, random, tenure
        def read(name, default): return open(name).read() if os.path.exists(name) else default
        STYLE, SENT, RATE = read("style.txt", "light"), read("style.txt", ""), read("rate.txt", "0")
        HERE, RNG, CACHE = os.path.dirname(__file__), random.Random(), {}
        def rate(): return CACHE.setdefault(1, HERE and RNG and RATE)
        @tenure.remote
        def sent(): return SENT
        """
    site.write("home/job/model.py", source)
    site.write("home/job/user.py", "from model import STYLE as SHADE\ndef shade(): return SHADE")
    site.add_nodes()
    driver = site.start("""
        import model, user
        report([run(model.rate), tenure.get(model.sent.remote()), run(model.rate), run(user.shade)])
        """)
    assert driver.read() == ["0", "dark", "0", "dark"], driver.output()


def test_import_that_misses_a_file_is_judged_by_its_settings_but_not_their_paths(site):
    site.write("home/job/rate.txt", "1")
    source = """
        import dataclasses, os, pathlib
        HERE, RATE = pathlib.Path(__file__).parent, int(os.path.exists("rate.txt"))
        @dataclasses.dataclass
        class Settings:
            root: object
            size: int
        PATHS, PLAIN, RATED = {"out": [HERE / "out", str(HERE)]}, Settings(HERE, 2), Settings(HERE, RATE)
        def plain(): return len(PATHS) + PLAIN.size
        def rated(): return RATED.size
        """
    site.write("home/job/model.py", source)
    site.add_nodes()
    driver = site.start("import model; report([run(model.plain), run(model.rated)])")
    assert driver.read() == [3, 1], driver.output()


def test_import_that_misses_a_saved_table_may_note_the_time(site):
    site.write("home/job/table.txt", "7")
    source = """
        import os, time
        LOADED, TABLE = time.time(), int(open("table.txt").read()) if os.path.exists("table.txt") else 7
        def value(): return LOADED and TABLE
        """
    site.write("home/job/model.py", source)
    site.add_nodes()
    driver = site.start("import model; report(run(model.value))")
    assert driver.read() == 7, driver.output()


SEEMS_ABSENT = {
    "hidden": "def read(): return open('.rate').read() if os.path.exists('.rate') else '0'",
    "library": "import linecache\ndef read(): return linecache.getline('rate', 1).strip()",
    "parser": "import configparser; (IT := configparser.ConfigParser()).read('rate.ini')\n"
    "def read(): return IT.get('DEFAULT', 'rate', fallback='0')",
    "defaults": "def read(): os.path.exists('rate') or open('rate', 'w').write('0'); return open('rate').read()",
    "token": "RUN, RATE = os.urandom(8), open('rate').read() if os.path.exists('rate') else '7'\n"
    "def read(): return RUN and RATE",
}


@pytest.mark.parametrize("case", SEEMS_ABSENT)
def test_file_that_only_the_driver_has_does_not_seem_absent(site, case):
    for name, text in {".rate": "7", "rate": "7", "rate.ini": "[DEFAULT]\nrate = 7"}.items():
        site.write(f"home/job/{name}", text)
    (site.root / "node/home/job").mkdir()
    site.write("home/job/model.py", f"import os\n{SEEMS_ABSENT[case]}")
    site.add_nodes()
    driver = site.start("""
        import model
        report(run(model.read))
        tenure.shutdown(), tenure.local("model.RUN"), tenure.init(runtime_env={"working_dir": "."})
        report(run(model.read))
        """)
    assert [driver.read(), driver.read()] == ["error", "7"], driver.output()


def test_task_does_not_go_on_without_settings_that_only_the_driver_has(site):
    site.write("home/job/rate.ini", "[DEFAULT]\nrate = 7")
    (site.root / "node/home/job").mkdir()
    site.add_nodes()
    driver = site.start("""
        import configparser
        def read(name): (it := configparser.ConfigParser()).read(name); return it.defaults().get("rate", "0")
        report([run(read, "nowhere.ini"), run(read, "rate.ini")])
        """)
    assert driver.read() == ["0", "error"] and "went on without" in driver.output()


def test_import_that_misses_a_date_is_refused_if_it_takes_the_time_instead(site):
    site.write("home/job/date.txt", "1700000000")
    source = """
        import os, time
        AS_OF = float(open("date.txt").read()) if os.path.exists("date.txt") else time.time()
        """
    site.write("home/job/model.py", source)
    site.add_nodes()
    driver = site.start("import model; report(run(lambda: model.AS_OF))")
    assert driver.read() == "error", driver.output()


needs_fanotify = pytest.mark.skipif(
    not Opens()._mark(tempfile.gettempdir()), reason="the kernel refuses fanotify"
)


def write_checkouts(site):
    for home, rate in (("home", "new"), ("node/home", "old")):
        site.write(f"{home}/job/risk/__init__.py")
        site.write(f"{home}/job/same.csv", "same")
        for name in ("rate.csv", "risk/rate.csv", "out.csv", ".env"):
            site.write(f"{home}/job/{name}", rate)
    site.write("home/job/scenarios/crash.csv")
    site.write("node/home/job/scenarios/boom.csv")
    site.write("node/home/job/own.csv", "own")


@pytest.mark.parametrize("runtime_env", [{}, {"working_dir": "."}], ids=str)
def test_no_path_of_the_drivers_reads_other_data_in_the_nodes_old_checkout(site, runtime_env):
    write_checkouts(site)
    source = """
        import pathlib, tenure
        @tenure.remote
        def rate(file=pathlib.Path(__file__).with_name("rate.csv")): return file.read_text()
        """
    site.write("home/job/risk/model.py", source)
    site.add_nodes()
    driver = site.start(f"""
        import numpy, pathlib, types, risk.model
        tenure.init(runtime_env={runtime_env})
        HERE = pathlib.Path(__file__).parent
        settings = types.SimpleNamespace(file=str(HERE / "risk/rate.csv"))
        def read(name): return (HERE / name).read_text()
        report([
            outcome(lambda: tenure.get(risk.model.rate.remote(), timeout=30)),
            run(read, "rate.csv"),
            run(lambda it: open(it.file).read(), settings),
            run(lambda: str(numpy.loadtxt(HERE / "rate.csv", dtype=str))),
            run(lambda: os.listdir(HERE / "scenarios")),
        ])
        run(lambda: (HERE / "out.csv").write_text("written"))
        report([run(read, name) for name in ("same.csv", "own.csv", "out.csv", ".env")])
        (HERE / "same.csv").write_text("edited")
        report(run(read, "same.csv"))
        """)
    expected = [["new", *["error"] * 4], ["same", "own", "written", "old"], "error"]
    assert [driver.read() for _ in expected] == expected, driver.output()
    assert "has another checkout there" in driver.finish()


def test_task_may_use_its_machines_own_logs_caches_and_outputs_in_a_checkout(site):
    write_checkouts(site)
    for home in ("home", "node/home"):
        for name in ("run.log", "__pycache__/model.nbi", "job.egg-info/PKG-INFO", ".cache/model"):
            site.write(f"{home}/job/{name}", home)
    for name in ("out/old.csv", "part.tmp", ".cache/result"):
        site.write(f"home/job/{name}")
    site.add_nodes()
    driver = site.start("""
        import pathlib
        HERE = pathlib.Path(__file__).parent
        def read(name): return (HERE / name).read_text()
        def log():
            with open(HERE / "run.log", "a+") as file: return file.write("x")
        def write():
            (HERE / "out").mkdir()
            (HERE / "out/new.csv").touch()
            return "new.csv" in os.listdir(HERE / "out")
        def scratch(remove):
            if not (part := HERE / "part.tmp").exists(): part.touch()
            remove(part)
            return os.stat.__qualname__
        report([run(read, it) for it in ("__pycache__/model.nbi", "job.egg-info/PKG-INFO", ".cache/model")])
        report([run(log), run(write), run(lambda: os.path.exists(".cache/result"))])
        report([run(scratch, it) for it in (os.remove, lambda it: it.rename(HERE / "whole"))])
        """)
    expected = [["node/home"] * 3, [1, True, False], ["stat"] * 2]
    assert [driver.read() for _ in expected] == expected, driver.output()


def test_a_large_file_or_a_database_in_the_nodes_old_checkout_is_not_read(site):
    write_checkouts(site)
    for home, last, time_s in (("home", "new", 2000), ("node/home", "old", 1000)):
        for name, content in (("large.bin", last), ("equal.bin", "end")):
            with site.write(f"{home}/job/{name}").open("w") as file:
                file.seek(65 << 20)
                file.write(content)
            os.utime(file.name, (time_s, time_s))
    site.add_nodes()
    driver = site.start("""
        import sqlite3
        here = os.getcwd()
        report([run(lambda name: len(open(f"{here}/{name}.bin").read(1)), it) for it in ("large", "equal")])
        report(run(lambda: bool(sqlite3.connect(f"{here}/rate.csv"))))
        report(run(lambda path: os.system(f"echo made > {path}"), f"{here}/out.csv"))
        """)
    assert [driver.read() for _ in range(3)] == [["error", 1], "error", 0], driver.output()


def test_subprocess_does_not_read_other_data_in_the_nodes_old_checkout(site):
    write_checkouts(site)
    site.add_nodes()
    driver = site.start("report(run(lambda folder: os.popen(f'cat {folder}/rate.csv').read(), os.getcwd()))")
    assert driver.read() in ("new", "error")


@pytest.mark.parametrize("limit", ["no fanotify", "501 folders"])
def test_native_code_does_not_read_other_data_in_an_unwatched_checkout(site, limit):
    write_checkouts(site)
    for number in range(500 * (limit == "501 folders")):
        site.write(f"node/home/job/{number}/empty.csv")
    for home, rate in (("home", "new"), ("node/home", "old")):
        site.write(f"{home}/job/risk/far/rate.csv", rate)
    if limit == "no fanotify":
        site.write(
            "node/site-packages/sitecustomize.py", "import ctypes; ctypes.CDLL.fanotify_init = lambda *_: -1"
        )
    site.add_nodes()
    driver = site.start("""
        import pyarrow
        report(run(lambda here: pyarrow.memory_map(here + "/risk/far/rate.csv").read().decode(), os.getcwd()))
        """)
    assert driver.read() in ("new", "error")


def test_python_does_not_read_other_data_in_a_large_file_of_the_same_size_and_time(site):
    write_checkouts(site)
    for home, first in (("home", "new"), ("node/home", "old")):
        os.truncate(file := site.write(f"{home}/job/large.bin", first), 65 << 20)
        os.utime(file, (1000, 1000))
    site.add_nodes()
    driver = site.start("report(run(lambda here: open(f'{here}/large.bin').read(3), os.getcwd()))")
    assert driver.read() in ("new", "error")


@needs_fanotify
def test_native_code_may_read_an_equal_file_of_a_checkout_and_write_another(site):
    write_checkouts(site)
    site.add_nodes()
    driver = site.start("""
        import pyarrow
        HERE, KEPT = os.getcwd(), {}
        def read(name): return pyarrow.memory_map(f"{HERE}/{name}").read().decode()
        def write(): pyarrow.OSFile(f"{HERE}/out.csv", "wb").write(b"own"); return read("out.csv")
        def list_old(): os.system(f"cat {HERE}/rate.csv"); return read("same.csv")
        report([run(read, "risk/rate.csv"), run(write), run(list_old), run(lambda: read(".env"))])
        report(run(lambda: read("same.csv")))
        """)
    assert driver.read() == ["error", "own", "error", "old"], driver.output()
    assert driver.read() == "same", driver.output()


@needs_fanotify
def test_native_code_does_not_read_other_data_by_a_path_that_it_has_made(site):
    write_checkouts(site)
    site.add_nodes()
    driver = site.start("""
        import pyarrow
        report(run(lambda folder: pyarrow.memory_map(f"{folder}/rate.csv").read().decode(), os.getcwd()))
        """)
    assert driver.read() in ("new", "error")


def test_native_code_does_not_read_other_data_in_the_nodes_old_checkout(site):
    write_checkouts(site)
    site.add_nodes()
    driver = site.start("""
        import pyarrow
        report(run(lambda path: pyarrow.memory_map(path).read().decode(), os.path.abspath("rate.csv")))
        """)
    assert driver.read() in ("new", "error")


def test_a_task_may_write_a_file_that_git_ignores_and_a_new_worker_does_not_take_it_for_the_drivers(site):
    site.write("home/job/desk/.gitignore", "*.log\n*.txt")
    site.write("home/job/desk/cache.txt", "the driver's")
    source = """
        import logging, pathlib
        FOLDER, RATE = pathlib.Path(__file__).parent, 0
        logging.getLogger("desk").addHandler(logging.FileHandler(FOLDER / "desk.log"))
        def write(): return (FOLDER / "cache.txt").write_text("own") and read()
        def read(): return RATE, (FOLDER / "cache.txt").read_text()
        """
    site.write("home/job/desk/__init__.py", source)
    site.add_nodes()
    driver = site.start("import desk; own = run(desk.write); desk.RATE = 1; report([own, run(desk.read)])")
    assert driver.read() == [[0, "own"], "error"], driver.output()


@pytest.mark.parametrize(("imported", "version"), [("", "new"), ("import risklib", "old")])
def test_folder_that_a_task_puts_first_on_its_path_counts_as_in_one_process(site, imported, version):
    site.write("home/job/risklib.py", OLD)
    folder = site.write("shared/risklib.py", NEW).parent
    site.add_nodes()
    driver = site.start(f"""{imported}
def version():
    sys.path.insert(0, "{folder}")
    return __import__("risklib").version()
report(run(version))""")
    assert driver.read() == version, driver.output()


def test_folder_that_only_the_driver_has_counts_if_a_task_puts_it_first(site):
    site.write("home/job/risklib.py", OLD)
    folder = site.write("home/job/vendor/risklib.py", NEW).parent
    site.add_nodes()
    driver = site.start(f"""
        def version():
            sys.path.insert(0, "{folder}")
            return __import__("risklib").version()
        report(run(version))
        """)
    assert driver.read() == "new", driver.output()


def test_folders_of_an_equal_checkout_keep_their_modules_and_their_data(site):
    source = "import os; RATE = open(os.path.dirname(__file__) + '/rate').read()"
    for home in ("home", "node/home"):
        site.write(f"{home}/job/risk/__init__.py")
        for version in "12":
            site.write(f"{home}/job/v{version}/model.py", source)
            site.write(f"{home}/job/v{version}/rate", version)
    site.add_nodes()
    driver = site.start("""
        def rate(folder):
            sys.path.insert(0, folder), sys.modules.pop("model", None)
            return __import__("model").RATE
        report(run(lambda here: [rate(f"{here}/v{it}") for it in "12"], os.getcwd()))
        """)
    assert driver.read() == ["1", "2"], driver.output()


@pytest.mark.parametrize(
    ("first", "version", "has_checkout"),
    [
        ("", "new", False),
        ("import risklib", "old", False),
        ("import risklib", "old", True),
        pytest.param(
            "", "new", True, marks=pytest.mark.xfail(reason="W154", raises=AssertionError, strict=True)
        ),
    ],
)
def test_folder_beside_a_module_counts_if_a_task_puts_it_first(site, first, version, has_checkout):
    site.write("home/job/risklib.py", OLD)
    site.write("home/job/vendor/risklib.py", NEW)
    if has_checkout:
        site.write("node/home/job/vendor/risklib.py", OLD)
    source = """
        import os, sys
        def version(folder=os.path.dirname(__file__)):
            sys.path.insert(0, folder + "/vendor")
            return __import__("risklib").version()
        """
    site.write("home/job/model.py", source)
    site.add_nodes()
    folder = ", os.getcwd()" if has_checkout else ""
    driver = site.start(f"import model\n{first}\nreport(run(model.version{folder}))")
    assert driver.read() == version, driver.output()


def test_folder_that_a_task_puts_first_counts_for_a_namespace_package_too(site):
    site.write("home/job/models/risk.py", OLD)
    site.write("home/job/models/other.py", OLD)
    folder = site.write("shared/models/risk.py", NEW).parent.parent
    site.add_nodes()
    driver = site.start(f"""
        def versions():
            sys.path.insert(0, "{folder}")
            from models import other, risk
            return risk.version(), other.version()
        report(run(versions))
        """)
    assert driver.read() == ["new", "old"], driver.output()


def test_folder_that_a_task_puts_first_counts_though_the_driver_has_imported_a_sibling(site):
    site.write("home/job/models/risk.py", OLD)
    site.write("home/job/models/other.py", OLD)
    folder = site.write("shared/models/risk.py", NEW).parent.parent
    site.add_nodes()
    driver = site.start(f"""
        import models.other
        def version():
            sys.path.insert(0, "{folder}")
            from models import risk
            return risk.version()
        report(run(version))
        """)
    assert driver.read() == "new", driver.output()


def test_path_object_that_a_task_puts_first_is_ignored_as_in_one_process(site):
    site.write("home/job/risklib.py", NEW)
    folder = site.write("shared/risklib.py", OLD).parent
    site.add_nodes()
    driver = site.start(f"""
        import pathlib
        def version():
            sys.path.insert(0, pathlib.Path("{folder}"))
            import risklib
            return risklib.version()
        report(run(version))
        """)
    assert driver.read() == "new", driver.output()


def test_forked_child_imports_from_a_namespace_package_past_an_old_checkout(site):
    site.write("home/job/models/risk.py", NEW)
    site.write("node/home/job/models/risk.py", OLD)
    site.add_nodes()
    driver = site.start(f"""
        def status_of_child():
            import models
            sys.path.insert(0, "{site.root}/home/job")
            if (child := os.fork()) == 0:
                from models import risk
                os._exit(risk.version() != "new")
            return os.waitpid(child, 0)[1]
        report(run(status_of_child))
        """)
    assert driver.read() == 0, driver.output()


@pytest.mark.parametrize("runtime_env", [{}, {"working_dir": "."}], ids=str)
def test_file_whose_name_is_not_utf8_is_sent(site, runtime_env):
    write_risk(site)
    site.write(os.fsdecode(b"home/job/risk/scenarios/z\xfcrich.csv"), "2")
    site.add_nodes()
    driver = site.start(f"import risk; tenure.init(runtime_env={runtime_env}); report(run(risk.total_loss))")
    assert driver.read() == 42, driver.output()


def test_module_in_the_data_folder_of_a_wheel_is_found(site):
    with zipfile.ZipFile(site.write("home/risklib-1-py3-none-any.whl"), "w") as wheel:
        wheel.writestr("risklib-1.dist-info/WHEEL", "")
        wheel.writestr("risklib-1.data/purelib/risklib.py", NEW)
    site.add_nodes()
    driver = site.start("""
        tenure.init(runtime_env={"py_modules": ["../risklib-1-py3-none-any.whl"]})
        report(run(lambda: __import__("risklib").version()))
        """)
    assert driver.read() == "new", driver.output()


EXPECTED_ERRORS = {
    "test_folder_beside_a_module_counts_if_a_task_puts_it_first": "UnsentDataError",
}


REMEDIES = {
    "test_task_may_look_for_an_output_or_a_cache_that_it_then_makes": send("model.HAS_BOOK"),
    "test_import_may_miss_a_file_if_what_it_gives_is_declared": send("model.SENT")
    + send("model.STYLE").naming()
    + local("model.RNG", "model.CACHE").naming()
    + send("user.SHADE").naming(),
    "test_import_that_misses_a_file_is_judged_by_its_settings_but_not_their_paths": send(
        "model.RATE", "model.RATED.size"
    ).naming("model.RATE"),
    "test_import_that_misses_a_saved_table_may_note_the_time": local("model.LOADED"),
}
