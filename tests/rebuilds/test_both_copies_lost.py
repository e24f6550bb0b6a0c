"""What a reader is told when a kept result has lost both its copies, and its rebuild differs."""

import pytest

from support.marks import REPRODUCTION

pytestmark = REPRODUCTION


def test_the_error_does_not_advise_keeping_a_result_that_was_kept(site):
    nodes = site.add_nodes(2)
    driver = site.start("""
        import resource, signal
        signal.signal(signal.SIGXFSZ, signal.SIG_IGN)
        tenure.init(object_store_memory=20_000_000)
        resource.setrlimit(resource.RLIMIT_FSIZE, (20_000_000,) * 2)

        # The owner has no room for this value, so both its copies are on the nodes.
        ref = tenure.remote(keep=True)(lambda: os.urandom(30_000_000)).remote()
        report(run(lambda value: len(value), ref))
        pause()
        # The error is held back for 30 s after the loss, in case a copy turns up.
        report(run(lambda value: len(value), ref, timeout=35))
        """)
    assert driver.read() == 30_000_000
    for node in nodes:
        node.kill()
    site.add_nodes(1)
    driver.go_on()
    if driver.read() != "error" or "was run again" not in driver.output():
        pytest.fail(driver.output())
    advises_keeping = "give it keep=True" in driver.output()
    assert not advises_keeping
    assert "every copy of this one" in driver.output()
