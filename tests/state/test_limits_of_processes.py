"""Pins each limit that docs/state.md states. `support.limits` shows the same answers on Ray and loky."""

import pytest

from support import limits


@pytest.mark.parametrize("name", limits.LIMITS)
def test_several_processes_give_another_answer_if(site, name):
    site.add_nodes()
    script = limits.write(name, "tenure", site.root / "home/job", site.root / "report")
    driver = site.start(f"{script}report(seen)")
    limit = limits.LIMITS[name]
    reference = limits.answer_of(name, "one process" if limit.of_a_fork is None else "forks")
    assert driver.read() == limit.answer != reference, driver.output()
    assert limit.of_a_fork in (None, reference)
