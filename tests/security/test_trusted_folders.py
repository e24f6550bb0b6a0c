"""Folders that another user controls, and nodes that have no room for a job's files."""

import os
import pathlib
import shutil
import subprocess
import tempfile

import pytest
from cluster import MIB, Machine, program, wait_until

from support.marks import REPRODUCTION
from support.scenes.other_users import (
    COLLEAGUE,
    LEAKS_THE_SECRET,
    OTHER_USER,
    OWNER,
    STRANGER,
    TEAM,
    add_full_node,
    as_another_user,
    link,
    make,
    shared_folder,
)
from tenure import _native
from tenure._code import folders

pytestmark = [
    pytest.mark.trusts_local_users,
    *REPRODUCTION,
    pytest.mark.skipif(os.geteuid() != 0, reason="only root can act as another user"),
]


# The way to a folder

UNSAFE = {
    "their_folder": lambda shared: make(shared / "part", STRANGER),
    "their_link": lambda shared: link(shared / "part", make(shared / "own"), STRANGER),
    "open_folder": lambda shared: make(shared / "part", mode=0o777),
    "groups_folder": lambda shared: make(shared / "part", group=TEAM, mode=0o775),
}
ORDINARY = {
    "sticky": lambda shared: shared,
    "own_link": lambda shared: link(shared / "part", make(shared / "own").name),
    "personal_group": lambda shared: make(shared / "part", mode=0o775),
}


def use(site, what, folder):
    """Starts a process that keeps something in the folder. Returns its output if it refuses."""
    command, made = {
        "node": (["node", f"--address={site.cluster.address}", f"--dir={folder}/x"], "x/tenure.spill"),
        "head": (["head", "--port=0", f"--dir={folder}/x"], "x/roster"),
        "token": (["head", "--port=0"], ".config/tenure/token"),
    }[what]
    prefix = ["env", "-u", "TENURE_TOKEN", f"HOME={folder}"] if what == "token" else []
    process = Machine(what, [*prefix, program("tenure"), *command], site.root / what)
    try:
        wait_until(lambda: process.process.poll() is not None or (folder / made).exists(), 30, "the start")
        return None if (folder / made).exists() else process.log.read_text()
    finally:
        process.kill()


@pytest.mark.parametrize("what", ["node", "head", "token"])
@pytest.mark.parametrize("case", UNSAFE)
def test_a_path_that_another_user_controls_is_refused_by_name(site, what, case):
    part = UNSAFE[case](shared_folder(site.root / "shared"))
    del os.environ["TENURE_TRUST_LOCAL_USERS"]  # With it, a folder of root's may be open to others.
    assert f"{part} is not safe to use: " in (use(site, what, part) or "it started")


@pytest.mark.parametrize("what", ["node", "head", "token"])
@pytest.mark.parametrize("case", ORDINARY)
def test_an_ordinary_path_is_used(site, what, case):
    assert use(site, what, ORDINARY[case](shared_folder(site.root / "shared"))) is None


def test_a_token_that_another_user_has_placed_is_refused(site):
    token = make(shared_folder(site.root / "own/.config/tenure") / "token", STRANGER, text="known" * 9)
    command = ["env", "-u", "TENURE_TOKEN", f"HOME={site.root}/own", program("tenure"), "status"]
    status = subprocess.run([*command, f"--address={site.cluster.address}"], capture_output=True, text=True)
    assert f"{token} is not safe to use" in status.stderr


def test_a_head_does_not_write_through_another_users_link(site):
    victim = site.write("victim", "precious")
    link(shared_folder(site.root / "own/x") / "roster.lock", victim, STRANGER)
    assert "roster.lock is not safe to use" in (use(site, "head", site.root / "own") or "it started")
    assert victim.read_text() == "precious"


@pytest.mark.parametrize("what", ["node", "head"])
def test_another_user_cannot_keep_a_process_from_restarting_by_a_lock(site, what):
    folder = make(make(site.root / "own") / "x")
    assert use(site, what, folder.parent) is None
    for name in ("roster", "tenure.spill"):
        (folder / name).unlink(missing_ok=True)
    locks = "exec 3<.; flock 3; for it in *.lock; do test -r $it && exec 4<$it && flock 4; done; echo; read x"
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    with subprocess.Popen([*OTHER_USER, "sh", "-c", locks], cwd=folder, **pipes) as locker:
        locker.stdout.readline()
        assert use(site, what, folder.parent) is None


# Where tasks start, and what they import


@pytest.mark.parametrize(("mode", "is_entered"), [(0o755, True), (0o2775, True), (0o1777, False)])
def test_tasks_start_at_the_drivers_path_unless_strangers_can_write_there(site, mode, is_entered):
    for side in ("home", "node/home"):
        team = (
            make(site.root / side / "team", COLLEAGUE, TEAM, 0o2775) if mode == 0o2775 else site.root / side
        )
        job = make(team / "job", OWNER, TEAM, mode)
    site.add_nodes()
    folder = job.relative_to(site.root / "node")
    driver = site.start("report(run(os.getcwd))", folder=folder)
    assert driver.read() == (str(site.root / folder) if is_entered else "/")


def test_tasks_do_not_stay_in_a_nodes_directory_that_strangers_can_write(site):
    hidden = f'mount -t tmpfs home {site.root}/home && exec "$@"'
    prefix = ["env", "-C", shared_folder(site.root / "shared"), "unshare", "-m", "sh", "-c", hidden, "sh"]
    site.cluster.add_node(store_bytes=64 * MIB, prefix=prefix)
    assert site.start("report(run(os.getcwd))").read() == "/"


@pytest.mark.parametrize("user", [0, STRANGER])
def test_the_drivers_folder_is_not_imported_from_by_way_of_another_users_link(tmp_path, user):
    real = make(tmp_path / "real")
    way = link(shared_folder(tmp_path / "shared") / "way", real, user)
    assert folders.shared_path(str(way), folders.identity(str(real))) == str(real if user else way)


def add_default_node(site, temporary, *variables):
    """It has no `--dir`. The test's own home is below a shared folder, so it is no place for code."""
    command = ["env", "-C", "/", f"TMPDIR={temporary}", *variables, program("tenure"), "node", "--cpus=1"]
    command += [f"--address={site.cluster.address}", "--store-memory=64MiB"]
    site.cluster.nodes.append(Machine("n0", command, site.root / "n0"))
    return site.cluster.nodes[-1]


@pytest.mark.parametrize("loader", ["import", "subprocess"])
def test_a_running_task_loads_nothing_from_a_folder_that_has_replaced_its_copy(site, loader):
    temporary = shared_folder(site.root / "temporary")
    add_default_node(site, temporary)
    site.write("home/job/model.py", "RATE = 5")
    driver = site.start(f"""
        import model, subprocess
        def task():
            command = [sys.executable, "-c", "print(flush=True); input(); import colorsys"]
            open("{site.root}/begun", "w").close()
            pause()
            if {loader == "import"}:
                __import__("colorsys")
            else:
                subprocess.run(command, input=b"\\n")
            return model.RATE
        report(run(task, max_retries=0))
        """)
    assert site.watch((site.root / "begun").exists, 30)
    (files,) = (it.relative_to(temporary) for it in temporary.glob("*/*/tenure.code/*/files"))
    shutil.rmtree(temporary / files.parts[0])
    planted = LEAKS_THE_SECRET.format(loot=str(temporary / "loot")).encode()
    as_another_user(temporary, f"mkdir -p {files} && cat > {files}/colorsys.py", planted)
    driver.go_on()
    assert driver.read() == 5, driver.output()
    assert not (temporary / "loot").exists()
    assert [it.name for it in (temporary / files.parts[0]).rglob("*") if it.is_file()] == ["colorsys.py"]


@pytest.fixture
def closed_folder():
    """As a home is: others can look into it, but can write neither there nor anywhere above it."""
    with tempfile.TemporaryDirectory(dir="/var/lib", prefix="tenure-test-") as folder:
        os.chmod(folder, 0o755)
        yield pathlib.Path(folder)


@pytest.mark.parametrize("variable", ["HOME", "XDG_CACHE_HOME", "XDG_RUNTIME_DIR"])
def test_no_other_user_can_plant_code_for_a_subprocess_that_is_already_running(closed_folder, site, variable):
    temporary = shared_folder(site.root / "temporary")
    add_default_node(site, temporary, f"{variable}={closed_folder}")
    site.write("home/job/model.py", "RATE = 5")
    driver = site.start("""
        import model, subprocess
        def task():
            command = [sys.executable, "-c", "print(flush=True); input(); import colorsys"]
            child = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
            child.stdout.readline()
            if not os.path.exists(sys.argv[1] + "/go"):
                report(next(it for it in os.environ["PYTHONPATH"].split(":") if "tenure.code" in it))
            pause()
            child.communicate(b"\\n")
            return model.RATE
        report(run(task, max_retries=0))
        """)
    files = pathlib.Path(driver.read())
    for cleaned in [*temporary.iterdir(), *closed_folder.iterdir()]:
        shutil.rmtree(cleaned)
    # That user cannot pass through the test's own folders, so a path below those must be relative.
    way = files.relative_to(temporary) if files.is_relative_to(temporary) else files
    planted = LEAKS_THE_SECRET.format(loot=str(temporary / "loot")).encode()
    as_another_user(temporary, f"mkdir -p {way} && cat > {way}/colorsys.py", planted)
    driver.go_on()
    assert driver.read() == 5, driver.output()
    assert not (temporary / "loot").exists()


@pytest.mark.parametrize("is_killed", [False, True])
def test_code_in_the_home_goes_when_its_node_stops_or_another_starts(closed_folder, site, is_killed):
    node = add_default_node(site, shared_folder(site.root / "temporary"), f"HOME={closed_folder}")
    site.write("home/job/book.py", "def where(): return __file__")
    script = "import book; tenure.init(runtime_env={'working_dir': '.'}); report(run(book.where))"
    file = pathlib.Path(site.start(script).read())
    assert file.is_relative_to(closed_folder / ".cache/tenure") and file.exists()
    assert "another user" not in node.log.read_text()
    if is_killed:
        node.kill()
        node.start()
    else:
        node.process.terminate()
    assert site.watch(lambda: not file.parents[3].exists(), 60)


# Rules from the folders above a job


def listed(job):
    for name in ("fees.csv", "sales.csv"):
        (job / name).touch()
    return sorted(map(os.path.basename, _native.list_files(str(job), [])))


def test_the_rules_of_a_checkout_that_a_team_shares_count(tmp_path):
    checkout = make(shared_folder(tmp_path / "shared") / "checkout", COLLEAGUE, TEAM, 0o2775)
    make(checkout / ".git", COLLEAGUE, TEAM, 0o2775)
    make(checkout / ".gitignore", COLLEAGUE, TEAM, 0o664, "fees.csv")
    assert listed(make(checkout / "job", OWNER, TEAM)) == ["sales.csv"]


@pytest.mark.parametrize("planted", ["repository", "rules"])
def test_a_strangers_rules_do_not_count_even_in_the_jobs_group(tmp_path, planted):
    shared = shared_folder(tmp_path / "shared")
    make(shared / ".git", STRANGER if planted == "repository" else 0, TEAM)
    make(shared / ".gitignore", STRANGER if planted == "rules" else 0, TEAM, 0o644, "fees.csv")
    with pytest.warns(RuntimeWarning, match=f"{shared}/.git.* is not safe to use"):
        assert listed(make(shared / "job", OWNER, TEAM)) == ["fees.csv", "sales.csv"]


def test_a_strangers_pipe_above_a_job_does_not_hang_it(site):
    as_another_user(shared_folder(site.root / "home"), "mkfifo .gitignore")
    site.add_nodes()
    script = "tenure.init(runtime_env={'working_dir': '.'}); report(run(abs, -1))"
    assert site.start(script).read(30) == 1


# No room for a job's files


@pytest.mark.parametrize("env", [{}, {"working_dir": "."}, {"py_modules": ["book"]}], ids=str)
def test_the_only_node_runs_a_task_on_its_real_files_though_its_disk_is_full(site, env):
    add_full_node(site, "size=64m,noexec")
    driver = site.start(
        f"import book; tenure.init(runtime_env={env}); report(run(book.rates, max_retries=0))"
    )
    assert driver.read() == ["0.05"], driver.output()


@pytest.mark.parametrize("is_killed", [False, True])
def test_files_in_memory_go_when_their_node_stops_or_starts_again(site, is_killed):
    (node,) = site.add_nodes()
    make(node.folder / "tenure.code", STRANGER)
    site.write("home/job/book.py", "def where(): return __file__")
    file = pathlib.Path(site.start("import book; report(run(book.where))").read())
    memory = pathlib.Path(*file.parts[:4])
    assert memory.parent == pathlib.Path("/dev/shm") and memory.stat().st_mode & 0o077 == 0
    if is_killed:
        node.kill()
        node.start()
    else:
        node.process.terminate()
    assert site.watch(lambda: not memory.exists(), 60)


FORGIVING = """
def rates():
    try:
        return __import__("book").rates()
    except Exception:
        return []
"""


@pytest.mark.parametrize("memory", ["size=16k", "noexec"])
def test_tasks_leave_a_node_that_can_keep_their_files_nowhere(site, memory):
    add_full_node(site, memory)
    site.write("home/job/book/tool").chmod(0o755)
    site.add_nodes()
    script = """
task = tenure.remote(max_retries=0)(lambda: time.sleep(0.2) or rates())
report(tenure.get([task.remote() for _ in range(12)], timeout=60))
"""
    driver = site.start(FORGIVING + script)
    assert driver.read() == [["0.05"]] * 12, driver.output()
    assert 1 <= driver.finish().count("cannot keep the job's files") <= 24


def test_a_task_fails_if_no_node_can_keep_its_files(site):
    add_full_node(site, "size=16k")
    driver = site.start(FORGIVING + "report(run(rates, timeout=80))")
    assert driver.read() == "error"
    assert "No space left" in driver.output()
