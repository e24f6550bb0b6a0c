"""What uv can install, a job can import, and with the hashes that it lists."""

import functools
import http.server
import os
import ssl
import subprocess
import tarfile
import threading
import zipfile

import pytest

REFUSED = "refused"


def wheel(folder, name, files):
    folder.mkdir(exist_ok=True)
    info = f"{name}-1.0.dist-info"
    files = files | {
        f"{info}/METADATA": f"Metadata-Version: 2.1\nName: {name}\nVersion: 1.0\n",
        f"{info}/WHEEL": "Wheel-Version: 1.0\nRoot-Is-Purelib: true\nTag: py3-none-any\n",
    }
    with zipfile.ZipFile(path := folder / f"{name}-1.0-py3-none-any.whl", "w") as archive:
        for member, text in files.items():
            archive.writestr(member, text)
        archive.writestr(f"{info}/RECORD", "".join(f"{it},,\n" for it in [*files, f"{info}/RECORD"]))
    return path


@pytest.fixture
def rate(script, tmp_path):
    """A module's `RATE` in a task, unless the job or the import is refused."""
    for name in [it for it in os.environ if it.startswith("UV_") or it.endswith("_CA_BUNDLE")]:
        del os.environ[name]
    (tmp_path / "settings.toml").touch()
    os.environ.update(UV_CONFIG_FILE=str(tmp_path / "settings.toml"), UV_NO_CACHE="1")
    wheel(tmp_path / "wheels", "curves", {"curves.py": "RATE = 3"})

    def run(module, requirements, **environment):
        (tmp_path / "wanted.txt").write_text(f"--no-index\n--find-links {tmp_path}/wheels\n{requirements}\n")
        source = f"""
            import importlib, tenure

            try:
                tenure.init(num_cpus=1, runtime_env={{"uv": "{tmp_path}/wanted.txt"}})
                print(tenure.get(tenure.remote(lambda: importlib.import_module({module!r}).RATE).remote()))
            except (ImportError, tenure.exceptions.RuntimeEnvSetupError) as error:
                print(error, {REFUSED!r}, sep="\\n")
        """
        print(output := script(source, **environment).succeed())
        return output.splitlines()[-1]

    return run


@pytest.mark.parametrize("end", ["\\", ""], ids=["backslash", "control"])
def test_a_hash_counts_after_a_comment(rate, tmp_path, end):
    wheel(tmp_path / "wheels", "dates", {"dates.py": ""})
    assert rate("curves", f"dates  # from Q:{end}\ncurves==1.0 --hash=sha256:{'0' * 64}") == REFUSED


@pytest.mark.parametrize(
    ("name", "line"),
    [("risk desk.txt", ""), ("base.txt", "-c wanted.txt"), ("base.txt", "")],
    ids=["space", "cycle", "control"],
)
def test_a_job_takes_an_included_file_that_uv_can_read(rate, tmp_path, name, line):
    (tmp_path / name).write_text(f"{line}\ncurves\n")
    assert rate("curves", f"-r {name}") == "3"


@pytest.fixture
def private_server(tmp_path):
    """Serves the test's folder, under the certificate `cert.pem` there."""
    make = "openssl req -x509 -newkey rsa:2048 -nodes -keyout key.pem -out cert.pem -subj /CN=index"
    make += " -addext subjectAltName=IP:127.0.0.1 -addext basicConstraints=critical,CA:FALSE"
    subprocess.run(make.split(), cwd=tmp_path, check=True, capture_output=True)
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(tmp_path / "cert.pem", tmp_path / "key.pem")
    handler = functools.partial(http.server.SimpleHTTPRequestHandler, directory=tmp_path)
    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), handler) as server:
        server.socket = context.wrap_socket(server.socket, server_side=True)
        threading.Thread(target=server.serve_forever, daemon=True).start()
        yield f"https://127.0.0.1:{server.server_port}"
        server.shutdown()


@pytest.mark.parametrize("others", [[], ["REQUESTS_CA_BUNDLE"]], ids=["uvs_variable", "control"])
def test_a_job_takes_constraints_from_a_server_that_uv_trusts(rate, tmp_path, private_server, others):
    (tmp_path / "approved.txt").write_text("curves==1.0\n")
    trust = dict.fromkeys(["SSL_CERT_FILE", *others], str(tmp_path / "cert.pem"))
    assert rate("curves", f"-c {private_server}/approved.txt\ncurves", **trust) == "3"


@pytest.mark.parametrize(
    "settings",
    ['config-settings = {blas = "mkl"}', 'extra-build-variables = {solver = {BLAS = "mkl"}}', ""],
    ids=["config_settings", "variables", "control"],
)
def test_a_node_builds_a_source_package_with_its_own_settings(rate, tmp_path, settings):
    built = wheel(source := tmp_path / "solver-1.0", "solver", {"solver.py": "RATE = 3"}).name
    (source / "pyproject.toml").write_text(
        '[build-system]\nrequires = []\nbuild-backend = "backend"\nbackend-path = ["."]\n'
    )
    (source / "backend.py").write_text(
        f"import shutil\ndef build_wheel(to, *_, **__):\n    shutil.copy({built!r}, to)\n    return {built!r}\n"
    )
    with tarfile.open(tmp_path / "wheels/solver-1.0.tar.gz", "w:gz") as archive:
        archive.add(source, source.name)
    (tmp_path / "settings.toml").write_text(settings)
    assert rate("solver", "solver") == "3"


@pytest.mark.parametrize(
    ("member", "module"),
    [("firm/credit.py", "firm.credit"), ("firm/notes.txt", "firm"), ("credit.py", "firm")],
    ids=["shared_namespace", "folder_of_data", "control"],
)
def test_a_nodes_package_that_hides_no_module_of_the_jobs_is_imported(rate, tmp_path, member, module):
    shared = "RATE = 3\n__path__ = __import__('pkgutil').extend_path(__path__, __name__)"
    with zipfile.ZipFile(wheel(tmp_path / "old", "firm_core", {"firm/__init__.py": shared})) as archive:
        archive.extractall(tmp_path / "site-packages")
    wheel(tmp_path / "wheels", "firm_credit", {member: "RATE = 3"})
    assert rate(module, "firm-credit", PYTHONPATH=str(tmp_path / "site-packages")) == "3"
