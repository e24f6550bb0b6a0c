"""Libraries that are slow to import: `--preload`, and how few workers a job starts without it."""

import importlib
import os
import sys
import textwrap
import traceback
import warnings

import psutil
import pytest

import tenure
from support.processes import command
from support.tasks import get
from support.trace import eventually

# This process is the driver, and what other tests leave in it may keep a job from preloaded modules.
pytestmark = pytest.mark.own_process

# Its first lines note each import on a node.
COUNTED = """
import os
if "ACCEPTANCE_NODE" in os.environ:
    with open({tally!r}, "a") as tally:
        tally.write(".")
_IMPORTED_BY = os.getpid()
"""


def preloading(modules: str, folder: object = "") -> list[str]:
    """The prefix of a node's command."""
    path = f"PYTHONPATH={folder}:{os.environ['PYTHONPATH']}".replace("=:", "=")
    return ["env", path, *(["sh", "-c", f'exec "$@" --preload={modules}', "sh"] if modules else [])]


class Library:
    """Modules that only nodes have."""

    def __init__(self, cluster, root):
        self.cluster, self.folder, self.tally = cluster, root / "site-packages", root / "tally"

    def write(self, source: str = "", path: str = "library.py") -> None:
        (self.folder / path).parent.mkdir(parents=True, exist_ok=True)
        (self.folder / path).write_text(COUNTED.format(tally=str(self.tally)) + textwrap.dedent(source))

    def add_node(self, modules: str = "library", cpus: int = 2):
        node = self.cluster.add_node(cpus=cpus, prefix=preloading(modules, self.folder))
        self.cluster.wait_for_nodes()
        return node

    def imports(self) -> int:
        return self.tally.stat().st_size


@pytest.fixture
def driver_that_accepts_preloading(monkeypatch):
    """For tests of the node's own checks, whose driver is pytest. Other tests decide what that has imported.

    So it answers that it has imported the node's modules, with no variable set. The tests that a job gains
    from preloading have scripts as their drivers, which answer for themselves.
    """
    monkeypatch.setattr("tenure._api.session.variables_at_imports", lambda preloaded, loaded: [])


@pytest.fixture
def library(cluster, tmp_path, driver_that_accepts_preloading):
    return Library(cluster, tmp_path)


@tenure.remote
def evaluate(expression: str, module: str = "library"):
    loaded = importlib.import_module(module)
    return eval(expression, {"os": os, "sys": sys, **vars(loaded)})


def in_new_job(cluster, expression: str, module: str = "library", **runtime_env):
    """Each job has workers of its own."""
    tenure.init(address=cluster.address, runtime_env=runtime_env)
    try:
        return get(evaluate.options(max_retries=0).remote(expression, module))
    finally:
        tenure.shutdown()


IS_PRELOADED = "_IMPORTED_BY != os.getpid()"


ASKS_IF_PRELOADED = """
import os, library, tenure
print(tenure.get(tenure.remote(lambda: library._IMPORTED_BY != os.getpid()).remote()))
"""


def test_a_preloaded_module_is_imported_once_for_all_jobs(cluster, library, script):
    library.write()
    library.add_node()
    environment = {"TENURE_ADDRESS": cluster.address, "PYTHONPATH": str(library.folder)}
    assert [script(ASKS_IF_PRELOADED, **environment).succeed() for _ in range(3)] == ["True\n"] * 3
    assert library.imports() == 1


def test_up_passes_preload_to_its_nodes(script, tmp_path):
    (folder := tmp_path / "site-packages").mkdir()
    (folder / "library.py").write_text("import os, sched\n_IMPORTED_BY = os.getpid()")
    flags = ["--nodes=2", "--cpus=1", "--store-memory=64MiB", "--preload=sched,library"]
    up = command("up", *flags, PYTHONPATH=str(folder))
    try:
        driver = script(ASKS_IF_PRELOADED, TENURE_ADDRESS=up.stdout.strip(), PYTHONPATH=str(folder))
        assert driver.succeed() == "True\n"
    finally:
        command("down")


def test_a_node_does_not_start_with_a_module_that_it_lacks():
    refused = command("node", "--address=127.0.0.1:1", "--preload=json,pandaz")
    assert refused.returncode != 0
    assert "no module named pandaz" in refused.stderr


@pytest.mark.parametrize(
    ("source", "reason"),
    [
        (
            "import threading, time; threading.Thread(target=time.sleep, args=[600], daemon=True).start()",
            "thread",
        ),
        ("FILE = open(__file__)", "open file"),
        ("import mmap; COUNTER = mmap.mmap(-1, 8)", "shared memory"),
        ("import subprocess; CHILD = subprocess.Popen(['sleep', '60'])", "process"),
        ("import tenure; assert tenure.is_initialized()", "AssertionError"),
    ],
)
def test_a_module_that_cannot_be_shared_is_left_to_each_worker(cluster, library, source, reason):
    library.write(source)
    library.write(path="before.py")
    library.write(path="after.py")
    node = library.add_node("before,library,after")
    assert [in_new_job(cluster, IS_PRELOADED, name) for name in ("before", "library", "after")] == [
        True,
        False,
        True,
    ]
    assert "library is not preloaded" in node.log.read_text()
    assert reason in node.log.read_text()


@pytest.mark.parametrize(
    ("source", "reason"),
    [("import sys; sys.argv", "reads sys.argv"), ("os.getcwd()", "reads the current directory")],
)
def test_a_checkouts_module_is_left_out_only_for_what_it_does_itself(
    cluster, library, tmp_path, source, reason
):
    library.folder = tmp_path / "checkout"
    library.write(source)
    node = library.add_node()
    assert not in_new_job(cluster, IS_PRELOADED)
    assert f"because its import {reason} (in library)." in node.log.read_text()


def test_generators_are_as_random_or_as_fixed_as_without_preloading(cluster, library):
    library.write("""
        import random
        import numpy as np
        unseeded = [random.Random(), np.random.default_rng(), np.random.RandomState(), random, np.random]
        seeded = [random.Random(1), np.random.default_rng(1 << 127), np.random.RandomState(1)]
        parents = [np.random.default_rng(), np.random.SeedSequence()]

        def draw():
            children = [np.random.default_rng(parent.spawn(1)[0]) for parent in parents]
            return [[each.random() for each in kind] for kind in (unseeded + children, seeded)]
    """)
    node = library.add_node()
    (unseeded, seeded), (unseeded_again, seeded_again) = (in_new_job(cluster, "draw()") for _ in range(2))
    assert "library is not preloaded, because its import takes random numbers" in node.log.read_text()
    assert [one == other for one, other in zip(unseeded, unseeded_again, strict=True)] == [False] * 7
    assert seeded == seeded_again


def test_a_preloaded_modules_seeded_generators_are_fixed_and_the_global_ones_are_not(cluster, library):
    library.write("""
        import random
        import numpy as np
        seeded = [random.Random(1), np.random.default_rng(1 << 127)]

        def draw():
            return [[each.random() for each in kind] for kind in ([random, np.random], seeded)]
    """)
    library.add_node()
    (unseeded, seeded), (unseeded_again, seeded_again) = (in_new_job(cluster, "draw()") for _ in range(2))
    assert library.imports() == 1
    assert [one == other for one, other in zip(unseeded, unseeded_again, strict=True)] == [False] * 2
    assert seeded == seeded_again


def test_a_jobs_variables_are_seen_by_a_module_that_the_node_preloads(cluster, library):
    """A module may set only variables that belong to one process, such as OpenMP's, and stay preloaded."""
    library.write("MODE = os.getenv('MODE', 'default'); os.environ['KMP_N'] = os.getenv('KMP_N', '') + '.'")
    library.add_node()
    assert in_new_job(cluster, "MODE, os.environ['KMP_N']", env_vars={"MODE": "own"}) == ("own", ".")
    assert in_new_job(cluster, f"MODE, {IS_PRELOADED}") == ("default", True)


@pytest.mark.parametrize("way", ["local", "py_modules", "working_dir", "within working_dir"])
@pytest.mark.parametrize("shadowed", ["library", "rates"])
def test_a_jobs_own_module_wins_over_a_preloaded_one(cluster, library, tmp_path, monkeypatch, way, shadowed):
    library.write("from rates import RATE")
    library.write("RATE = 'node'", "rates.py")
    library.add_node()
    (folder := tmp_path / "project" / "src").mkdir(parents=True)
    (folder / f"{shadowed}.py").write_text("RATE = 'job'")
    runtime_env = {
        "py_modules": {"py_modules": [folder / f"{shadowed}.py"]},
        "working_dir": {"working_dir": folder},
        "within working_dir": {"working_dir": folder.parent},
    }.get(way, {})
    assert in_new_job(cluster, f"RATE, {IS_PRELOADED}") == ("node", True)
    if way in ("local", "within working_dir"):
        monkeypatch.syspath_prepend(folder)
    assert in_new_job(cluster, "RATE", **runtime_env) == "job"


def test_a_module_that_is_sent_comes_from_the_driver_even_if_it_is_the_preloaded_one_exactly(
    cluster, library, tmp_path, monkeypatch
):
    for library.folder in (tmp_path / "driver", tmp_path / "node"):
        library.write(path="library/__init__.py")
        library.write("RATE = 1", "library/late.py")
    library.add_node()
    monkeypatch.syspath_prepend(tmp_path / "driver")
    tenure.init(address=cluster.address)
    assert not get(evaluate.remote(IS_PRELOADED))
    library.write("RATE = 2", "library/late.py")
    assert get(evaluate.remote("RATE", "library.late")) == 1


def test_a_module_that_differs_from_the_preloaded_one_in_any_file_is_not_kept(
    cluster, library, tmp_path, monkeypatch
):
    for library.folder in (tmp_path / "driver", tmp_path / "node"):
        library.write("RATE = open(f'{__path__[0]}/rate').readlines()[-1]", "library/__init__.py")
        library.write(library.folder.name, "library/rate")
    library.add_node()
    monkeypatch.syspath_prepend(tmp_path / "driver")
    assert in_new_job(cluster, "RATE") == "driver"


def test_a_sent_module_does_not_read_what_lies_beside_the_nodes_checkout(
    cluster, library, tmp_path, monkeypatch
):
    for library.folder in (tmp_path / "driver", tmp_path / "node"):
        library.write("RATE = open(f'{os.path.dirname(__file__)}/rate').readlines()[-1]")
        library.write(library.folder.name, "rate")
    library.add_node()
    monkeypatch.syspath_prepend(tmp_path / "driver")
    assert in_new_job(cluster, "RATE") == "driver"


@pytest.mark.parametrize(
    "reads", ["len(os.listdir(RATES))", "configparser.ConfigParser().read(f'{RATES}/eur')"]
)
def test_a_preloaded_module_sees_a_file_that_has_appeared_since(cluster, library, tmp_path, reads):
    (rates := tmp_path / "rates").mkdir()
    library.write(f"import configparser\nRATES = {str(rates)!r}\nFOUND = bool({reads})")
    library.add_node()
    assert in_new_job(cluster, f"FOUND, {IS_PRELOADED}") == (False, True)
    (rates / "eur").touch()
    assert in_new_job(cluster, "FOUND")


@pytest.mark.parametrize("folder", ["site-packages", "checkout"])
def test_a_new_worker_gets_the_version_that_the_node_has_now(cluster, library, tmp_path, folder):
    library.folder = tmp_path / folder
    library.folder.mkdir()
    # Without the tally, since a file that a checkout's module writes counts as a changed input.
    (library.folder / "library.py").write_text("import os\n_IMPORTED_BY = os.getpid()\nVERSION = 1")
    library.add_node()
    assert in_new_job(cluster, f"VERSION, {IS_PRELOADED}") == (1, True)
    library.write("VERSION = 20")
    if folder == "site-packages":
        (library.folder / "library-20.dist-info").mkdir()
    assert in_new_job(cluster, "VERSION") == 20


def test_a_checkouts_module_is_preloaded_though_python_saves_its_bytecode(cluster, library, tmp_path):
    (folder := tmp_path / "checkout").mkdir()
    (folder / "library.py").write_text("import os\n_IMPORTED_BY = os.getpid()")
    cluster.add_node(cpus=2, prefix=["env", "PYTHONDONTWRITEBYTECODE=", *preloading("library", folder)])
    cluster.wait_for_nodes()
    assert in_new_job(cluster, IS_PRELOADED)
    assert list(folder.glob("__pycache__/library.*.pyc"))


def test_the_nodes_log_says_why_a_worker_does_not_use_the_preloaded_modules(cluster, library):
    library.write("VERSION = 1")
    node = library.add_node()
    assert in_new_job(cluster, IS_PRELOADED)
    library.write("VERSION = 20")
    assert not in_new_job(cluster, IS_PRELOADED)
    reason = f"because {library.folder}/library.py has changed"
    assert reason in node.log.read_text()


def test_the_driver_is_warned_of_another_version_of_a_preloaded_package(
    cluster, library, tmp_path, monkeypatch
):
    library.write()
    (library.folder / "library-1.dist-info").mkdir()
    (tmp_path / "driver" / "site-packages" / "library-2.dist-info").mkdir(parents=True)
    monkeypatch.syspath_prepend(tmp_path / "driver" / "site-packages")
    library.add_node()
    with pytest.warns(UserWarning, match=r"library 1 \(2 here\)"):
        assert in_new_job(cluster, IS_PRELOADED)


COMPUTES_WITH_REAL_LIBRARIES = """
import sys
import pandas, pyarrow.compute, sklearn.cluster, library, tenure

def compute():
    loaded = [name for name in ("pandas", "polars", "pyarrow", "sklearn") if name in sys.modules]
    import os, library
    import numpy as np
    import pandas as pd
    import polars as pl
    import pyarrow as pa
    from sklearn.cluster import KMeans

    columns = {"key": np.arange(200_000) % 2, "value": np.ones(200_000)}
    sums = [
        pd.DataFrame(columns).groupby("key").sum()["value"].tolist(),
        pl.DataFrame(columns).group_by("key").sum()["value"].to_list(),
        pa.table(columns).group_by("key").aggregate([("value", "sum")])["value_sum"].to_pylist(),
    ]
    centres = KMeans(2, n_init=1).fit(columns["key"].reshape(-1, 1)).cluster_centers_.round()
    product = (np.ones((500, 500)) @ np.ones((500, 500)))[0, 0]
    return library._IMPORTED_BY != os.getpid(), loaded, sums, sorted(centres.flat), product

# Polars starts a thread as it is imported.
expected = True, ["pandas", "pyarrow", "sklearn"], [[100_000] * 2] * 3, [0, 1], 500
assert (found := tenure.get(tenure.remote(compute).remote())) == expected, found
"""


def test_real_libraries_work_in_workers_that_were_forked_after_them(cluster, library, script):
    library.write()
    threads = ["env", "OMP_NUM_THREADS=2", "OPENBLAS_NUM_THREADS=2"]
    modules = "pandas,polars,pyarrow.compute,sklearn.cluster,library"
    cluster.add_node(prefix=threads + preloading(modules, library.folder))
    script(
        COMPUTES_WITH_REAL_LIBRARIES, TENURE_ADDRESS=cluster.address, PYTHONPATH=str(library.folder)
    ).succeed()


def test_timing_imports_changes_neither_warnings_nor_tracebacks(cluster, library):
    def load():
        with warnings.catch_warnings(record=True, action="always") as caught:
            try:
                import library  # noqa: F401
            except KeyError as error:
                return caught[0].filename, [each.name for each in traceback.extract_tb(error.__traceback__)]

    library.write("import warnings; warnings.warn('old', stacklevel=2); raise KeyError")
    library.add_node("")
    cluster.connect()
    assert get(tenure.remote(load).remote()) == (__file__, ["load", "<module>"])


def test_a_fork_server_that_is_still_importing_dies_with_its_node(library):
    library.write("import time; time.sleep(600)")
    node = library.add_node()
    eventually(library.tally.exists, "the import to begin")
    _, fork_server = node.processes()
    node.process.kill()

    def is_dead() -> bool:
        try:
            return fork_server.status() == psutil.STATUS_ZOMBIE
        except psutil.NoSuchProcess:
            return True

    eventually(is_dead, "the fork server to die")


NEIGHBOUR = """
import time, tenure

nap = tenure.remote(lambda: time.sleep(0.5))
backlog = [nap.remote() for _ in range(1_000)]
tenure.get(backlog[:4])
print("busy", flush=True)
tenure.get(backlog)
"""


@pytest.mark.alone
def test_a_short_job_on_a_busy_node_does_not_pay_for_a_slow_import_twice(cluster, library, script):
    """The node is busy only while the neighbour refills its window within the length of one task."""
    library.write("import time; time.sleep(3)")
    library.add_node("", cpus=2)
    script(NEIGHBOUR, TENURE_ADDRESS=cluster.address).wait_for_output("busy")
    tenure.init(address=cluster.address, weight=10)
    task = evaluate.remote("'time.sleep(0.05)'")
    get([evaluate.remote(task) for _ in range(30)])
    assert library.imports() == 1


DRIVER = """
import os, time, tenure

@tenure.remote
def work():
    import library
    time.sleep(0.1)

tenure.init()
open(f"{folder}/{{os.getpid()}}", "w").close()
while len(os.listdir("{folder}")) < {jobs}:
    time.sleep(0.001)
tenure.get([work.remote() for _ in range(40)])
print("finished")
"""


def test_jobs_that_share_nodes_do_not_import_over_and_over(cluster, library, script, tmp_path):
    jobs, nodes, cpus = 12, 3, 4
    library.write("import time; time.sleep(2)")
    for _ in range(nodes):
        library.add_node("", cpus)
    (tmp_path / "ready").mkdir()
    source = DRIVER.format(folder=tmp_path / "ready", jobs=jobs)
    for driver in [script(source, TENURE_ADDRESS=cluster.address) for _ in range(jobs)]:
        driver.wait_for_output("finished")
    assert library.imports() <= 5 * jobs
