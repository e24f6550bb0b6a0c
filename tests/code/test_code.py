"""A job's own modules reach every node with no set-up, and the job has one version of each."""

import ctypes
import importlib
import os
import signal
import socket
import subprocess
import sys
import threading
from pathlib import Path

import pytest

import tenure
from support import MIB, PATIENCE_S
from support.clusters import ON_MODEL
from support.privileges import with_mount
from support.tasks import finish, get
from support.trace import eventually
from tenure._code import cache
from tenure._code.parcels import Archive
from tenure._code.unpacked import Unpacked
from tenure._code.unsent.placeholders import is_placeholder

PRICING = {
    "pricing/__init__.py": "from pricing.curves import discount",
    "pricing/curves.py": """
        from importlib.resources import files
        import conventions

        def discount(amount):
            return amount * float(files("pricing").joinpath("rate.txt").read_text()) / conventions.DAYS
    """,
    "pricing/rate.txt": "180",
    "conventions.py": "DAYS = 360",
}


def model(version: int) -> dict[str, str]:
    return {"model.py": f"def run(trace):\n    trace.note('run')\n    return bytes([{version}]) * {MIB}"}


def attribute(module: str, name: str):
    """A task that imports a module by a name that no pickle shows."""
    return tenure.remote(lambda: getattr(importlib.import_module(module), name)).remote()


def slots(node) -> list[Path]:
    return list((node.folder / "tenure.code").glob("*/files/*"))


@pytest.fixture
def blind(cluster, project):
    """This process drives two nodes to which the project's folder looks empty."""
    return cluster.start(2, prefix=with_mount("-t", "tmpfs", "none", project.folder))


@pytest.mark.privileged
def test_a_package_and_what_it_imports_reach_nodes_that_cannot_see_them(blind, project):
    pricing = project.load("pricing", PRICING)
    assert get(tenure.remote(os.listdir).remote(project.folder)) == []
    assert get([tenure.remote(pricing.discount).options(**node.pin).remote(10) for node in blind]) == [5, 5]


@pytest.mark.privileged
def test_a_module_that_only_a_nested_task_imports_is_sent(blind, project):
    project.write({"late.py": "ANSWER = 42", "plugins/extra.py": "ANSWER = 43"})
    nested = tenure.remote(lambda module: tenure.get(attribute(module, "ANSWER")))
    assert get([nested.remote("late"), nested.remote("plugins.extra")]) == [42, 43]
    assert "late" not in sys.modules


@pytest.mark.privileged
def test_a_script_that_sits_beside_its_modules_needs_no_set_up(cluster, project):
    cluster.add_node(prefix=with_mount("-t", "tmpfs", "none", project.folder))
    main = "import pricing, tenure\nprint(tenure.get(tenure.remote(pricing.discount).remote(10)))"
    project.write(PRICING | {"main.py": main})
    command = [sys.executable, project.folder / "main.py"]
    environment = os.environ | {"TENURE_ADDRESS": cluster.address}
    assert subprocess.check_output(command, env=environment, timeout=PATIENCE_S) == b"5.0\n"


@pytest.mark.privileged
def test_a_module_that_was_missing_is_found_once_it_is_written(blind, project):
    with pytest.raises(ModuleNotFoundError):
        get(attribute("afterthought", "ANSWER"))
    project.write({"afterthought.py": "ANSWER = 42"})
    assert get([attribute("afterthought", "ANSWER") for _ in range(8)]) == [42] * 8


@pytest.mark.privileged
def test_a_node_with_a_full_disk_still_imports(cluster, project):
    folder = cluster.folder / "n0"
    folder.mkdir()
    cluster.start(prefix=with_mount("-t", "tmpfs", "-o", "size=16k", "none", folder))
    pricing = project.load("pricing", PRICING | {"pricing/padding.py": "#" * MIB})
    handle = tenure.remote(pricing.discount).remote(10)
    assert get(handle) == 5


@pytest.mark.trusts_local_users
def test_other_users_cannot_read_a_jobs_code(cluster, project):
    [node] = cluster.start()
    pricing = project.load("pricing", PRICING)
    assert get(tenure.remote(pricing.discount).remote(10)) == 5
    assert (node.folder / "tenure.code").stat().st_mode & 0o077 == 0


@pytest.mark.privileged
def test_a_folder_for_code_that_another_user_made_is_not_used(cluster, project):
    [node] = cluster.start()
    (planted := node.folder / "tenure.code").mkdir()
    os.chown(planted, 65534, 65534)
    pricing = project.load("pricing", PRICING)
    assert get(tenure.remote(pricing.discount).remote(10)) == 5
    assert list(planted.iterdir()) == []


def test_a_class_imported_after_the_function_was_sent_arrives_in_an_argument(pair, project):
    call = tenure.remote(lambda thing: thing())
    assert get([call.options(**node.pin).remote(int) for node in pair]) == [0, 0]
    trades = project.load("trades", {"trades.py": "class Swap:\n    def __call__(self): return self"})
    stored = tenure.put(trades.Swap())
    project.erase()
    assert [type(swap) for swap in get([call.remote(stored), call.remote(trades.Swap())])] == [
        trades.Swap
    ] * 2


def test_a_rebuild_runs_the_code_of_the_first_run(cluster, project, trace):
    first = cluster.start_model()
    result = tenure.remote(**ON_MODEL)(project.load("model", model(1)).run).remote(trace)
    finish(result)
    project.write(model(2))
    cluster.replace_model(first)
    assert get(result) == bytes([1]) * MIB
    assert [note.node for note in trace.notes("run")] == ["n0", "n1"]


def test_a_module_that_only_tasks_import_is_frozen_at_its_first_use(pair, project):
    read = tenure.remote(lambda: importlib.import_module("late").VERSION)
    project.write({"late.py": "VERSION = 1"})
    assert get(read.options(**pair[0].pin).remote()) == 1
    project.write({"late.py": "VERSION = 2"})
    assert get(read.options(**pair[1].pin).remote()) == 1


def test_a_package_without_an_init_file_is_frozen_too(project):
    tenure.init(num_cpus=1)
    project.load("plugins.first", {"plugins/first.py": "", "plugins/second.py": "VERSION = 1"})
    get(attribute("plugins.first", "__name__"))
    project.write({"plugins/second.py": "VERSION = 2", "other.py": ""})
    get(attribute("other", "__name__"))  # Such a package looks for its parts again when `sys.path` changes.
    assert get(attribute("plugins.second", "VERSION")) == 1


def test_a_link_back_into_a_package_is_not_followed(local, project):
    project.write({"looped/__init__.py": "ANSWER = 42"})
    for name in ("one", "other"):
        (project.folder / "looped" / name).symlink_to(".")
    assert get(attribute("looped", "ANSWER")) == 42


def test_a_driver_that_keeps_the_gil_still_sends_its_code(pair, project, trace):
    run = tenure.remote(project.load("model", model(1)).run)
    run.remote(trace)
    until_it_runs = f"timeout {PATIENCE_S} sh -c 'until [ -e {trace.folder}/run.notes ]; do sleep 0.02; done'"
    assert ctypes.PyDLL(None).system(until_it_runs.encode()) == 0


def test_two_jobs_with_two_versions_of_a_module_do_not_mix(cluster, script, tmp_path, trace):
    cluster.add_node(cpus=2)
    source = """
        import os, sys, pathlib, tenure
        from support.trace import Trace
        sys.path.insert(0, os.environ["FOLDER"])
        import desk
        read = tenure.remote(desk.name)
        names = {tenure.get(read.remote())}
        Trace(pathlib.Path(os.environ["TRACE"])).stop_at("both")
        print(*names.union(tenure.get([read.remote() for _ in range(200)])))
    """
    jobs = {}
    for name in ("rates", "credit"):
        (tmp_path / name).mkdir()
        (tmp_path / name / "desk.py").write_text(f"def name(): return {name!r}")
        places = {"FOLDER": str(tmp_path / name), "TRACE": str(trace.folder)}
        jobs[name] = script(source, TENURE_ADDRESS=cluster.address, **places)
    trace.wait_for("both", times=2)
    trace.open("both")
    assert [job.succeed().split() for job in jobs.values()] == [["rates"], ["credit"]]


def test_the_drivers_version_wins_over_one_that_the_node_has(cluster, project, tmp_path):
    (tmp_path / "stale").mkdir()
    (tmp_path / "stale/desk.py").write_text("VERSION = 1")
    cluster.start(prefix=["env", f"PYTHONPATH={tmp_path / 'stale'}"])
    project.write({"desk.py": "VERSION = 2"})
    assert get(attribute("desk", "VERSION")) == 2


@pytest.mark.trusts_local_users
def test_a_node_fetches_a_module_once_for_all_jobs_unpacks_it_once_for_each_and_keeps_it_out_of_the_store(
    cluster, project
):
    [node] = cluster.start(cpus=4)
    project.write({"bulky.py": f"ANSWER = 42  # {os.urandom(MIB).hex()}"})

    def run_job() -> list[set[tuple[Path, int]]]:
        assert get([attribute("bulky", "ANSWER") for _ in range(16)]) == [42] * 16
        copies = [path for path in slots(node) if path.name == "bulky.py"]
        archives = [it for it in node.folder.glob("tenure.code/*/archive") if it.stat().st_size > MIB]
        return [{(path, path.stat().st_ctime_ns) for path in paths} for paths in (copies, archives)]

    [unpacked], [archive] = run_job()
    cluster.wait_until_empty()
    tenure.shutdown()
    tenure.init(cluster.address)
    copies, archives = run_job()
    assert archives == {archive} and len(copies) == 2 and unpacked in copies
    node.process.terminate()
    node.process.wait(PATIENCE_S)
    assert list(node.folder.iterdir()) == []


def test_a_driver_that_was_declared_dead_still_sends_its_code(cluster, project, script, trace):
    first = cluster.add_node(resources={"model": 1})
    project.write(model(1))
    driver = script(
        f"""
        import pathlib, sys, tenure
        from support.trace import Trace
        sys.path.insert(0, {str(project.folder)!r})
        import model
        trace = Trace(pathlib.Path({str(trace.folder)!r}))
        result = tenure.remote(resources={{"model": 1}})(model.run).remote(trace)
        tenure.wait([result], fetch_local=False)
        trace.stop_at("ready")
        print(set(tenure.get(result)))
        """,
        TENURE_ADDRESS=cluster.address,
    )
    trace.wait_for("ready")
    driver.process.send_signal(signal.SIGSTOP)
    project.erase()
    first.kill()
    eventually(lambda: not any(member["alive"] for member in cluster.members()), "the verdicts")
    cluster.add_node(resources={"model": 1})
    trace.open("ready")
    driver.process.send_signal(signal.SIGCONT)
    assert driver.succeed() == "{1}\n"
    assert trace.count("run") == 2


def test_a_missing_package_is_named_with_its_node(cluster, project):
    cluster.start()
    packages = project.folder / "site-packages"
    sys.path.insert(0, str(packages))
    quantlib = project.load("quantlib", {"site-packages/quantlib.py": "def price(): return 1"})
    with pytest.raises(ModuleNotFoundError) as raised:
        get(tenure.remote(quantlib.price).remote())
    [node] = tenure.nodes()
    assert raised.value.name == "quantlib"
    for fact in ("'quantlib'", node["NodeID"], socket.gethostname(), "install the package there"):
        assert fact in str(raised.value)


@pytest.mark.trusts_local_users
def test_a_package_takes_its_code_along_but_not_its_ignored_or_bulky_files(cluster, project):
    [node] = cluster.start()
    project.write(
        {"small/__init__.py": "", "small/_version.py": "", "small/key.pem": "key", "small/table.csv": ""}
    )
    project.write({".git/HEAD": "", ".gitignore": "*.pem\n_version.py"})
    project.write({"large/__init__.py": "", "large/history.csv": "0" * 65 * MIB})
    get([attribute("small", "__name__"), attribute("large", "__name__")])
    found = (file for package in slots(node) for file in package.glob("*.*") if file.is_file())
    files = {f"{file.parent.name}/{file.name}" for file in found if not is_placeholder(file)}
    assert {name for name in files if name.startswith(("small", "large"))} == {
        "small/__init__.py",
        "small/_version.py",
        "small/table.csv",
    }


def test_a_module_finds_the_files_beside_it_where_the_node_has_them(local, project):
    source = "from pathlib import Path\nTEXT = Path(__file__).with_name('notes.txt').read_text()"
    project.write({"reader.py": source, "notes.txt": "here"})
    assert get(attribute("reader", "TEXT")) == "here"


def test_a_traceback_shows_the_lines_that_ran(local, project):
    faulty = project.load("faulty", {"faulty.py": "def run():\n    raise KeyError('first version')"})
    stored = tenure.put(faulty.run)
    project.write({"faulty.py": "def run():\n    pass"})
    with pytest.raises(KeyError, match=r"faulty.py\", line 2, in run\n +raise KeyError\('first version'\)"):
        get(tenure.remote(lambda run: run()).remote(stored))


def test_tasks_have_the_version_of_the_last_reload(local, project):
    desk = project.load("desk", {"desk.py": "VERSION = 1"})
    assert get(attribute("desk", "VERSION")) == 1
    project.write({"desk.py": "VERSION = 2"})
    importlib.reload(desk)
    assert get(attribute("desk", "VERSION")) == 2
    tenure.shutdown()
    tenure.init(num_cpus=1)
    assert get(attribute("desk", "VERSION")) == 2


class CountingDriver:
    """Stands in for both ends of the channel."""

    def __init__(self):
        self.offers, self.wanted = {}, []

    def offer(self, key: str, blob: bytes) -> None:
        self.offers[key] = blob

    def want(self, key: str) -> bytes:
        self.wanted.append(key)
        return self.offers[key]


def test_the_cache_fetches_once_and_evicts_only_what_is_unused(tmp_path, monkeypatch):
    root = tmp_path / "code"
    monkeypatch.setenv("TENURE_CODE_FOLDER", str(root))
    driver, archive = CountingDriver(), Archive.of_files({"this.py": __file__})
    archive.offer(driver)
    places = [cache.Slot(str(root), "job", 0) for _ in range(8)]
    workers = [threading.Thread(target=Unpacked, args=(archive.parcel, driver, it)) for it in places]
    for step in (threading.Thread.start, threading.Thread.join):
        list(map(step, workers))
    assert len(driver.wanted) == 1

    used = set(root.iterdir())
    assert len(used) == 2  # The archive, and the job's copy.
    for age, name in enumerate(["newer", "older"]):
        (root / f"{name}-{MIB}/files").mkdir(parents=True)
        os.utime(root / f"{name}-{MIB}", (100 - age, 100 - age))
    cache.evict(str(root), 3 * MIB)
    assert set(root.iterdir()) == {*used, root / f"newer-{MIB}"}
    cache.evict(str(root), 0)
    assert set(root.iterdir()) == used
