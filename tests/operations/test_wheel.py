"""The wheel is small, and works alone in a new environment on each Python that it claims."""

import importlib.metadata
import json
import os
import shutil
import subprocess
import sys
from pathlib import Path
from urllib.parse import unquote, urlparse

import pytest

from support import privileges
from support.processes import Program

LOCK = Path(__file__).parents[2] / "requirements-dev.txt"
# Tests get a home of their own, but pip's settings and pyenv are in the user's.
USERS_ENVIRONMENT = dict(os.environ)
PYENV = Path(os.environ.get("PYENV_ROOT") or Path.home() / ".pyenv")

JOB = """
import importlib.util, desk, tenure
assert importlib.util.find_spec("numpy") is None
print(tenure.get(tenure.remote(desk.name).remote()), tenure.Executor().submit(lambda: 7).result())
"""


@pytest.fixture
def wheel() -> Path:
    origin = json.loads(importlib.metadata.distribution("tenure").read_text("direct_url.json") or "{}")
    path = Path(unquote(urlparse(origin.get("url", "")).path))
    privileges.require(path.suffix == ".whl" and path.exists(), "the wheel that `make install` builds")
    return path


def interpreter(version: str) -> Path:
    candidates = [shutil.which(f"python{version}"), *PYENV.glob(f"versions/{version}.*/bin/python")]
    working = [
        path
        for path in filter(None, candidates)
        if subprocess.run([path, "-c", "import ensurepip"], capture_output=True).returncode == 0
    ]
    privileges.require(working, f"Python {version}, on PATH or in pyenv")
    return Path(working[0])


def test_the_wheel_is_under_15_mb(wheel):
    assert wheel.stat().st_size < 15_000_000


@pytest.mark.parametrize("version", ["3.11", "3.12", "3.13"])
def test_a_clean_install_runs_a_job_on_a_cluster(wheel, version, project, tmp_path):
    programs = tmp_path / "venv/bin"
    subprocess.run([interpreter(version), "-m", "venv", "--without-pip", programs.parent], check=True)
    pip = [sys.executable, "-m", "pip", "--quiet", "--python", programs / "python"]
    subprocess.run([*pip, "install", "--constraint", LOCK, wheel], env=USERS_ENVIRONMENT, check=True)
    project.write({"desk.py": "def name(): return 'rates'", "job.py": JOB})

    def run(*command, **environment: str) -> str:
        return Program(list(command), tmp_path / "log", PYTHONPATH="", **environment).succeed()

    address = run(programs / "tenure", "up", "--nodes=2", "--cpus=1").strip()
    assert run(programs / "python", project.folder / "job.py", TENURE_ADDRESS=address) == "rates 7\n"
    run(programs / "tenure", "down")


def test_a_first_result_loads_nothing_that_is_slow_to_import(script):
    script("""
        import sys, tenure
        slow = {"asyncio", "concurrent.futures", "dask", "hashlib", "joblib", "numpy", "tblib", "zipfile"}
        assert tenure.get(tenure.remote(lambda: 7).remote()) == 7
        assert not slow & sys.modules.keys(), slow & sys.modules.keys()
    """).succeed()
