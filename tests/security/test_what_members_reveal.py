"""The secret and the dashboard's key stay private, and an account stays with its users."""

import gzip
import os
import subprocess
import sys

import pytest
from cluster import Machine, program
from harness.sandbox import scratch
from network import Network

import tenure
from support.trace import eventually

ON_ANOTHER_MACHINE = """
import json, os, subprocess, sys, urllib.request as web
import tenure

def status(url):
    try:
        return web.build_opener(web.ProxyHandler({})).open(url + "api/logs").status
    except web.HTTPError as error:
        return error.code

told = json.loads(subprocess.check_output([sys.argv[1], "dashboard", "--json"]))
assert status(f"http://{os.environ['TENURE_ADDRESS']}/{told['key']}/") == 403
tenure.init()
with subprocess.Popen([sys.argv[1], "dashboard"], stdout=subprocess.PIPE, text=True) as command:
    try:
        for url in command.stdout.readline().strip(), tenure.dashboard_url(), *told["urls"]:
            assert url.startswith("http://127.0.0.1:") and status(url) == 200, url
    finally:
        command.kill()
"""


def look_from_another_machine():
    head, desk = (network := Network()).add_host(), network.add_host()
    os.environ["TENURE_ADDRESS"] = f"{head.address}:7411"
    argv = [*head.prefix, program("tenure"), "head", f"--host={head.address}", f"--dir={scratch()}/state"]
    machine = Machine("head", argv, scratch() / "head")
    try:
        eventually(lambda: "listening" in machine.log.read_text(), "the head")
        subprocess.run(
            [*desk.prefix, sys.executable, "-c", ON_ANOTHER_MACHINE, program("tenure")], check=True
        )
    finally:
        machine.kill()


@pytest.mark.privileged
def test_the_dashboard_does_not_cross_a_network_in_the_clear(sandboxed):
    sandboxed(look_from_another_machine)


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
}
