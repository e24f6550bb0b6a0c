"""Nothing should fail for the room of second copies that can still move, and a store should not drop them by itself."""

import json
import resource
import shutil
import subprocess
import time

import pytest
from cluster import Cluster, wait_until
from network import Network

from support.marks import REPRODUCTION
from support.scenes.second_copies import PROGRAM, live_members
from support.scenes.sick_disks import build

pytestmark = [pytest.mark.trusts_local_users, *REPRODUCTION]


@pytest.mark.parametrize("owner", ["stalls", "control"])
def test_small_outputs_wait_for_the_room_of_another_jobs_second_copies(site, owner):
    """The first job's results take half of what the nodes can hold, and their second copies take the rest.
    No copy gives way, so the second job waits until the first has dropped half of them."""
    nodes = site.cluster.add_nodes(2, store_bytes=20_000_000)
    site.cluster.wait_for_nodes()
    for node in nodes:
        resource.prlimit(node.process.pid, resource.RLIMIT_FSIZE, (30_000_000,) * 2)
    first = site.start(f"""{PROGRAM}
        from collections import defaultdict
        init(8_000_000, 1_000_000)
        load = tenure.remote(scheduling_strategy="SPREAD")(lambda: defaultdict(int, data=bytes(1_000_000)))
        refs = [tenure.wait([load.remote()], fetch_local=False)[0][0] for _ in range(50)]
        report("loaded")
        pause()
        del refs[25:]
        report("dropped")
        pause()
        """)
    first.read()
    second = site.start("""
        tenure.init()
        report(run(lambda: "warm"))
        pause()
        zeros = tenure.remote(scheduling_strategy="SPREAD")(lambda: bytes(20_000))
        refs = [zeros.remote() for _ in range(1500)]
        tenure.wait(refs, num_returns=len(refs), fetch_local=False, timeout=70)
        report(sum(outcome(lambda: len(tenure.get(ref, timeout=10))) != 20_000 for ref in refs))
        """)
    second.read()
    if owner == "stalls":
        first.pause()
    second.go_on()
    time.sleep(10)
    first.resume()
    first.go_on()
    assert second.read() == 0, second.output()[-400:]


def put_behind_a_slow_link(is_doubted):
    from collections import defaultdict

    import tenure

    with Network() as network, Cluster("tenure", network.hub.address) as cluster:
        hosts = [network.add_host() for _ in range(2)]
        for host in hosts:
            cluster.add_node(host=host.address, prefix=host.prefix)
        cluster.wait_for_nodes()
        tenure.init(address=cluster.address, object_store_memory=100_000_000)
        resource.setrlimit(resource.RLIMIT_FSIZE, (100_000_000,) * 2)
        load = tenure.remote(lambda: (defaultdict if is_doubted else dict)(data=bytes(2_000_000)))
        refs = [tenure.wait([load.remote()], fetch_local=False)[0][0] for _ in range(100)]

        throttle = ["root", "tbf", "rate", "10mbit", "burst", "256k", "latency", "20ms"]
        for host in hosts:
            subprocess.run([*host.prefix, "tc", "qdisc", "add", "dev", "eth0", *throttle], check=True)
        for link in json.loads(subprocess.check_output(["ip", "-j", "link", "show", "type", "veth"])):
            subprocess.run(["tc", "qdisc", "add", "dev", link["ifname"], *throttle], check=True)
        try:
            refs.append(tenure.put(bytes(50_000_000)))
        except tenure.exceptions.ObjectStoreFullError:
            pass
        finally:
            tenure.shutdown()
        assert len(refs) == 101, "the put found no room"


@pytest.mark.parametrize("is_doubted", [True, False], ids=["doubted", "control"])
def test_a_put_waits_for_as_long_as_second_copies_are_leaving(sandboxed, is_doubted):
    sandboxed(put_behind_a_slow_link, is_doubted)


FAILING_READS = """
    #define _GNU_SOURCE
    #include <dlfcn.h>
    #include <errno.h>
    #include <stdio.h>
    #include <string.h>
    #include <unistd.h>

    ssize_t pread64(int fd, void *data, size_t size, off64_t at) {
        char link[64], path[4096] = {0};
        sprintf(link, "/proc/self/fd/%d", fd);
        if (readlink(link, path, sizeof path - 1) > 0 && strstr(path, ".spill") && access(FOLDER "/failing", F_OK) == 0)
            return errno = EIO, -1;
        return ((__typeof__(pread64) *)dlsym(RTLD_NEXT, "pread64"))(fd, data, size, at);
    }
    """


@pytest.mark.skipif(not shutil.which("gcc"), reason="needs gcc")
@pytest.mark.parametrize("outage", ["during_the_verdict", "control_after_it"])
def test_a_second_copy_outlasts_a_passing_error_of_its_disk(site, monkeypatch, outage):
    """Most of the driver's copies are on its disk, which refuses reads for 3 s. Their runner dies."""
    (node,) = site.add_nodes(1)
    with monkeypatch.context() as patch:
        patch.setenv("LD_PRELOAD", str(build(site, FAILING_READS)))
        driver = site.start(f"""{PROGRAM}
        from collections import defaultdict
        tenure.init(object_store_memory=10_000_000)
        load = tenure.remote(lambda: defaultdict(int, data=os.urandom(2_000_000)))
        refs = [tenure.wait([load.remote()], fetch_local=False)[0][0] for _ in range(10)]
        lengths = [run(lambda table: len(table), ref) for ref in refs]
        time.sleep(2)  # A check of a copy is good for 1 s.
        report(lengths)
        pause()
        report(sum(outcome(lambda: len(tenure.get(ref, timeout=20))) != 1 for ref in refs))
        """)
    driver.read()
    site.add_nodes(1)
    if outage == "during_the_verdict":
        site.write("failing")
    node.kill()
    wait_until(lambda: len(live_members(site)) == 2, 60, "the verdict")
    time.sleep(3)
    if outage == "control_after_it":
        site.write("failing")
        time.sleep(3)
    (site.root / "failing").unlink()
    driver.go_on()
    assert driver.read() == 0, driver.output()[-400:]
