"""Clusters that run on each supported Python."""

import shutil
import subprocess
import sys
from pathlib import Path

import cloudpickle
import pytest
import tblib

import tenure
from support.pythons import find_python
from support.sites import running_site


def environment_of(version, folder):
    """The interpreter of a new environment of that version, with this build of tenure."""
    python = find_python(version) or pytest.skip(f"It needs Python {version}.")
    subprocess.run([python, "-m", "venv", "--without-pip", folder], check=True, timeout=60)
    for package in (tenure, cloudpickle, tblib):
        copy = folder / f"lib/python{version}/site-packages" / package.__name__
        shutil.copytree(Path(package.__file__).parent, copy)
    # Otherwise each process would compile the package again, where PYTHONDONTWRITEBYTECODE is set.
    importing = [folder / "bin/python", "-E", "-P", "-c", "import tenure._worker.fork_server"]
    subprocess.run(importing, check=True, timeout=60)
    command = folder / "bin/tenure"
    command.write_text(f'#!/bin/sh\nexec "{folder}/bin/python" -P -m tenure "$@"\n')
    command.chmod(0o755)
    return folder / "bin/python"


@pytest.fixture
def site(version, tmp_path, monkeypatch):
    """Its programs run on that version."""
    monkeypatch.setattr(sys, "executable", str(environment_of(version, tmp_path / "venv")))
    with running_site(tmp_path / "site") as site:
        yield site


def result_of(site, script, cpus=2, **modules):
    """The script's first report."""
    for name, source in modules.items():
        site.write(f"home/job/{name}.py", source)
    site.add_nodes(cpus=cpus)
    return site.start(script).read()
