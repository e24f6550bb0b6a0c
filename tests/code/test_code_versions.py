"""Tasks run the code that their driver has, or the user is told that they do not."""

import json
import os
import shutil
import subprocess
import sys
from pathlib import Path

import numpy
import pytest

pytestmark = pytest.mark.privileged

OLD, NEW = "def version(): return 'old'", "def version(): return 'new'"
OTHER_NUMPY = "1.26.99"


def assert_right_or_told(driver, package, right="new"):
    """The task gave the right value, or an error or a warning names the package."""
    value, output = driver.read(), driver.finish()
    assert value == right or (value != "timeout" and package in output.lower()), f"silently gave {value!r}"


def copy_numpy(folder):
    """The installed NumPy under another version number, which saves a download."""
    for source in Path(numpy.__file__).parents[1].glob("numpy*"):
        target = folder / source.name.replace(numpy.__version__, OTHER_NUMPY)
        shutil.copytree(source, target, ignore=shutil.ignore_patterns("tests", "__pycache__"))
    for file in (folder / "numpy/version.py", folder / f"numpy-{OTHER_NUMPY}.dist-info/METADATA"):
        file.write_text(file.read_text().replace(numpy.__version__, OTHER_NUMPY))


def test_local_part_of_a_namespace_package_wins_over_the_nodes(site):
    site.write("driver/site-packages/fern/core/__init__.py")
    site.write("node/site-packages/fern/core/__init__.py")
    site.write("node/site-packages/fern/risk/__init__.py", OLD)
    site.write("home/job/fern/risk/__init__.py", NEW)
    site.add_nodes()
    assert_right_or_told(site.start("import fern.risk; report(run(fern.risk.version))"), "fern")


def test_editable_install_first_imported_in_a_task_wins_over_the_nodes(site):
    site.write("node/site-packages/risklib/__init__.py", OLD)
    site.write("home/lib/risklib/__init__.py", NEW)
    site.write("home/lib/pyproject.toml", "project = {name = 'risklib', version = '2'}")
    pip = [sys.executable, "-m", "pip", "install", "--no-index", "--no-build-isolation"]
    subprocess.run([*pip, "--prefix", site.root / "driver", "-e", site.root / "home/lib"], check=True)
    (packages,) = site.root.glob("driver/lib*/python*/site-packages")
    site.add_nodes()
    driver = site.start(f"""
        import site
        site.addsitedir("{packages}")
        def task():
            import risklib
            return risklib.version()
        report(run(task))
        assert task() == "new"
        """)
    assert_right_or_told(driver, "risklib")


def test_module_beside_a_stray_dist_info_folder_wins_over_the_nodes(site):
    site.write("node/site-packages/pricing.py", OLD)
    site.write("home/job/pricing.py", NEW)
    site.write("home/job/unrelated-1.0.dist-info/METADATA")
    site.add_nodes()
    assert_right_or_told(site.start("import pricing; report(run(pricing.version))"), "pricing")


def test_package_data_is_the_drivers_though_the_node_has_an_old_checkout(site):
    code = "import pathlib\ndef rates(): return pathlib.Path(__file__).with_name('rates.csv').read_text()"
    for home, data in (("home", "new"), ("node/home", "old")):
        site.write(f"{home}/job/curves/__init__.py", code)
        site.write(f"{home}/job/curves/rates.csv", data)
    site.add_nodes()
    assert_right_or_told(site.start("import curves; report(run(curves.rates))"), "curves")


def test_autoreload_does_not_leave_tasks_silently_on_old_code(site):
    site.write("home/job/pricing.py", OLD)
    site.add_nodes()
    driver = site.start(f"""
        os.environ["IPYTHONDIR"] = sys.argv[1]
        from IPython.core.interactiveshell import InteractiveShell
        shell = InteractiveShell.instance(user_ns=dict(run=run, report=report))
        def cell(code): shell.run_cell(code).raise_error()
        cell("%load_ext autoreload\\n%autoreload 2\\nimport pricing")
        cell("assert run(pricing.version) == 'old'")
        time.sleep(1.1)  # so that the file's time changes
        with open("pricing.py", "w") as file: file.write({NEW!r})
        cell("assert pricing.version() == 'new'")
        cell("report(run(pricing.version))")
        """)
    assert_right_or_told(driver, "pricing")


def test_numpy_wheel_in_py_modules_is_the_one_that_tasks_import(site):
    copy_numpy(site.root / "wheel")
    archive = Path(shutil.make_archive(site.root / "wheel", "zip", site.root / "wheel"))
    wheel = archive.rename(site.root / f"home/numpy-{OTHER_NUMPY}-py3-none-any.whl")
    site.add_nodes()
    driver = site.start(f"""
        refused = outcome(lambda: tenure.init(runtime_env=dict(py_modules=["{wheel}"]))) == "error"
        report("error" if refused else run(lambda: __import__("numpy").__version__))
        """)
    assert_right_or_told(driver, "numpy", right=OTHER_NUMPY)


def test_user_is_told_when_the_nodes_have_another_major_version_of_numpy(site):
    copy_numpy(site.root / "driver/site-packages")
    site.add_nodes()
    driver = site.start("""
        import numpy
        report(run(lambda array: numpy.__version__, numpy.ones(3)))
        time.sleep(5)  # a warning may come a little later
        """)
    assert_right_or_told(driver, "numpy", right=OTHER_NUMPY)


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can give a file to another user")
def test_another_users_file_at_the_drivers_path_on_a_node_is_not_run(site):
    planted = site.write("node/home/job/colorsys.py", f"open('{site.root}/planted code ran', 'w')")
    (site.root / "node/home").chmod(0o1777)  # like a folder for temporary files
    for path in (planted, planted.parent):
        os.chown(path, 65534, 65534)
    site.add_nodes()
    assert site.start("report(run(lambda: __import__('colorsys').__name__))").read() != "timeout"
    assert not (site.root / "planted code ran").exists()


def test_folder_left_above_one_jobs_working_dir_does_not_break_other_jobs(site):
    site.write("home/other/pricing.py", NEW)
    site.add_nodes()
    site.start("""
        tenure.init(runtime_env={"working_dir": "."})
        run(lambda: os.makedirs("../../output", exist_ok=True))
        """).finish()
    other = site.start("import pricing; report(run(pricing.version))", folder="home/other")
    assert other.read() == "new", other.output()


def test_task_can_import_a_sent_module_while_its_thread_imports_another(site):
    site.add_nodes()
    for attempt in range(4):  # It is a race. Each job has a module that the node has not yet fetched.
        site.write(f"home/job{attempt}/pricing.py", f"NUMBER = {attempt}")
        script = """
            def task():
                import threading
                thread = threading.Thread(target=lambda: __import__("zipfile"))
                thread.start()
                import pricing
                thread.join()
                return pricing.NUMBER
            report(run(task, timeout=15))
            """
        assert site.start(script, folder=f"home/job{attempt}").read() == attempt


def test_naming_each_call_does_not_reset_the_scripts_local_variables(site):
    site.add_nodes(cpus=2)
    driver = site.start("""
        CACHE = {}
        tenure.local("__main__.CACHE")
        @tenure.remote
        def price():
            built, CACHE["model"] = not CACHE, "model"
            return built
        report(sum(tenure.get([price.options(name=f"trade {i}").remote() for i in range(200)])))
        """)
    assert driver.read() <= 20


def test_task_can_use_a_scipy_ufunc_that_its_script_imported_by_name(site):
    site.add_nodes()
    driver = site.start("""
        import multiprocessing
        from scipy.special import ndtr
        report(run(lambda: float(ndtr(0.0))))
        """)
    assert driver.read() == 0.5, driver.output()


def install(site, side, name, version, module=None):
    site.write(f"{side}/site-packages/{module or name}/__init__.py", f"VERSION = {version!r}")
    site.write(f"{side}/site-packages/{name}-{version}.dist-info/RECORD", f"{module or name}/__init__.py,,")


def test_other_versions_on_many_nodes_give_one_warning_that_names_only_what_the_job_imports(site):
    for name, module in [("curves", None), ("fern_dates", "ferndates"), ("unused", None)]:
        install(site, "driver", name, "2.0", module)
        install(site, "node", name, "1.0", module)
    site.add_nodes(2, cpus=2)
    output = site.start("""
        import curves, ferndates
        task = tenure.remote(scheduling_strategy="SPREAD")(lambda: curves.VERSION + ferndates.VERSION)
        tenure.get([task.remote() for _ in range(20)])
        """).finish()
    assert output.count("other versions") == 1
    assert "curves 1.0 (2.0 here), fern_dates 1.0 (2.0 here)" in output and "unused" not in output


def test_another_version_of_a_package_that_only_a_task_imports_gives_a_warning(site):
    install(site, "driver", "curves", "2.0")
    install(site, "node", "curves", "1.0")
    site.add_nodes()
    assert site.start("run(lambda: 1)").finish() == ""
    assert "curves 1.0" in site.start("run(lambda: __import__('curves').VERSION)").finish()


@pytest.mark.parametrize("nodes_init", [[], ["fern/__init__.py"]], ids=["namespace", "regular"])
def test_namespace_package_has_its_local_and_its_installed_parts(site, nodes_init):
    site.write("driver/site-packages/fern/core.py", OLD)
    for name in ["fern/core.py", "fern/risk.py", *nodes_init]:
        site.write(f"node/site-packages/{name}", OLD)
    site.write("home/job/fern/risk.py", NEW)
    site.add_nodes()
    driver = site.start(
        "import fern.core, fern.risk; report([run(fern.core.version), run(fern.risk.version)])"
    )
    assert driver.read() == ["old", "new"], driver.output()


def test_editable_part_of_a_namespace_package_wins_over_the_nodes(site):
    site.write("node/site-packages/fern/risk/__init__.py", OLD)
    site.write("home/lib/code/__init__.py", NEW)
    project = "project = {name = 'fern-risk', version = '2'}"
    layout = "tool.setuptools = {packages = ['fern.risk'], package-dir = {'fern.risk' = 'code'}}"
    site.write("home/lib/pyproject.toml", f"{project}\n{layout}")
    pip = [sys.executable, "-m", "pip", "install", "--no-index", "--no-build-isolation"]
    subprocess.run([*pip, "--prefix", site.root / "driver", "-e", site.root / "home/lib"], check=True)
    (packages,) = site.root.glob("driver/lib*/python*/site-packages")
    site.add_nodes()
    driver = site.start(f"""
        import site
        site.addsitedir("{packages}")
        import fern.risk
        report(run(fern.risk.version))
        """)
    assert driver.read() == "new", driver.output()


def test_module_in_a_zip_file_on_the_path_wins_over_the_nodes(site):
    site.write("node/site-packages/pricing.py", OLD)
    archive = shutil.make_archive(site.root / "home/lib", "zip", site.write("src/pricing.py", NEW).parent)
    site.add_nodes()
    driver = site.start(f"sys.path.append('{archive}'); report(run(lambda: __import__('pricing').version()))")
    assert driver.read() == "new", driver.output()


def test_module_that_only_the_nodes_old_checkout_has_is_not_imported(site):
    site.write("node/home/job/deleted.py", OLD)
    site.add_nodes()
    assert site.start("report(run(lambda: __import__('deleted').version()))").read() == "error"


def test_file_that_was_not_sent_is_not_read_from_the_nodes_old_checkout(site):
    code = "import pathlib\ndef rates(): return pathlib.Path(__file__).with_name('rates.csv').read_text()"
    for home, data in (("home", "new"), ("node/home", "old")):
        site.write(f"{home}/job/curves.py", code)
        site.write(f"{home}/job/rates.csv", data)
    site.add_nodes()
    driver = site.start("import curves; report(run(curves.rates))")
    assert driver.read() == "error" and "did not send such a file" in driver.finish()


def test_local_module_wins_over_one_that_workers_have_preloaded(site):
    site.write("home/job/ctypes.py", NEW)
    site.add_nodes()
    assert site.start("report(run(lambda: __import__('ctypes').version()))").read() == "new"


def test_native_wheel_in_py_modules_replaces_the_nodes_numpy_without_a_warning(site):
    copy_numpy(site.root / "wheel")
    wheel = shutil.make_archive(site.root / "home/numpy", "zip", site.root / "wheel")
    site.add_nodes()
    driver = site.start(f"""
        tenure.init(runtime_env=dict(py_modules=["{wheel}"]))
        def task():
            import numpy
            return numpy.__version__, numpy.linalg.det(numpy.eye(2)).item()
        report(run(task))
        """)
    assert (driver.read(), driver.finish()) == ([OTHER_NUMPY, 1.0], "")


@pytest.mark.parametrize("runtime_env", [{}, {"working_dir": "."}], ids=["module", "working_dir"])
@pytest.mark.parametrize(
    "reload", ["importlib.reload(pricing)", "del sys.modules['pricing']; import pricing"]
)
def test_a_reload_reaches_or_is_reported_to_a_function_that_was_sent_before(site, runtime_env, reload):
    site.write("home/job/pricing.py", OLD)
    site.add_nodes()
    driver = site.start(f"""
        import importlib, pricing
        tenure.init(runtime_env={runtime_env})
        task = tenure.remote(lambda: pricing.version())
        tenure.get(task.remote())
        with open("pricing.py", "w") as file: file.write({NEW + " # edited"!r})
        {reload}
        report([outcome(lambda: tenure.get(task.remote())) for _ in range(2)])
        tenure.shutdown(), tenure.init(runtime_env={runtime_env})
        report(tenure.get(task.remote()))
        """)
    outcomes = ["error" if runtime_env else "new"] * 2
    assert [driver.read(), driver.read()] == [outcomes, "new"], driver.output()
    assert ("StateError: The driver runs another version of pricing" in driver.output()) == bool(runtime_env)
    assert driver.finish().count("pricing has been reloaded") == bool(runtime_env)


@pytest.mark.parametrize("no_bytecode", ["", "1"])
@pytest.mark.parametrize("init", ["", "tenure.init()"])
def test_edit_between_the_drivers_import_and_its_first_task_is_reported(site, monkeypatch, no_bytecode, init):
    monkeypatch.setenv("PYTHONDONTWRITEBYTECODE", no_bytecode)
    site.write("home/job/pricing.py", OLD)
    site.add_nodes()
    driver = site.start(f"""
        {init}
        import pricing
        with open("pricing.py", "w") as file: file.write({NEW + " # edited"!r})
        report(run(pricing.version))
        """)
    assert driver.read() == "error" and "another version of pricing" in driver.output()


LOADERS = """
        import importlib, importlib.util
        def by_path(folder):
            sys.modules.pop("pricing", None)
            sys.path.insert(0, os.path.abspath(folder))
            return importlib.import_module("pricing")
        def by_spec(folder):
            spec = importlib.util.spec_from_file_location("pricing", os.path.abspath(folder + "/pricing.py"))
            sys.modules["pricing"] = module = importlib.util.module_from_spec(spec)
            spec.loader.exec_module(module)
            return module
"""


@pytest.mark.parametrize("load", ["by_path", "by_spec"])
@pytest.mark.parametrize("call", ["run({}.version)", "tenure.get(apply.remote({}.version))"])
def test_second_module_of_the_same_name_is_reported(site, load, call):
    site.write("home/job/a/pricing.py", OLD)
    site.write("home/job/b/pricing.py", NEW)
    site.add_nodes()
    driver = site.start(f"""{LOADERS}
        apply = tenure.remote(lambda function: function())
        for _ in range(2):
            assert {call.format(f"{load}('a')")} == "old"
        report({call.format(f"{load}('b')")})
        """)
    assert_right_or_told(driver, "b/pricing.py in this driver")
    assert driver.output().count("The module pricing") == 1


def test_each_job_of_one_driver_is_warned(site):
    site.write("home/job/a/pricing.py", OLD)
    site.write("home/job/b/pricing.py", NEW)
    site.add_nodes()
    driver = site.start(f"""{LOADERS}
        for _ in range(2):
            run(by_spec("a").version)
            run(by_spec("b").version)
            tenure.shutdown()
        """)
    assert driver.finish().count("The module pricing") == 2


@pytest.mark.parametrize("runtime_env", [{"working_dir": "."}, {"py_modules": ["pricing.py"]}], ids=str)
@pytest.mark.parametrize("imported", ["", "import pricing"])
def test_runtime_env_that_hides_the_drivers_module_is_reported(site, runtime_env, imported):
    site.write("home/job/pricing.py", OLD)
    site.write("home/next/pricing.py", NEW)
    site.add_nodes()
    driver = site.start(f"""
        tenure.init(runtime_env={runtime_env})
        sys.path.insert(0, "{site.root}/home/next")
        {imported}
        report(run(lambda: __import__("pricing").version()))
        """)
    assert_right_or_told(driver, "next/pricing.py in this driver")


def test_edit_of_package_data_is_reported(site):
    code = (
        "import importlib.resources as r\ndef rates(): return (r.files('curves') / 'rates.csv').read_text()"
    )
    site.write("home/job/curves/__init__.py", code)
    site.write("home/job/curves/rates.csv", "old")
    site.add_nodes()
    driver = site.start("""
        import curves
        run(curves.rates)
        with open("curves/rates.csv", "w") as file: file.write("new")
        report(run(curves.rates))
        """)
    assert_right_or_told(driver, "rates.csv has changed")


@pytest.mark.parametrize("is_editable", [True, False])
def test_subprocess_of_a_task_imports_the_drivers_module_and_not_the_nodes(site, is_editable):
    site.write("node/site-packages/risklib/__init__.py", OLD)
    site.write("home/lib/risklib/__init__.py", NEW)
    if is_editable:
        origin = {"url": f"file://{site.root}/home/lib", "dir_info": {"editable": True}}
        site.write("driver/site-packages/risklib-2.dist-info/direct_url.json", json.dumps(origin))
    site.add_nodes()
    driver = site.start(f"""
        import subprocess
        sys.path.append("{site.root}/home/lib")
        def task():
            {"pass" if is_editable else "import risklib"}
            command = [sys.executable, "-c", "import risklib; print(risklib.version(), end='')"]
            return subprocess.check_output(command, text=True)
        report(run(task))
        """)
    assert driver.read() == "new", driver.output()
