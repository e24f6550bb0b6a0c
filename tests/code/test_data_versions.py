"""Scripts that write in their own package between calls."""

import pytest

from support.marks import REPRODUCTION
from support.remedies import local

pytestmark = REPRODUCTION

MODEL = """
import os, pathlib, sqlite3
HERE = pathlib.Path(__file__).resolve().parent
AT_IMPORT = (HERE / "factor.txt").read_text()
def at_import(): return AT_IMPORT
def process(): return os.getpid()
def read(name): return (HERE / name).read_text()
def write(name, text="1"): return (HERE / name).write_text(text)
def tree(name): return {it.name: it.read_text() for it in (HERE / name).iterdir()}
def log():
    with open(HERE / "run.txt", "a") as file:
        return file.write("line")
def insert():
    database = sqlite3.connect(HERE / "run.db")
    database.executescript("create table if not exists t(a); insert into t values(1)")
    database.close()
    return 4
"""


AGAIN_IF_REFUSED = (
    "report(is_refused := run(model.tree, '{0}') == 'error'); "
    "is_refused and (tenure.shutdown(), tenure.init()); report(run(model.tree, '{0}'))"
)


def start(site, script, home="home"):
    """The node shares the driver's folder unless that is `home`."""
    site.write(f"{home}/job/.gitignore", "*.log")
    site.write(f"{home}/job/model/factor.txt", "2")
    site.write(f"{home}/job/model/late.py")
    for version in "12":
        for name in "abcdefgh":
            site.write(f"{home}/job/model/v{version}/{name}", version)
    (site.write(f"{home}/job/model/__init__.py", MODEL).parent / "current").symlink_to("v1")
    site.add_nodes()
    prelude = "import importlib, model, model.late\nrun(model.process)\nif True:\n        "
    return site.start(prelude + script.strip(), folder=f"{home}/job")


@pytest.mark.parametrize("home", [pytest.param("home", id="control"), "shared"])
@pytest.mark.parametrize(
    "change", ["model.write('factor.txt', '5')", "os.remove('model/factor.txt')"], ids=["written", "removed"]
)
def test_a_task_has_the_value_of_an_import_whose_file_the_script_has_changed_since(site, change, home):
    driver = start(site, f"{change}; report(run(model.at_import))", home)
    assert driver.read() == "2"


@pytest.mark.parametrize(
    ("first", "function"),
    [
        pytest.param("pass", "log", id="control"),
        pytest.param("model.log()", "log", id="python"),
        pytest.param("pathlib.Path('model/run.db').unlink(True); model.insert()", "insert", id="native"),
    ],
)
def test_tasks_may_write_a_file_that_the_script_has_added(site, first, function):
    driver = start(site, f"import pathlib; {first}; report([run(model.{function}) for _ in range(2)])")
    assert driver.read() == [4, 4]


def test_a_task_keeps_its_write_to_an_added_file_across_an_import(site):
    driver = start(
        site,
        """
        model.write("out.txt", "script's")
        def work():
            model.write("out.txt", "task's")
            importlib.import_module("model.late")
            return model.read("out.txt")
        report(run(work))
        """,
    )
    assert driver.read() == "task's"


@pytest.mark.parametrize("name", [pytest.param("../progress.txt", id="control"), "progress.txt"])
def test_a_tasks_imports_leave_no_descriptors_open(site, name):
    for number in range(40):
        site.write(f"home/job/model/part{number}.py")
    driver = start(
        site,
        f"""
        def load():
            before = len(os.listdir("/proc/self/fd"))
            for number in range(40):
                importlib.import_module(f"model.part{{number}}")
            return len(os.listdir("/proc/self/fd")) - before
        load(), model.write("{name}"), report(run(load))
        """,
    )
    assert driver.read() < 20


@pytest.mark.parametrize("home", ["home", "shared"])
@pytest.mark.parametrize("target", [pytest.param("v1", id="control"), "v2"])
def test_tasks_follow_a_link_that_the_script_has_pointed_elsewhere(site, target, home):
    change = "pass" if target == "v1" else "os.remove('model/current'); os.symlink('v2', 'model/current')"
    driver = start(site, f"{change}; {AGAIN_IF_REFUSED.format('current')}", home)
    assert driver.read() is (target == "v2" and home == "home"), driver.output()
    assert driver.read() == dict.fromkeys("abcdefgh", target[1])


@pytest.mark.parametrize(
    ("name", "first"),
    [
        pytest.param("new", "pass", id="added"),
        pytest.param("v2", "os.rename('model/v2', 'archive')", id="moved_away"),
        pytest.param("factor.txt", "os.remove('model/factor.txt')", id="was_a_file"),
    ],
)
def test_tasks_see_only_the_new_files_when_the_script_makes_a_folder_anew(site, name, first):
    script = f"{first}; os.mkdir('model/{name}'); model.write('{name}/z'); {AGAIN_IF_REFUSED.format(name)}"
    driver = start(site, script)
    assert driver.read() is True, driver.output()
    # With that file gone, no process can import the package again.
    assert driver.read() == ("error" if name == "factor.txt" else {"z": "1"}), driver.output()


@pytest.mark.parametrize("folder", [pytest.param("out", id="control"), "model/v1"])
def test_making_a_folder_that_exists_does_not_search_the_heap(site, folder):
    driver = start(
        site,
        f"""
        process, searches = tenure.remote(model.process), []
        tenure.get(process.remote())
        sys.addaudithook(lambda event, _: event == "gc.get_referrers" and searches.append(1))
        for _ in range(10):
            os.makedirs("{folder}", exist_ok=True)
            tenure.get(process.remote())
        report(len(searches))
        """,
    )
    assert driver.read() == 0


@pytest.mark.parametrize("name", [pytest.param("../progress.txt", id="control"), "progress.txt"])
def test_a_pool_warns_once_of_the_scripts_writes(site, name):
    driver = start(
        site,
        f"""
        pool = tenure.Executor()
        for step in range(10):
            pool.submit(model.process).result()
            model.write("{name}", str(step))
        """,
    )
    assert driver.finish().count("has changed") <= 1


@pytest.mark.parametrize(
    "name",
    [
        pytest.param("../progress.txt", id="control"),
        pytest.param("progress.txt", id="progress"),
        pytest.param("{step}.log", id="ignored_by_git"),
    ],
)
def test_an_output_that_no_task_reads_does_not_start_a_worker_for_each_call(site, name):
    driver = start(
        site,
        f"""
        process, workers = tenure.remote(model.process), set()
        for step in range(12):
            workers.add(tenure.get(process.remote()))
            model.write(f"{name}", str(step))
        report(len(workers))
        """,
    )
    assert driver.read() < 6


@pytest.mark.parametrize("folder", [pytest.param(".", id="control"), "model"])
def test_an_output_that_no_task_reads_is_not_held_once_for_each_function(site, folder):
    driver = start(
        site,
        f"""
        peak_mib = lambda: int(open("/proc/self/status").read().split("VmHWM:")[1].split()[0]) >> 10
        with open("{folder}/out.bin", "wb") as file:
            file.write(os.urandom(8 << 20))
        before = peak_mib()
        functions = [tenure.remote(lambda step=step: step) for step in range(30)]
        tenure.get([it.remote() for it in functions])
        report(peak_mib() - before)
        """,
    )
    assert driver.read() < 120


@pytest.mark.parametrize("name", [pytest.param("../progress.txt", id="control"), "progress.txt"])
def test_a_task_finds_what_an_earlier_task_has_written_beside_its_module(site, name):
    script = f"run(model.write, 'own.txt'); model.write('{name}'); report(run(model.read, 'own.txt'))"
    assert start(site, script).read() == "1"


@pytest.mark.parametrize("is_first", [pytest.param(False, id="control"), pytest.param(True, id="first")])
def test_a_module_that_came_before_tenure_leaves_no_native_temporary_file(site, is_first):
    shared = site.write("shared/kept.txt").parent
    source = f"""
        import _io, os
        _io.FileIO(FILE := "{shared}/" + str(os.getpid()), "w").close()
        os.remove(FILE)
        def look(): return os.listdir("{shared}")
        """
    job = site.write("home/job/model.py", source).parent
    if is_first:
        site.write(
            "driver/site-packages/sitecustomize.py", f"import sys; sys.path += ['{job}']; import model"
        )
    site.add_nodes()
    assert site.start("import model; report(run(model.look))").read() == ["kept.txt"]


@pytest.mark.parametrize("writer", [pytest.param("in_python", id="control"), "natively", "in_a_child"])
def test_a_task_reads_back_its_output_from_a_folder_that_it_has_made_in_a_checkout(site, writer):
    for home in ("home", "node/home"):
        site.write(f"{home}/job/main.py")
    site.write("home/job/out/result.txt", "of an earlier run")
    site.add_nodes()
    driver = site.start(f"""
        import ctypes
        def in_python(path):
            with open(path, "w") as file:
                file.write("own")
        def natively(path):
            libc = ctypes.CDLL(None)
            libc.write(libc.creat(path.encode(), 0o644), b"own", 3)
        def in_a_child(path):
            if not (child := os.fork()):
                in_python(path), os._exit(0)
            os.waitpid(child, 0)
        def work(here):
            os.mkdir(here + "/out")
            {writer}(path := here + "/out/result.txt")
            return open(path).read()
        report(run(work, os.getcwd()))
        """)
    assert driver.read() == "own"


def test_an_output_that_an_earlier_run_has_left_does_not_start_a_worker_for_each_call(site):
    site.write("home/job/model/progress.txt", "of the last run")
    driver = start(
        site,
        """
        process, workers = tenure.remote(model.process), set()
        for step in range(12):
            workers.add(tenure.get(process.remote()))
            model.write("progress.txt", str(step))
        report(len(workers))
        """,
    )
    assert driver.read() < 6


@pytest.mark.parametrize("home", ["home", "shared"])
def test_a_task_adds_to_an_earlier_tasks_file_after_the_script_has_rewritten_another(site, home):
    script = (
        "run(model.log); model.write('factor.txt', '5'); run(model.log); report(run(model.read, 'run.txt'))"
    )
    assert start(site, script, home).read() == "lineline"


@pytest.mark.parametrize("made", ["data", "data/new", "data_too"])
def test_making_a_folder_in_a_checkout_does_not_pass_the_old_files_around_it(site, made):
    for home in ("home", "node/home"):
        site.write(f"{home}/job/main.py")
        site.write(f"{home}/job/data/rate.txt", home)
    site.add_nodes()
    driver = site.start(f"""
        def work(here):
            os.makedirs(here + "/{made}", exist_ok=True)
            return open(here + "/data/rate.txt").read()
        report(run(work, os.getcwd()))
        """)
    assert driver.read() == "error" and "has another checkout there" in driver.output()


def add_model(site, source):
    site.add_nodes()
    return site.write("home/job/model.py", source).parent


def add_earlier_model(site, source):
    """The driver imports it before tenure."""
    job = add_model(site, source)
    site.write("driver/site-packages/sitecustomize.py", f"import sys; sys.path += ['{job}']; import model")


def test_a_module_that_came_before_tenure_keeps_the_drivers_output(site):
    out = site.root / "shared/out"
    source = f"""
        import os, shutil
        shutil.rmtree(OUT := "{out}", ignore_errors=True)
        os.makedirs(OUT)
        def look(): return os.listdir(OUT)
        """
    add_earlier_model(site, source)
    driver = site.start(
        "import model; open(model.OUT + '/a', 'w').close(); run(model.look); report(model.look())"
    )
    assert driver.read() == ["a"]


@pytest.mark.parametrize(
    "between", [pytest.param("/", id="written_out"), pytest.param('", "', id="computed")]
)
def test_an_earlier_import_whose_folder_has_no_variable_leaves_no_native_temporary_file(site, between):
    shared = site.write("shared/kept.txt").parent
    source = f"""
        import _io, os
        def probe(path): _io.FileIO(path, "w").close(), os.remove(path)
        probe(os.path.join("{site.root}{between}shared", str(os.getpid())))
        def look(path): return os.listdir(path)
        """
    add_earlier_model(site, source)
    assert site.start(f"import model; report(run(model.look, '{shared}'))").read() == ["kept.txt"]


@pytest.mark.parametrize("prepare", [add_earlier_model, add_model])
def test_a_workers_import_keeps_what_the_driver_writes_meanwhile(site, prepare):
    shared = site.write("shared/out.txt").parent
    source = f"""
        import os, time
        OUT, BEGUN = "{shared}/out.txt", "{shared}/begun"
        if "TENURE_CODE_FOLDER" in os.environ:
            os.mkdir(BEGUN)
        while not os.path.exists(OUT):
            time.sleep(0.01)
        os.remove(OUT)
        def one(): return 1
        """
    prepare(site, source)
    driver = site.start("""
        import model
        one = tenure.remote(model.one).remote()
        while not os.path.exists(model.BEGUN):
            time.sleep(0.01)
        open(model.OUT, "w").close()
        report([outcome(lambda: tenure.get(one)), os.path.exists(model.OUT)])
        """)
    assert driver.read() == ["error", True] and "would remove" in driver.output(), driver.output()


REMEDIES = {
    "test_a_module_that_came_before_tenure_leaves_no_native_temporary_file": local("model.FILE"),
}
