"""A task has the packages that its job pins, or the job fails."""

import hashlib
import os
import subprocess
import sys
import threading
import tomllib
import zipfile

import psutil
import pytest
from test_environments import Index, sha256
from uv import find_uv_bin

import tenure
from tenure._environments import lock
from tenure.exceptions import RuntimeEnvSetupError

# A job's own packages. The node has a real psutil, and the job asks for a small package of that name.

PATCH_RELEASE = "{}.{}.{}".format(*sys.version_info)
FIRST_RELEASE = "{}.{}.0".format(*sys.version_info)
needs_a_patch_release = pytest.mark.skipif(
    sys.version_info.micro == 0, reason="needs a later Python than x.y.0"
)


class Desk:
    """A project's folder, and the indexes that it takes packages from."""

    def __init__(self, root, script):
        self.root, self.script, self.indexes = root, script, []
        self.folder = root / "project"
        self.folder.mkdir()
        self.public = self.add_index()

    def add_index(self):
        self.indexes.append(index := Index(self.root / f"index{len(self.indexes)}"))
        threading.Thread(target=index.server.serve_forever, daemon=True).start()
        return index

    def publish(self, version, says=None, *, index=None, python="3", tag="py3-none-any", has_hashes=True):
        folder = (index or self.public).folder / "psutil"
        folder.mkdir(parents=True, exist_ok=True)
        wheel, info = folder / f"psutil-{version}-{tag}.whl", f"psutil-{version}.dist-info"
        files = {
            "psutil/__init__.py": f"__version__ = {says or version!r}\n",
            f"{info}/METADATA": f"Metadata-Version: 2.1\nName: psutil\nVersion: {version}\nRequires-Python: >={python}\n",
            f"{info}/WHEEL": f"Wheel-Version: 1.0\nRoot-Is-Purelib: true\nTag: {tag}\n",
        }
        with zipfile.ZipFile(wheel, "w") as archive:
            for path, text in files.items():
                archive.writestr(path, text)
            archive.writestr(f"{info}/RECORD", "".join(f"{path},,\n" for path in [*files, f"{info}/RECORD"]))
        link = wheel.name + (f"#sha256={sha256(wheel)}" if has_hashes else "")
        with open(folder / "index.html", "a") as page:
            page.write(f'<a href="{link}" data-requires-python="&gt;={python}">{wheel.name}</a>\n')
        return wheel

    def lock(self, settings=""):
        (self.folder / "pyproject.toml").write_text(
            f'[project]\nname = "risk"\nversion = "1"\nrequires-python = ">=3.11"\ndependencies = ["psutil"]\n{settings}'
        )
        self._uv("lock", f"--python={sys.executable}")

    def version_under_uv(self):
        """What uv itself installs from the lock."""
        self._uv("sync", "--frozen", f"--python={sys.executable}")
        return self._uv("run", "--no-sync", "python", "-c", "import psutil; print(psutil.__version__)")

    def version_in_a_task(self, wanted):
        driver = self.script(f"""
            import os, tenure
            os.chdir({str(self.folder)!r})
            try:
                tenure.init(num_cpus=1, runtime_env={{"uv": {wanted!r}}})
                print(tenure.get(tenure.remote(lambda: __import__("psutil").__version__).remote()))
            except tenure.exceptions.RuntimeEnvSetupError as error:
                print(error, "refused", sep="\\n")
        """)
        return driver.succeed().splitlines()[-1]

    def version_from_a_file(self, text):
        (self.folder / "requirements.txt").write_bytes(text.encode())
        return self.version_in_a_task("requirements.txt")

    def _uv(self, *arguments):
        return subprocess.check_output([find_uv_bin(), *arguments], cwd=self.folder, text=True).strip()


@pytest.fixture
def desk(tmp_path, script, private_machine):
    desk = Desk(tmp_path, script)
    for name in [name for name in os.environ if name.startswith("UV_")]:
        del os.environ[name]
    os.environ.update(UV_DEFAULT_INDEX=desk.public.url, UV_NO_CACHE="1", NO_PROXY="127.0.0.1")
    yield desk
    for index in desk.indexes:
        index.server.shutdown()
        index.server.server_close()


def locked_version_that_needs(python, desk):
    desk.publish("0.1")
    desk.publish("0.2", python=python)
    desk.lock()
    assert desk.version_under_uv() == "0.2"
    return desk.version_in_a_task("uv.lock")


@needs_a_patch_release
def test_a_task_has_a_locked_package_that_needs_a_patch_release_of_python(desk):
    assert locked_version_that_needs(PATCH_RELEASE, desk) == "0.2"


def test_control_a_task_has_a_locked_package_that_needs_a_first_release_of_python(desk):
    assert locked_version_that_needs(FIRST_RELEASE, desk) == "0.2"


@needs_a_patch_release
@pytest.mark.parametrize("marker", ["", f"; python_full_version >= '{PATCH_RELEASE}'"], ids=["pin", "marker"])
def test_a_task_has_a_listed_package_that_needs_a_patch_release_of_python(desk, marker):
    desk.publish("0.2", python=PATCH_RELEASE)
    assert desk.version_in_a_task([f"psutil==0.2{marker}"]) == "0.2"


def test_control_a_task_has_a_listed_package_that_needs_a_first_release_of_python(desk):
    desk.publish("0.2", python=FIRST_RELEASE)
    assert desk.version_in_a_task([f"psutil==0.2; python_full_version >= '{FIRST_RELEASE}'"]) == "0.2"


def locked_private_package(desk, is_explicit, has_hashes):
    private = desk.add_index()
    desk.publish("0.1", "public")
    desk.publish("0.1", "private", index=private, has_hashes=has_hashes)
    desk.lock(
        '[tool.uv.sources]\npsutil = { index = "firm" }\n'
        f'[[tool.uv.index]]\nname = "firm"\nurl = "{private.url}"\nexplicit = {str(is_explicit).lower()}\n'
    )
    assert desk.version_under_uv() == "private"
    return desk.version_in_a_task("uv.lock")


@pytest.mark.parametrize("has_hashes", [False, True], ids=["no_hashes", "hashes"])
def test_a_locked_package_comes_from_its_explicit_index(desk, has_hashes):
    assert locked_private_package(desk, True, has_hashes) == "private"


def test_control_a_locked_package_comes_from_an_index_that_is_not_explicit(desk):
    assert locked_private_package(desk, False, False) == "private"


def locked_version_after_a_release(desk, settings, has_hashes):
    desk.publish("0.1", has_hashes=has_hashes)
    desk.lock(settings)
    desk.publish("0.2", has_hashes=has_hashes)
    assert desk.version_under_uv() == "0.1"
    return desk.version_in_a_task("uv.lock")


@pytest.mark.parametrize("has_hashes", [False, True], ids=["no_hashes", "hashes"])
def test_a_lock_with_an_override_keeps_its_version_after_a_new_release(desk, has_hashes):
    settings = '[tool.uv]\noverride-dependencies = ["psutil>=0.1"]\n'
    assert locked_version_after_a_release(desk, settings, has_hashes) == "0.1"


def test_control_a_lock_with_no_override_keeps_its_version_after_a_new_release(desk):
    assert locked_version_after_a_release(desk, "", False) == "0.1"


def version_under_the_nodes_setting(desk, setting):
    desk.publish("0.1")
    (folder := desk.root / "home/.config/uv").mkdir(parents=True)
    (folder / "uv.toml").write_text(f"[pip]\n{setting}\n")
    return desk.version_in_a_task(["psutil==0.1"])


@pytest.mark.parametrize("key", ["target", "prefix"])
def test_a_nodes_uv_settings_do_not_leave_a_task_with_the_nodes_package(desk, key):
    assert version_under_the_nodes_setting(desk, f'{key} = "{desk.root}/libs"') in ("0.1", "refused")


def test_control_a_nodes_other_uv_settings_leave_a_task_with_its_jobs_package(desk):
    assert version_under_the_nodes_setting(desk, "strict = true") == "0.1"


def version_with_a_wrong_hash(desk, form):
    url = f"{desk.public.url}/psutil/{desk.publish('0.1').name}"
    return desk.version_from_a_file(form.format(url=url) + "0" * 64 + "\n")


@pytest.mark.parametrize(
    "form",
    [
        "psutil==0.1 --hash  sha256:",
        "psutil==0.1 --hash\tsha256:",
        "psutil==0.1 --hash=SHA256:",
        "{url} --hash=sha256:",
    ],
    ids=["two_spaces", "tab", "capitals", "url"],
)
def test_a_wrong_hash_is_refused_however_it_is_written(desk, form):
    assert version_with_a_wrong_hash(desk, form) == "refused"


def test_control_a_wrong_hash_in_the_usual_form_is_refused(desk):
    assert version_with_a_wrong_hash(desk, "psutil==0.1 --hash=sha256:") == "refused"


@pytest.mark.parametrize("case", ["capitals", "later_wheel"])
def test_a_right_hash_is_accepted(desk, case):
    """PowerShell prints hashes in capitals. And a release often gains wheels after its hashes were listed."""
    digest = sha256(desk.publish("0.1", tag=f"cp3{sys.version_info.minor}-none-any"))
    if case == "later_wheel":
        desk.publish("0.1", "the later wheel")
    digest = digest.upper() if case == "capitals" else digest
    assert desk.version_from_a_file(f"psutil==0.1 --hash=sha256:{digest}\n") == "0.1"


def test_control_a_right_hash_of_the_only_wheel_is_accepted(desk):
    assert desk.version_from_a_file(f"psutil==0.1 --hash=sha256:{sha256(desk.publish('0.1'))}\n") == "0.1"


def test_requirements_may_name_tenure_though_no_index_has_it(desk):
    desk.publish("0.1")
    assert desk.version_from_a_file(f"psutil==0.1\ntenure=={tenure.__version__}\n") == "0.1"


def test_control_requirements_that_do_not_name_tenure(desk):
    desk.publish("0.1")
    assert desk.version_from_a_file("psutil==0.1\n") == "0.1"


@pytest.mark.parametrize(
    "wanted",
    ["psutil>=0.1 {hash}", "psutil\n-c pins.txt", "-r pins.txt", "-r {url}/pins.txt", "-r ${{PINS}}"],
    ids=["range", "constraint", "included", "included_by_url", "included_by_variable"],
)
def test_a_hash_counts_wherever_it_stands(desk, monkeypatch, wanted):
    def lock_with(digest):
        option = f"--hash=sha256:{digest}"
        for folder in desk.folder, desk.public.folder:
            (folder / "pins.txt").write_text(f"psutil==0.1 {option}\n")
        return locked(wanted.format(hash=option, url=desk.public.url).splitlines())

    monkeypatch.chdir(desk.folder)
    monkeypatch.setenv("PINS", "pins.txt")
    digest = sha256(desk.publish("0.1"))
    assert lock_with(digest)["psutil"]["version"] == "0.1"
    with pytest.raises(RuntimeEnvSetupError, match=f"psutil with the SHA-256 hash {digest}"):
        lock_with("0" * 64)


def locked(wanted):
    return {it["name"]: it for it in tomllib.loads(lock.decode(lock.of({"uv": wanted})).decode())["packages"]}


def test_hashes_of_a_kind_that_the_index_does_not_give_choose_the_wheel(desk):
    digest = hashlib.sha512(desk.publish("0.1").read_bytes()).hexdigest()
    desk.publish("0.1", "the later wheel", tag=f"cp3{sys.version_info.minor}-none-any")
    assert desk.version_from_a_file(f"psutil==0.1 --hash=sha512:{'0' * 128} --hash=sha512:{digest}") == "0.1"


def test_a_node_checks_a_locks_hashes_whatever_its_settings(desk):
    desk.publish("0.1")
    desk.lock()
    desk.publish("0.1", "replaced")
    os.environ["UV_NO_VERIFY_HASHES"] = "1"
    assert desk.version_in_a_task("uv.lock") == "refused"


def test_a_lock_loses_the_wheels_of_other_machines(desk):
    for tag in "py3-none-win_amd64", "py3-none-macosx_11_0_arm64", "py3-none-any":
        wheel = desk.publish("0.1", tag=tag)
    desk.lock()
    [kept] = locked(desk.folder / "uv.lock")["psutil"]["wheels"]
    assert kept["hashes"] == {"sha256": sha256(wheel)}


def test_a_lock_may_take_its_wheels_from_a_folder(desk):
    desk.publish("0.1")
    desk.lock('[tool.uv]\nno-index = true\nfind-links = ["../index0/psutil"]\n')
    assert desk.version_in_a_task("uv.lock") == "0.1"


@needs_a_patch_release
def test_only_an_earlier_patch_release_gets_what_only_it_needs(desk):
    desk.publish("0.1")
    wanted = [f"psutil; python_full_version < '{PATCH_RELEASE}'"]
    assert PATCH_RELEASE in locked(wanted)["psutil"]["marker"]
    assert desk.version_in_a_task(wanted) == psutil.__version__
