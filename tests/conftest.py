"""Every test gets a home, a temporary folder and a secret of its own, and leaves no process behind."""

import gc
import inspect
import itertools
import os
import secrets
import signal
import sys
import tempfile
from pathlib import Path
from unittest import mock

import pytest
from harness import sandbox

pytest.register_assert_rewrite("support")

import tenure  # noqa: E402
from support import MIB, privileges  # noqa: E402
from support.clusters import Cluster  # noqa: E402
from support.processes import MARK, Program, kill_those_of_this_test, new_mark  # noqa: E402
from support.projects import Project  # noqa: E402
from support.sites import running_site  # noqa: E402
from support.trace import Trace  # noqa: E402

TESTS = Path(__file__).parent
CACHES = Path.home() / ".cache/tenure-tests"
"""A test's own folders are below a shared one, where a node keeps no code."""

pytest_plugins = [
    "support.expected_failures",
    "support.forks",
    "support.launches",
    "support.ray_fixtures",
    "support.remedies",
]


def pytest_configure():
    # A shell starts a background job with Ctrl-C ignored, and the programs under test would inherit that.
    signal.signal(signal.SIGINT, signal.default_int_handler)


@pytest.hookimpl(wrapper=True)
def pytest_collection():
    """Each worker of a run imports every test. That makes millions of objects, and hardly any garbage."""
    gc.disable()
    try:
        return (yield)
    finally:
        gc.enable()


def pytest_runtest_setup(item):
    if item.get_closest_marker("privileged") and (reason := privileges.lacking()):
        (pytest.skip if privileges.may_skip() else pytest.fail)(reason)


@pytest.hookimpl(wrapper=True)
def pytest_runtest_teardown(item):
    """A passed test's folder is removed. Its name stays taken, since this process caches imports by path."""
    try:
        return (yield)
    finally:
        if folder := item.funcargs.get("tmp_path"):
            folder.mkdir(exist_ok=True)


@pytest.fixture(autouse=True)
def private_machine(tmp_path, request):
    """Keeps the test away from the user's own secret and clusters."""
    (tmp_path / "home").mkdir()
    (tmp_path / "tmp").mkdir()
    inherited = {k: v for k, v in os.environ.items() if not k.startswith(("TENURE_", "XDG_"))}
    own = {
        MARK: new_mark(),
        "HOME": str(tmp_path / "home"),
        "TMPDIR": str(tmp_path / "tmp"),
        "TENURE_TOKEN": secrets.token_hex(32),
        "PYTHONPATH": os.pathsep.join(map(str, [request.path.parent, TESTS, TESTS.parent / "acceptance"])),
        "OPENBLAS_NUM_THREADS": "1",
    }
    CACHES.mkdir(parents=True, exist_ok=True)
    cache = tempfile.TemporaryDirectory(dir=CACHES, ignore_cleanup_errors=True)
    is_trusting = request.node.get_closest_marker("trusts_local_users")
    own |= {"TENURE_TRUST_LOCAL_USERS": "1"} if is_trusting else {"XDG_CACHE_HOME": cache.name}
    with cache, mock.patch.dict(os.environ, inherited | own, clear=True):
        try:
            yield
            tenure.shutdown()
        finally:
            kill_those_of_this_test()


@pytest.fixture
def trace(tmp_path) -> Trace:
    (tmp_path / "trace").mkdir()
    return Trace(tmp_path / "trace")


@pytest.fixture
def local():
    """This process is a driver with two CPUs of its own, and no cluster."""
    tenure.init(num_cpus=2, object_store_memory=256 * MIB)


@pytest.fixture
def cluster():
    """A head with no nodes yet. Its logs are shown if the test fails."""
    with Cluster() as cluster:
        yield cluster
        for machine in [cluster.head, *cluster.nodes]:
            print(f"--- {machine.name}\n{machine.log.read_text()[-4000:]}")


@pytest.fixture
def pair(cluster):
    """This process is the driver of a cluster with these two nodes, of two CPUs each."""
    return cluster.start(2)


@pytest.fixture
def project(tmp_path):
    with Project(tmp_path / "project") as project:
        yield project


@pytest.fixture
def site(tmp_path):
    """A head with no nodes yet. Nodes and drivers get separate files, as on separate machines."""
    with running_site(tmp_path / "site") as site:
        yield site


@pytest.fixture
def site_on_localhost(tmp_path):
    """A `site` whose head is on 127.0.0.1, for tests that reach it by a name."""
    with running_site(tmp_path / "site", "127.0.0.1") as site:
        yield site


@pytest.fixture
def short_temporary_folder(private_machine):
    """`multiprocessing` makes sockets there, whose paths may have 107 bytes. The test's own folder may be too deep."""
    with tempfile.TemporaryDirectory(dir="/tmp", ignore_cleanup_errors=True) as folder:
        os.environ["TMPDIR"] = folder
        yield


@pytest.fixture
def sandboxed():
    """Calls a module-level function in a process with its own network, process table and /dev/shm.

    The function fails by raising. It may use `Network` and `Cluster`, and be the driver itself.
    """
    os.environ["ACCEPTANCE_ISOLATED"] = "1"

    def play(function, *arguments, seconds=170):
        target = f"{function.__module__}:{function.__name__}"
        passed, detail = sandbox.run(target, list(arguments), "tenure", seconds)
        assert passed, detail

    return play


@pytest.fixture
def script(tmp_path):
    """Starts a driver script in a process of its own. Its output is shown if the test fails."""
    numbers, programs = itertools.count(), []

    def start(source: str, **environment: str) -> Program:
        programs.append(Program.script(tmp_path / f"script{next(numbers)}.py", source, **environment))
        return programs[-1]

    yield start
    for program in programs:
        print(f"--- script\n{program.output[-4000:]}")


@pytest.fixture(autouse=True)
def only_this_files_modules(request):
    """Each call reads all that the driver's own modules hold, so a test's has no other file's tests."""
    values = vars(request.module).values()
    homes = {it.__name__ if inspect.ismodule(it) else str(getattr(it, "__module__", "")) for it in values}
    others = {it for it in sys.modules if it.startswith("test_")} - {request.module.__name__, *homes}
    hidden = {name: sys.modules.pop(name) for name in others}
    yield
    sys.modules.update(hidden)


@pytest.fixture
def only_own_module_checked(request, declarations):
    """For a case that makes very many calls, or counts their bytes.

    Collecting the whole suite imports dozens of helper modules. Each call would check them all, and each
    function's pickle would carry their digests.
    """
    tenure.local(*(it for it in tenure._inspection.modules.job_modules() if it != request.module.__name__))
