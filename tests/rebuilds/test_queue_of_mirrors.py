"""A value that is too large for a mirror must not keep other values from getting theirs (K40)."""

import contextlib

import pytest

from support.marks import REPRODUCTION
from support.scenes.stores import add_node, usage
from support.trace import eventually

pytestmark = REPRODUCTION

SIZE = 1_000_000


@pytest.mark.parametrize("first", [SIZE, 40 * SIZE], ids=["control", "after_a_large_value"])
def test_small_puts_outlast_damage_to_their_owners_disk(site, first):
    """Mirrors may take 34 MiB of the node's disk. The small values that are spilled fit in that."""
    add_node(site, store_mib=64, disk_mib=136)
    driver = site.start(f"""
        import glob
        tenure.init(object_store_memory=48_000_000)
        first = tenure.put(bytes({first}))
        refs = [tenure.put(bytes([n]) * {SIZE}) for n in range(60)]
        report("put")
        pause()
        links = (os.path.realpath(link) for link in glob.glob("/proc/self/fd/*"))
        os.truncate(next(link for link in links if link.endswith("tenure.spill")), 0)
        report([outcome(lambda: tenure.get(ref, timeout=30)[0]) for ref in refs[:10]])
        """)
    assert driver.read() == "put", driver.output()[-400:]

    def has_mirrors():
        _, on_node, on_driver = usage(site)
        return on_node > 15 * SIZE and round((on_driver - on_node) / SIZE) in (0, first // SIZE)

    with contextlib.suppress(AssertionError):
        eventually(has_mirrors, "the mirrors", within_s=30)
    driver.go_on()
    assert driver.read() == list(range(10))
