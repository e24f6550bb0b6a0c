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


@pytest.mark.xfail(reason="K41", strict=True)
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
