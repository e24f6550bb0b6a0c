"""One node's disk hangs for good under a result that has a recipe. Two other nodes are sound and idle."""

import shutil
import subprocess

import pytest

from support import MIB
from support.marks import REPRODUCTION

pytestmark = [*REPRODUCTION, pytest.mark.skipif(not shutil.which("gcc"), reason="needs gcc")]

# Once the file `hang` exists, no read of the spill file returns. With `WAKES`, the reader wakes ten times a second,
# as in tests/store/test_disk_faults.py. Without it, the reader never runs again, as when it waits in the kernel.
HUNG_READS = """
    #define _GNU_SOURCE
    #include <dlfcn.h>
    #include <fcntl.h>
    #include <unistd.h>

    ssize_t pread64(int fd, void *data, size_t size, off64_t at) {
        if (size > 65536 && access(FOLDER "/hang", F_OK) == 0) {
            close(creat(FOLDER "/struck", 0600));
            for (;;) WAKES ? usleep(100000) : pause();
        }
        return ((__typeof__(pread64) *)dlsym(RTLD_NEXT, "pread64"))(fd, data, size, at);
    }
    """

PATIENCE_S = 75


def read_spilled_result(site, reader, disk):
    """The outcome of the expression `reader`, once `spilled` is only on the first node's disk."""
    library, source = site.root / "hang.so", site.write("hang.c", HUNG_READS)
    settings = [f'-DFOLDER="{site.root}"', f"-DWAKES={int(disk == 'wakes')}"]
    subprocess.run(["gcc", "-shared", "-fPIC", *settings, source, "-o", library], check=True)
    site.cluster.add_node(cpus=2, store_bytes=20 * MIB, prefix=["env", f"LD_PRELOAD={library}"])
    site.cluster.wait_for_nodes()
    driver = site.start(f"""
        make = tenure.remote(lambda n: bytes([n]) * 4_000_000)
        first_byte = tenure.remote(lambda data: data[0])
        get = lambda ref: tenure.get(ref, timeout={PATIENCE_S})
        spilled, *others = [tenure.wait([make.remote(n)], fetch_local=False)[0][0] for n in range(7, 27)]
        # The function has a usual time...
        for _ in range(10):
            get(first_byte.remote(b"small"))
        report("spilled")
        pause()
        # ...and each reader has had another source, to compare the first node with.
        for source, sink in ("n1", "n2"), ("n2", "n1"):
            ref = make.options(resources={{source: 1}}).remote(0)
            assert run(len, ref, resources={{sink: 1}}) == len(get(ref))
        if {disk != "control"}:
            open("{site.root}/hang", "w").close()
        report(outcome(lambda: {reader}))
        """)
    assert driver.read() == "spilled"
    site.cluster.add_nodes(2, cpus=2, store_bytes=256 * MIB)
    site.cluster.wait_for_nodes()
    driver.go_on()
    answer = driver.read(PATIENCE_S + 30)
    assert (site.root / "struck").exists() == (disk != "control"), "no read of the disk has hung"
    return answer


@pytest.mark.parametrize("disk", ["wakes", "still", "control"])
def test_task_whose_input_is_on_a_hung_disk_finishes_elsewhere(site, disk):
    """It never finishes.

    `wakes`: its worker stays in the runtime's own read of the input, which has no limit, and does not count as stalled.
    `still`: it is stopped after 25 s and sent to another node. That node's download of the input then breaks every
    11 s and begins again, and the input is never made again.
    """
    assert read_spilled_result(site, "get(first_byte.remote(spilled))", disk) == 7


@pytest.mark.parametrize("disk", ["still", "control"])
def test_result_on_a_hung_disk_is_made_again_for_its_driver(site, disk):
    """The `get` never returns. Its download breaks every 11 s and begins again, and the result is never made again."""
    assert read_spilled_result(site, "get(spilled)[0]", disk) == 7
