"""The token file and the systemd unit, as operators really use them."""

import json
import os
import re
import subprocess
from pathlib import Path

import pytest
from cluster import Machine, program
from harness.sandbox import scratch

import tenure
from support.processes import command
from support.trace import eventually

# The operator's files


def status_with_a_token_file(cluster, tmp_path, encoding):
    (folder := tmp_path / "home/.config/tenure").mkdir(parents=True)
    (folder / "token").touch(0o600)
    (folder / "token").write_text(os.environ["TENURE_TOKEN"] + "\r\n", encoding)
    return command("status", f"--address={cluster.address}", TENURE_TOKEN="")


def test_a_token_file_with_a_byte_order_mark_works_or_is_named(cluster, tmp_path):
    status = status_with_a_token_file(cluster, tmp_path, "utf-8-sig")
    assert status.returncode == 0 or re.search("BOM|byte.order", status.stderr), status.stderr


def test_control_a_token_file_with_a_windows_line_end_works(cluster, tmp_path):
    assert status_with_a_token_file(cluster, tmp_path, "utf-8").returncode == 0


def record_a_job(is_under_the_unit):
    """With `ProtectSystem=strict`, systemd mounts every folder read-only that the unit does not name."""
    unit = (Path(__file__).parents[2] / "deploy/tenure-head.service").read_text()
    (history := scratch() / "shared").mkdir()
    if is_under_the_unit and "ProtectSystem=strict" in unit and "ReadWritePaths=" not in unit:
        subprocess.run(["mount", "--bind", "--read-only", history, history], check=True)
    head = Machine("head", [program("tenure"), "head", f"--history={history}"], scratch() / "head")
    tenure.init("127.0.0.1:7411", name="nightly")
    tenure.shutdown()
    head.process.terminate()
    head.process.wait()
    head.start()
    eventually(lambda: head.log.read_text().count("is listening") == 2, "the head to restart")
    past = command("jobs", "--past", "--json", "--address=127.0.0.1:7411")
    assert "nightly" in json.dumps(json.loads(past.stdout)), head.log.read_text()


@pytest.mark.privileged
def test_a_head_under_its_systemd_unit_can_write_a_history_folder(sandboxed):
    sandboxed(record_a_job, True)


@pytest.mark.privileged
def test_control_a_head_outside_its_systemd_unit_can_write_a_history_folder(sandboxed):
    sandboxed(record_a_job, False)


def test_a_driver_starts_in_a_pod_beside_a_service_called_tenure():
    os.environ["TENURE_PORT"] = "tcp://10.96.0.7:7411"
    tenure.init(num_cpus=1)
    assert tenure.get(tenure.remote(int).remote()) == 0
