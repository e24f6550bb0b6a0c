"""The dashboard's key stays off the network, and an account stays with its users."""

import contextlib

from support.firms import Firm
from support.looking import ask, fetch


def test_the_dashboards_key_is_not_used_over_plain_http(cluster):
    key, status = ask(cluster, "dashboard")["key"], None
    with contextlib.suppress(OSError):
        status, _ = fetch(f"http://{cluster.address}/{key}/api/logs")
    assert status != 200


def test_a_driver_cannot_use_an_account_by_giving_another_users_name(cluster, script, trace):
    firm = Firm(cluster, script, trace)
    firm.start()
    assert firm.job("", user="riskbatch", account="production").exit_code() != 0


OPEN_CASES = {
    "test_the_dashboards_key_is_not_used_over_plain_http": "known-42",
    "test_a_driver_cannot_use_an_account_by_giving_another_users_name": "known-43",
}
