"""Machines that are cloned, restored or suspended, clocks that are wrong, other builds, and other users."""

import contextlib
import os
import pickle
import py_compile
import shutil
import subprocess
import sys
import time

import pytest
from cluster import MIB, Cluster, Machine, kill_all, program, wait_until
from harness.sandbox import scratch
from network import Network

import tenure
from support.marks import REPRODUCTION
from support.processes import command
from support.scenes.other_users import LEAKS_THE_SECRET, OTHER_USER, as_another_user, shared_folder

pytestmark = [pytest.mark.trusts_local_users, *REPRODUCTION]

# A node's own checkout


@pytest.mark.parametrize("case", ["joins_during_the_job", "permissions_set", "clock_behind", "control"])
def test_a_task_does_not_read_an_old_checkouts_data_whatever_its_change_time(site, case):
    """A node's file is not compared with the driver's if its ctime is later than the job's start by the node's
    clock. So tasks silently read old data on a node whose image is unpacked during the job, after a `chmod`, and
    if the node's clock is behind its files."""

    def unpack_image():
        site.write("node/home/job/main.py")
        file = site.write("node/home/job/rate.txt", "0.01")
        os.utime(file, (1e9, 1e9))  # As `tar` does.
        return file

    site.write("home/job/rate.txt", "0.05")
    if case != "joins_during_the_job":
        file = unpack_image()
        time.sleep(1)
    driver = site.start("""
        import pathlib
        RATE = pathlib.Path(__file__).with_name("rate.txt")
        tenure.init()
        report("begun")
        pause()
        report(run(lambda: float(RATE.read_text())))
        """)
    driver.read()
    time.sleep(1)
    if case == "joins_during_the_job":
        unpack_image()
    elif case == "permissions_set":
        file.chmod(0o444)
    with pytest.MonkeyPatch.context() as patch:
        if case == "clock_behind":
            for name, value in wrong_clock(site, -3600).items():
                patch.setenv(name, value)
        site.add_nodes()
    driver.go_on()
    rate = driver.read()
    assert rate == 0.05 or (rate == "error" and "has another checkout there" in driver.output()), rate


# Shifts a process's wall clock for as long as a file exists. Files keep the kernel's time.
CLOCK = """
#include <stdlib.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock, struct timespec *time) {
    int code = syscall(SYS_clock_gettime, clock, time);
    if ((clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE) && access(getenv("WRONG_WHILE"), F_OK) == 0)
        time->tv_sec += atol(getenv("WRONG_BY"));
    return code;
}
"""


def wrong_clock(site, seconds):
    library = site.root / "clock.so"
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library, site.write("clock.c", CLOCK)], check=True)
    return {"LD_PRELOAD": str(library), "WRONG_BY": str(seconds), "WRONG_WHILE": str(site.write("wrong"))}


@pytest.mark.parametrize("case", ["ahead_of_the_file_server", "set_back", "control"])
def test_a_workers_import_keeps_the_drivers_output_though_the_drivers_clock_is_wrong(site, case):
    out = site.root / "shared/out"
    site.write(
        "home/job/model.py",
        f"""
        import os, shutil
        OUT = {str(out)!r}
        shutil.rmtree(OUT, ignore_errors=True)
        os.makedirs(OUT)
        def price(x): return 2 * x
        """,
    )
    site.add_nodes()
    with pytest.MonkeyPatch.context() as patch:
        for name, value in wrong_clock(site, 0 if case == "control" else 5).items():
            patch.setenv(name, value)
        driver = site.start(f"""
            import model
            if {case == "set_back"}: os.remove(os.environ["WRONG_WHILE"])
            with open(model.OUT + "/inputs.csv", "w") as file: file.write("21")
            report([run(model.price, 21), os.listdir(model.OUT)])
            """)
    assert driver.read() == ["error", ["inputs.csv"]], driver.output()
    assert f"imports it again would remove {out}/inputs.csv" in driver.finish()


# Another user of the same machine

SWAPS_A_LINK = """
#include <stdio.h>
#include <unistd.h>
int main() {
    alarm(90);
    for (int turn = 0;; turn ^= 1)
        if (symlink(turn ? "own" : "../any folder of alice's", "alice/next") || rename("alice/next", "alice/job")) return 1;
}
"""


@pytest.mark.parametrize("case", ["link", "swapped_link", "control"])
def test_another_user_of_a_node_cannot_choose_the_folder_in_which_tasks_start(site, case):
    """The check of the folder's owner follows links, and is apart from the `chdir`. So another user puts a link at the
    driver's path on a node, tasks start where that user can write, and a task's `python -c` runs that user's
    bytecode, which takes the secret. Root owns the shared folder. For any other driver the link is swapped."""
    shared = shared_folder(site.root / "node/home")
    source = site.write("planted.py", LEAKS_THE_SECRET.format(loot=str(shared / "loot")))
    make = {
        "link": "ln -s .. alice/job",
        "swapped_link": "mkdir alice/own; ln -s own alice/job",
        "control": "mkdir alice/job",
    }
    with open(py_compile.compile(source, str(site.root / "planted.pyc")), "rb") as bytecode:
        as_another_user(shared, f"mkdir alice; {make[case]}; cat > alice/job/colorsys.pyc", bytecode.read())
    if case == "swapped_link":
        for folder in (site.root / "home/alice/job", shared / "any folder of alice's"):
            folder.mkdir(parents=True)
            os.chown(folder, 54322, 54322)
        subprocess.run(["cc", "-o", shared / "swap", site.write("swap.c", SWAPS_A_LINK)], check=True)
        subprocess.Popen([*OTHER_USER, "./swap"], cwd=shared)
    site.add_nodes()
    script = """
        import subprocess
        report(run(lambda: subprocess.run([sys.executable, "-c", "import colorsys"]).returncode))
        """
    for _ in range(25 if case == "swapped_link" else 1):
        driver = site.start(script, folder="home/alice/job")
        assert driver.read() == 0, driver.output()
        assert os.environ["TENURE_TOKEN"].encode() not in as_another_user(shared, "cat loot")


@pytest.mark.parametrize("is_cleaned", [True, False], ids=["cleaned", "control"])
def test_another_user_gets_no_code_and_no_secret_after_a_cleaner_has_emptied_the_temporary_folder(
    site, is_cleaned
):
    """Only a node that starts checks that `tenure-UID` is its user's own. Once a cleaner has removed it, another user
    makes it, reads the code that jobs ship, and has workers import a module that takes the secret."""
    temporary, cluster = shared_folder(site.root / "temporary"), site.cluster
    node = [
        "env",
        "-C",
        "/",
        f"TMPDIR={temporary}",
        program("tenure"),
        "node",
        f"--address={cluster.address}",
    ]
    cluster.nodes.append(Machine("n0", [*node, "--cpus=1", "--store-memory=64MiB"], site.root / "n0"))
    cluster.wait_for_nodes()
    site.write("home/job/model.py", "def price(): return 'a trade secret'")
    script = """
        import model
        report(run(model.price))
        pause()
        report(run(lambda: __import__("colorsys").__name__))
        """
    private = f"tenure-{os.geteuid()}"

    if is_cleaned:
        shutil.rmtree(temporary / private)
    as_another_user(temporary, f"mkdir {private}")
    first = site.start(script)
    first.read(), first.go_on(), first.finish()
    # The worker has made the node's folder again, open to all. It is the right user's, so it passes for `tenure.code`.
    as_another_user(temporary / private, "node=$(ls) && mv $node tenure.code && ln -s . $node")
    second = site.start(script)
    assert second.read() == "a trade secret", second.output()
    code = as_another_user(temporary, f"cat {private}/tenure.code/*/files/model.py")
    as_another_user(
        temporary / private,
        "files=$(echo tenure.code/*/files) && mv tenure.code real && mkdir -p $files"
        " && cp real/*/files/model.py $files && cat > $files/colorsys.py",
        LEAKS_THE_SECRET.format(loot=str(temporary / "loot")).encode(),
    )
    second.go_on()
    assert second.read() == "colorsys", second.output()
    has_secret = os.environ["TENURE_TOKEN"].encode() in as_another_user(temporary, "cat loot")
    assert (code, has_secret) == (b"", False)


@pytest.mark.parametrize("sent_as", ["working_dir", "py_modules"])
@pytest.mark.parametrize("has_repository", [True, False], ids=["planted", "control"])
def test_another_user_cannot_take_files_out_of_a_job(site, has_repository, sent_as):
    """Any `.git` above a job's folder makes the `.gitignore` beside it count, though git itself refuses another user's
    repository. So another user chooses which files of a private folder are sent, and a sum is silently too small."""
    shared = shared_folder(site.root / "home")
    site.write("home/alice/job/book/__init__.py")
    for name, amount in (("fees", -30), ("rent", -20), ("sales", 100)):
        site.write(f"home/alice/job/book/{name}.csv", str(amount))
    (shared / "alice").chmod(0o700)
    as_another_user(shared, "echo fees.csv > .gitignore" + " && touch .git" * has_repository)
    site.add_nodes()
    script = f"""
        import pathlib
        def total():
            import book
            return sum(int(file.read_text()) for file in pathlib.Path(book.__file__).parent.glob("*.csv"))
        tenure.init(runtime_env={ {sent_as: "." if sent_as == "working_dir" else ["book"]} })
        report([total(), run(total)])
        """
    driver = site.start(script, folder="home/alice/job")
    assert driver.read() == [50, 50], driver.output()


# A machine that is suspended

# Sets a process's monotonic clock back by a file's size in milliseconds. That clock leaves out a suspension.
STOPPED_CLOCK = """
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock, struct timespec *time) {
    struct stat lost;
    int code = syscall(SYS_clock_gettime, clock, time);
    if (clock == CLOCK_MONOTONIC && stat(getenv("LOST"), &lost) == 0) {
        long long ns = time->tv_sec * 1000000000LL + time->tv_nsec - lost.st_size * 1000000LL;
        time->tv_sec = ns / 1000000000, time->tv_nsec = ns % 1000000000;
    }
    return code;
}
"""


def with_a_clock_that_can_stop():
    source, library, lost = (scratch() / name for name in ("clock.c", "clock.so", "lost"))
    source.write_text(STOPPED_CLOCK), lost.touch()
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library, source], check=True)
    return ["env", f"LD_PRELOAD={library}", f"LOST={lost}"]


@contextlib.contextmanager
def suspended(machine, network, host, seconds, clock_stops):
    machine.pause()
    paused, heal = time.monotonic(), network.unplug(host)
    yield
    time.sleep(max(0, paused + seconds - time.monotonic()))
    os.truncate(scratch() / "lost", int(1000 * (time.monotonic() - paused)) * clock_stops)
    machine.resume()
    time.sleep(1)  # Its network takes a moment to come up.
    heal()
    time.sleep(10)


def suspend_a_node_under_a_task_that_writes(clock_stops):
    begun, out = scratch() / "begun", scratch() / "out"

    def compute(seconds):
        end = time.monotonic() + seconds
        while time.monotonic() < end:
            pass

    @tenure.remote
    def write():
        begun.touch()
        compute(0.5)
        out.write_text("")
        for part in range(10):
            with out.open("a") as file:
                file.write(str(part))
            compute(0.2)

    with Network() as network, Cluster("tenure", host=network.hub.address) as cluster:
        host, other = network.add_host(), network.add_host()
        prefix = [*host.prefix, *with_a_clock_that_can_stop()]
        node = cluster.add_node(store_bytes=64 * MIB, host=host.address, prefix=prefix)
        cluster.connect()
        written = write.remote()
        wait_until(begun.exists, 30, "the task to begin")
        with suspended(node, network, host, 10, clock_stops):
            cluster.add_node(store_bytes=64 * MIB, host=other.address, prefix=other.prefix)
            tenure.get(written, timeout=60)
            assert out.read_text() == "0123456789"
        assert out.read_text() == "0123456789", f"the file has {out.read_text()!r}"


@pytest.mark.parametrize("clock_stops", [True, False], ids=["suspended", "control"])
def test_an_attempt_on_a_machine_that_was_suspended_leaves_a_finished_tasks_file_whole(
    sandboxed, clock_stops
):
    """A lease is timed on a clock that stops while the machine is suspended, so it is still good ten seconds later.
    The late attempt empties the file of a task that has succeeded elsewhere, and is killed before it has filled it."""
    sandboxed(suspend_a_node_under_a_task_that_writes, clock_stops)


LENDS_A_NAME = """
import pathlib, pickle, signal, sys, time, tenure
tenure.init(address=sys.argv[1])
name = pathlib.Path(sys.argv[2])
handle = tenure.put("kept" * 1000)
name.write_bytes(pickle.dumps(handle))
while name.exists():
    time.sleep(0.02)
del handle
signal.pause()
"""


def load_a_name_of_a_driver_that_is_suspended(clock_stops):
    name = scratch() / "name"
    with Network() as network, Cluster("tenure", host=network.hub.address) as cluster:
        host, other = network.add_host(), network.add_host()
        cluster.add_node(store_bytes=64 * MIB, host=other.address, prefix=other.prefix)
        cluster.connect()
        script = [sys.executable, "-c", LENDS_A_NAME, cluster.address, name]
        owner = Machine("owner", [*host.prefix, *with_a_clock_that_can_stop(), *script], scratch() / "owner")
        wait_until(name.exists, 30, "the name")
        time.sleep(2)
        with suspended(owner, network, host, 13, clock_stops):
            handle = pickle.loads(name.read_bytes())
            name.unlink()
        try:
            assert tenure.get(handle, timeout=30) == "kept" * 1000
        except (tenure.exceptions.OwnerLostError, tenure.exceptions.ObjectFreedError) as error:
            assert "did not answer when the handle was unpickled" in str(error)


@pytest.mark.parametrize("clock_stops", [True, False], ids=["suspended", "control"])
def test_a_name_that_was_loaded_while_its_owner_was_suspended_is_readable_or_dead(sandboxed, clock_stops):
    """The owner lets go as it wakes. The load has given up by then, and must have made no live handle."""
    sandboxed(load_a_name_of_a_driver_that_is_suspended, clock_stops)


# Disks that were cloned, shared or restored


@pytest.mark.parametrize("is_clone", [True, False], ids=["clone", "control"])
def test_an_import_rewrites_a_nodes_own_file_that_has_the_inode_of_the_drivers(site, is_clone):
    """Each file of a disk image has the same inode on every clone. Tasks must not read what the image had."""
    disk = site.root / "disk"
    disk.mkdir()

    def booted(first=""):
        """Each tmpfs counts its inodes from the start, so two that are filled alike are as two copies of an image."""
        fill = f"mount -t tmpfs image {disk} && {first} echo 0.01 > {disk}/rate.txt"
        return ["env", "-C", "/", "unshare", "--mount", "sh", "-c", f'{fill} && exec "$@"', "sh"]

    site.cluster.add_node(store_bytes=64 * MIB, prefix=booted("" if is_clone else f"touch {disk}/other &&"))
    site.write(
        "home/job/model.py",
        f"""
        TABLE = "{disk}/rate.txt"
        with open(TABLE, "w") as file:
            file.write("0.05")
        def rate():
            with open(TABLE) as file:
                return float(file.read())
        """,
    )
    script = """
        import model, tenure
        task = tenure.remote(model.rate)
        try: tenure.get(task.remote(), timeout=30)
        except tenure.exceptions.StateError as error: print(*error.variables)
        tenure.local("model.__import__")
        print(model.rate(), tenure.get(task.remote(), timeout=30))
        """
    driver = [*booted(), sys.executable, site.write("home/job/main.py", script)]
    environment = os.environ | {"TENURE_ADDRESS": site.cluster.address}
    job = subprocess.run(driver, env=environment, capture_output=True, text=True, timeout=60)
    assert job.stdout.split() == ["model", "0.05", "0.05"], job.stderr


@pytest.mark.parametrize("is_copied", [True, False], ids=["copied", "control"])
def test_a_cluster_whose_head_has_a_copy_of_a_running_clusters_folder_loses_no_handle(site, is_copied):
    """The second head takes the first cluster's nodes for its own, and its jobs run on them. The first head declares the
    second's nodes dead, so tasks fail for good with `OwnerLostError` for owners that are alive."""
    site.add_nodes(2)
    time.sleep(6)  # The head then gives verdicts on nodes that it has never heard.
    with Cluster("tenure", site.cluster.host) as second:
        second.head.kill()
        if is_copied:
            shutil.copytree(site.cluster.head.folder, second.head.folder, dirs_exist_ok=True)
        second.head.start()
        second.add_node(store_bytes=64 * MIB, resources={"own": 1})
        wait_until(lambda: "joined" in second.nodes[0].log.read_text(), 30, "the second cluster's node")
        driver = site.start(f"""
            tenure.init(address="{second.address}")
            box = run(lambda: [tenure.put("kept")], resources={{"own": 1}})
            def read(box): return time.sleep(0.5) or tenure.get(box[0])
            reads = [tenure.remote(read).options(scheduling_strategy="SPREAD").remote(box) for _ in range(8)]
            report([outcome(lambda: tenure.get(it, timeout=30)) for it in reads])
            """)
        assert driver.read() == ["kept"] * 8, driver.output()


def restore_the_folder_of_a_cluster_of_several_machines(is_restored):
    with Network() as network, Cluster("tenure", host="0.0.0.0") as cluster:
        head, far = cluster.head, network.add_host()
        cluster.address = f"{network.hub.address}:{cluster.port}"
        retired = cluster.add_nodes(2, store_bytes=64 * MIB, host=far.address, prefix=far.prefix)
        cluster.wait_for_nodes()
        network.unplug(far)
        kill_all([head, *retired])
        head.folder.rename(scratch() / "old folder")

        head.start()
        cluster.address = f"127.0.0.1:{cluster.port}"
        node = cluster.add_node(store_bytes=64 * MIB, host="127.0.0.1")
        cluster.connect()
        head.kill()
        if is_restored:
            shutil.copytree(scratch() / "old folder", head.folder, dirs_exist_ok=True)
        head.start()
        time.sleep(10)
        assert node.process.poll() is None, node.log.read_text().splitlines()[-1]
        assert tenure.get(tenure.remote(abs).remote(-1), timeout=30) == 1


@pytest.mark.parametrize("is_restored", [True, False], ids=["restored", "control"])
def test_a_heads_old_folder_does_not_stop_the_nodes_of_a_cluster_on_one_machine(sandboxed, is_restored):
    """The old roster lists nodes on machines that are long gone, so every node on loopback drains and exits."""
    sandboxed(restore_the_folder_of_a_cluster_of_several_machines, is_restored)


@pytest.mark.parametrize("is_elsewhere", [True, False], ids=["container", "control"])
def test_down_in_a_container_that_shares_the_temporary_folder_leaves_the_hosts_cluster_stoppable(
    is_elsewhere,
):
    """`down` takes processes that it cannot see for dead, and removes the live cluster's folders and record. The host's
    `down` then says that no cluster was up, and leaves it running."""
    address = command("up", "--nodes=1", "--store-memory=64MiB").stdout.strip()
    if is_elsewhere:
        subprocess.run(["unshare", "--pid", "--fork", "--mount-proc", program("tenure"), "down"], timeout=60)
    stopped = command("down")
    assert command("status", f"--address={address}").returncode != 0, stopped.stderr


# Other builds


@pytest.mark.parametrize("is_other", [True, False], ids=["other_build", "control"])
def test_a_driver_of_another_build_costs_a_running_job_no_value(site, is_other):
    """A build of 7c78c6a1 has this protocol number and other messages. Its driver is admitted, and has every node
    declared dead twice a second, so another job loses all the handles that its tasks have made."""
    python = os.environ.get("OTHER_BUILD") if is_other else sys.executable
    if python is None:
        pytest.skip("needs OTHER_BUILD, the Python of an environment that has a build of 7c78c6a1")
    site.add_nodes(2)
    driver = site.start("""
        boxes = [run(lambda: [tenure.put("kept")], resources={node: 1}) for node in ("n0", "n1")]
        report("held")
        pause()
        report([outcome(lambda: tenure.get(box[0], timeout=30)) for box in boxes])
        """)
    driver.read()
    script = "import tenure; tenure.get([tenure.remote(abs).remote(n) for n in range(100)], timeout=8)"
    subprocess.run(
        [python, "-c", script], env=os.environ | {"TENURE_ADDRESS": site.cluster.address}, timeout=60
    )
    driver.go_on()
    assert driver.read() == ["kept", "kept"], driver.output()
