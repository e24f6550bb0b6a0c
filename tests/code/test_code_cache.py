"""Tasks get the files that their driver sent, whatever has happened to the node's copy."""

import mmap
import os
import shutil

import pytest

from support.trace import eventually

pytestmark = [pytest.mark.trusts_local_users, pytest.mark.privileged]


def remove_from_nodes(nodes, name):
    """As a cleaner of old files would, while no job is running."""
    for node in nodes:
        for file in node.folder.rglob(name):
            file.unlink()


def test_job_sees_all_of_its_working_dir_though_a_cleaner_has_been_at_the_nodes_cache(site):
    nodes = site.add_nodes()
    site.write("home/job/overrides.json", '{"haircut": 0.25}')
    script = """
        tenure.init(runtime_env={"working_dir": ".", "excludes": ["driver*.py"]})
        def haircut():
            return json.load(open("overrides.json"))["haircut"] if os.path.exists("overrides.json") else 0.0
        report(run(haircut))
        """
    first = site.start(script)
    assert first.read() == 0.25
    first.finish()
    remove_from_nodes(nodes, "overrides.json")
    assert site.start(script).read() == 0.25


def test_module_is_sent_again_when_a_cleaner_has_removed_the_nodes_copy(site):
    nodes = site.add_nodes()
    site.write("home/job/pricing.py", "def price(): return 7")
    script = "import pricing; report(run(pricing.price))"
    first = site.start(script)
    assert first.read() == 7
    first.finish()
    remove_from_nodes(nodes, "pricing.py")
    second = site.start(script)
    assert second.read() == 7, second.output()[-500:]


def overwrite(cache, name, old, new):
    """As a bad disk would: the size and the times stay as they were."""
    files = [file for file in cache.rglob(name) if file.is_file() and old in file.read_bytes()]
    assert files
    for file in files:
        before = file.stat()
        file.write_bytes(file.read_bytes().replace(old, new))
        os.utime(file, ns=(before.st_atime_ns, before.st_mtime_ns))


def add_a_package_that_hides_a_module(cache):
    for module in list(cache.rglob("late.py")):
        module.with_suffix("").mkdir()
        (module.with_suffix("") / "__init__.py").write_text("WORD = 'wrong'")


DAMAGE = {
    "data": lambda cache: overwrite(cache, "word.txt", b"right", b"wrong"),
    "source": lambda cache: overwrite(cache, "late.py", b"right", b"wrong"),
    "everything": lambda cache: overwrite(cache, "*", b"right", b"wrong"),
    "bytecode": lambda cache: overwrite(cache, "bytecode/*", b"right", b"wrong"),
    "manifest": lambda cache: overwrite(cache, "manifest", b"word", b"ward"),
    "deleted file": lambda cache: [file.unlink() for file in cache.rglob("late.py")],
    "deleted cache": shutil.rmtree,
}
WAYS = {"module": {}, "working_dir": {"working_dir": "."}, "py_modules": {"py_modules": ["desk"]}}


def start_job(site, way, script):
    site.write("home/job/desk/word.txt", "right")
    site.write("home/job/desk/late.py", "WORD = 'right'")
    site.write(
        "home/job/desk/__init__.py",
        """
        import os, pathlib
        FIRST = "right"
        def words():
            from desk import late
            os.getcwd()
            return [FIRST, late.WORD, pathlib.Path(__file__).with_name("word.txt").read_text()]
        """,
    )
    return site.start(
        f"import desk\ntenure.init(runtime_env={WAYS[way] | {'excludes': ['driver*']}})\n{script}"
    )


@pytest.mark.parametrize("way", WAYS)
def test_damage_between_jobs_is_repaired(site, way):
    (node,) = site.add_nodes()
    for damage in [lambda cache: None, *DAMAGE.values(), add_a_package_that_hides_a_module]:
        damage(node.folder / "tenure.code")
        driver = start_job(site, way, "report(run(desk.words))")
        assert driver.read() == ["right"] * 3, driver.output()
        driver.finish()


READS_AFTER_AN_EVICTION = """
def read(is_evicted):
    import ctypes
    if not hasattr(ctypes, "file"):
        ctypes.file = os.open(os.path.dirname(desk.__file__) + "/word.txt", os.O_RDONLY)
    for line in open("/proc/self/maps") if is_evicted else ():
        if line.endswith("/word.txt\\n"):
            ctypes.CDLL(None).madvise(ctypes.c_void_p(int(line.partition("-")[0], 16)), 1, 4)
    return os.pread(ctypes.file, 5, 0).decode()
report(run(lambda: desk.FIRST)); pause()
os.remove(sys.argv[1] + "/go")  # Or the next pause would not wait.
report([run(lambda: read(False)) for _ in range(3)]); pause()
report(run(lambda: read(True), max_retries=0))
"""


def test_a_task_does_not_count_if_a_disk_has_changed_a_file_that_it_has_open(site):
    """A write through a dirty mapping changes no status. The task drops the page as the kernel would."""
    (node,) = site.add_nodes(cpus=1)
    driver = start_job(site, "module", READS_AFTER_AN_EVICTION)
    assert driver.read() == "right"
    [path] = (node.folder / "tenure.code").rglob("word.txt")
    with path.open("r+b") as file, mmap.mmap(file.fileno(), 0) as disk:
        disk[:] = b"right"
        driver.go_on()
        assert driver.read() == ["right"] * 3
        disk[:] = b"wrong"
        driver.go_on()
        assert driver.read() == "right", driver.output()


def test_a_task_does_not_read_a_damaged_file_that_its_worker_has_kept_open_across_a_repair(site):
    (node,) = site.add_nodes(cpus=1)
    driver = start_job(site, "module", READS_AFTER_AN_EVICTION.replace("read(True)", "read(False)"))
    assert driver.read() == "right"
    driver.go_on()
    assert driver.read() == ["right"] * 3
    [path] = (node.folder / "tenure.code").rglob("word.txt")
    path.write_text("wrong")
    driver.go_on()
    assert driver.read() == "right", driver.output()


READS_A_MAPPING = """
def read():
    import ctypes
    if not hasattr(ctypes, "mapped"):
        (mmap := ctypes.CDLL(None).mmap).restype = ctypes.c_void_p
        with open(os.path.dirname(desk.__file__) + "/word.txt") as file:
            ctypes.mapped = mmap(None, 5, 1, 2, file.fileno(), 0)
    return [ctypes.string_at(ctypes.mapped, 5).decode(), os.getpid()]
report(run(lambda: desk.FIRST) and run(read)); pause()
report(run(read, max_retries=0))
"""


@pytest.mark.parametrize("is_damaged", [True, False], ids=["damaged", "removed"])
def test_a_repair_ends_a_worker_only_if_it_has_mapped_a_damaged_copy(site, is_damaged):
    (node,) = site.add_nodes(cpus=1)
    driver = start_job(site, "module", READS_A_MAPPING)
    word, worker = driver.read()
    assert word == "right"
    [path] = (node.folder / "tenure.code").rglob("word.txt")
    path.write_text("wrong") if is_damaged else path.unlink()
    driver.go_on()
    word, next_worker = driver.read()
    assert (word, next_worker != worker) == ("right", is_damaged), driver.output()


def test_a_task_does_not_count_if_another_process_has_read_a_large_files_bad_page(site):
    """The test reads a disk itself, as the process that brings the page back would."""
    (node,) = site.add_nodes(cpus=1)
    site.write("home/job/desk/table.txt", "x" * (8 << 20))
    opens_the_table = (
        "report(run(lambda: len(open(os.path.dirname(desk.__file__) + '/table.txt').read(1))))\n"
    )
    driver = start_job(site, "module", opens_the_table + READS_AFTER_AN_EVICTION)
    assert [driver.read(), driver.read()] == [1, "right"]
    [path] = (node.folder / "tenure.code").rglob("word.txt")
    with path.open("r+b") as file, mmap.mmap(file.fileno(), 0) as disk:
        disk[:] = b"right"
        driver.go_on()
        assert driver.read() == ["right"] * 3
        disk[:] = b"wrong"
        with open(site.root / "home/job/desk/table.txt", "rb", 0) as other:
            os.fsync(other.fileno())
            os.posix_fadvise(other.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
            other.read(1)
        driver.go_on()
        assert driver.read() == "right", driver.output()


@pytest.mark.parametrize("way", ["module", "working_dir"])
@pytest.mark.parametrize("damage", ["everything", "deleted file", "deleted cache"])
def test_damage_between_two_tasks_of_one_worker_is_repaired(site, way, damage):
    (node,) = site.add_nodes()
    script = "report(run(lambda: desk.FIRST)); pause(); report(run(desk.words, max_retries=0))"
    driver = start_job(site, way, script)
    assert driver.read() == "right"
    DAMAGE[damage](node.folder / "tenure.code")
    driver.go_on()
    assert driver.read() == ["right"] * 3, driver.output()


def test_task_runs_again_if_its_files_were_damaged_while_it_ran(site):
    (node,) = site.add_nodes()
    started, damaged = site.root / "started", site.root / "damaged"
    script = f"""
def task():
    desk.words()
    open("{started}", "w").close()
    while not os.path.exists("{damaged}"):
        time.sleep(0.01)
    return vars(desk).setdefault("REMEMBERED", desk.words())
report(run(task, max_retries=0))
"""
    driver = start_job(site, "module", script)
    assert site.watch(started.exists, 60)
    DAMAGE["data"](node.folder / "tenure.code")
    damaged.touch()
    assert driver.read() == ["right"] * 3, driver.output()


@pytest.mark.parametrize("way", ["module", "working_dir"])
def test_no_task_returns_what_it_read_of_a_file_that_is_being_rewritten(site, way):
    (node,) = site.add_nodes(cpus=3)
    script = """
task, seen = tenure.remote(max_retries=-1)(desk.words), set()
report(tenure.get(task.remote()))
while not os.path.exists(sys.argv[1] + "/go"):
    seen.update(*tenure.get([task.remote() for _ in range(30)]))
report(sorted(seen))
"""
    driver = start_job(site, way, script)
    assert driver.read() == ["right"] * 3
    (file,) = node.folder.rglob("word.txt")
    for _ in range(100):
        file.write_text("wrong")
        eventually(lambda: file.read_text() == "right", "the repair")
    driver.go_on()
    assert driver.read() == ["right"]


def test_damage_is_repaired_where_the_kernel_refuses_to_watch_files(site):
    limit = 'echo 0 > /proc/sys/user/max_inotify_instances && exec "$@"'
    (node,) = site.cluster.add_nodes(
        1, cpus=1, prefix=["unshare", "--map-root-user", "sh", "-c", limit, "sh"]
    )
    driver = start_job(site, "working_dir", "report(run(desk.words)); pause(); report(run(desk.words))")
    assert driver.read() == ["right"] * 3
    DAMAGE["data"](node.folder / "tenure.code")
    driver.go_on()
    assert driver.read() == ["right"] * 3, driver.output()


READ_WORD = "report(run(lambda: open('desk/word.txt').read() if os.path.exists('desk/word.txt') else None))"


@pytest.mark.parametrize(
    ("change", "after"),
    [
        ("open('desk/word.txt', 'a').write('!')", "right!"),
        ("(open('draft', 'w').write('new'), os.replace('draft', 'desk/word.txt'))", "new"),
        ("os.remove(os.path.abspath('desk/word.txt'))", None),
        ("(open('desk/word.txt', 'a').close(), os.system('printf new > desk/word.txt'))", "new"),
        ("__import__('shutil').rmtree('output')", "right"),
        ("os.rename('output', 'old')", "right"),
        ("(os.utime('desk'), __import__('tempfile').TemporaryFile(dir='desk').close())", "right"),
    ],
)
def test_task_may_change_a_data_file_of_its_working_dir_for_its_own_job(site, change, after):
    site.add_nodes()
    site.write("home/job/output/day/1.csv")
    end_worker = "run(os._exit, 1, max_retries=0)"
    script = f"report(run(lambda: bool([{change}]))); {READ_WORD}; {end_worker}; {READ_WORD}"
    driver = start_job(site, "working_dir", script)
    assert [driver.read() for _ in range(3)] == [True, after, after], driver.output()
    assert "was changed" not in driver.finish()
    assert start_job(site, "working_dir", READ_WORD).read() == "right"


def test_task_that_overwrites_its_jobs_code_is_refused_at_the_open(site):
    site.add_nodes()
    driver = start_job(site, "working_dir", "report(run(lambda: open('desk/late.py', 'w').close()))")
    assert driver.read() == "error"
    assert "PermissionError" in (output := driver.finish()) and "desk/late.py" in output


@pytest.mark.parametrize(
    ("write", "outcome"),
    [("open('desk/word.txt', 'w').write('new')", "done"), ("os.system('echo > desk/word.txt')", "named")],
    ids=["python", "subprocess"],
)
def test_tasks_that_overwrite_a_sent_file_cost_others_no_retry_and_no_handle(site, write, outcome):
    site.add_nodes(cpus=2)
    script = f"""
@tenure.remote(max_retries=0)
def bystander():
    open("{site.root}/started", "w").close()
    while not os.path.exists("{site.root}/written"):
        time.sleep(0.01)
    return 1
def write():
    {write}
    return "done"
def outcome_of(ref):
    try:
        return tenure.get(ref, timeout=60)
    except OSError as error:
        return "named" if "desk/word.txt was changed" in str(error) else str(error)
handles = tenure.get([tenure.remote(lambda: [tenure.put(5)]).remote() for _ in range(8)])
waiting = bystander.remote()
while not os.path.exists("{site.root}/started"):
    time.sleep(0.01)
report(outcome_of(tenure.remote(write).remote()))
open("{site.root}/written", "w").close()
report([outcome_of(waiting), *(outcome_of(ref) for (ref,) in handles)])
"""
    driver = start_job(site, "working_dir", script)
    assert driver.read() == outcome, driver.output()
    assert driver.read() == [1] + [5] * 8, driver.output()


def test_task_that_writes_nothing_outlasts_more_damage_than_a_suspect_would(site):
    (node,) = site.add_nodes()
    runs = site.root / "runs"
    runs.mkdir()
    script = f"""
def task():
    os.mkdir(run := "{runs}/" + str(len(os.listdir("{runs}"))))
    while not os.listdir(run):
        time.sleep(0.01)
    return open("desk/word.txt").read()
report(run(task, max_retries=0, timeout=80))
"""
    driver = start_job(site, "working_dir", script)
    for run in range(9):
        assert site.watch((runs / str(run)).exists, 30), driver.output()
        if run < 8:
            DAMAGE["data"](node.folder / "tenure.code")
        (runs / str(run) / "end").touch()
    assert driver.read() == "right", driver.output()


def test_file_that_a_task_adds_to_its_working_dir_is_seen_by_its_job_alone(site):
    site.add_nodes()
    exists = "report(run(os.path.exists, 'output'))"
    writer = start_job(site, "working_dir", f"run(lambda: open('output', 'w').close()); {exists}")
    assert writer.read() is True
    assert start_job(site, "working_dir", exists).read() is False


def test_an_interrupt_that_is_pending_as_the_shipped_files_are_checked_does_not_end_the_worker(site):
    site.add_nodes()
    site.write("home/job/shipped.py", "def path(): return __file__")
    driver = site.start("""
        import shipped

        lent, path = run(lambda: (tenure.put(7), shipped.path()))
        # No bytecode runs in this task, so the interrupt stays pending until it has returned.
        call = tenure.remote(sum).remote(range(2 * 10**8))
        time.sleep(0.4)
        open(path).close()
        tenure.cancel(call)
        report([run(abs, -1), outcome(lambda: tenure.get(lent))])
    """)
    assert driver.read() == [1, 7], driver.output()
