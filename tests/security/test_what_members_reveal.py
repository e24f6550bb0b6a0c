"""The secret and the dashboard's key stay private, and an account stays with its users."""

import contextlib
import gzip
import os

import tenure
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


def test_a_compressed_copy_of_the_secret_does_not_travel_in_a_folder(tmp_path):
    (folder := tmp_path / "project").mkdir()
    (folder / "token.gz").write_bytes(gzip.compress(os.environ["TENURE_TOKEN"].encode() * 10))
    try:
        tenure.init(num_cpus=1, runtime_env={"working_dir": folder})
    except ValueError as refusal:
        if "has the cluster's secret" in str(refusal):
            return
        raise
    assert "token.gz" not in tenure.get(tenure.remote(lambda: os.listdir()).remote())


OPEN_CASES = {
    "test_a_compressed_copy_of_the_secret_does_not_travel_in_a_folder": "secret-1",
    "test_the_dashboards_key_is_not_used_over_plain_http": "known-42",
    "test_a_driver_cannot_use_an_account_by_giving_another_users_name": "known-43",
}
