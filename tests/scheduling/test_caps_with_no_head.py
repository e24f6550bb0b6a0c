"""An account stays within its cap while there is no head."""

import time

from support.firms import Firm


def test_a_blocked_task_does_not_go_on_beyond_its_accounts_cap(cluster, script, trace):
    firm = Firm(cluster, script, trace)
    firm.start("[accounts.interns]\nmax_cpus = 1\n", nodes=2)
    first, second = (node.pin for node in cluster.nodes)
    source = f"""
        @tenure.remote(**{first})
        def parent():
            tenure.get(held.options(num_cpus=0).remote("child"))
            hold("parent")

        blocked = parent.remote()
        hold("driver")
        tenure.get(held.options(**{second}).remote("other"))
        """
    firm.job(source, account="interns")
    trace.wait_for("child")
    trace.open("driver")
    trace.wait_for("other")
    cluster.head.kill()
    trace.open("child")
    deadline = time.monotonic() + 30
    while not trace.count("parent") and time.monotonic() < deadline:
        time.sleep(0.05)
    assert trace.count("parent") == 0


OPEN_CASES = {"test_a_blocked_task_does_not_go_on_beyond_its_accounts_cap": "known-66"}
