"""Second copies that go when they are needed or never settle, and disks that hang for good."""

import resource
import shutil
import subprocess
import time

import pytest
from cluster import Cluster, wait_until
from network import Network

from support import MIB
from support.marks import REPRODUCTION
from support.scenes.second_copies import PROGRAM, live_members
from support.scenes.sick_disks import SICK_DISK, build

pytestmark = [pytest.mark.trusts_local_users, *REPRODUCTION]


def copies_on_nodes(site):
    return sum(member["store_objects"] for member in live_members(site) if member["cpus"])


@pytest.mark.parametrize("fault", ["first_drains", "second_drains", "control_first_is_killed"])
def test_a_doubted_result_has_two_copies_again_after_one_of_their_nodes_has_left(site, fault):
    """The driver has no room for the results, so their second copies are on another node."""
    (first,) = site.add_nodes(1)
    driver = site.start(f"""{PROGRAM}
        init(8_000_000, 1_000_000)
        refs = [make(10_000_000) for _ in range(3)]
        report(checksums(refs))
        pause()
        report(checksums(refs))
        """)
    before = driver.read()
    (second,) = site.add_nodes(1)
    wait_until(lambda: copies_on_nodes(site) == 6, 60, "the second copies")
    time.sleep(6)  # The owner looks at a new second copy once more, after 4 s.
    site.add_nodes(1)
    leaves, dies = (second, first) if fault == "second_drains" else (first, second)
    if fault == "control_first_is_killed":
        leaves.kill()
    else:
        leaves.process.terminate()
        leaves.process.wait(40)
    wait_until(lambda: len(live_members(site)) == 3, 60, "the verdict")
    site.watch(lambda: copies_on_nodes(site) == 6, 15)
    dies.kill()
    driver.go_on()
    assert driver.read() == before, driver.output()[-400:]


@pytest.mark.parametrize("fault", ["paused", "killed_with_no_head", "control_after_the_verdict"])
def test_an_owner_keeps_the_last_copy_in_reach_when_its_disk_fills(site, fault):
    """The `put`s may find no room. They must not take that of results whose other copies are on a silent node."""
    (node,) = site.add_nodes(1)
    driver = site.start(f"""{PROGRAM}
        init(20_000_000, 40_000_000)
        refs = [make(2_000_000) for _ in range(20)]
        report(checksums(refs))
        pause()
        report(put_32_mb())
        while not os.path.exists(sys.argv[1] + "/read"):
            time.sleep(0.05)
        report(checksums(refs))
        """)
    before = driver.read()
    site.add_nodes(2)
    has_verdict = lambda: len(live_members(site)) == 3  # noqa: E731
    if fault == "killed_with_no_head":
        site.cluster.head.kill()
        node.kill()
    else:
        node.pause()
    if fault == "control_after_the_verdict":
        wait_until(has_verdict, 60, "the verdict")
        time.sleep(2)  # The driver hears it after the head has given it.
    driver.go_on()
    driver.read()
    if fault == "killed_with_no_head":
        site.cluster.head.start()
    else:
        wait_until(has_verdict, 60, "the verdict")
        node.resume()
    (driver.folder / "read").touch()
    assert driver.read() == before, driver.output()[-400:]


@pytest.mark.parametrize("disk", ["damages", "control"])
def test_a_dropped_doubted_input_is_rebuilt_if_its_owners_disk_has_damaged_it(site, disk):
    """A rebuild of the `defaultdict` would match. The plain result that was made from it is lost with its node."""
    (node,) = site.add_nodes(1)
    driver = site.start(f"""
        import glob
        from collections import defaultdict
        tenure.init(object_store_memory=200_000_000)
        load = tenure.remote(lambda: defaultdict(int, data=bytes([7]) * 1_000_000))
        double = tenure.remote(lambda table: table["data"] * 2)
        plain = double.remote(load.remote())
        tenure.wait([plain], fetch_local=False)
        links = glob.glob("/proc/self/fd/*")
        spill = open(next(link for link in links if "tenure.spill" in os.path.realpath(link)), "r+b", buffering=0)
        deadline = time.monotonic() + 20
        while os.fstat(spill.fileno()).st_size < 1_000_000 and time.monotonic() < deadline:
            time.sleep(0.1)
        if {disk == "damages"}:
            os.pwrite(spill.fileno(), b"damage", 5000)
        report("parked")
        pause()
        report(outcome(lambda: tenure.get(plain, timeout=40) == bytes([7]) * 2_000_000))
        """)
    driver.read()
    node.kill()
    site.add_nodes(1)
    driver.go_on()
    assert driver.read() is True, driver.output()[-400:]


class Volume:
    """A file system that can be frozen, so that writers wait in the kernel and no signal ends them.

    Only commands that start with `prefix` see it. Its keeper thaws it when its input ends, so also if the test dies.
    """

    def __init__(self, image, folder):
        folder.mkdir()
        script = (
            f"truncate -s 200M {image} && mkfs.ext4 -q {image} && mount -o loop {image} {folder} && chmod 700 {folder}"
            f" && echo mounted && read _ && fsfreeze -f {folder} && echo frozen && read _; fsfreeze -u {folder}"
        )
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "stderr": subprocess.DEVNULL}
        command = ["unshare", "--mount", "sh", "-c", script]
        self.keeper = subprocess.Popen(command, text=True, start_new_session=True, **pipes)
        self.prefix = ["nsenter", f"--mount=/proc/{self.keeper.pid}/ns/mnt"]
        self.expect("mounted")

    def freeze(self):
        print(file=self.keeper.stdin, flush=True)
        self.expect("frozen")

    def expect(self, word):
        if self.keeper.stdout.readline().strip() != word:
            pytest.skip("it needs a loop device, mkfs.ext4, fsfreeze and the right to mount")


@pytest.fixture
def volume_at(site):
    volumes = []

    def mount(folder):
        volumes.append(Volume(site.root / f"volume{len(volumes)}", folder))
        return volumes[-1]

    yield mount
    for volume in volumes:
        volume.keeper.communicate()


@pytest.mark.parametrize("disk", ["frozen", "control"])
def test_tasks_finish_elsewhere_when_their_workers_are_stuck_on_their_nodes_disk(site, volume_at, disk):
    """The task writes nothing. Its worker writes the job's module to the node's folder."""
    volume = volume_at(site.cluster.folder / "n0")
    site.cluster.add_node(prefix=volume.prefix)
    site.add_nodes(1)
    if disk == "frozen":
        volume.freeze()
    site.write("home/job/model.py", "def price(n): return n")
    driver = site.start("""
        import model
        tenure.init()
        price = tenure.remote(scheduling_strategy="SPREAD")(lambda n: time.sleep(0.2) or model.price(n))
        report(outcome(lambda: sum(tenure.get([price.remote(n) for n in range(10)], timeout=50))))
        """)
    assert driver.read() == 45, driver.output()[-400:]


@pytest.mark.parametrize("disk", ["frozen", "control"])
def test_a_time_limit_ends_a_task_that_is_stuck_on_a_disk(site, volume_at, disk):
    volume = volume_at(site.root / "reports")
    site.cluster.add_node(prefix=volume.prefix)
    site.cluster.wait_for_nodes()
    if disk == "frozen":
        volume.freeze()
    driver = site.start(f"""
        @tenure.remote(timeout=2, max_retries=0)
        def write_report():
            open("{site.root}/reports/today", "w").close()
            time.sleep(600)

        tenure.init()
        try:
            tenure.get(write_report.remote(), timeout=25)
        except Exception as error:
            report(type(error).__name__)
        """)
    assert driver.read() == "TaskTimeoutError"


def shut_down_on_a_volume(site, volume_at, disk):
    volume = volume_at(site.root / "temporary")
    driver = site.start(f"""
        if "HAS_DISK" not in os.environ:
            os.environ["HAS_DISK"] = os.environ["TMPDIR"] = "{site.root}/temporary"
            os.execvp("nsenter", [*{volume.prefix}, sys.executable, *sys.argv])
        tenure.init()
        report("connected")
        pause()
        tenure.shutdown()
        report("shut down")
        """)
    driver.read()
    if disk == "frozen":
        volume.freeze()
    driver.go_on()
    return driver


@pytest.mark.parametrize("disk", ["frozen", "control"])
def test_shutdown_returns_while_the_drivers_disk_hangs(site, volume_at, disk):
    driver = shut_down_on_a_volume(site, volume_at, disk)
    assert site.watch(lambda: "shut down" in driver.reports(), 30), driver.output()[-400:]


def test_a_driver_exits_while_its_disk_hangs(site, volume_at):
    site.add_nodes()
    site.start("tenure.get(tenure.remote(int).remote())").finish()  # On a sound disk, a driver exits.
    driver = shut_down_on_a_volume(site, volume_at, "frozen")
    driver.read()
    assert site.watch(driver.has_ended, 5)


@pytest.mark.skipif(not shutil.which("gcc"), reason="needs gcc")
@pytest.mark.parametrize("database", ["down_for_a_moment", "control"])
def test_a_result_on_a_hung_disk_is_rebuilt_once_a_passing_error_has_gone(site, database):
    runs, down = site.write("runs"), site.root / "down"
    site.cluster.add_node(store_bytes=20 * MIB, prefix=["env", f"LD_PRELOAD={build(site, SICK_DISK)}"])
    site.cluster.wait_for_nodes()
    driver = site.start(f"""
        @tenure.remote
        def load(n):
            is_down = os.path.exists("{down}")
            with open("{runs}", "a") as log:
                log.write("!" if is_down else ".")
            if is_down:
                raise ConnectionError("the database is down")
            return bytes([n]) * 4_000_000

        tenure.init()
        refs = [tenure.wait([load.remote(n)], fetch_local=False)[0][0] for n in range(7, 19)]
        report("spilled")
        pause()
        while (answer := outcome(lambda: tenure.get(refs[0], timeout=2)[0])) != 7:
            time.sleep(0.5)
        report(answer)
        """)
    driver.read()
    site.add_nodes(2)
    if database == "down_for_a_moment":
        down.touch()
    site.write("hang")
    driver.go_on()
    wait_until(lambda: driver.reports()[1:] or runs.read_text().count("!") >= 9, 60, "the rebuild's tries")
    down.unlink(missing_ok=True)
    # Where a node has died, the error of a rebuild is forgotten after 10 s.
    assert site.watch(lambda: driver.reports()[1:] == [7], 30), driver.output()[-400:]


def summarise_behind_a_slow_link(is_doubted):
    from collections import defaultdict

    import tenure

    with Network() as network, Cluster("tenure", network.hub.address) as cluster:
        host = network.add_host()
        node = cluster.add_node(store_bytes=14_000_000, host=host.address, prefix=host.prefix)
        cluster.connect()
        resource.prlimit(node.process.pid, resource.RLIMIT_FSIZE, (14_000_000,) * 2)
        load = tenure.remote(lambda n: (defaultdict if is_doubted else dict)(data=bytes([n]) * 6_000_000))
        summarise = tenure.remote(lambda table: table["data"][0])
        tenure.get(summarise.remote(load.remote(0)), timeout=60)

        throttle = "tc qdisc add dev eth0 root tbf rate 1mbit burst 32k latency 50ms"
        subprocess.run([*host.prefix, *throttle.split()], check=True)
        refs = [summarise.remote(load.remote(n)) for n in range(6)]
        tenure.wait(refs, timeout=45)
        subprocess.run([*host.prefix, "tc", "qdisc", "del", "dev", "eth0", "root"], check=True)

        def read(ref):
            try:
                return tenure.get(ref, timeout=60)
            except tenure.exceptions.ObjectStoreFullError:
                return "no room"

        answers = [read(ref) for ref in refs]
        assert answers == list(range(6)), f"the summaries are {answers}"


@pytest.mark.parametrize("is_doubted", [True, False], ids=["doubted", "control"])
def test_dropped_results_do_not_fill_their_node_while_their_owner_fetches_them(sandboxed, is_doubted):
    sandboxed(summarise_behind_a_slow_link, is_doubted)


@pytest.mark.parametrize("worker", ["has_read_its_context", "control"])
def test_a_rebuild_of_plain_results_leaves_their_dropped_inputs_off_the_driver(site, worker):
    (node,) = site.add_nodes(1)
    driver = site.start(f"""{PROGRAM}
        init(20_000_000, 40_000_000)
        load = tenure.remote(lambda n: bytes([n]) * 3_000_000)
        refs = [reverse.remote(load.remote(n)) for n in range(15)]
        report(checksums(refs))
        pause()
        if {worker != "control"}:
            run(lambda: tenure.get_runtime_context().get_node_id())
        for start in range(0, 15, 5):
            checksums(refs[start : start + 5])
            time.sleep(6)  # Dropped values go to the disk meanwhile.
        report(put_32_mb())
        """)
    driver.read()
    node.kill()
    site.add_nodes(1)
    driver.go_on()
    assert driver.read() == 8, driver.output()[-400:]


@pytest.mark.parametrize("kind", ["doubted", "control"])
def test_an_idle_cluster_stops_writing_second_copies_for_which_it_has_no_room(site, kind):
    """The results take 130 MB. Four stores and their disks have 240 MB."""
    nodes = site.cluster.add_nodes(3, store_bytes=20_000_000)
    site.cluster.wait_for_nodes()
    for node in nodes:
        resource.prlimit(node.process.pid, resource.RLIMIT_FSIZE, (40_000_000,) * 2)
    driver = site.start(f"""{PROGRAM}
        from collections import defaultdict
        init(20_000_000, 40_000_000)
        table = {"defaultdict" if kind == "doubted" else "dict"}
        load = tenure.remote(scheduling_strategy="SPREAD")(lambda: table(data=bytes(1_000_000)))
        refs = [load.remote() for _ in range(130)]
        # The last doubted results have no room for their second copies, and so do not become ready.
        tenure.wait(refs, num_returns=len(refs), fetch_local=False, timeout=20)
        report("ready")
        pause()
        """)
    driver.read()

    def is_at_rest():
        before = site.cluster.usage().spilled_bytes_total
        time.sleep(8)
        return site.cluster.usage().spilled_bytes_total == before

    assert site.watch(is_at_rest, 25)
