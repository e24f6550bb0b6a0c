"""Mirrors take only a share of their node's disk, and give that back as other files need it."""

from support.marks import REPRODUCTION
from support.scenes.stores import add_node, members
from support.trace import eventually

pytestmark = REPRODUCTION


def test_mirrors_give_way_to_a_tasks_files_and_return_when_those_have_gone(site):
    """The node's disk has 100 MiB, of which six mirrors are a quarter. The file ends at 85 MB, which would not fit beside them."""
    node = add_node(site, store_mib=20, disk_mib=100)
    driver = site.start(f"""
        def append(size):
            with open("{node.folder}/table", "ab") as file:
                return file.write(bytes(size))

        tenure.init(object_store_memory=20_000_000)
        held = [tenure.put(bytes([n]) * 4_000_000) for n in range(12)]
        for size in [70_000_000, 15_000_000]:
            pause()
            os.unlink(sys.argv[1] + "/go")
            report(run(append, size))
        run(os.unlink, "{node.folder}/table")
        report([tenure.get(ref)[0] for ref in held])
        pause()
        """)

    def mirrors():
        return round(sum(it["disk_bytes"] for it in members(site) if it["cpus"]) / 4_000_000)

    eventually(lambda: mirrors() == 6, "the mirrors")
    for size, most in [(70_000_000, 6), (15_000_000, 4)]:
        eventually(lambda most=most: mirrors() <= most, "room for the file")
        driver.go_on()
        assert driver.read() == size, driver.output()[-400:]
    assert driver.read() == list(range(12))
    eventually(lambda: mirrors() == 6, "the mirrors' return")
