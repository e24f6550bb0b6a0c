"""Plain statements of the documents, tried as a new user or operator would, with no fault."""

import contextlib
import os
import threading
import time

import pytest
from cluster import Machine, kill_all, program

from support.marks import REPRODUCTION

pytestmark = REPRODUCTION

UNSHARE = ["unshare", *([] if os.geteuid() == 0 else ["--map-root-user"])]

# `work` sleeps in place of computing, and notes when. It never calls the runtime.
WORK = """
    def work(seconds, log=sys.argv[1] + "/runs"):
        start = time.time()
        time.sleep(seconds)
        with open(log, "a") as runs:
            print(start, time.time(), file=runs)
"""


def runs_of(*drivers):
    files = [driver.folder / "runs" for driver in drivers]
    lines = [line for file in files if file.exists() for line in file.read_text().split("\n")[:-1]]
    return [tuple(map(float, line.split())) for line in lines]


def most_at_once(runs):
    return max(sum(start <= moment < end for start, end in runs) for moment, _ in runs)


def add_node(site, cpus, **options):
    site.cluster.add_node(cpus, **options)
    site.cluster.wait_for_nodes()


# Resources: "tasks take turns on those too" (guide.md)


@pytest.mark.parametrize("how", ["first of two", "future"])
def test_a_task_and_its_child_take_turns_on_one_licence(site, how):
    """A task lends its licence to its child, and then runs on while the child has it: two users of one
    licence."""
    add_node(site, 4, resources={"licence": 1})
    driver = site.start(
        WORK
        + f"""
    def parent():
        child = tenure.remote(resources={{"licence": 1}})(work).remote(3)
        if {how!r} == "future":
            done = child.future()
        else:
            tenure.wait([child, tenure.remote(time.sleep).remote(1)])
        work(1.5)
        return tenure.get(child) or "done"

    report(run(parent, resources={{"licence": 1}}))
    """
    )
    assert driver.read() == "done"
    assert most_at_once(runs_of(driver)) == 1


def test_two_jobs_take_turns_on_one_licence(site):
    """A task that asked for `memory=` gives its child the licence of another job's blocked task, which then
    wakes and uses it too."""
    add_node(site, 4, resources={"licence": 1})
    first = site.start(
        WORK
        + """
    def holder(mark=sys.argv[1] + "/holding"):
        open(mark, "w").close()
        tenure.get(tenure.remote(time.sleep).remote(4))
        work(2)
        return "done"

    report(run(holder, resources={"licence": 1}))
    """
    )
    assert site.watch((first.folder / "holding").exists, 30)
    second = site.start(
        WORK
        + """
    def parent():
        return tenure.get(tenure.remote(resources={"licence": 1})(work).remote(6)) or "done"

    report(run(parent, memory=1_000_000))
    """
    )
    assert (first.read(), second.read()) == ("done", "done")
    assert most_at_once(runs_of(first, second)) == 1


@pytest.mark.parametrize("read", ["tenure.get(inputs[0])", "inputs[0].future()"], ids=["get", "future"])
def test_no_more_tasks_compute_at_once_than_the_node_has_cpus(site, read):
    """All 20 tasks compute at once on 2 CPUs. After `get`, each resumes without waiting for a CPU. With an
    unfinished future, a task counts as blocked although it never waits."""
    add_node(site, 2)
    driver = site.start(
        WORK
        + f"""
    def task(inputs):
        kept = {read}
        work(1)

    shared = tenure.remote(num_cpus=0)(time.sleep).remote(4)
    handles = [tenure.remote(backup=False)(task).remote([shared]) for _ in range(20)]
    report(outcome(lambda: len(tenure.get(handles, timeout=60))))
    """
    )
    assert driver.read() == 20
    assert most_at_once(runs_of(driver)) <= 2


# Shares: "A share may be a tenth above or below fair" (sharing.md)


def shares(site, *jobs, settle=12, measure=30):
    """The mean CPUs in use by each of these equal jobs. Each is the seconds and CPUs of its tasks, and has a
    long queue."""
    drivers = []
    for seconds, cpus in jobs:
        drivers.append(
            site.start(
                WORK
                + f"""
    task = tenure.remote(num_cpus={cpus}, backup=False)(work)
    handles = [task.remote({seconds}) for _ in range({int(1200 / seconds / cpus)})]
    report("submitted")
    pause()
    """
            )
        )
        drivers[-1].read()
        time.sleep(1)
    time.sleep(settle + measure + max(seconds for seconds, _ in jobs) + 1)
    begin = min(start for start, _ in runs_of(drivers[0])) + len(jobs) + settle

    def within(start, end):
        return max(0, min(end, begin + measure) - max(start, begin))

    return [
        sum(within(*run) for run in runs_of(it)) * cpus / measure
        for it, (_, cpus) in zip(drivers, jobs, strict=False)
    ]


def test_a_job_of_short_tasks_gets_its_share_beside_one_of_longer_tasks(site):
    """Beside tasks of 5 s, an equal job with tasks of 0.1 s gets far less than half of the CPUs, for as long
    as both run."""
    add_node(site, 8)
    long, short = shares(site, (5, 1), (0.1, 1))
    assert short >= 0.85 * 4, f"{long:.1f} CPUs against {short:.1f}"


def test_a_job_of_wide_tasks_gets_its_share_beside_one_of_narrow_tasks(site):
    """Beside 1-CPU tasks of 2 s, an equal job whose short tasks take a whole node is all but starved."""
    add_node(site, 8)
    narrow, wide = shares(site, (2, 1), (0.1, 8))
    assert wide >= 0.7 * narrow, f"{narrow:.1f} CPUs against {wide:.1f}"


# Memory: "It picks the one that has the most memory" (api.md)


@contextlib.contextmanager
def serving_meminfo(path, is_short):
    """Answers each read of a named pipe as `/proc/meminfo` would, so the real machine is in no danger."""

    def serve():
        while not done.is_set():

            def opener(name, flags):
                return os.open(name, flags | os.O_NONBLOCK)

            with contextlib.suppress(OSError), open(path, "w", opener=opener) as pipe:
                pipe.write(f"MemTotal: 4000000 kB\nMemAvailable: {1000 if is_short() else 3000000} kB\n")
            time.sleep(0.005)

    os.mkfifo(path)
    done, server = threading.Event(), threading.Thread(target=serve)
    server.start()
    try:
        yield
    finally:
        done.set()
        server.join()


def test_the_task_that_fills_shared_memory_is_killed_and_no_other(site):
    """Memory that a task maps as shared (`mmap`, `multiprocessing`, PyTorch's loaders) is not counted, so a
    bystander with 30 MB gets `OutOfMemoryError` before the task with 400 MB does."""
    meminfo, hog_lives = site.root / "meminfo", site.root / "hog"
    with serving_meminfo(meminfo, hog_lives.exists):
        mount = f'mount --bind {meminfo} /proc/meminfo && exec "$@"'
        add_node(site, 2, prefix=[*UNSHARE, "--mount", "sh", "-c", mount, "sh"])
        driver = site.start(f"""
            import mmap

            def bystander():
                data = b"x" * 30_000_000
                time.sleep(6)
                return "done"

            def hog():
                time.sleep(1)
                data = mmap.mmap(-1, 400_000_000, flags=mmap.MAP_SHARED)
                for _ in range(400):
                    data.write(b"x" * 1_000_000)
                os.symlink(f"/proc/{{os.getpid()}}/exe", {str(hog_lives)!r})  # Memory is short until it has died.
                time.sleep(60)

            handles = [tenure.remote(max_retries=0)(task).remote() for task in (bystander, hog)]
            report([outcome(lambda: tenure.get(handle, timeout=20)) for handle in handles])
            """)
        assert driver.read() == ["done", "error"], driver.output()


# Output: "What a task prints appears in the driver" (guide.md)

PRINTS = {
    "printf": "ctypes.CDLL(None).printf(b'curve is stale\\n')",
    "unfinished line of a subprocess": "os.system('printf \"curve is stale\"')",
    "sys.exit": "sys.exit('curve is stale')",
}


@pytest.mark.parametrize("how", PRINTS)
def test_what_a_task_prints_is_shown(site, how):
    """The text reaches neither the driver nor `tenure logs`, even after the job has ended."""
    add_node(site, 1, prefix=["env", "-u", "PYTHONUNBUFFERED"])
    driver = site.start(f"""
        import ctypes

        def task():
            {PRINTS[how]}

        run(task, max_retries=0)
        time.sleep(2)
        """)
    shown = [line for line in driver.finish().splitlines() if how != "sys.exit" or "sys.exit(" not in line]
    assert any("curve is stale" in line for line in shown), shown


# Folders


def test_an_empty_folder_of_the_working_dir_is_in_its_copy(site):
    """Empty folders are left out, so a task cannot write to the job's `out/`."""
    add_node(site, 1)
    (site.root / "home/job/out").mkdir(parents=True)
    driver = site.start("""
        tenure.init(runtime_env={"working_dir": "."})
        report(run(lambda: open("out/report.txt", "w").write("ok")))
        """)
    assert driver.read() == 2, driver.output()


# Starting: "They may start in any order" (operating.md)


def test_a_node_waits_for_a_head_whose_name_does_not_resolve_yet(site_on_localhost):
    """Under Compose or Kubernetes, a head's name exists only once it is up. A node that starts first exits
    with 1."""
    site = site_on_localhost
    hosts = site.write("hosts", "127.0.0.1 localhost\n")
    sources = site.write("nsswitch.conf", "hosts: files\n")
    mount = f'mount --bind {hosts} /etc/hosts && mount --bind {sources} /etc/nsswitch.conf && exec "$@"'
    command = [program("tenure"), "node", f"--address=head.test:{site.cluster.port}", "--cpus=1"]
    command += [f"--dir={site.root}/early"]
    node = Machine("early", [*UNSHARE, "--mount", "sh", "-c", mount, "sh", *command], site.root / "early")
    try:
        time.sleep(3)
        hosts.write_text("127.0.0.1 localhost head.test\n")
        node.check_running()
        assert site.start("report(run(abs, -1))").read() == 1
    finally:
        kill_all([node])


def test_init_raises_cluster_connection_error_if_there_is_no_route_to_the_head(site):
    """With no route, as when a VPN is down, or a name that does not resolve, it raises a bare
    `TenureError`."""
    driver = site.start(
        """
        try:
            tenure.init("192.0.2.1:7411")
        except Exception as error:
            report(type(error).__name__)
        """,
        network="true",
    )
    assert driver.read() == "ClusterConnectionError"


def test_timeline_takes_json_as_every_command_does(site):
    """observing.md says that each command takes `--json`, and `timeline` refuses it."""
    result = site.tenure("timeline", "--json")
    assert result.returncode == 0 and "traceEvents" in result.stdout, result.stderr
