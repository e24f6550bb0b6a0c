"""What check/check.py found with failing disks, cut down."""

import subprocess

import pytest

from support.marks import REPRODUCTION
from support.scenes.stores import UNSHARE, add_node

pytestmark = REPRODUCTION


def test_a_put_outlasts_damage_to_its_owners_disk(site):
    """Two nodes have sound disks and room for a copy. The first value is the first to go to the driver's disk."""
    site.add_nodes(2)
    driver = site.start("""
        import glob
        tenure.init(object_store_memory=20_000_000)
        refs = [tenure.put(bytes([n]) * 4_000_000) for n in range(10)]
        links = (os.path.realpath(link) for link in glob.glob("/proc/self/fd/*"))
        os.truncate(next(link for link in links if link.endswith("tenure.spill")), 0)
        report(outcome(lambda: tenure.get(refs[0], timeout=30) == bytes(4_000_000)))
        """)
    assert driver.read() is True


def test_a_put_waits_for_a_disk_that_is_read_only_for_some_seconds(site):
    """The spill file's descriptors are swapped for read-only ones, and back after 6 s. The disk has room."""
    site.add_nodes()
    driver = site.start("""
        import glob, threading
        tenure.init(object_store_memory=20_000_000)
        refs = [tenure.put(bytes([n]) * 4_000_000) for n in range(10)]
        links = [link for link in glob.glob("/proc/self/fd/*") if os.path.realpath(link).endswith("tenure.spill")]
        for link in links:
            number = int(os.path.basename(link))
            threading.Timer(6, os.dup2, [os.dup(number), number]).start()
            os.dup2(os.open(link, os.O_RDONLY), number)
        try:
            report(len([tenure.put(bytes([n]) * 4_000_000) for n in range(10)]))
        except tenure.exceptions.ObjectStoreFullError as error:
            report(str(error))
        """)
    assert driver.read() == 10


@pytest.mark.parametrize("size", [4_000_000, 40_000])
def test_outputs_wait_for_a_disk_that_other_files_fill(site, size):
    """The only node's disk is full for 25 s. A small output is stored without waiting for room, so its task runs again."""
    add_node(site, store_mib=16, disk_mib=64)
    filler = site.cluster.folder / "n0" / "filler"
    driver = site.start(f"""
        import subprocess
        def fill():
            subprocess.run("cat /dev/zero > {filler}", shell=True)
            subprocess.Popen("sleep 25; rm {filler}", shell=True)
        run(fill)
        make = tenure.remote(max_retries=0)(lambda n: bytes({size}))
        refs = []
        for _ in range(6):
            refs += [make.remote(n) for n in range(4_000_000 // {size})]
            tenure.wait(refs, num_returns=len(refs), fetch_local=False)
        report(outcome(lambda: sum(map(len, tenure.get(refs, timeout=30)))))
        """)
    assert driver.read(90) == 24_000_000, driver.output()[-500:]
    assert "its disk refuses writes" in driver.output()


@pytest.mark.parametrize(
    "reader", ["tenure.get(refs[0], timeout=30)", "run(bytes, refs[0], resources={'n1': 1})"]
)
def test_a_damaged_put_is_repaired_from_another_nodes_cached_copy(site, reader):
    """That node then dies, so the last read needs the repaired copy."""
    first, _ = add_node(site, store_mib=64), add_node(site, store_mib=64)
    driver = site.start(f"""
        import glob
        tenure.init(object_store_memory=20_000_000)
        refs = [tenure.put(bytes([n + 1]) * 4_000_000) for n in range(10)]
        run(len, refs[0], resources={{"n0": 1}})
        links = (os.path.realpath(link) for link in glob.glob("/proc/self/fd/*"))
        os.truncate(next(link for link in links if link.endswith("tenure.spill")), 0)
        report(outcome(lambda: {reader} == bytes([1]) * 4_000_000))
        report(outcome(lambda: tenure.get(refs[0], timeout=30) == bytes([1]) * 4_000_000))
        pause()
        report(outcome(lambda: tenure.get(refs[0], timeout=30) == bytes([1]) * 4_000_000))
        """)
    assert [driver.read(), driver.read()] == [True, True]
    first.kill()
    driver.go_on()
    assert driver.read() is True


@pytest.mark.parametrize("store", ["put(bytes(5_000_000))", "bytes(5_000_000)"])
def test_a_task_with_a_time_limit_does_not_spend_it_on_a_disk_that_other_files_fill(site, store):
    """The full node is the only idle one at first."""
    add_node(site, store_mib=16, disk_mib=64), add_node(site, store_mib=64)
    driver = site.start(f"""
        from tenure import put
        run(os.system, "cat /dev/zero > {site.cluster.folder}/n0/filler", resources={{"n0": 1}})
        held = [tenure.remote(resources={{"n0": 1}})(lambda: bytes(5_000_000)).remote() for _ in range(3)]
        tenure.wait(held, num_returns=3, fetch_local=False)
        busy = tenure.remote(resources={{"n1": 1}})(lambda: time.sleep(4)).remote()
        time.sleep(1)
        task = tenure.remote(max_retries=0, timeout=15)(lambda: {store})
        report(outcome(lambda: bool(tenure.get(task.remote(), timeout=60))))
        """)
    assert driver.read() is True, driver.output()[-500:]


def start_on_small_disk(site, script):
    """Starts a driver whose `disk` has 200 MiB, of which other files take 110. Four values of 4 MiB fill its store."""
    disk = site.write("disk/empty").parent
    mount = f"mount -t tmpfs -o size=200m disk {disk} && head -c 110M /dev/zero > {disk}/old"
    site.add_nodes()
    prelude = f"""
        import resource, threading
        if "HAS_DISK" not in os.environ:
            os.environ["HAS_DISK"] = os.environ["TMPDIR"] = "{disk}"
            os.execvp("unshare", [*{UNSHARE}, "sh", "-c", '{mount} && exec "$@"', "sh", sys.executable, *sys.argv])
        disk = "{disk}"
        tenure.init(object_store_memory=20_000_000)
        refs = [tenure.put(bytes([n]) * (4 << 20)) for n in range(4)]
        """
    return site.start(prelude + script)


def test_a_put_that_waits_for_its_disk_says_so_and_lets_values_that_fit_go_first(site):
    """Each of the small values used to wait for 3 s."""
    script = """
        os.system(f"cat /dev/zero > {disk}/filler")
        large = threading.Thread(target=lambda: refs.append(tenure.put(bytes(8 << 20))))
        large.start()
        report("began")
        pause()
        began = time.monotonic()
        refs += [tenure.put(bytes([n]) * 200_000) for n in range(10)]
        report(time.monotonic() - began)
        os.remove(f"{disk}/filler")
        large.join()
        report(len(refs))
        """
    driver = start_on_small_disk(site, script)
    driver.read()
    assert site.watch(lambda: "its disk refuses writes" in driver.output(), 30)
    driver.go_on()
    assert driver.read() < 15
    assert driver.read() == 15
    assert driver.output().count("its disk refuses writes") == 1


def test_a_spill_file_that_has_reached_its_size_limit_is_not_waited_for(site):
    script = """
        resource.setrlimit(resource.RLIMIT_FSIZE, (20 << 20, 20 << 20))
        outcome(lambda: [tenure.put(bytes([n]) * (4 << 20)) for n in range(10)])
        report("ended")
        """
    driver = start_on_small_disk(site, script)
    driver.read(30)
    assert "both full of held results" in driver.output()


@pytest.mark.parametrize("folder", ["", "overlay"], ids=["plain", "overlay"])
def test_a_put_outlasts_a_device_that_fails_writes_behind_the_page_cache(site, folder):
    """The driver's disk is a thin volume, whose pool is full for 4 s. Its pages then leave the cache.
    A container's `/tmp` is usually an overlay."""
    pool, disk = site.write("pool/empty").parent, site.write("disk/empty").parent
    mount = (
        f"mount -t tmpfs -o size=100m pool {pool} && truncate -s 200M {pool}/volume"
        f" && mkfs.ext4 -q -O ^has_journal -E lazy_itable_init=0 {pool}/volume"
        f" && mount -o loop,errors=continue {pool}/volume {disk}"
    )
    if folder:
        mount += (
            f" && (cd {disk} && mkdir lower upper work overlay"
            " && mount -t overlay -o lowerdir=lower,upperdir=upper,workdir=work overlay overlay)"
        )
    if subprocess.run([*UNSHARE, "sh", "-c", mount], capture_output=True).returncode:
        pytest.skip("it needs a loop device, mkfs.ext4 and the right to mount")
    site.add_nodes()
    driver = site.start(f"""
        import glob, threading
        if "HAS_DISK" not in os.environ:
            os.environ["HAS_DISK"] = os.environ["TMPDIR"] = "{disk / folder}"
            os.execvp("unshare", [*{UNSHARE}, "sh", "-c", '{mount} && exec "$@"', "sh", sys.executable, *sys.argv])
        tenure.init(object_store_memory=20_000_000)
        os.system("sync -f {disk}; cat /dev/zero > {pool}/filler")
        mended = threading.Timer(4, os.remove, ["{pool}/filler"])
        mended.start()
        values = [bytes([n + 1]) * 4_000_000 for n in range(10)]
        refs = [tenure.put(value) for value in values]
        os.system("sync -f {disk}")
        mended.join()
        links = (os.path.realpath(link) for link in glob.glob("/proc/self/fd/*"))
        with open(next(link for link in links if link.endswith("tenure.spill"))) as spill:
            os.posix_fadvise(spill.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        report(outcome(lambda: tenure.get(refs, timeout=30) == values))
        """)
    assert driver.read() is True


@pytest.mark.parametrize("error", ["ENOSYS", "EINVAL", "EOPNOTSUPP"])
def test_a_sandbox_that_lacks_sync_file_range_is_not_a_failing_disk(site, monkeypatch, error):
    stub = f"#include <errno.h>\nint sync_file_range() {{ errno = {error}; return -1; }}"
    library = site.root / "lacking.so"
    subprocess.run(["gcc", "-shared", "-fPIC", site.write("lacking.c", stub), "-o", library], check=True)
    site.add_nodes()
    monkeypatch.setenv("LD_PRELOAD", str(library))
    driver = site.start("""
        tenure.init(object_store_memory=20_000_000)
        values = [bytes([n]) * 4_000_000 for n in range(10)]
        report(tenure.get([tenure.put(value) for value in values]) == values)
        """)
    assert driver.read(30) is True
