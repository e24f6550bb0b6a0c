"""Results that must outlive the node that made them."""


def replace(site, node):
    node.kill()
    site.add_nodes(1)


def assert_outlives(driver, fault):
    """The script reports what it reads, pauses, and reports it again."""
    before = driver.read()
    assert "error" not in before and "timeout" not in before, driver.output()
    fault()
    driver.go_on()
    assert driver.read() == before, driver.output()[-500:]
