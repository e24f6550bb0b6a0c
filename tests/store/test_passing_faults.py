"""Disk errors that pass, and cost doubted results their copies. And a time limit whose clock hardly runs."""

import pytest

from support import MIB
from support.marks import REPRODUCTION
from support.scenes.passing_faults import needs_gcc, replace, start

pytestmark = REPRODUCTION


@needs_gcc
@pytest.mark.parametrize("case", ["doubted", "control_puts", "control_only_the_drivers_disk"])
def test_a_read_error_that_passes_loses_no_result_on_a_disk_that_a_node_and_its_driver_share(
    site, monkeypatch, case
):
    script = f"""
        refs = put(16) if {case == "control_puts"} else [make() for _ in range(16)]
        report(checksums(refs))
        during_fault("reads", lambda: [outcome(lambda: len(tenure.get(ref, timeout=30))) for ref in refs])
        report(checksums(refs))
        """
    _, driver = start(site, monkeypatch, script, is_disk_shared=case != "control_only_the_drivers_disk")
    before, after = driver.read(), driver.read()
    assert after == before, driver.output()[-400:]


@needs_gcc
@pytest.mark.parametrize("fault", ["writes", "control"])
@pytest.mark.parametrize("doubted", ["held", "dropped_input"])
def test_a_result_that_is_made_after_a_write_error_has_passed_outlives_its_node(
    site, monkeypatch, doubted, fault
):
    """The driver's disk is sound again, and nearly empty, before the first task is submitted."""
    script = f"""
        kept = put(8) + during_fault("{fault}", lambda: put(1))
        kept += put(8)  # These show that the disk takes writes again.
        # It is larger than the room that a spill leaves in memory.
        refs = [tenure.remote(lambda data: data * 3).remote(noise.remote())]
        if {doubted == "dropped_input"}:
            refs = [reverse.remote(ref) for ref in refs]
        report(checksums(refs))
        pause()
        report(checksums(refs))
        """
    node, driver = start(site, monkeypatch, script)
    before = driver.read()
    replace(site, node)
    driver.go_on()
    assert driver.read() == before, driver.output()[-400:]


@needs_gcc
@pytest.mark.parametrize("fault", ["writes", "control"])
def test_a_put_waits_for_a_write_error_to_pass_and_takes_no_results_second_copy(site, monkeypatch, fault):
    script = f"""
        refs = [make() for _ in range(7)]
        before = checksums(refs)
        kept = during_fault("{fault}", lambda: put(5))
        report(before)
        pause()
        report(checksums(refs))
        """
    node, driver = start(site, monkeypatch, script)
    before = driver.read()
    replace(site, node)
    driver.go_on()
    assert driver.read() == before, driver.output()[-400:]


@pytest.mark.parametrize("case", ["reads", "control"])
def test_a_time_limit_ends_an_endless_loop_over_finished_results(site, case):
    """The parts do not all fit in the node's store, so each round fetches them again."""
    site.cluster.add_node(store_bytes=64 * MIB)
    site.cluster.wait_for_nodes()
    driver = site.start(f"""
        import numpy as np

        @tenure.remote(timeout=1, max_retries=0)
        def never_converges(parts):
            while True:
                for part in parts:
                    tenure.get(part)[0]
                    if {case == "control"}:
                        time.sleep(0.5)

        parts = [tenure.put(np.ones(2_500_000)) for _ in range(8)]
        tenure.get(tenure.remote(np.ones).remote(1))  # The worker has started.
        try:
            tenure.get(never_converges.remote(parts), timeout=15)
        except tenure.exceptions.TenureError as error:
            report(type(error).__name__)
        """)
    assert driver.read() == "TaskTimeoutError"
