"""A job's own packages, from an index that the test serves."""

import contextlib
import functools
import hashlib
import http.server
import os
import subprocess
import sys
import threading
import time
import zipfile
from pathlib import Path

import pytest
from cluster import wait_until
from uv import find_uv_bin

import tenure
from tenure.exceptions import RuntimeEnvSetupError


class Index:
    def __init__(self, folder):
        self.folder, self.downloads, self.is_down = folder, [], False
        self.may_answer = threading.Event()
        self.may_answer.set()
        index = self

        class Handler(http.server.SimpleHTTPRequestHandler):
            def do_GET(self):
                if self.path.endswith(".whl"):
                    index.downloads.append(self.path)
                    index.may_answer.wait()
                self.send_error(410) if index.is_down else super().do_GET()

            def log_message(self, *_):
                pass

        self.server = http.server.ThreadingHTTPServer(
            ("127.0.0.1", 0), functools.partial(Handler, directory=folder)
        )
        self.url = f"http://127.0.0.1:{self.server.server_port}"

    def publish(self, name, version, requires=None, source=""):
        wheel = self.folder / name / f"{name}-{version}-py3-none-any.whl"
        wheel.parent.mkdir(parents=True, exist_ok=True)
        info = f"{name}-{version}.dist-info"
        files = {
            f"{name}/__init__.py": f"__version__ = {version!r}\ndef main(): print(__version__)\n{source}",
            f"{info}/METADATA": f"Metadata-Version: 2.1\nName: {name}\nVersion: {version}\n"
            + (f"Requires-Dist: {requires}\n" if requires else ""),
            f"{info}/WHEEL": "Wheel-Version: 1.0\nRoot-Is-Purelib: true\nTag: py3-none-any\n",
            f"{info}/entry_points.txt": f"[console_scripts]\n{name}-version = {name}:main\n",
        }
        with zipfile.ZipFile(wheel, "w") as archive:
            for path, text in files.items():
                archive.writestr(path, text)
            archive.writestr(f"{info}/RECORD", "".join(f"{path},,\n" for path in [*files, f"{info}/RECORD"]))
        links = (
            f'<a href="{it.name}#sha256={sha256(it)}">{it.name}</a>' for it in wheel.parent.glob("*.whl")
        )
        (wheel.parent / "index.html").write_text("\n".join(links))
        return wheel


def sha256(path):
    return hashlib.sha256(path.read_bytes()).hexdigest()


@pytest.fixture(autouse=True)
def index(tmp_path, private_machine):
    index = Index(tmp_path / "index")
    for name in [name for name in os.environ if name.startswith("UV_")]:
        del os.environ[name]
    os.environ.update(UV_DEFAULT_INDEX=index.url, UV_NO_CONFIG="1", UV_NO_CACHE="1", NO_PROXY="127.0.0.1")
    index.publish("curves", "1.0")
    index.publish("curves", "2.0")
    index.publish("pricer", "1.0", requires="curves<2")
    threading.Thread(target=index.server.serve_forever, daemon=True).start()
    with contextlib.closing(index.server.socket):
        yield index
        index.may_answer.set()
        index.server.shutdown()


def job(runtime_env, *lines):
    start = f"""
import importlib, subprocess
tenure.init(runtime_env={runtime_env!r})

def version(name="curves"):
    return importlib.import_module(name).__version__
"""
    return "\n".join([start, *lines])


def version_on_a_local_cluster(script, runtime_env):
    program = script(f"""
        import tenure
        tenure.init(num_cpus=1, runtime_env={runtime_env!r})
        print(tenure.get(tenure.remote(lambda: __import__("curves").__version__).remote()))
    """)
    return program.succeed().strip()


def test_jobs_with_different_versions_run_side_by_side(site):
    site.add_nodes(cpus=2)
    steps = ["report(run(version))", "pause()", "report([run(version) for _ in range(5)])"]
    wanted = [({"uv": ["pricer"]}, "1.0"), ({"pip": {"packages": ["curves"]}}, "2.0"), ({}, "error")]
    drivers = [(site.start(job(env, *steps)), version) for env, version in wanted]
    assert [driver.read() for driver, _ in drivers] == ["1.0", "2.0", "error"]
    for driver, _ in drivers:
        driver.go_on()
    for driver, version in drivers:
        assert driver.read() == [version] * 5


@pytest.mark.parametrize("more", [{}, {"env_vars": {"DESK": "rates"}}], ids=["plain", "with_variables"])
def test_it_hides_the_nodes_version_from_tasks_children_and_commands_and_keeps_the_rest(site, index, more):
    index.publish("psutil", "0.1")
    site.add_nodes()
    driver = site.start(
        job(
            {"uv": ["psutil"], **more},
            "def printed(*command): return subprocess.check_output(command, text=True).strip()",
            "report(run(version, 'psutil'))",
            "report(run(lambda: tenure.get(tenure.remote(version).remote('psutil'))))",
            "report(run(lambda: printed(sys.executable, '-c', 'import psutil, numpy; psutil.main()')))",
            "report(run(printed, 'psutil-version'))",
            "report(run(lambda: importlib.import_module('importlib.metadata').version('psutil')))",
            "report(run(version, 'numpy') == version('numpy'))",
        )
    )
    assert [driver.read() for _ in range(6)] == ["0.1"] * 5 + [True]
    assert "other versions" not in driver.finish()


def test_a_node_builds_it_once_for_all_its_workers_and_jobs(site, index):
    site.add_nodes(cpus=3)
    steps = [
        "report('resolved')",
        "pause()",
        "task = tenure.remote(lambda: (time.sleep(0.2), version(), os.getppid())[1:])",
        "report(sorted(set(tenure.get([task.remote() for _ in range(9)]))))",
    ]
    drivers = [site.start(job({"uv": ["curves"]}, *steps)) for _ in range(2)]
    assert [driver.read() for driver in drivers] == ["resolved"] * 2
    index.downloads.clear()
    for driver in drivers:
        driver.go_on()
    [[first], [second]] = [driver.read() for driver in drivers]
    assert first == second and first[0] == "2.0"
    assert len(index.downloads) == 1


def test_a_rebuild_on_a_new_node_has_the_version_that_the_driver_resolved(site, index):
    [node] = site.add_nodes()
    driver = site.start(
        job(
            {"uv": ["curves"]},
            "def price(log): print('ran', file=open(log, 'a')); return version() * 100_000",
            "result = tenure.remote(price).options(keep=False).remote(sys.argv[1] + '/runs')",
            "report(len(tenure.wait([result], fetch_local=False)[0]))",
            "pause()",
            "report(tenure.get(result)[:3])",
        )
    )
    assert driver.read() == 1
    index.publish("curves", "3.0")
    node.kill()
    site.add_nodes()
    driver.go_on()
    assert driver.read() == "2.0"
    assert (driver.folder / "runs").read_text().split() == ["ran", "ran"]


@pytest.mark.parametrize("fault", ["index_is_down", "file_was_replaced"])
def test_tasks_fail_with_uvs_message_if_a_node_cannot_build_it(site, index, fault):
    site.write("node/site-packages/other.py", "__version__ = 'of the node'")
    site.add_nodes(cpus=2)
    driver = site.start(
        job(
            {"uv": ["curves"]},
            "report('resolved')",
            "pause()",
            "for result in [tenure.remote(version).remote('other') for _ in range(20)]:",
            "    try: report(tenure.get(result))",
            "    except tenure.exceptions.RuntimeEnvSetupError as error: last = str(error)",
            "report(last)",
        )
    )
    assert driver.read() == "resolved"
    index.downloads.clear()
    if fault == "index_is_down":
        index.is_down = True
    else:
        index.publish("curves", "2.0", source="SPREAD = 1")
    driver.go_on()
    message = driver.read()
    assert os.uname().nodename in message and "curves" in message
    assert ("410" if fault == "index_is_down" else "mismatch") in message
    assert len(index.downloads) <= 3  # The fork server's, and one for each worker if it starts late.


def test_a_slow_build_counts_toward_no_time_limit(site, index):
    site.add_nodes()
    task = "tenure.remote(version).options(timeout=2, max_retries=0)"
    driver = site.start(
        job({"uv": ["curves"]}, "report(0)", "pause()", f"report(tenure.get({task}.remote()))")
    )
    driver.read()
    index.downloads.clear()
    index.may_answer.clear()
    driver.go_on()
    wait_until(lambda: index.downloads, 60, "the download")
    time.sleep(4)
    index.may_answer.set()
    assert driver.read() == "2.0"


@pytest.mark.trusts_local_users
def test_a_package_that_a_cleaner_has_removed_is_installed_again(site, index):
    index.publish("psutil", "0.1")
    [node] = site.add_nodes()
    script = job(
        {"uv": ["psutil"]}, "report(run(lambda: [version('psutil'), sys.modules['psutil'].__file__]))"
    )
    _, file = site.start(script).read()
    assert node.folder in Path(file).parents
    os.remove(file)
    assert site.start(script).read() == ["0.1", file]


def test_unused_ones_are_removed_beyond_the_limit(site, index):
    os.environ["TENURE_ENVIRONMENTS_GIB"] = "0"
    site.add_nodes(cpus=2)
    where = "report(run(lambda: [sys.prefix, os.getppid()]))"
    in_use = site.start(job({"uv": ["curves==1.0"]}, where, "while True: run(time.sleep, 0.1)"))
    ended = site.start(job({"uv": ["curves==2.0"]}, where))
    (kept, _), (unused, fork_server) = in_use.read(), ended.read()
    wait_until(lambda: not os.path.exists(f"/proc/{fork_server}"), 90, "the end of the idle fork server")
    assert site.start(job({"uv": ["pricer"]}, "report(run(version))")).read() == "1.0"
    assert os.path.exists(kept) and not os.path.exists(unused)


@pytest.mark.parametrize("encoding", ["utf-8", "utf-8-sig", "utf-16"])
def test_a_requirements_file_and_its_hashes(script, tmp_path, index, encoding):
    file, wheel = tmp_path / "requirements.txt", index.folder / "curves/curves-1.0-py3-none-any.whl"
    file.write_text(f"curves==1.0 \\\n  --hash=sha256:{'0' * 64}\n", encoding, newline="\r\n")
    with pytest.raises(RuntimeEnvSetupError, match=f"curves with the SHA-256 hash {sha256(wheel)}"):
        tenure.init(num_cpus=1, runtime_env={"pip": file})
    file.write_text(f"# Zürich\ncurves==1.0 \\\n  --hash=sha256:{sha256(wheel)}\n", encoding, newline="\r\n")
    assert version_on_a_local_cluster(script, {"pip": str(file)}) == "1.0"


def test_a_lock_file_of_uv(script, tmp_path, index):
    project = (
        '[project]\nname = "book"\nversion = "1"\nrequires-python = ">=3.11"\ndependencies = ["curves"]\n'
    )
    (tmp_path / "pyproject.toml").write_text(project)
    subprocess.run([find_uv_bin(), "lock", f"--python={sys.executable}"], cwd=tmp_path, check=True)
    index.publish("curves", "3.0")
    assert version_on_a_local_cluster(script, {"uv": str(tmp_path / "uv.lock")}) == "2.0"


@pytest.mark.parametrize(
    ("runtime_env", "kind", "cause"),
    [
        ({"uv": ["pricer", "curves>=2"]}, RuntimeEnvSetupError, "unsatisfiable"),
        ({"uv": ["no-such-package"]}, RuntimeEnvSetupError, "no-such-package"),
        ({"uv": ["curves=1.0"]}, RuntimeEnvSetupError, "curves=1.0"),
        ({"uv": ["./index/curves/curves-1.0-py3-none-any.whl"]}, RuntimeEnvSetupError, "py_modules"),
        ({"uv": "curves"}, ValueError, "not a file"),
        ({"uv": [1]}, TypeError, "list of requirements"),
        ({"pip": {"packages": [], "pip_check": True}}, ValueError, "pip_check"),
        ({"uv": ["curves"], "pip": ["curves"]}, ValueError, "not both"),
    ],
)
def test_init_refuses_what_cannot_be_resolved(tmp_path, monkeypatch, runtime_env, kind, cause):
    monkeypatch.chdir(tmp_path)
    with pytest.raises(kind, match=cause):
        tenure.init(num_cpus=1, runtime_env=runtime_env)
    assert not tenure.is_initialized()
