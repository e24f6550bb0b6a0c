"""More ways for a passing disk error to cost a doubted result a copy."""

from support import MIB
from support.marks import REPRODUCTION
from support.scenes.passing_faults import needs_gcc, replace, start

pytestmark = REPRODUCTION


@needs_gcc
def test_a_result_that_is_made_during_a_write_error_is_not_ready_without_its_second_copy(site, monkeypatch):
    script = """
        kept = put(8)
        open(ROOT + "/writes", "w").close()
        refs = [tenure.remote(lambda data: data * 3).remote(noise.remote())]
        report(during_fault("writes", lambda: checksums(refs)))
        pause()
        report(checksums(refs))
        """
    node, driver = start(site, monkeypatch, script)
    before = driver.read()
    node.kill()
    site.cluster.add_node(store_bytes=16 * MIB)
    driver.go_on()
    assert driver.read() == before, driver.output()[-400:]


@needs_gcc
def test_a_put_during_a_write_error_does_not_evict_the_dropped_inputs_of_plain_results(site, monkeypatch):
    script = """
        inputs = [make() for _ in range(7)]
        refs = [reverse.remote(ref) for ref in inputs]
        before = checksums(refs)
        del inputs
        kept = during_fault("writes", lambda: put(5))
        report(before)
        pause()
        report(checksums(refs))
        """
    node, driver = start(site, monkeypatch, script)
    before = driver.read()
    replace(site, node)
    driver.go_on()
    assert driver.read() == before, driver.output()[-400:]
