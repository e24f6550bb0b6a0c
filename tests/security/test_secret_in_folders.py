"""The cluster's secret travels in no folder, and cannot be a weak one."""

import os
import shutil

import pytest

import tenure
from support.processes import command


@pytest.fixture
def project(private_machine, tmp_path):
    (folder := tmp_path / "project").mkdir()
    (folder / "risk.py").touch()
    return folder


def test_a_working_dir_leaves_out_token_files(project):
    (project / ".config/tenure").mkdir(parents=True)
    (project / ".config/tenure/token").write_text("that of another cluster")
    (project / "copy").write_text(os.environ["TENURE_TOKEN"] + "\n")
    tenure.init(num_cpus=1, runtime_env={"working_dir": project})
    listed = tenure.remote(lambda: [name for _, _, names in os.walk(".") for name in names]).remote()
    assert tenure.get(listed) == ["risk.py"]


@pytest.mark.parametrize("way", ["working_dir", "zip", "py_modules"])
def test_a_folder_with_the_secret_among_other_settings_is_refused(project, way):
    (project / ".env").write_text(f"DATABASE=risk\nTENURE_TOKEN={os.environ['TENURE_TOKEN']}\n")
    folder = shutil.make_archive(project, "zip", project) if way == "zip" else project
    fields = {"py_modules": [folder]} if way == "py_modules" else {"working_dir": folder}
    with pytest.raises(ValueError, match=r"\.env has the cluster's secret"):
        tenure.init(num_cpus=1, runtime_env=fields)


def test_such_a_folder_is_not_submitted(project, cluster):
    (project / ".env").write_text(f"TENURE_TOKEN={os.environ['TENURE_TOKEN']}\n")
    refused = command("submit", f"--address={cluster.address}", str(project / "risk.py"))
    assert refused.returncode == 1 and ".env has the cluster's secret" in refused.stderr


def test_a_head_refuses_a_weak_secret(private_machine):
    refused = command("head", "--port=0", TENURE_TOKEN="password")
    assert refused.returncode == 1 and "secret is weak" in refused.stderr
