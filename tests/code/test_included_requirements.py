"""A job's packages hide the node's, and their hashes are enforced."""

import hashlib
import json
import os
import zipfile

import pytest

# A job has the packages that it asks for


def wheel_of_curves(folder, version, source="", module="__init__"):
    folder.mkdir(exist_ok=True)
    info = f"curves-{version}.dist-info"
    files = {
        f"curves/{module}.py": f"__version__ = {version!r}\n{source}",
        f"{info}/METADATA": f"Metadata-Version: 2.1\nName: curves\nVersion: {version}\n",
        f"{info}/WHEEL": "Wheel-Version: 1.0\nRoot-Is-Purelib: true\nTag: py3-none-any\n",
    }
    with zipfile.ZipFile(path := folder / f"curves-{version}-py3-none-any.whl", "w") as archive:
        for name, text in files.items():
            archive.writestr(name, text)
        archive.writestr(f"{info}/RECORD", "".join(f"{it},,\n" for it in [*files, f"{info}/RECORD"]))
    return path


@pytest.fixture
def offline():
    for name in [it for it in os.environ if it.startswith("UV_")]:
        del os.environ[name]
    os.environ.update(UV_NO_CONFIG="1", UV_NO_CACHE="1", UV_OFFLINE="1")


@pytest.fixture
def versions(cluster, script, tmp_path, offline):
    """What a task and its subprocess import, in a job that asks for 2.0. The folder `libs` has 1.0, as
    after `pip install --target libs`, and may be on the node's or the driver's `PYTHONPATH`."""

    def run(has_libs):
        zipfile.ZipFile(wheel_of_curves(tmp_path / "wheels", "1.0")).extractall(tmp_path / "libs")
        wheel_of_curves(tmp_path / "wheels", "2.0")
        paths = {it: str(tmp_path / "libs") if it == has_libs else "" for it in ("node", "driver", "job")}
        if has_libs in ("hook", "sitecustomize"):
            (folder := tmp_path / "site-packages").mkdir()
            (folder / "hook.pth").write_text("import hook" * (has_libs == "hook"))
            (folder / f"{has_libs}.py").write_text(HOOK.format(str(tmp_path / "libs")))
            paths["node"] = str(folder)
        variables = {"PYTHONPATH": paths["job"]} if paths["job"] else {}
        cluster.add_nodes(1, cpus=1, prefix=["env", f"PYTHONPATH={paths['node']}"])
        cluster.wait_for_nodes()
        source = f"""
            import json, subprocess, sys
            import tenure

            def versions():
                import curves
                command = [sys.executable, "-c", "import curves; print(curves.__version__)"]
                return curves.__version__, subprocess.check_output(command, text=True).strip()

            wanted = ["--no-index", "--find-links {tmp_path}/wheels", "curves==2.0"]
            try:
                tenure.init(runtime_env={{"uv": wanted, "env_vars": {variables}}})
                print(json.dumps(tenure.get(tenure.remote(versions).remote())))
            except tenure.exceptions.RuntimeEnvSetupError:
                print(json.dumps("refused"))
        """
        program = script(source, TENURE_ADDRESS=cluster.address, PYTHONPATH=paths["driver"])
        return json.loads(program.succeed().splitlines()[-1])

    return run


@pytest.mark.parametrize("has_libs", ["node", "driver", "job"])
def test_a_jobs_package_hides_a_version_that_is_installed_on_pythonpath(versions, has_libs):
    assert versions(has_libs) == ["2.0", "2.0"]


HOOK = """
import sys
from importlib.machinery import PathFinder

class Editable:
    def find_spec(self, name, path=None, target=None):
        return PathFinder.find_spec(name, [{!r}]) if name == "curves" else None

sys.meta_path.insert(0, Editable())
"""


@pytest.mark.parametrize("module", ["hook", "sitecustomize"])
def test_a_jobs_package_hides_a_version_that_an_import_hook_of_the_nodes_gives(versions, module):
    assert versions(module) == ["2.0", "2.0"]


def test_a_namespace_package_that_the_nodes_would_hide_raises(cluster, script, tmp_path, offline):
    zipfile.ZipFile(wheel_of_curves(tmp_path / "old", "1.0")).extractall(tmp_path / "libs")
    (tmp_path / "libs/curves/zero.py").write_text("__version__ = '1.0'")
    wheel_of_curves(tmp_path / "wheels", "2.0", module="zero")
    cluster.add_nodes(1, cpus=1, prefix=["env", f"PYTHONPATH={tmp_path}/libs"])
    source = f"""
        import importlib, pytest, tenure

        tenure.init(runtime_env={{"uv": ["--no-index", "--find-links {tmp_path}/wheels", "curves"]}})
        with pytest.raises(ImportError, match="hides the package curves"):
            tenure.get(tenure.remote(lambda: importlib.import_module("curves.zero").__version__).remote())
    """
    script(source, TENURE_ADDRESS=cluster.address).succeed()


def test_control_a_job_has_its_package_with_nothing_on_pythonpath(versions):
    assert versions(None) == ["2.0", "2.0"]


@pytest.fixture
def replaced_wheel(script, tmp_path, offline):
    """What a task finds, once a wheel has been replaced after its hash was written down."""

    def run(requirement):
        wheel = wheel_of_curves(tmp_path / "wheels", "1.0", "BUILD = 'reviewed'").read_bytes()
        wheel_of_curves(tmp_path / "wheels", "1.0", "BUILD = 'replaced'")
        hashes = {it: hashlib.new(it, wheel).hexdigest() for it in ("sha256", "sha512")}
        (tmp_path / "base.txt").write_text(f"curves==1.0 --hash=sha256:{hashes['sha256']}\n")
        lines = f"--no-index\n--find-links {tmp_path}/wheels\n{requirement.format(**hashes)}\n"
        (tmp_path / "requirements.txt").write_text(lines)
        source = f"""
            import tenure

            try:
                tenure.init(num_cpus=1, runtime_env={{"pip": "{tmp_path}/requirements.txt"}})
                print(tenure.get(tenure.remote(lambda: __import__("curves").BUILD).remote()))
            except tenure.exceptions.RuntimeEnvSetupError:
                print("refused")
        """
        return script(source).succeed().splitlines()[-1]

    return run


@pytest.mark.parametrize("requirement", ["-r base.txt", "curves==1.0 --hash=sha512:{sha512}"])
def test_a_hash_in_an_included_file_or_of_another_kind_is_enforced(replaced_wheel, requirement):
    assert replaced_wheel(requirement) == "refused"


def test_control_a_sha256_hash_in_the_file_itself_is_enforced(replaced_wheel):
    assert replaced_wheel("curves==1.0 --hash=sha256:{sha256}") == "refused"
