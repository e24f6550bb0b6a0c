"""The second copy of a value that its owner keeps on disk (K40)."""

import signal

import pytest

from support.marks import REPRODUCTION
from support.scenes.stores import add_node, members, usage
from support.trace import eventually

pytestmark = REPRODUCTION

SIZE = 4_000_000

# The store holds four of the values, so at least six go to the disk.
PUTS = f"""
        import glob
        tenure.init(object_store_memory=20_000_000)
        refs = [tenure.put(bytes([n]) * {SIZE}) for n in range(10)]
        report("put")
        pause()
"""


def has_mirrors(site):
    """A mirror leaves its node's memory only once the owner knows of it."""
    in_memory, on_disks, on_drivers_disk = usage(site)
    return in_memory == 0 and on_disks >= on_drivers_disk >= 6 * SIZE


@pytest.mark.parametrize("end", ["kill", "drain"])
def test_a_mirror_is_replaced_when_its_node_leaves_and_is_freed_with_its_value(site, end):
    first = add_node(site, store_mib=64)
    driver = site.start(f"""{PUTS}
        links = (os.path.realpath(link) for link in glob.glob("/proc/self/fd/*"))
        os.truncate(next(link for link in links if link.endswith("tenure.spill")), 0)
        report(outcome(lambda: tenure.get(refs[0], timeout=30) == bytes({SIZE})))
        refs.clear()
        pause()
        """)
    driver.read()
    eventually(lambda: has_mirrors(site), "the mirrors")
    add_node(site, store_mib=64)
    first.process.send_signal(signal.SIGKILL if end == "kill" else signal.SIGTERM)
    eventually(lambda: len(members(site)) == 2, "the node to leave")
    eventually(lambda: has_mirrors(site), "the mirrors")
    driver.go_on()
    assert driver.read() is True
    eventually(lambda: usage(site) == (0, 0, 0), "the stores to empty")
