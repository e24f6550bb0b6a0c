"""Values that only recipes need leave a driver's small disk room for its own work."""

import pytest

from support.marks import REPRODUCTION

pytestmark = [pytest.mark.privileged, *REPRODUCTION]


@pytest.mark.parametrize("make", ["load.remote", "put"], ids=["kept results", "puts"])
def test_inputs_that_are_dropped_after_their_readers_leave_the_driver_room(site, tmp_path, make):
    site.add_nodes(2)
    (disk := tmp_path / "disk").mkdir()
    driver = site.start(f"""
        import ctypes, tempfile
        CLONE_NEWNS = 0x20000
        assert ctypes.CDLL(None).unshare(CLONE_NEWNS) == 0
        assert os.system("mount --make-rprivate / && mount -t tmpfs -o size=60m none {disk}") == 0
        tenure.local("tempfile.tempdir")
        os.environ["TMPDIR"], tempfile.tempdir = "{disk}", None

        load = tenure.remote(keep=True)(lambda n: bytes([n]) * 2_000_000)
        summarise = tenure.remote(lambda rows: rows[:200_000])
        put = lambda n: tenure.put(bytes([n]) * 2_000_000)

        tenure.init(object_store_memory=20_000_000)
        summaries = []
        for n in range(60):
            rows = {make}(n)
            readers = [summarise.remote(rows) for _ in range(3)]
            tenure.wait(readers, num_returns=3, fetch_local=False)
            summaries += readers
            with tempfile.TemporaryFile() as file:
                file.write(bytes(8_000_000))
        held = [put(n) for n in range(5)]
        report([tenure.get(it)[0] for it in summaries[::3]])
        """)
    assert driver.read() == list(range(60))
