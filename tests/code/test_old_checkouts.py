"""A task fails where it would take code from its node's old checkout."""

import pytest


def write_checkouts(site, name: str, drivers: str, nodes: str) -> None:
    for home, text in (("home", drivers), ("node/home", nodes)):
        site.write(f"{home}/job/model.py", "")
        site.write(f"{home}/job/{name}", text)
    site.add_nodes()


@pytest.mark.parametrize(("nodes", "expected"), [(1, "error"), (2, 2)])
def test_a_module_in_a_folder_that_a_task_adds_must_be_the_drivers(site, nodes, expected):
    write_checkouts(site, "vendor/risklib.py", "RATE = 2", f"RATE = {nodes}")
    driver = site.start("""
        def rate(folder): return sys.path.insert(0, folder + "/vendor") or __import__("risklib").RATE
        report(run(rate, os.getcwd()))
        """)
    assert driver.read() == expected, driver.output()
    assert ("another checkout" in driver.output()) == (expected == "error")
