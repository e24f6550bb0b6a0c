"""What check/check.py found with failing disks, cut down."""

import pytest


@pytest.mark.xfail(reason="K40", strict=True)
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
